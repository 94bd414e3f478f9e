# L9: `/readyz` was 200 while every job was refused for lack of workers

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** With workers of only two owners, `submit` exited 75 and all seven seats answered 200. The manual says "200 if the seat accepts jobs".
- **Cause.** Readiness was the seat's phase alone.
- **Fix.** The answer is 503 with `too_few_workers` unless the log shows workers of three owners as up. The phase stays `ready`, so enrollments and amendments still work.
- **Exception.** Without one, an existing script that restarts a seat beside paused workers waited forever, as the restart procedure tells it to. So the phase alone counts for a process's first 5 s of readiness, in which a 200 can still be wrong.
- **Tests.** `TestReadOnlyRoutes`, which takes over the former expected failure, and `TestOperatorStatusCountsOwnersWithWorkers`.
- **Cost.** All seats become unready at once, so a load balancer must not route workers or peers by this answer.
