# K22: refusals at 75% load with three slower owners

State: fixed

One lab run of a model that wrote none of the code had 748 refusals. Its fleet and shares are not recorded, so the scheduler's model ran that load on six fleets, with four seeds each.

Workers of 16 or 64 slots had no refusal. Smaller fleets had two kinds:

- The slower owners raise the load to 85%. With equal shares, the busiest owner offers 2.4 times its share, and is refused while all slots are busy. That is as designed.
- In the first 2 s, the slow start refused owners within their shares. They may exceed its limit by the certified cost from rules version 16 on.

`TestSlowerOwnersRefuseNoOwnerWithinItsShare` has no such refusal on three fleets, against 12 before. On 14 workers of 4 slots, 16 of 133 remained: two long jobs exceeded a seventh of the first limit.
From rules version 18 an owner's part is at least the certified cost, up to 3 s of its share and half of that limit (`TestSlowStartRefusesNoOwnerWithinItsShare`). In 60 other seeds, refusals fell from 80 to 0.
Letting the fleet's limit grow by half the certified cost did the same, but for owners beyond their shares too.

**Cost.** The bound on the fleet's open cost is unchanged. By itself the change gave the same counts in 290 seeds on two and four shared cores. The lab run was not repeated.
