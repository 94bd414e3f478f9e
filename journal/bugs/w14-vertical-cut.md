# W14: damage-check called a wall with a full-height cut undamaged

State: fixed

Found by a model that wrote none of the code. A black cut of 40 pixels, and a barcode, were certified with a score of 0.

- **Cause.** Each column's median was taken for the wall, whatever it was. The generators found the same kind of fault twice more: up to 32 foreign
  pixels were ignored, which hid short cuts, and small blurred lettering passed as a dent.
- **Fix.** The medians must repeat with one period, within a plausible contrast. Each object above the noise must have the smooth shading of a dent.
  An object that touches a larger dent counts as a part of it.
- **Test.** `TestWallsWithOtherObjectsGetNoVerdict` and `TestOrdinaryWallsAreJudged`.
- **Cost.** Kernel revision 3.

`go test ./internal/kernel -run 'Walls' -v -images 1000`, with model-written generators. The limits were tuned on the same seeds.

| Walls | Revision 2 | Revision 3 |
|---|---|---|
| 5,000 with a cut, a label, lettering or a barcode | 2,171 verdicts | 0 verdicts |
| 2,000 ordinary | 0 wrong, 0 rejected | 0 wrong, 0 rejected |
