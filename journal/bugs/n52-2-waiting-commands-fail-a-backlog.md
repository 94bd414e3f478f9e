# N52-2: Commands that waited for a backlog failed its jobs on a slow link

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** Beside three commands that fetched a finished job, 109 of 665 jobs of a backlog at 128 kbit/s failed. Before N49-4's fix, 5 of 665 did.
- **Cause.** Through [N52-1](n52-1-collect-waits-for-backlog.md), each command stayed until the backlog ended, and shared the link.
- **Fix.** N52-1's. The finder's script then failed 0 of 410 jobs, as did the build before the regression. On a host with twice the load, 12 of 655 failed, all beside four commands. That is the open N13-4.
- **Test.** `TestCollectOfAnOldJobDoesNotWaitForTheBacklogOfALiveProcess`.
- **Cost.** None.
