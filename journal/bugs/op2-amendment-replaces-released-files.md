# OP2: an amendment gave a released name and version other files

State: fixed

Found by a model that wrote none of the code. Two valid certificates for one input and `model` version 1 had different outputs. The amendment had pinned the version after its release had ended, or had been drafted before it began.

**Cause.** Only the drafting command compared the files, and only with the active releases.

**Fix.** The log rejects an amendment that newly pins a released name and version with another digest, and `manifest submit` prints that. From an amendment's acceptance until its epoch begins, the log also ignores approvals of other files under a version that it pins.
A conflict that is in the manifest already blocks no further amendment.

**Tests.** `TestAmendmentGivesNoReleasedVersionOtherFiles`, `TestAmendmentAndReleaseGiveAVersionOneDigest`. **Cost.** Rules version 52. A draft for an ended release fails only when it is submitted, after its signatures.
