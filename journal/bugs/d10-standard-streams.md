# D10: `--timeout` omitted standard input, and a lost result exited 0

State: fixed

Found by a model that wrote none of the code. `submit --timeout 2s -` waited for a stalled pipe, and commands exited 0 with standard output on a full
device.

**Cause.** The read had no context, and the table and line writers dropped their errors.

**Fix.** Inputs are read under the command's context. Every command exits 1 if a write of its result has failed.

**Tests.** `TestTimeoutCoversStandardInput`, `TestFailedWriteOfAResultIsAnError`.

**Cost.** None.
