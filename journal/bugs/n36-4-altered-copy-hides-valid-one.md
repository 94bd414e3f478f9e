# N36-4: an altered segment in a shared archive hid the valid copy beside it

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** A rival added an overlapping segment with one altered entry and valid checksums. If it was read first, exports lacked a job, `audit verify` named no file, and an honest seat's `prune` failed. If it was read second, `audit verify` reported nothing.
- **Cause.** The reader took each height from the first copy with valid checksums, and never decoded the others.
- **Fix.** Where segments overlap, a height comes from its first copy with valid signatures, and an invalid copy is reported as corrupt with its file's name. An audit that verifies entries verifies every copy. `prune`, and an export by job ID, stop at the first valid one.
- **Tests.** `TestReaderTakesTheValidCopyAndReportsTheAlteredOne` and `TestAlteredCopyInASharedArchiveDoesNotPreventPrune` in `internal/ledger`, each seen to fail without the fix, and the finder's script on real processes.
- **Cost.** An audit of an archive that n seats share verifies n times as many entries. An export by job ID, and the selection of a period, verify the overlapping heights once. An export that meets an altered copy writes every file and still exits with 1, as for any corrupt copy.
  Between two copies with valid signatures, which only retired keys can produce, the first is still used.
