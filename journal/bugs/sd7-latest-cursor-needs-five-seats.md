# SD7: `--cursor latest` omitted results until five seats answered

State: fixed

Found by a model that wrote none of the code. A consumer that reached four seats printed nothing, and began at the height at which it reached a fifth.

**Cause.** `findLogEnd` repeated `GetStatus` until five seats answered, and took the median of that last poll. A poll also kept each seat's newest answer instead of its first.

**Fix.** Each seat's first answer counts, and three seats suffice, as for the rest of the feed. Liars cannot raise their third highest height.
That alone would still omit results while one or two seats answer, so the start is also capped by the answers within 1 s of the first. A warning follows 5 s of waiting.

A consumer that reaches no seat cannot learn the log's end, so its feed starts at the first answer. The first batch tells it when.

**Test.** `TestLatestCursorOmitsNothingWhileSeatsAreUnreachable`, with one to four seats.

**Cost.** Unless five seats answer within 1 s of the first, a lagging or lying seat can move the start back. The consumer then gets earlier results too, or a `PrunedError`. [TF2](tf2-stale-seat-decides-latest-cursor.md) reduced that to outages.
