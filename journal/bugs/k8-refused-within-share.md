# K8: an owner within its share was refused beside others' overload

State: partly fixed

Known from [the measurements of shares](../shares.md) and [of overload](../overload.md). It has three parts.

| Part | State |
|---|---|
| On shared cores, three or more overloading owners filled the slow start's limit, which was capped only for two. An owner at half its share had 2,395 refusals on 14 cores in the model. | Mostly fixed in rules version 16: an owner within its share of the limit has a higher one, which grows with the certified cost. It has no refusal there (`TestSixFloodsOnSharedCoresRefuseNoOwnerWithinItsShare`). At 70% of its share it still has 20 in two seeds, against 6,605. |
| The same on 4 cores. | Open (`TestSixFloodsOnFourCoresRefuseNoOwnerWithinItsShare`, expected to fail). Doubling that limit and the share of it failed 36 accepted jobs of 2 s in 8 seeds, and a refusal is the smaller harm. |
| One owner offers more than the seats can order, and the others' requests time out in their windows. | Partly fixed; see below. It showed on separate machines, and those runs were not repeated. |

Two causes of the third part were found by reading the code and in a model:

- **A shared stream.** One goroutine waited for the windows of all owners on a stream, so one owner's full window used up the others' 700 ms. Each owner has its own
  (`TestFullWindowOfOneOwnerDelaysNoOtherOwnerOnTheStream`). So it has [its own limit of waiting queries](k8-shared-stream.md).
- **The log's queue.** A flood keeps 250 ms of requests in it. In the model that refuses nobody else, even if the capacity halves (`TestFloodOfTheSeatsRefusesNoOwnerWithinItsShare`).
  After a drop to a quarter, or a third if all seats are flooded, that queue outlasts the answer's timeout of 1 s (`TestFloodOfSeatsThatSlowDownRefusesNoOwnerWithinItsShare`, expected to fail).
  Halving an owner's own term in its window was built. One flood then refuses nobody down to a sixth of the capacity, but 17,847 requests at an eighth, and two floods refuse 18,729 at a quarter.
  It was not kept: it only moves the threshold, and by calculation limits a sole owner to 3,400 jobs/s if an ack takes 200 ms. A longer timeout was not built, since the SDK refuses after 1.2 s anyway.

A further attempt at the second part admitted, by declared cost alone, an owner with under three quarters of its share of the certified cost. On 2, 4 and 7 cores, its refusals of jobs of 100 and 250 ms fell from 19,673 to 0.
But on two cores with two withholding owners, 32 accepted jobs failed in 200 seeds instead of 4. Suspending it while a job of over 1 s is open gave 4 again,
yet `TestSmallOrSlowFleets` then had 3.32 runs a job against a limit of 3.1, so it was not kept.

With the default, equal shares, the busiest owner of the tests is beyond its share. [T3](t3-limits-with-equal-shares.md) covers it.

**Cost.** Under six floods on 14 cores, a job takes 3.20 runs instead of 3.12, and 2% fewer are certified. A batch of submissions passes one more goroutine (not measured).
