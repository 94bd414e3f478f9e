# L9: `/readyz` was 200 while every job was refused for lack of workers

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** With workers of only two owners, `submit` exited 75 and all seven seats answered 200. The manual says "200 if the seat accepts jobs".
- **Cause.** Readiness was the seat's phase alone.
- **Fix.** The answer is 503 with `too_few_workers` unless the log shows workers of three owners as up. The phase stays `ready`, so enrollments and amendments still work.
- **Wrong guess.** At first only the manual changed, for fear that a rolling restart would never end. But a restart takes away one owner's workers, so it meets this answer only if hardly any job runs anyway, and the body tells the two cases apart.
- **Tests.** `TestReadOnlyRoutes`, which takes over the former expected failure, and `TestOperatorStatusCountsOwnersWithWorkers`.
- **Cost.** All seats become unready at once, so a load balancer must not route workers or peers by this answer. A script that waits for a 200 before it starts any worker must wait for the phase instead.
