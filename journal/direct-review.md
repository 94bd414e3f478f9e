# Review of direct certificates and busy devices

Everything here was found by a model that wrote none of the code. No sequence within two faults was found in which a [direct certificate](direct-certification.md) meets another outcome or a denial, once D3 to D5 were handled.

## Method

| Subject | Check |
|---|---|
| One triple for each job; closes; epoch ends; denials; snapshots; the feed; audits; retired keys | Reading, against each promise of `docs/guarantees.md` |
| Costs that a lying relay causes, lost triples, crafted signatures | Sequences staged with the real scheduler, endorser and mempool, now in `internal/scheduler/directattack_test.go` |
| The Go, JavaScript and Python verifiers | 1,554 mutations of the two valid files of version 4 and of one of version 3. All three accepted the same 30, none of which changes a value. |
| A stale disk | A real seat, restarted from an older copy beside six processes |
| The commands, the gateway, claims, amendments, upgrades and crashes | The end-to-end tests with `direct_certificates = "always"`. One lacked Python, and one timed out with the suite. `TestReplayedAckRepaysNoCredit` failed twice beside other tests, and passed twice alone. |

Spin, Byzantine processes and browsers' WebCrypto were not run.

## Direct certificates

| | Finding | Result |
|---|---|---|
| D1 | A lying relay sent triples to one seat, which paid 202 vote units to show each. At 3,000 jobs/s that seat proposed 125 of its own 300 votes. | A close costs 4 units, and follows the votes. |
| D2 | Each sweep queued every old triple again. After a stall of 5 s, 2,040 jobs put 18,360 closes, 13.6 MB, ahead of a seat's votes. | A seat shows a triple only when asked, and queues it once. |
| D3 | Seats endorse a vote whose R is the identity. Go's `crypto/ed25519` accepts it, and the log fails the job. | The formats require the strict rule, which all three verifiers apply. |
| D4 | A missing directory of triples counted as complete, so its seat closed without a triple that it had endorsed. | It counts as incomplete. |
| D5 | A poll every 10 ms had to see the recovering mark, which lasted as little as 4 ms. A first test counted 2 misses in 20 restarts, but could count false ones; a stricter one had none in 40. | The engine reports the mark. No miss in 25 restarts. |
| D6 | An entry seat could make a job direct, and so add a pass. | Only a relay can. |
| D7 | At the price of D1, a liar could fill the scheduler's goroutine with triples: 52 µs each, at 20,000 admitted jobs/s. | An owner's jobs are not direct beyond 1,000 checked triples a second. |
| D8 | With two liars that do not close and one seat down, a job stays open while log time runs. Audits and pruning assume 30 s. | Not promised. |

Two points remain. `internal/localcluster/lostentries.go` counts no endorsement, which matters for the first offline upgrade from these rules.
And a recovery that begins and ends while the engine's writer is stalled, followed at once by a power loss, could still lose the report of D5.

## Busy devices

Reading found no way to break a device's order, to assign a job twice, or to lose a `Proceed`.

| | Finding | Result |
|---|---|---|
| R1 | A late denial of a canceled request made its relay refuse the device's later requests for 2 s. | Fixed: `TestLateDenialOfACanceledRequestRefusesNoLaterOne` |
| W1 | The waiting list keeps copies, so a lying carrier fills an owner's 1,024 entries with one batch, for at most 2 s. | Open at the review's end. One entry for each carrier and digest would fix it. |
| W2 | A batch's expiry has no upper bound, so a liar's entries wait for ever. They add 85 µs to each commit, which takes 3 µs when empty. | Open at the review's end. A bound on the expiry would fix it. |
