# W8: plate-read gave a wrong number for a faded or covered character

State: fixed

Found by a model that wrote none of the code. `LLJU1968807` was certified as `LLTU1968807`, with a valid check digit.

- **Cause.** Matching stretched any remnant and took the nearest glyph. A faded glyph counted as a space. A longer line that was not recognized did not count.
- **Fix.** The text must explain the image. Each glyph must have its neighbors' size, and each cell must fit within a limit that follows from
  the line's own noise. Spaces and both ends must be blank. No other row of strokes may be as long.
- **Test.** `TestDefectivePlatesAreNeverMisread` and `TestIntactPlatesAreRead`.
- **Cost.** Kernel revision 3, and 0.2 ms of the budget for each character.

`go test ./internal/kernel -run 'Plates' -v -images 1000`, with model-written generators. The limits were tuned on the same seeds.

| Plates | Revision 2 | Revision 3 |
|---|---|---|
| 5,000 with a defect | 1,467 wrong, 1,619 unreadable | 0 wrong, 4,100 unreadable |
| 6,000 intact: scaled, rotated, noisy, with a hyphen or a second line | 0 wrong, 5 unreadable | 0 wrong, 8 unreadable |
| 1,000 intact on a wall | 0 wrong, 111 unreadable | 0 wrong, 113 unreadable |

The generator leaves out damage that comes within half a cell of another intact text, such as `E` without its bottom bar. No reader can tell those apart.

Failed attempts:

- Fitting a glyph's window by the mean of its strokes shrank `L` and `T`, and made 5% of the rotated plates unreadable. Strokes and background now weigh the same.
- Taking only chains of four glyphs for other lines left 130 of 1,000 scratched plates wrong, because a scratch joins glyphs.
- Testing a space cell by cell missed 4 of 2,000 faded characters on new seeds, all small and noisy. A space is now also correlated with each glyph.
