# N22-2: after two amendments, a read at one seat called an honest proof invalid

State: fixed

Found by a model that wrote none of the code. `job get --seat` with the founding manifest exited with 1 in 54 of 100 reads.

**Cause.** Epochs are adopted one at a time. The read repeated its call under the intermediate one, and took that call's unknown epoch as an invalid proof.

**Fix.** Every repeated call handles an unknown epoch as the first does.

**Test.** `TestProofOfALaterEpochIsNotInvalidUnderAnIntermediateOne`.

**Cost.** None.
