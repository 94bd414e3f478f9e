# L9: `/readyz` is 200 while every job is refused for lack of workers

State: open

Found by a model that wrote none of the code.

- **Symptom.** With workers of only two owners, `submit` exited 75 and all seven seats answered 200. The manual said "200 if the seat accepts jobs".
- **Cause.** Readiness is the seat's phase alone.
- **Decision.** The code is unchanged, and the manual states what it does. This rests on reasoning; no build with a 503 was tried. A 503 would break two stronger promises. The restart and upgrade procedures wait for each seat's `/readyz`, and would never end while other owners' workers are down, or before any is enrolled. And all seven seats would become unready at once, so a load balancer that follows `/readyz` would cut off the port that peers, readers and the returning workers need.
- **Alternative.** `TallyportRequestsRefused` fires in this state, and `tallyport status` lists the workers of each owner.
- **Test.** `TestReadinessWithoutWorkers` is expected to fail.
