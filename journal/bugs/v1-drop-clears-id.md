# V1: the verifier page cleared the trusted ID, and then accepted a foreign certificate

State: fixed

Found by a model that wrote none of the code. A drop with too many files came between two drops of another consortium's files.

**Cause.** The refusal reset the whole form.

**Fix.** It clears only the file fields.

**Test.** "a refused drop keeps the trusted consortium ID" in `js/test/page.test.js`.

**Cost.** None.
