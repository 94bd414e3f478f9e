# N22-6: `job input` denied an input just after its owner's workers resumed

State: fixed

A model that wrote none of the code saw it once: the answer was "not kept", and the file existed a second later. To repeat it on real processes, both of an owner's workers were stopped during 8 jobs,
and resumed while 8 readers asked. In five rounds, 12 of 40 commands exited 1, although all inputs were then kept.

**Cause.** A resumed worker answers queries before it has connected to its seat again. So it did not know the jobs that had ended meanwhile, and [N9-1's check](n9-1-input-denied-during-pull.md) found no task.

**Fix.** The seat answers with a temporary error while [such an end](n27-1-pending-ends.md) has no worker, and for 1 s after it is sent. Now 0 of 40 commands exit 1.

**Test.** `TestInputIsNotDeniedBeforeAWorkerKnowsOfItsJob` in `internal/seat/dispatch`.

**Cost.** Each query scans up to 4,096 ends, at most twice.
