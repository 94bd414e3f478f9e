# N6-14: dents on a wide wall got no verdict

State: fixed

Found in kernel revision 3, before its release, by a model that wrote none of the code. 13 of 20 walls of 1200x260 with four dents were rejected, and 06d8b20 judged them.

- **Cause.** The map compresses such an image horizontally, which made dents steeper than the fixed limits.
- **Fix.** The limits grow with the compression. That alone called 43 of 300 walls with lettering damaged, so a dent must also be smooth in the source's own pixels.
- **Test.** `TestOrdinaryWallsAreJudged`, "elongated wall": 16 of 300 were rejected, and 2 of 1,000 are. Lettering on such walls got 9 verdicts of 300, and gets none of 1,000. The limits were tuned on the same seeds.
- **Cost.** None measured.
