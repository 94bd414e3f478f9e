# D8: the handle of a refused `Resubmit` ended with an internal error

State: fixed

Found by a model that wrote none of the code. The handle reported "another request took this job ID" for equal content, and its observer got no last
event.

**Cause.** The call compared the content, and had already returned.

**Fix.** The handle itself repeats the call's steps when its request is void, also in a later process. It ends with the original's outcome, or with
the call's documented errors.

**Tests.** `TestHandleOfRefusedResubmitEndsLikeTheCall`.

**Cost.** None.

A related lead was real too. `submit --job-id` with the printed ID of a job that is then renumbered reported a conflict, whose advice made a
second job. It now follows that job (`TestJobIDFinishesAJobThatIsThenRenumbered`).
