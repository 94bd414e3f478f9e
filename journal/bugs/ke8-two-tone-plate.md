# KE8: `plate-read` certified a part of a number that has two tones

State: fixed

Found by a model that wrote none of the code. `CSQU 3054383`, with its prefix light on a dark panel, was read as `3054383`.

**Cause.** The panel's border counted as the plate's edge. Beyond an edge, only strokes of the line's polarity on the line's background were noticed.

**Fix.** Three checks cover the line's gaps and continuation, whatever the polarity and background. A component with strokes within a separator's width, or a recognized one at any distance, makes the line unreadable.
So does a window that correlates with a glyph, which finds characters that the local threshold loses, and a stroke of the other polarity just beyond an edge, which finds the remnants of a damaged one.

| Generated plates, 500 of each | Wrong before | After |
|---|---|---|
| Inverted panel | 240 | 0 |
| Lighter text on a panel of any tone | 185 | 0 |
| Darker text on such a panel | 9 | 0 |
| Faint lighter text without a panel | 141 | 0 |
| Only the last character inverted, and 3x3 of its cells covered | not run | 0, also of 3,000 |

Recognized components alone left 58 of the first 2,000 wrong, and the first two checks 10 of the last 3,000. A correlation of 55% doubled the rejections of plates on a wall, whose corners resemble `L` and `T`; 65% does not.

**Test.** `TestPlatesOfTwoTonesAreNeverMisread`, `TestLastCharacterOfAnotherToneIsNotDropped` and `TestInvertedCharacterInTwoPiecesIsNotDropped`.

**Cost.** Such a plate is unreadable, not read. Of 500 intact plates on a wall, 55 are rejected instead of 52; 13 other kinds are unchanged. The scan is charged up to 2.4 ms beyond the line's ends, which the confidence's rounds lose.
