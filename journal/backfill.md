# Backfill from peers that lie

## Problem

Every backfilled entry was verified, so a peer seemed unable to do harm. But it chose *which* valid entries to send. One
chunk with the 20,000 even heights of a gap sealed a segment for each, and blocked the ledger for 36 s. The range set's
subtraction was quadratic, so every later `ListGaps` was slow too.

## Options

Only the last was built; the others failed on paper.

| Option | Result |
|---|---|
| Require consecutive heights in a chunk | Necessary, but a liar then sends the middle height of each gap. The gaps double with each of its turns. |
| Also require a chunk to start at its gap's first height | An honest peer that pruned the start of a gap could no longer supply the rest. And with two gaps, one entry for each in turn still seals a segment each time. |
| Accept a start inside a gap once three peers claim to lack what is below it | Two liars and one honest peer with an empty ledger can then choose any start. |
| Limit the number of gaps | Liars use up the limit, and honest peers are then refused. |
| Give each peer its own budget of fragments | Chosen. A chunk is free if it continues a gap's start and is full, or closes the gap. Any other costs one of that peer's eight fragments. |

Two liars can now add 16 small segments and 16 gaps, however many turns they get. `TestLiarsCannotFragmentTheLedger` tries
seven strategies. The budget is renewed only when a new gap opens, not by time: liars that kept an archive could otherwise
fragment, without end, a gap that all honest seats have pruned. The range operations now sort once and make one pass.

Peers still take equal turns, so two slow liars cost 10 s of each cycle of at most 30 s. Ranking peers by speed would save
that third, but backfill is off the ack path.

## Snapshots

A fetch ended at the third valid snapshot. Two liars with old, small snapshots and one honest seat that lags could be the
first three in every attempt. Waiting for all peers instead would let silent liars stall, for 5 s, a seat that they had
tricked into asking. So a fetch that has found nothing newer waits for a fourth snapshot, which the honest peers alone supply.

## Opening the index on a full disk

Pebble creates an empty log even with `DisableWAL`. `pebble.Open` replays it, flushes, and retries a failed flush forever.
After a failed write of its manifest, free space no longer helps.

The first fix ran `pebble.Open` in a goroutine and abandoned it at the first background error. It worked, but leaked
Pebble's goroutines and caches. Deleting the empty logs first is smaller: without a replay there is no flush, and `Open`
returns the write error. Any failure of `Open` used to delete the index; a full disk now leaves it alone.
