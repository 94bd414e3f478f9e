# N2-11: the JavaScript verifier showed different evidence outputs as equal

State: fixed

Found by a model that wrote none of the code. They differed by a byte order mark, or by invalid UTF-8.

**Cause.** Outputs were decoded with replacement.

**Fix.** It is part of [V8](v8-ambiguous-references.md)'s.

**Test.** "a summary shows different references and outputs differently" in `js/test/proof.test.js`.

**Cost.** None.
