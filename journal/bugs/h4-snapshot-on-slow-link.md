# H4: a seat on an 8 Mbit/s link never completed a snapshot download

State: fixed

Found by a model that wrote none of the code. With a snapshot of 1.9 MB, the seat logged 21 failed fetches in 120 s.

**Cause.** It downloaded from all six peers at once, and each chunk of 1 MiB had to arrive within 5 s. The same kind of mistake was in three more places: the server's
timeout for sending a chunk, the 5 s left to the last two peers of a fetch, and the 5 s of a backfill turn.

**Fix.** The protocol is unchanged.

- A receiver times out when 8 KiB take over 5 s. A sender allows as much, and a peer's new request replaces its previous one.
- A fetch reads only the checkpoint at the start of each peer's file, and downloads from one peer. Longer timeouts alone would not do: peers keep the blocks behind
  a snapshot for 20 to 30 s, so a seat that takes six times as long needs the next snapshot at once.
- A slow link looks like a slow liar. So a second download runs for 1 s now and then, and continues only if it is twice as fast.
- The timeout for a snapshot that at most two peers offer, and that of a backfill turn, double when they expire without progress.

The seat then also had to [catch up by blocks](range-copies-on-slow-link.md) on that link.

A first version kept the second download on a link of 32 KiB/s, because it counted the first one's handshake as time without bytes.

**Tests.** In fake time: `TestSnapshotIsFetchedOverASlowLink` down to 32 KiB/s, `TestBackfillCompletesOverASlowLink` and `TestSlowPeersDelayASnapshotFetchOnlyBriefly`.

**Cost.** One more connection for each fetch. Two liars with the newest offers can delay it by about 2 s if they send slowly, or by the time that
their wrong bodies take, up to the size limit.
