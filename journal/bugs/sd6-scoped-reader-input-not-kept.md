# SD6: a scoped reader was told that a kept input is not kept

State: fixed

Found by a model that wrote none of the code. While the owner's seat lagged by 2 s, `job input` exited with 1 instead of 75, and succeeded soon after.

**Cause.** A seat gives a scoped reader the same "not found" for a pruned job and for one that it has yet to apply. `FetchInput` took it as final.

**Fix.** After that answer, `FetchInput` reads the job from all seats. If five deny it, the input is not kept. Otherwise the owner's seat must state
the height of the job's ack before its denial counts. The seats' answers are unchanged, so they still hide which jobs exist outside a grant.

**Test.** `TestScopedReaderIsDeniedAnInputOnlyByASeatThatHasReachedTheJob`.

**Cost.** One `GetJob` at all seats, and a status call for each retry, only if the owner's seat does not show the job. The denial of a pruned job's input now needs
one seat that shows the job, or five that do not.
