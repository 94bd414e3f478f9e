# N17-2: a worker that stays down is named as relay

State: fixed

Found by a model that wrote none of the code. Two of an owner's three workers were stopped, and the third restarted during 30 jobs. In two runs, 20 and 17 of the inputs were never kept.

**Cause.** With no worker up, [K10's fix](k10-input-bypasses-relay.md) chose the relay among all of the owner's workers. The replicas served only that one, and only that one got the job when it returned.

**Fix.** The owner's seat [gives the end to any of its workers that is up](n27-1-pending-ends.md), and the replicas serve each of them.

**First fix, replaced.** All seats held such ends, and named the owner's first worker that came up. That kept 30 of 30 inputs here, but not after [a restart](n27-1-pending-ends.md) or [a crash](n27-2-relay-down-with-its-seat.md) of the seat.

**Test.** `TestInputIsKeptByWhicheverWorkerReturns` in `internal/seat/dispatch`.

**Cost.** The first worker that returns pulls all those inputs. If a draining or slow worker has already pulled one, the owner can get a second copy.
