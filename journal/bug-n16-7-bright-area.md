# N16-7: a centered bright area counts as vignetting

State: open

Found by a model that wrote none of the code.

- **Symptom.** A broad bulge in the center of the image gives `damaged:false`.
- **Cause.** A pixel is the product of the wall's shading and the lens's gain. A symmetric bulge that is lit from the camera has the shading cos(slope), which falls with the radius as that gain does. So the image equals that of an intact wall behind another lens.
- **Attempts.** Reasoned, not built. Telling an additive spot from a gain would reject the tester's image, but shading is a gain too. Removing the correction would take the verdict from every vignetted photo. The manual states the limit.
- **Test.** `TestCenteredBulgeIsNotJudgedIntact`, an expected failure.
- **Cost.** None.
