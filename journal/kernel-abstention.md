# Kernels: no answer rather than a wrong one

## Problem

A review of revision 1 gave `cold-chain` eight logs whose unit, zone, clock or column it overlooked, and three owners
certified the wrong values. `damage-check` called every real photo damaged. A worker built with Go 1.27 decoded a JPEG
that Go 1.26 rejects, so its honest vote was evidence against its owner.

## cold-chain

The common cause was that text which no pattern understood had no effect, so the default applied. Adding each missed
spelling would leave that cause. The parser now collects *statements* about the unit and the zone, with broad patterns,
and understands them with narrow ones. A statement that is seen but not understood, or that disagrees with another,
rejects the log. A mere mention, such as an alarm limit in °F, can reject a log but never sets its unit.

Two stricter options were set aside. Requiring a unit and a zone rejects `timestamp,value`, the plainest export there
is. Converting zone names needs a zone database, which differs between machines and Go releases. So the defaults stay,
and the output lists them under `assumed`.

Guesses that were removed: a column named "temp" beat one with only a unit; a splice without an earlier interval used
1 s; a last row with an unknown month was a footer; a serial number stood in for an unreadable time.

The first broad patterns were not broad enough: a second set of 39 logs, written afterwards, got a default or a wrong
column in about 20. The patterns were then widened on that set.

A third set of 148 model-labelled logs, written without reading the parser, had 23 wrong results, such as UTC for
`Time Oslo`. No list of suspicious words is complete, so column names now pass an allowlist. That, a range for plausible
readings and a few checks of clocks and status columns left 1 wrong result, and rejected none of the 44 right ones.
A limit on the jump between readings was set aside, because dry ice makes a larger one than `-99` does in frozen cargo.
On a fourth set of 36, aimed at the parser, wrong results fell from 20 to 7. Three of those took a row of units for the
header, which is fixed. The others are the fault code `-40` and three zones in free text. An allowlist for metadata rows
would reject every export with a title.

Of 193 mechanical rewrites of four logs, none was misread. A log of 200,000 rows now takes 0.97 to 1.09 of its cost,
against 0.85 to 0.95 (three runs each). The charge stays, because requests that are already signed carry the old cost.
For the same reason, the color conversion of an Adobe RGB JPEG counts toward the memory limit but not toward the cost.

## damage-check

The score measures novelty, so no threshold on it separates a dent from a sky. The kernel now tests its model first:
most pixels are near their column's median, the medians rise and fall in each eighth of the width, and the other pixels
are mostly shaded like a dent. The thresholds follow from the generator's contrast, and were not tuned on the images below.

| Images | Revision 1 | Revision 2 |
|---|---|---|
| 2,378 photos and drawings in Debian's `opencv-doc` and `mate-backgrounds` | 2,301 damaged, 77 intact | No verdict on any |
| 600 generated walls (`-run JudgesGenerated -walls 300`) | Not run | 599 right, 1 without a verdict |

The abstention is a rejection and not a result without `damaged`, which existing programs would read as false.

## Agreement between builds

- **JPEG layouts** are a fixed list. A pinned fork of the decoder (`kovidgoyal/imaging`) would remove the toolchain
  from the result, but it starts goroutines on all cores and also lacks subsampled CMYK. That one layout has a small
  decoder of our own, checked against files from libjpeg.
- **Case folding** is ASCII only. `strings.EqualFold` follows the toolchain's Unicode tables, and a device chooses both
  the column's name and the parameter that selects it.
- **The self-test** runs one round of each kernel and takes 9 ms. Real jobs would take 50 ms each.
- **The revision** is a field of the worker's status, and the link's ALPN name ends in the rules version. With the name
  alone, a released worker logged only a TLS alert and its seat nothing. So a seat also answers earlier names, with a refusal.
