# E2: a closed log pipe killed a seat or worker

State: fixed

Found by a model that wrote none of the code. Each died of SIGPIPE at its next log line.

**Cause.** Go raises that signal for a failed write to descriptor 2 unless the program handles it.

**Fix.** Servers handle the signal. Ignoring it was rejected, because users' kernels would inherit that.

**Test.** `TestServersRunAndStopWithABlockedOrClosedLog` in `internal/e2e`.

**Cost.** None.
