# N16-7: a centered bright area counted as vignetting

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** A broad bulge in the center of the image gave `damaged:false`. Before the correction of vignetting, it gave `unsupported_scene`.
- **Cause.** A symmetric bulge that is lit from the camera shades a wall as a lens does, so both give equal pixels. The kernel always assumed the lens.
- **Fix.** `damaged:false` now requires that the uncorrected image also shows an intact wall. The correction serves only to find dents. A first attempt bounded the fitted loss within each column, and missed the bulge of the test.
- **Test.** `TestCenteredBulgeIsNotJudgedIntact`.
- **Cost.** Most intact walls with 10 to 40% vignetting get no verdict again, which reopens a part of [N10-10](n10-10-narrow-grooves.md): 61 of 100 vignetted walls, of which about 62 were intact. Shading within the tolerance of an intact wall, such as a Gaussian of 20 levels with a radius of 40% of the width, is still judged intact, as in every earlier build. The second inspection is not charged.
