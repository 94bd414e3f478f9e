# N54-2: On a small fleet, one device's backlog got its owner's other devices refused

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** On seven workers of one slot, 11 of 44 small jobs were refused beside a backlog of jobs of 1 s. This was a regression of N48-2's first fix.
- **Cause.** That fix shrank the reserve at all times, so the backlog's last job overfilled it.
- **Fix.** The reserve has its former size. The smaller limit is a further admission test, which applies once the fleet has 6.5 s of open work. The finder's script then had no refusal of 82 small jobs. This is rules version 26.
- **Test.** `TestBacklogOnASmallFleetLeavesRoomForAShortJob`.
- **Cost.** While several owners overload such a fleet, the smaller limit applies to all devices.
