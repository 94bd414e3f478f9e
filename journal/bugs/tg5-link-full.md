# TG5: one stalled transfer made an idle link full for other owners

State: fixed

Found by a model that wrote none of the code, with the simulator: in `TestServiceSeeds` with seed 1014, an honest worker answered an honest offer with "link full".

**Cause.** A worker refuses by its estimate of the link's capacity only once some transfer has lasted 125 ms, since the estimate of a link that was never busy is far too low. Any sender can make its transfer last that long.
One such transfer, and one expected input of 1 MB at a sixth of 16 MB/s, sufficed for the refusal.

**Fix.** The slow transfer must be of the owner that is refused, or three owners must each have one.

**Test.** `TestSlowTransfersOfTwoRivalsDoNotFillTheLink`.

**Cost.** On a link that only one or two owners saturate, another owner's transfers are accepted for up to 125 ms longer. That was not measured on a real link.
