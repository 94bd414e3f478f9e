# N54-3: On a small fleet, one lost input penalized its whole owner

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** After one job of 3 s had failed without its input, its owner's other jobs took up to 17 s for a minute. This was a regression of N48-2's first fix.
- **Cause.** The penalty starts at half of the reserve, which that fix had shrunk.
- **Fix.** [N54-2's fix](n54-2-smaller-reserve-locks-out-devices.md) restores the reserve. In the finder's script those jobs then took at most 1.2 s.
- **Test.** `TestOneLostInputPenalizesNoOwnerOfASmallFleet`.
- **Cost.** None.
