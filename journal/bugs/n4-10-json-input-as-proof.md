# N4-10: the fix of V3 took a JSON input for a proof

State: fixed

Found by a model that wrote none of the code. The input had the key `checkpoint`.

**Cause.** One common key identified a proof.

**Fix.** It takes both `consortium_id` and `votes`.

**Test.** "a dropped certificate with an edited format is not taken for the input" in `js/test/page.test.js`.

**Cost.** None.
