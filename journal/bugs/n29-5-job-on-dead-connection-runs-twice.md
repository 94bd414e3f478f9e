# N29-5: a process that had lost its link repeated the archived job of a copy

State: fixed

Found by a model that wrote none of the code. A running process lost its link and queued a job. A copy of its directory ran it, and the seats pruned it. The process then ran it again, in 5 of 5 cases.

**Cause.** A job got its queue time only if the client had no connection. An idle connection counts as alive until a request times out on it.

**Fix.** Every job of a directory gets that time. It counts if the first answer of "archived" or "unauthorized" comes over 2 s and four round trips later. In the script all three jobs now end with "cannot tell".

A copy that is made, run and pruned within that wait, or after an earlier denial, remains part of K14.

**Test.** `TestJobQueuedOnADeadConnectionDoesNotRepeatTheArchivedJobOfACopy`.

**Cost.** On a lost or old state, a job that waited that long for any reason, such as silent seats or a full uplink, needs `Retry` if the seats may have pruned later entries.
