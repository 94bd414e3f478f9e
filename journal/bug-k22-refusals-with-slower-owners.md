# K22: refusals at 75% load with three slower owners

State: partly fixed

One lab run of a model that wrote none of the code had 748 refusals. Its fleet and shares are not recorded, so the scheduler's model ran that load on six fleets, with four seeds each.

Workers of 16 or 64 slots had no refusal. Smaller fleets had two kinds:

- The slower owners raise the load to 85%. With equal shares, the busiest owner offers 2.4 times its share, and is refused while all slots are busy. That is as designed.
- In the first 2 s, the slow start refused owners within their shares. They may exceed its limit by the certified cost from rules version 16 on.

`TestSlowerOwnersRefuseNoOwnerWithinItsShare` has no such refusal on three fleets, against 12 before. On 14 workers of 4 slots 16 of 133 remain
(`TestSlowStartRefusesNoOwnerWithinItsShare`, expected to fail). Until jobs are certified, that fleet looks like one machine of two cores, on which a larger first limit fails accepted jobs.
