# D20-1: a search at a round trip of 2 s was incomplete although all seats had answered

State: fixed

Found by one failure of `TestCommandsWorkAtALongRoundTrip` on busy cores.

**Cause.** An answer arrives after 6 s. If the first poll of epochs has no quorum by then, the answer waits for a second poll, which takes 6 s more. The call's timeout of 10 s covered that wait, and discarded the answer.

**Fix.** Only the caller's context limits the wait for the poll.

**Test.** `TestSearchKeepsAnswersThatWaitForTheEpochPoll`.
