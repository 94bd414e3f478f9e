# N39-4: A pause of 2 s loses the rest of a relay's backlog

State: fixed

Found by a model that wrote none of the code. It is a regression of [K10's shorter time limit](k10-input-bypasses-relay.md).

**Symptom.** A relay pulled a backlog of 45 s over a link of 4 Mbit/s, and paused for 2 s, 31 s after the jobs. It lost 11 to 18 inputs. Without a fault, 2 of 15 runs lost 1 or 2.

**Cause.** From 30 s after a job's end, relay and replicas freed a task at its first tick without a transfer, so an interrupted transfer could not be repeated.

**Fix.** The relay and its seat again keep an ended job for 60 s. A replica frees an idle input after 30 s only if it has also seen no pull or transfer of any ended job of that owner for 20 s.
Holding each pulled input for the whole 60 s was only reasoned: a replica whose transfer was superseded would hold its copy although the relay has the input.

Runs of the finder's script that lost inputs, on real processes:

| Fault | Before the regression | With the fix |
|---|---|---|
| A pause at 31 s | 0 of 5 | 0 of 9, of which 3 had no backlog left |
| A pause at 37 s | 0 of 2 | 0 of 2 |
| Packets are dropped for 2 s at 15 s | 0 of 3 | 0 of 4 |
| None | 0 of 3 | 0 of 11 |

One run without the fix lost 16 of 44 inputs. The three fault scenarios that expect no input memory 35 s after the last outcome pass, twice each.

**Tests.** `TestInputIsKeptAlthoughItsTransferIsInterruptedAfter30Seconds` and `TestReplicaHoldsAnInputBeyond30SecondsOnlyWhileItsOwnerPullsOthers` in `internal/worker`. Both fail without the fix.
They replace `TestOnlyATransferHoldsAnInputBeyond30Seconds`, which asserted the rule that caused this bug.

**Cost.** While an owner pulls, replicas hold its idle inputs for up to 60 s, within the same quarter of their input memory. A request for a lost input can get a temporary error for 60 s.
If a sender crashes after 30 s, its input is still lost unless another replica has served that owner within 20 s (K10).
