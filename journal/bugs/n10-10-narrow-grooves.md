# N10-10: a wall with narrow grooves got no verdict

State: partly fixed

Found in kernel revision 3, before its release, by a model that wrote none of the code. 14 of 18 such walls were `unsupported_scene`, and 06d8b20 judged them all.

- **Cause.** After resampling, the depth of a narrow groove depends on its phase. The profile then had no period, or the groove looked like a thin cut.
- **Fix.** The period is also sought in the extremes of the source, which keep the depth. Lines that recur there in every period are grooves.
- **Test.** `TestOrdinaryWallsAreJudged`, "narrow grooves"; `TestWallsWithOtherObjectsGetNoVerdict` on a grooved wall.
- **Cost.** A little more CPU time at the same charge, not measured.
- **Vignetting.** Darker corners counted as foreign objects. The kernel now fits a centered loss of light to the columns, and divides it out (`vignette.go`). Dents on walls with 10 to 40% vignetting are now reported (`TestDentOnAVignettedWallIsReported`). None of 1,500 such walls with a cut, a label, lettering or a barcode gets a verdict.
- **Open.** Most intact walls with such vignetting get no verdict. The correction judged 499 of 500 vignetted walls, against 57 before, but it also judged a bulge intact ([N16-7](n16-7-bright-area.md)), so it was undone for that verdict. No fix is possible: a lens that darkens the corners of a flat wall, and a centered bulge under an ideal lens, can give the same pixels. `TestIntactVignettedWallIsJudged` is an expected failure.
