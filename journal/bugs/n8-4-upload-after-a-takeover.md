# N8-4: a process that took over an upload and exited failed the job

State: fixed

Found by a model that wrote none of the code. The job's own process then sent nothing for 7 s, and the job ended as `input_unavailable`.

**Cause.** Since N2-3's fix a superseded transfer waits, whether or not the other one still runs.

**Fix.** When a transfer that has resumed others breaks or is canceled, the relay keeps its bytes, and sends those others a second status. Their clients
then resume at once. An earlier client ignores a status for an ended transfer. With a relay of an earlier release, a process of the same directory
still sees the exit by a lock.

**Rejected.** Taking the upload back at once was built: with a live second client each takeover wastes the buffered bytes, and the job failed.

**Tests.** `TestUploadContinuesWhenItsAssistantExits`, `TestUploadContinuesWhenAClientOfAnotherDirectoryExits`,
`TestSupersededSenderLearnsThatItsSuccessorStopped`.

**Cost.** An empty file for each assisted job. A relay keeps the bytes of a canceled, resumed upload until the job ends.
