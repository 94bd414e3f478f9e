# Kernels: deterministic work that takes a stated time

All figures are from a shared 32-vCPU AMD EPYC virtual machine with Go 1.26.

## Problem

Three replicas must return the same bytes, so a kernel cannot stop on a clock. Yet the scheduler
derives load from a job's cost, so a run must take about that long, from 50 ms to 2 s. And the
verdict must not change with the cost.

## Design

Charge decoding from the file's structure, before decoding. Compute the verdict with bounded work.
Spend the rest on a Monte Carlo mean, which converges instead of drifting: the mean distance to the
nearest of 8 random patches or windows. I did not use the nearest of all patches seen, because a
minimum keeps falling with more work. The sample container scored 80, and the sample log 83, at both
50 ms and 2 s.

## Making CPU time predictable

All kernels spend their budget in one loop, `Meter.MeasureDistance`. After the first calibration,
40 identical 200 ms runs took from 158 to 237 ms on a nearly idle guest. I suspected other guests on
the sibling hardware threads, which should slow a latency-bound loop less than a throughput-bound
one. So I varied the checksum's dependency chain and ran the variants alternately. The table gives
the range over the three kernels, with 36 runs each (3 processes) and 90 runs each (30 processes).

| Checksum | Relative time | Coefficient of variation, 3 processes | 30 processes | Slowdown of the mean at 30 |
|---|---|---|---|---|
| Once per call | 1 | 15-16% | 16-17% | 14-16% |
| One multiplication per element | 1.4 | 8-12% | 10-14% | 9-12% |
| Two multiplications per element (chosen) | 2.7 | 3-4% | 4% | 6% |

My guess that one multiplication would suffice was wrong. The price of two is that most of the loop's
time goes to the checksum, not to the distance. For a stand-in whose job is to take a known time,
that is the right trade.

Decoding cannot be steadied that way. My first constants were 2.0 to 2.8 times too low on all 11
test images. After a fit, images of 0.04 to 5 MB averaged 0.86 to 1.07 of their least cost, but
single runs ranged from 0.68 to 1.32. PNG needed separate rates for stored blocks, for
incompressible data (11 ns per byte) and for ordinary data (about 20 ns).

Charging a log by its bytes would make `rounds` and `checksum` differ between a clean file and the
same readings with CRLF and semicolons. Rounding the charge to 2 ms steps only moved the problem to
the step boundaries. Now the charge is a fixed amount per reading whenever that is within 5% of the
budget of the byte-based figure.

## plate-read: the threshold

Thresholding at the local midrange read clean plates at every integer scale, but only 295 of 1,000
plates that were rescaled, noisy and JPEG-compressed. Blur leaves the corner between two diagonal
font cells at exactly the midrange, so glyphs fell apart. Letting the dark and the light class
overlap keeps them connected.

| Overlap, % of local range | 0 | 5 | 8 (chosen) | 12 | 16 | 20 |
|---|---|---|---|---|---|---|
| Read, of 1,000 | 295 | 597 | 673 | 657 | 568 | 443 |
| Misread | 0 | 0 | 0 | 0 | 0 | 0 |

The overlap was tuned on this same set (`-run Degraded -degraded-plates 1000`). It made a plate on
narrow stripes unreadable, until tall components beside the line were treated as the plate's edge.

The one wrong answer that I saw was a partial one. A `3` cropped by the image's border left three
bars, which passed as hyphens, and the result was `CSQU305438`. A hyphen must now be near the middle
of the line. Text in eight DejaVu faces is unreadable, never misread.

## cold-chain: reading exports

Of 165 rewritten forms of three logs, one was silently misread: a quoted line break in the first
data row dropped that row, because the header search parsed line by line. It now parses records.
Exponent notation was rejected and is now read. The remaining rejections are ambiguous dates,
spreadsheet serial dates, accounting negatives and damaged files.

A clock that steps back is rejected by default. Sorting looks harmless, but after a daylight-saving
change it interleaves two different hours and splits one excursion into many.

## Load inputs

A 5 MB image of real pixels costs 100 to 400 ms to decode, so it cannot be a 50 ms job.
`sample.Generate` writes a small image or log and pads it, with an ancillary PNG chunk or a third
column. It takes 2 to 18 µs at 1 KiB, 23 to 36 µs at 25 KiB, and 1.4 to 2.9 ms at 5 MiB.

## Open

- Outputs for JPEG depend on the standard library's inverse DCT. The golden test detects a change;
  only a decoder of our own would prevent one.
- DEFLATE blocks cannot be counted without inflating, so a PNG of tiny blocks is undercharged. The
  compressed bytes beyond the image's raw size are charged at 200 ns each, which bounds only the
  cheapest form of this.
