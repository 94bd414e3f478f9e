# N52-1: Fetching a finished job waited for a live process's whole backlog

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** Beside a process that uploaded 40 photos at 2 Mbit/s, `submit --job-id` of a certified job took 47 s instead of 0.5 s. This was a regression of the fix of N49-4.
- **Cause.** `Collect` waited for the inputs of all later requests of the directory, also while their own process was uploading them.
- **Fix.** It no longer waits for a later job that it does not upload itself, if another process has reported progress or a heartbeat in the last second. The finder's commands take 0.3 to 0.7 s, and N49-4's script still fails no job.
- **Test.** `TestCollectOfAnOldJobDoesNotWaitForTheBacklogOfALiveProcess`.
- **Cost.** A process that is stopped just afterwards is not assisted.
