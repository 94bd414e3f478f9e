# N26-5: a faded character under a horizontal shadow edge was dropped

State: partly fixed

Found by a model that wrote none of the code.

- **Symptom.** `CSQU3054383` with one character at 20% opacity was read as `SQU3054383`.
- **Cause.** The search for faint characters removed only the background that varies by column.
- **Fix.** It also removes what varies by row, measured on both sides of the character. Of 684 generated plates with a character of 10 to 30% opacity, under eight kinds of light, 63 were misread before and 10 are now, none of them under a shadow or horizontal stripes.
- **Test.** `TestFadedCharacterUnderHorizontalShadingIsNotDropped`.
- **Cost.** Of 716 intact plates, 59 are unreadable instead of 57; a first attempt, which also subtracted a frame in a side column, gave 65. The search does twice the comparisons at the same charge.
- **Open.** The 10 have at most 20% opacity, and lie on slanted or broken stripes, which vary by row and column at once. `TestFadedCharacterOnSlantedStripesIsNotDropped` is an expected failure.
