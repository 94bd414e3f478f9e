# RE1: a relay spun forever after a late proposal, stayed healthy and kept its devices

State: fixed

Found by a model that wrote none of the code. With a placement policy at the seat, one proposal was late while another device's slow upload ended.
The worker then used a whole core under its mutex. `/healthz` gave 200, its devices stayed until their timeouts, and SIGTERM did not end it.

**Cause.** The job became deferred with its proposal's timeout still set. `reviewJob` skips a deferred job and `updateTimer` did not, so the loop in `HandleDeadlines` took the same job again and again.
The hang was invisible because the upload sessions and the HTTP server run without the worker's mutex, and a device takes any progress report as a sign of life.

**Fix.**
- A deferred job wakes only for the times on which `HandleDeadlines` itself acts, and forgets its proposal.
- A job's next wake is always after its last one, so `HandleDeadlines` takes each job at most once. A time that no step clears costs a wake each millisecond until the job expires.
- One goroutine at a time tries the worker's mutex for the sessions and `/healthz`. Once it has waited for 1 s, the sessions report no progress and `/healthz` gives 503.
  The ticks do not take the mutex themselves, since an overloaded relay would then seem silent, and lose its devices to others that are as busy.
- `Run` returns an error 29 s after the signal, whatever blocks the drain.

**Tests.** `TestRandomEventsLeaveNoTimerInThePast` gives a relay events in any order and with any content, and requires each timeout to clear its cause. It fails at once without the first change, and passed 20,000 seeds with it.
Also `TestJobThatIsDeferredWhileItsProposalIsLateGetsCertified`, `TestTimeThatNoStepClearsWakesItsJobOnceInEachCall`, `TestHungWorkerIsUnhealthyAndSilent` and `TestHungWorkerExitsAfterItsSignal`.

**Cost.** One short goroutine for each tick of a session that is receiving: at most 20 a second. A hung worker without tasks is still listed as up, until its seat gives it one.
