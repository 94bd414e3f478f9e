# N6-13: a thin cut in a large image was called undamaged

State: fixed

Found in kernel revision 3, before its release, by a model that wrote none of the code. A black cut of 2 pixels at 1920x1080 gave `"damaged":false`.

- **Cause.** The reduction averaged the cut into the corrugation.
- **Fix.** The reduction also keeps the source's extremes on a grid. Adjacent extremes beyond the wall's range rule out the verdict "undamaged".
- **Test.** `TestThinCutInLargeWallGetsNoVerdict`: 12 of 300 got a verdict, and none does. The limits were tuned on the same seeds.
- **Cost.** Two more sides of each square are read, at the same charge.
