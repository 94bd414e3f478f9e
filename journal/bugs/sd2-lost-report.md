# SD2: a certified job of a shared directory never returned to its caller

State: fixed

Found by a model that wrote none of the code. A `submit` waited for as long as another process stayed the sender. Its job's report had been replaced by a
former sender that continued after SIGSTOP, or deleted by a process with an outdated copy of the state.

**Cause.** The report is a waiting process's only source of events, and the sender wrote each one once, ignoring errors.

**Fix.** No guard on the writers can cover a stop between the check and the write, or a full disk. So the sender repairs any loss:

- Every 250 ms it compares the reports of the other processes' jobs with what it knows, and writes those that differ. If an earlier sender had finished the job, it sends the request again.
- If that write fails, it counts as stalled and stops its heartbeat, unless an upload advances ([TF1](tf1-full-disk-restarts-uploads.md)). A waiting process takes the role, and gets its own outcomes in memory.
- A report is not removed while another process holds its job's claim.
- A report from a later epoch was as good as lost for a process without a network. That now reads the directory's `epochs.json`.

**Tests.** `TestJobReturnsAfterTheLossOfItsFinalReport`, `TestJobReturnsAfterTheLossOfAnEarlierSendersReport`, `TestReportOfALaterEpochIsVerifiedWithTheDirectorysProofs`.

**Cost.** The sender reads one small file four times a second for each job of another process, and none for its own. While no report can be written,
a process waits 1.5 s for the role, or 15 s if it has given it up before.
