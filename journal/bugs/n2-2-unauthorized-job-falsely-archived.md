# N2-2: a job that never ran ended as archived

State: fixed

Found by a model that wrote none of the code. A replacement device submitted before its enrollment, and resumed after it. Its predecessor's jobs were
pruned.

**Cause.** Any request that had reached a seat counted as one that may have run.

**Fix.** If every submission of the oldest request was answered with "unauthorized", the requests get their [unsent
markers](k14-archived-job-runs-twice.md) back.

**Tests.** `TestUnauthorizedRequestOfAReplacementDeviceIsNotTakenForArchived`.

**Cost.** One directory sync for each retry of such a device.
