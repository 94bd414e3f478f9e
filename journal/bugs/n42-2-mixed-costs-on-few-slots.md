# N42-2: mixed costs of a user's kernel on few slots failed accepted jobs

State: fixed

Found by a model that wrote none of the code. Seven owners flooded a kernel on workers of one or two slots with jobs of 0.3 s and 2 s. Without any fault, up to 6% of the accepted jobs ended as `deadline_exceeded`.

**Cause.** Admission assumes that an owner gets its share of a worker's time. But with fewer slots than owners, a worker lets the owners take turns by run, whatever its cost.
An owner with many short runs waited for another's long run in every turn, although the whole queue was shorter than the deadline.

**Fix.** Among owners with equal usage, the run that would end furthest beyond an age of 16 s goes first. That applies only while the worker has a run of a user's kernel, so built-in kernels alone are scheduled as before.
It does not apply to a demoted kernel, whose backlog would otherwise win every tie. No replicated rule changes.

| Check | Before | After |
|---|---|---|
| Four of the finder's scripts, one run each | 2 to 6 jobs fail in each | none of 418 fails; at most 19.8 s from ack to outcome |
| 216 simulated floods with the worker's queue: 1, 2 and 4 slots, four layouts, costs of 0.1 to 9 s | 244 fail | none fails, 35,892 certified |
| 576 floods with other seeds, run after the fix was chosen | | none fails, 95,385 certified |

**Attempts, built and dropped.** Turns among all late runs, instead of an order, failed 9 jobs in those 216 floods. Lateness by age alone, without the run's cost, left failures of long jobs.

**Tests.** `TestMixedCostsOnFewSlotsFailNoAcceptedJob` in `internal/scheduler`, and `TestLateRunOfAUsersKernelWinsATie` in `internal/worker/slots`.

**Cost.** On a worker with fewer slots than busy owners, a new run now waits for other owners' late runs. [A late input does not count](n47-1-late-inputs-win-every-tie.md).
