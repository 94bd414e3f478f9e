# TF2: one stale seat decided where `--cursor latest` started

State: partly fixed

Found by a model that wrote none of the code.

**How it showed.** A consumer was near a seat that was cut off, and had a round trip of 0.6 s to the other six. Its feed began with old results, or failed as pruned.

**Cause.** [SD7](sd7-latest-cursor-needs-five-seats.md)'s fix capped the start by the answers within 1 s of the first, and waited only 1 s after the third. That took a slow link for an outage.

**Fix.** An answer counts unless it follows a failed call, or comes over 10 s after the first, which no supported link needs. The poll waits that long for five seats, unless the other calls have failed.
Ignoring a seat that is not ready was rejected, since a liar states any phase. Skipping a pruned start would omit results silently.

**Test.** `TestLatestCursorIgnoresAStaleSeatThatAnswersFirst`. `TestLatestCursorOmitsNothingOfAShortOutage` checks the other side.

**Cost.** With three or four silent seats, the feed starts after 10 s instead of 1 s.

**Still open.** This fix took a silence under 10 s for a slow link, and omitted jobs. Since [TL2](tl2-latest-cursor-omits-job-of-short-silence.md), the first ready seats cap the start again.
So a stale seat that states that it is ready, and answers over 1 s before the others, still moves the start back. `TestLatestCursorIgnoresAStaleSeatThatClaimsToBeReady` is expected to fail.
