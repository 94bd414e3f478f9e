# TL2: `--cursor latest` omitted a job while five seats were silent for 6 s

State: fixed

Found by a model that wrote none of the code.

**How it showed.** A job that was submitted 2 s after the watch began was never printed.

**Cause.** [TF2](tf2-stale-seat-decides-latest-cursor.md)'s fix counted every answer within 10 s, since a short silence looks like a slow link.

**Fix.** The start is also capped by the ready seats that answer within 1 s of the first ready one. A seat that is cut off is not ready, so it still does not decide.

**Test.** `TestLatestCursorOmitsNothingOfAShortSilence`. The stale seat of `TestLatestCursorIgnoresAStaleSeatThatAnswersFirst` now states that it is not ready, as a real one does.

**Cost.** Part of TF2 is open again: a stale seat that states that it is ready can move the start back. That repeats results or reports a pruned cursor, which is better than a silent omission.
