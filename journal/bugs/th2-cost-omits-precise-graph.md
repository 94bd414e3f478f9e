# TH2: night photos ran 18 times their cost, and acked jobs failed

State: fixed

Found by a model that wrote none of the code. Of 200 night photos for a ResNet-50, up to 36 ended as `deadline_exceeded`.

**Cause.** `cost_ms` omitted the precise graph of [KE3's fix](ke3-small-values-rounded.md), as if it were rare. At night every frame needs it, so admission accepted 18 times too much.

**Fix.** `cost_ms` is the CPU time of both graphs. A kernel whose only graph is the precise one no longer runs it twice for an undefined result.

**Test.** `TestCostAndTimeoutCoverThePreciseGraph` and `TestProgramMeasuresBothGraphs`.

**Cost.** That model's `cost_ms` rose from 21 to between 330 and 390, also for daylight photos, and shares and the ledger count it.

With 14 slots on 4 cores, two runs certified all 200 photos, in 138 and 153 s. In a third, other clusters shared those cores, and 85 jobs failed: no cost covers slots that the machine does not have.
