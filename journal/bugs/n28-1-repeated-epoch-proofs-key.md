# N28-1: the Go verifier took a minute to refuse an oversized file

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** A file of 90 MB that repeats `"epoch_proofs":[]` took 58 s. The verdict was right.
- **Cause.** The size check of N3-11's fix decoded the whole file into an array of 1,024 proofs, which `encoding/json` cleared for each repeated key.
- **Fix.** The check reads tokens, and stops after 1 MiB of other text, at proof 1,025, or at a proof above 64 KiB.
  That file is now refused in 0.2 s. Four other malformed files of 80 MB took at most 1.4 s in Go, and all five at most 1.6 s in JavaScript.
- **Tests.** `TestSizeCheckStopsAtTheBodyLimit` and `TestOnlyEpochProofsWithinTheirLimitsAreExemptFromTheBodyLimit`.
- **Cost.** None known.
