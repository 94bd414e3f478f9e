# N10-10: a wall with narrow grooves got no verdict

State: partly fixed

Found in kernel revision 3, before its release, by a model that wrote none of the code. 14 of 18 such walls were `unsupported_scene`, and 06d8b20 judged them all.

- **Cause.** After resampling, the depth of a narrow groove depends on its phase. The profile then had no period, or the groove looked like a thin cut.
- **Fix.** The period is also sought in the extremes of the source, which keep the depth. Lines that recur there in every period are grooves.
- **Test.** `TestOrdinaryWallsAreJudged`, "narrow grooves"; `TestWallsWithOtherObjectsGetNoVerdict` on a grooved wall.
- **Cost.** A little more CPU time at the same charge, not measured.
- **Open.** An intact wall with strong vignetting gets no verdict, although 06d8b20 gave one. No fix was tried. `TestVignettedWallIsJudged` shows this as an expected failure.
