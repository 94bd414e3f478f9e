# Checkpoints and snapshots

## A height that only a device has seen

Two liars can complete a checkpoint with three honest signatures, show it to one device, and never send their
signatures to a seat. If the other two honest seats skipped that height with a snapshot, no honest seat can ever collect
five signatures for it, and the ledger, which is written in order, stops.

| Option | Verdict |
|---|---|
| Take a snapshot only when three seats offer it | One honest seat then has every earlier height. It fails if that seat loses its disk. |
| Co-sign any checkpoint that has three signatures | Safe against liars, but a determinism bug on three seats could then gather five signatures. |
| Sign a checkpoint that a hash chain links to a final one | Chosen. It trusts nothing new. |

The stuck seat sends its lowest checkpoint that has a quorum, with the 32 before it, and repeats downward. The first
version sent 255, which would let a liar make a seat sign for about 4 ms under the collector's lock at every request.

## Entries that a snapshot install drops

Signing ancestors helps only while some honest seat still has the entry. A seat that installs a snapshot drops its entries that lack
signatures, and two liars could make one snapshot after another final without any honest seat having stored the first.
`TestSnapshotInstallsLoseNoAckedEntry` lost acked entries that way. Only the chosen option was built.

| Option | Verdict |
|---|---|
| Keep the unsigned entries across the install | They need a file of their own, and the hash chain down to them may be spread over several seats. |
| Install only what three peers have stored | One of the three may be an honest seat that installed it from the liars. |
| Sign a snapshot only when all earlier heights are final and synced, as at an epoch's end | Gives three copies, but puts an exchange of signatures and a sync on the ack path every 10 s. |
| Sign a snapshot only when the ledger is durable through the previous snapshot | Chosen. That sync has normally been done 10 s earlier, when the previous snapshot was saved. |

The honest signers of two consecutive snapshots share a seat, since each set has three of five. That seat computed the first
snapshot's interval, and could not drop it before a later snapshot was final. So it has stored that interval.
That can be the only honest copy. The entries are still lost if that seat loses its disk before a peer has fetched them, and the other signers then install a later snapshot.
For that reason the third option [later replaced this one](bugs/k1-one-honest-copy.md).

The first version would have added a halt. An idle or paused log has no heights but snapshots, so seats that wait for a signature
no longer get an anchor from later heights. A seat that is asked for a height that its ledger lacks therefore sends its last final checkpoint
(`TestRequestForAHeightInALedgerGapGetsAnAnchor`).

## The state digest is computed in line

Hashing a snapshot in the background needs a rule for which later checkpoint carries the digest, and a snapshot that
can be installed only together with that later checkpoint. Computing it in the commit that crosses each 10 s of log
clock needs neither, and delays only the jobs of that moment.

## The snapshot file holds a whole ledger entry

With only the checkpoint, a wiped seat in an idle consortium would not see its ledger gap until the next entry, up to
10 s later. Appending the snapshot's own entry makes the gap visible at once. The entry's signatures also cover the
whole file, so it needs no checksum.

A seat downloads from three peers and keeps the newest valid snapshot. Taking the first would let a fast liar hand out
an old one again and again.

## A seat skips heights that three peers have pruned

Following the operations page by hand showed a stall. All seats archived and pruned to their newest height, and one seat
was then restored from an older copy. Its peers' WALs still had the blocks, so it replayed them and took no snapshot. But
the signatures of those heights were only in archives. It stayed at height 15 while the log went on.

| Option | Why not |
|---|---|
| Prune keeps every height that the WAL can replay | An idle seat could prune nothing recent, and a seat's own WAL also replays. |
| Peers sign ancestors of a later final checkpoint | Needs that checkpoint within the 8,192 pending heights, which a seat that was down for 20 s at the peak exceeds. |
| Skip to any later checkpoint with five signatures | Unsafe: a liar can complete a later height while no honest seat has completed this one, and all would skip it. |

Only the chosen one was built. A peer answers a request for a pruned height with the end of that pruned range, and the seat
skips to the third-highest answer. One of three is honest, so an archive holds the skipped entries.
