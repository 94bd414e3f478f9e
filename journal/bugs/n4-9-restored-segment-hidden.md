# N4-9: a passing read error hid a restored segment

State: fixed

Found by a model that wrote none of the code. After a clean restart its jobs were still `archived`.

**Cause.** A start reads quarantined files only for heights that are not pruned.

**Fix.** A quarantined file that verifies whole gets its name back, and replaces its copies. At first a copy could replace it instead, which lost no height but changed the name that an archive knows. A lead of the same reading was real too: a restore deleted the seat's own segment before the copied one was synced.

**Test.** `TestReadErrorsHideNoRestoredSegment` and `TestPowerLossAfterAnUnsyncedRestoreLosesNoOwnHeight` in `internal/ledger`.

**Cost.** A start reads each quarantined file up to its first invalid chunk.
