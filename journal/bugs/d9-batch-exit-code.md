# D9: a later job set a batch's exit code

State: fixed

Found by a model that wrote none of the code. A pending job followed by a rejected one gave 5 instead of 1.

**Cause.** Code 1 was implicit, so the first explicit code among the joined errors won.

**Fix.** Each job's error gets its code before it is joined, in `submit`, `submit --resume` and `outbox retry`.

**Tests.** `TestPendingJobSetsTheExitCodeBeforeALaterRefusal`.

**Cost.** None.
