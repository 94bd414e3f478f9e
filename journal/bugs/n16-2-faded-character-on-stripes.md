# N16-2: a faded character on stripes was dropped

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** CSQU3054383 was read as CSQU354383.
- **Cause.** `showsFaintGlyph` requires a glyph to explain 45% of a window's variance, and the stripes had most of it.
- **Fix.** It also tests the window after subtracting each column's background, which it measures above and below the line. Of 600 generated plates with a character of 12 to 30% opacity on stripes, 134 were misread before and none after. In the tester's sweep from 5% opacity, 64 of 350 were before, and none after.
- **Test.** `TestFadedCharacterOnStripesIsNotDropped`.
- **Cost.** Of 9,000 generated intact plates, 75 are unreadable instead of 70.
