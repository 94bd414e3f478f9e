# Block availability

## The problem

Reviews of f4794be found five attacks on the log. Three halted it for good, one turned a disconnection of 5 s into over 5 minutes of outage,
and one grew memory without a bound. `internal/consensus/availability_test.go` keeps them. Each used a byte limit that discarded something needed:
a suspended block with its parent references, a block behind 11 MiB of its round, a twin beyond a rate. Only a commit freed those budgets, and
the commit needed the block. Thousands of simulator seeds had passed, because none came within a thousandth of a limit.

Raising a limit only moves the attack. The reason is general: a seat must give a faulty peer the same budget as an honest one, and may be forced to link
what it took. Its peers must then take the sum on its word. So no assignment of fixed budgets to senders works.

## Options

All were worked through on paper, and only the last was built.

| Option | Why not |
|---|---|
| Certify every block before it is linked (Narwhal) | Sound and simple, but a round then takes three message delays instead of one, also without faults. |
| Move headers apart from payloads, and keep all headers | Two authors can link each other's twins in a binary tree, so headers alone are unbounded. It is part of the answer: a header outlives its payload. |
| Accept twins at a rate | Unbounded during an outage, and a seat that was fed for an hour takes its peers an hour to follow. |
| Echo and ready messages for whatever exceeds a small budget | The budgets and echoes are lost at a restart, so the proof needs new WAL entries. |
| Validate only three rounds deep, and deliver a block only if five seats link it directly | The needed set is then at most about 70 headers, with no accounting. But the indirect rule must descend through blocks that only one honest seat has validated, so one lost disk halts the log; and a slow seat's blocks would rarely be delivered. |
| Never link a known equivocator | A seat that returns finds no round with five honest blocks, and must link one to make its first. The log would halt exactly then. |
| Make a block invalid if its history shows its parent's author to equivocate | Seats with different GC rounds see different histories, and would disagree on validity. |
| **Count holders** | Chosen. |

The chosen rule is the signature chain of Dolev and Strong, on signatures that the DAG already has. A block with three holders has an honest one and needs no
budget. So only two levels need one: the author alone, and the author with one other seat. An honest seat can promise that it uses the second level for one block of each
author and round. [The argument](../docs/availability.md) is in the docs.

## Wrong guesses on the way

- **A hard byte limit on what a seat links.** An honest author measures its backlog by its own commits, which can rest on blocks that no peer has seen. So it can look
  over any fixed limit to them. The hard limit is therefore on the number of blocks. Bytes are bounded in memory by eviction and by the limit on a commit, and on disk only by accounts that give way in a stall.
- **The GC round as the end of history.** A seat accepted a block with an invented parent below its GC round, and linked it. A peer needed the same commit first, and f4794be fetched the
  deciding twins in ranges for that. With bounded twins that no longer works. Passing on the deciding headers needs a second direct rule and header-only WAL entries; accepting holes needs a commit rule that waits at them.
  Ending history at the stored snapshot took a few lines, and keeps up to 10 s more of headers, about 30 MB at rounds of 2 ms (computed).
- **Raising the base round when the snapshot is final,** before it is stored. After a power loss on all seats, nobody might be able to make it final again. The same thought found that a seat did not
  save a snapshot whose checkpoint was already in its ledger when it replayed; it now does.
- **An equivocator's own word is worth nothing.** That is enough for the promises, but seeds 15, 52, 54 and 68 of the simulator stopped: a wiped seat waited for a fence that the log could reach only with the blocks of a seat whose
  key ran twice. That is three faults, yet f4794be survived it. The author may now sponsor two twins like any peer, if a block links them or the log stalls.

## The first independent attack

A model that had written none of this read the code and the argument, and found six halts and a stall of 24 s. Each is now a test.

| Test | Cause | Fix |
|---|---|---|
| `TestPowerLossOfHoldersDoesNotHaltTheLog` | A response made its sender a holder before the block was synced. | The design change below |
| `TestOwnBlockFromBeforeADiskLossDoesNotHaltTheLog` | A seat linked its own lost block, whose parent was no longer its first. | The same |
| `TestProvenTwinsFromRestartedPeersDoNotHaltTheLog` | Restarts renewed allowances, until 52 twins exceeded the limit of 50. | The same |
| `TestSeatCatchesUpAcrossALargeRoundWithoutALinkableQuorum` | Ranges started at a round that was present but not linkable. | They start above the quorum round. |
| `TestFetchedSnapshotThatTheCoreHasPassedDoesNotHaltTheLog` | That snapshot did not raise the base round. | It does. |
| `TestProvenRoundOfAStartingPeerDoesNotPassTheFence` | A claimed round counted as the log's progress. | Only signed blocks count. |
| `TestInventedParentsDoNotDelayTheRetryOfAnHonestBlocksParent` | A retry waited in the faulty holder's queue. | It takes the shortest queue of its holders. |

The first three share a cause: a needed header could still be refused for good, on evidence that a restart changes. The patches that were proposed (a sync before every response, a wider
link rule, sponsors stored in the WAL) would each have closed one case. The design changed instead, so that progress no longer rests on that evidence: in a stall, each signer's allowance grows with the logarithm of the stall's
duration. The argument now needs only that an honest seat has synced its own block's history. Holders and the link rule decide how soon a block is accepted, and no longer whether.
The three attacks cost 0.7 to 1.2 s.

Certifying payloads before ordering them was considered again. It would not have helped: all three findings concern headers, whose twins exist with empty payloads too. Only leaving the DAG
for Simplex would remove those, at about 7 message delays for an ack instead of 5.5 and a full timeout for each slow leader.

## The second independent attack

Another such reader found four faults in the changed design. None refuses a needed header for good.

| Test | Finding | Fix |
|---|---|---|
| `TestSeatsWithAFullBacklogServeTheSeatThatTheyWaitFor` | A halt, older than this design. Two seats make blocks but sign no checkpoints while a fifth honest one is away. The others' appliers block, and their engines then dropped the returning seat's requests. | Requests are answered, and the replay ends, whatever the application does. A seat also stops making blocks at half the finalizer's capacity. |
| `TestTwinsFromAStallDoNotCauseALongerStall` | Twins admitted in a stall of 17 s exceeded the fixed limit on proven ones, and caused one of 64 s, then 512 s. | That limit grows with the square of the doublings. |
| `TestFullSponsorAccountDoesNotExcludeAnHonestSeat`, `...DoesNotStallEveryRound` | Twins counted eight times, to shorten the fetch of a twin chain. So 17 MiB could fill an honest sponsor's account. | Twins count once. All accounts are half as large instead. |
| `TestPendingSnapshotAtAPrunedHeightIsReported` | A seat skipped a snapshot's height that three peers called pruned, so its base round stayed behind. | A seat serves its stored snapshot's signatures after a prune too. The test now has a real seat as the honest peer, where it had a fixed message. |

## The third independent attack

A third such reader reviewed those fixes and the epoch switch, and found eight faults. Each test failed before its fix.

| Test | Finding | Fix |
|---|---|---|
| `TestAncestorOfAnAnchorWithRetiredKeysIsNotSigned` | An anchor under five leaked keys of an earlier epoch made a seat sign a forged checkpoint of the current one. | An anchor must be of the current epoch. |
| `TestHeightInALedgerGapIsSignedAfterItsReplay` | A halt. After a crash during a snapshot's install, a seat never signed the heights in its ledger's gap. | It signs any ancestor that its state covers. |
| `TestFenceThatNeedsTheSeatsOwnSignaturesDoesNotHaltTheLog` | A halt. The fence needed a block, the block a snapshot, the snapshot the seat's signatures, and those the fence. | A whole disk resumes after 5 s without progress. |
| `TestSeatDecidesTheLastCommitOfPausedSeats` | A halt, caused by the second attack's pause. Four seats waited for a signature on a commit that the fifth could decide only after further rounds. | A pause allows 32 rounds for each doubling. |
| `TestSeatThatMissedTheLastProposalsCatchesUpWithPausedSeats` | A halt from the same cause. Paused seats sent nothing, so a peer that had dropped their proposals did not know that it lagged. | They retransmit. |
| `TestDAGIsBoundedWhileNoSnapshotBecomesFinal` | The pause counted heights. An idle log takes 11 hours for 4,096 of them, and an ended epoch has none. | The core also pauses by its unsaved positions. |
| `TestFetchTimersAreBoundedInARunningLog` | A leak in a healthy log. 2,500 invented parents a second queued behind 1,000 retries a second, and their timers outlived the base round. | The base round removes them. |
| `TestLaterEpochsSnapshotAboveTheInitialSizeLimitIsFetched` | Each attempt to join an epoch started at the limit of 16 MiB again. | The attempts share a client. |

Three halts share a cause: the argument covered blocks, and assumed that checkpoint signatures follow. Two options were rejected on paper. Letting a starting seat sign
checkpoints would break the cycle at the fence, but a seat must catch up before it votes. A pause that only slows the rounds down would still fill the finalizer, in about an hour at one round a second.

Reading found no fault in the commit rule with twins and demotions, the limits on a response's size, reads that race a prune, the recovering mark, or `signed-epoch`.
It left two suspicions without a test, about retries and about snapshot installs. Both were right.

## The fourth independent attack

A fourth reader took those suspicions and the third attack's fixes. Each test failed before its fix.

| Test | Finding | Fix |
|---|---|---|
| `TestSnapshotInstallsLoseNoAckedEntry` | **A loss of acked entries.** With one seat down, two liars give their signatures only to devices. Each other seat in turn lags across a snapshot, installs it from the liars, and drops its entries that lack signatures. | A seat signs a snapshot only once its ledger is durable through the previous one ([options](checkpoints-and-snapshots.md#entries-that-a-snapshot-install-drops)). |
| `TestAnchorDescendsAcrossLostSignatures` | **A halt.** An answer repeated a seat's signatures only for the 255 lowest pending heights, but a seat that skipped heights signs them from the top down. If each of the four others had missed over 32 heights' signatures in between, no anchor descended. | An answer also repeats the signatures for the request's ancestors. |
| `TestRefusedTwinsDoNotFillTheResponsesToARetry` | A stall of 9.3 s in simulated time, with 48 twins of 1 MiB that one honest seat holds and the others refuse. Two of them filled each response to a retry. | A request starts with the blocks in the history of the asked seat's own blocks. The block then arrives after 108 ms. |
| `TestLargeSnapshotOfALaterEpochIsFetchedFromTwoPeers` | A halt that the docs listed as remaining. After a member's replacement only two honest seats may have the epoch's first snapshot, and the limit of 16 MiB doubled only for three. | While that fetch fails, one peer can double the limit, after 5 s and then ever more rarely. |

Two other fixes for the stall were rejected on paper. Asking again at once for whatever a response omitted would let a faulty holder keep a block's requests to itself.
Ordering by the number of refusals still needs one pass over all twins.

The simulator could find neither of the first two: its seats fetch snapshots only from honest peers. Reading found no fault in the resume after 5 s, the pause, the removal of
fetch timers, the anchor's epoch or the shared size limit.

## The fifth independent attack

Another reader took the fourth's fixes, and found three faults in the rule that a seat signs a snapshot only once its ledger holds the previous one.

| Finding | Outcome |
|---|---|
| A restarted seat could fetch a snapshot between two batches of its WAL replay, install one that it had signed, and drop acked entries. | Fixed in 06b411a: no fetch before the replay is applied. |
| A seat that waited for a height that no ledger held could not move its anchor past 32 snapshots, which halted the log after a lost disk with two silent seats. | Fixed in b22171f. |
| With two seats silent, one that has just caught up delays the next snapshot and the acks behind it: 0.35, 0.95 and 1.75 simulated seconds at 500, 2,000 and 4,000 heights an interval. | Not fixed. |

Before those two fixes, 17,339 new seeds and 10,980 with amendments ran. Two failed, both from errors in the simulator's models, which d56eb21 corrects.

## The sixth independent attack

A model that wrote neither read 06b411a and b22171f. It found no loss and no wrong signature, but three halts. Each needs two faulty seats, an idle log, and a prune of
heights whose signatures honest peers still lack. Each test failed before its fix. Another model read the fixes, without tests of its own, and found no fault.

| Test | Finding | Fix |
|---|---|---|
| `TestAnchorWithoutASnapshotDescendsAcrossConsecutiveSnapshots` | b22171f waited for a later snapshot's quorum, which peers send if they have installed one. If they had skipped pruned heights instead, that quorum needed the waiting seat's own signature. | Three signatures suffice. One is honest, so every earlier snapshot is already final. |
| `TestPruningKeepsTheNewestSnapshotsQuorum`, first request | The only honest seat with a snapshot's quorum crashed and pruned before it saved that snapshot. Its peers then signed no later one. | A prune keeps the entry of an unsaved snapshot. |
| The same, second request | A seat crashed during an install, caught up by blocks and pruned its whole ledger. It answered a request for a height in its gap with no anchor. | It sends the saved snapshot's checkpoint. |

Reading found the first and the third. `TestRandomSnapshotFaults` found the second. It runs five collectors with crashes, prunes and a wipe, and its faulty seats supply any snapshot that
three honest seats have signed. Its first model lacked the saved checkpoint in a response, which caused most of its first failures.

| Check | Result |
|---|---|
| `TestRandomSnapshotFaults` with `-fault-seeds 5000`, after the fixes | All pass. |
| 400 of its seeds without ed56fcc's wait, or with a model that installs before the replay | 12 and 13 lose an entry. Without b22171f none fails, so only scripted tests cover long idle logs. |
| 13,600 new simulator seeds and 3,400 with amendments, after the fixes | All pass, 2 of them without a quorum. The simulator prunes no ledger, so it reaches none of these halts. |
| 06b411a assumes that a replay yields every commit that the seat had applied | A temporary assertion held at 23,953 starts in 1,875 further seeds, in which faulty seats also served their snapshots. |

d56eb21 hides no fault. Both of its seeds fail without it and pass with it. The mesh reports a peer's connection and disconnection under one lock, so in order.
A seat takes its epoch from its stored snapshot, and a newcomer without one waits in `findStart`.

One suspicion has no test. A seat whose finalizer is full installs no snapshot. If only two peers report its lowest height as pruned, and the other honest ones have a gap there,
every anchor may lie above the heights that it can compute.

## What a private chain still costs

The lab's `private_chain` makes one honest seat link a chain as large as its accounts, once for each snapshot. With accounts of 64 and 128 MiB, the longest gap
between acks was 0.7 to 1.3 s. With the halved ones it was 192 ms, and the honest p99 294 ms (14 workers, 90 jobs/s, 30 s, load average 70 on 32 cores).
[Sharing a restricted author's blocks at only 4 MiB/s](patches/throttle-restricted-shares.patch) gave 223 and 255 ms in a simultaneous run, which is within the noise, so it was not kept.
Never sharing them would let two seats keep an honest one unlinked: it could be led to link such a chain, and no peer would then link it.

## Catch-up

The slow server stayed in use as long as the gap shrank at all. A threshold on speed would be one more constant to stay just above. Taking the peers in turn costs two timeouts for every four
ranges. The seat now gives each peer an equal share of its *time*, which needs no judgement of the responses. In `TestSlowRangePeerIsReplaced` the next 100 commits take 490 ms, against over 5 minutes.

## Cost

`BenchmarkCommitLatency` with 7 leaders, p99 in simulated ms, before and after:

| Two seats | `loopback` | `hosts` | `wan` |
|---|---|---|---|
| are correct, killed, slow or late | identical | identical | within 0.2% |
| withhold blocks from three seats | 4.6, 5.4 | 17.5, 18.7 | 256, 273 |
| release private chains | 5.6, 6.0 | 14.5, 15.2 | 274, 262 |
| sign twins | 4.3, 4.3 | 10.6, 10.6 | 174, 175 |

The loss under withholding is probably that a block is now relayed only once its parents are present.
