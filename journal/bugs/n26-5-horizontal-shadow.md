# N26-5: a faded character under a horizontal shadow edge was dropped

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** `CSQU3054383` with one character at 20% opacity was read as `SQU3054383`.
- **Cause.** The search for faint characters removed only the background that varies by column.
- **Fix.** It also removes what varies by row, measured on both sides of the character. Of 684 generated plates with a character of 10 to 30% opacity, under eight kinds of light, 63 were misread before and 10 are now, none of them under a shadow or horizontal stripes.
- **Test.** `TestFadedCharacterUnderHorizontalShadingIsNotDropped`.
- **Cost.** Of 716 intact plates, 59 are unreadable instead of 57; a first attempt, which also subtracted a frame in a side column, gave 65. The search does twice the comparisons at the same charge.
- **Slanted and broken stripes.** The search also subtracts the morphological opening by 2x2 cells, which removes shading of any direction and keeps strokes (`TestFadedCharacterOnSlantedStripesIsNotDropped`). Misreads fell from 10 to 2 of those 684 plates, and from 16 to 2 of 1,402 with other seeds. Without a second subtraction by column, 5 remained instead of 4. Of 3,014 intact plates, 347 are unreadable instead of 339, mostly with stripes of a stroke's width or a tight frame. The search makes six comparisons instead of four at the same charge.
- **Until revision 4.** The 4 have 10% opacity, under stripes or streaks that are two or three times as strong. The opening keeps a stripe that is narrower than two cells, as it keeps a stroke. `TestFadedCharacterOnNarrowSlantedStripesIsNotDropped` was an expected failure.
- **The kind was larger.** Under stripes of any angle, a period of 1.5 to 11.5 cells and 5 to 35% depth, 184 of 900 plates with a character of 10% opacity were misread, 99 at 15% and 15 at 25%. Stripes raise the tolerance for blank spaces and hide the shape at once, so no further background model can find the character.
- **Fix in revision 4.** The kernel abstains if the background varies behind most glyphs, and the next position has a residual that no row or column model removes and that is as strong as a faint character (`faint.go`). Of 1,800 plates each at 10, 15 and 25%, none is misread; at 6%, 33 are. `TestFadedCharacterUnderAnyStripesIsNotDropped` had no misread in 4,500 with other seeds.
- **Its cost.** Of 1,800 intact plates under such stripes, 71% are unreadable instead of 12%. The other kinds of intact plate changed by at most 1%.
- **Tried.** Without the test for texture, half of the plates with a bolt or a hyphen were unreadable. Counting the morphological opening as a model rejected only 46% of the striped plates, but misread 6 of 600 at 10%.
