# N8-4: a process that took over an upload and exited failed the job

State: partly fixed

Found by a model that wrote none of the code. The job's own process then sent nothing for 7 s, and the job ended as `input_unavailable`.

**Cause.** Since N2-3's fix a superseded transfer waits, whether or not the other one still runs.

**Fix.** An assisting process holds a lock and leaves a file, so the job's process resumes within 100 ms of its exit.

**Open.** The exit of a client of another directory is not seen. Taking the upload back at once was tried: with a live second client each takeover
wastes the buffered bytes, and the job failed. The relay would have to report progress without superseding. The wait stays, since without it a live second
client fails the job (N2-3).

**Tests.** `TestUploadContinuesWhenItsAssistantExits`; expected to fail: `TestUploadContinuesWhenAClientOfAnotherDirectoryExits`.

**Cost.** An empty file for each assisted job.
