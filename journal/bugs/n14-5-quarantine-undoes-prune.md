# N14-5: a quarantined segment brought back pruned heights

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** After a passing I/O error, a prune and a restart, the pruned jobs were served again.
- **Cause.** The start released every intact quarantined file.
- **Fix.** `prune` renames such files to `*.pruned.segment.corrupt`, which is never released. Releasing no file with a pruned height was built first, and failed `TestReadErrorsHideNoRestoredSegment`.
- **Tests.** `TestQuarantinedFileRestoresNoPrunedHeight`.
- **Cost.** A file whose heights an earlier release pruned is still released once.
