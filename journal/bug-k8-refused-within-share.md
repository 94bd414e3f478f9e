# K8: an owner within its share was refused beside others' overload

State: partly fixed

Known from [the measurements of shares](shares.md) and [of overload](overload.md). It has three parts.

| Part | State |
|---|---|
| On shared cores, three or more overloading owners filled the slow start's limit, which was capped only for two. An owner at half its share had 2,395 refusals on 14 cores in the model. | Mostly fixed in rules version 16: an owner within its share of the limit has a higher one, which grows with the certified cost. It has no refusal there (`TestSixFloodsOnSharedCoresRefuseNoOwnerWithinItsShare`). At 70% of its share it still has 20 in two seeds, against 6,605. |
| The same on 4 cores. | Open (`TestSixFloodsOnFourCoresRefuseNoOwnerWithinItsShare`, expected to fail). Doubling that limit and the share of it failed 36 accepted jobs of 2 s in 8 seeds, and a refusal is the smaller harm. |
| One owner offers more than the seats can order, and the others' requests time out in their windows. | Open and not reproduced; it showed only on separate machines. It has no test. |

With the default, equal shares, the busiest owner of the tests is beyond its share. [T3](bug-t3-limits-with-equal-shares.md) covers it.

**Cost.** Under six floods on 14 cores, a job takes 3.20 runs instead of 3.12, and 2% fewer are certified.
