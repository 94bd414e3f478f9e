# N17-2: a worker that stays down is named as relay

State: fixed

Found by a model that wrote none of the code. Two of an owner's three workers were stopped, and the third restarted during 30 jobs. In two runs, 20 and 17 of the inputs were never kept.

**Cause.** With no worker up, [K10's fix](bug-k10-input-bypasses-relay.md) chose the relay among all of the owner's workers. The replicas served only that one, and only that one got the job when it returned.

**Fix.** Such a relay is provisional. Each seat keeps those ends for 60 s, and names the owner's first worker that comes up to its own workers, in the existing messages. The scheduler reports that worker with its commit, so all seats name the same. Reading it from the state was rejected by reasoning: seats publish a commit while they apply the next, and would disagree when several workers return together. The finder's script now keeps 30 of 30.

**Test.** `TestInputIsKeptByWhicheverWorkerReturns` in `internal/seat/dispatch`.

**Cost.** The first worker that returns pulls all those inputs. If a draining or slow worker has already pulled one, the owner can get a second copy. A seat holds up to 4,096 such ends for each owner. No format or rule changes.
