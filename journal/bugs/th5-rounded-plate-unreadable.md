# TH5: intact plates on a dark background became unreadable

State: fixed for rounded corners and large bolts; open for small bolts

Found by a model that wrote none of the code. After [KE8's fix](ke8-two-tone-plate.md), 6 of 7 light plates with rounded corners were unreadable, and so were some beside light bolts.

**Cause.** The check for an inverted stroke beyond an edge took any light area with dark above and below it, which includes the plate's own end.

**Fix.** The stroke's row must have left the plate before, and the light area must be no thicker than a stroke.

| Generated plates | Unreadable before | After | Without the check |
|---|---|---|---|
| Rounded, of 300 | 150 | 3 | 3 |
| Also between light bolts, of 300 | 215 | 44 | 18 |

Counting a row as off the plate at half of the contrast dropped a half-inverted last character in 1 of 3,000 plates. At a quarter, none of 5,000 did, and none of 5,000 with a damaged one.

**Open.** A light bolt about as thin as a stroke looks like the remnant of an inverted character. Ignoring it would bring back partial reads, so the plate stays unreadable.

**Test.** `TestPlateWithRoundedCornersIsRead` and `TestPlatesOnADarkBackgroundAreRead`. `TestPlateBetweenSmallBoltsIsRead` is expected to fail.

**Cost.** Up to 441 more samples for a column that shows such a light area.
