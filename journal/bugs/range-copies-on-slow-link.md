# Block catch-up asked several peers for one range, and never finished on a slow link

State: fixed

Suspected by a model that wrote none of the code. It showed when [H4](h4-snapshot-on-slow-link.md)'s case was run again: the seat got its snapshot, but then did not gain on the log.
Counting the received bytes by kind of message gave four causes. The link carried 1 MB/s, and the log about 0.4 MB/s.

| Cause | Fix | Test |
|---|---|---|
| A range timed out after 250 ms to 2 s, and each timeout added another peer's copy to the link. | The timeout is at least twice the third-longest response time, so one that an honest peer needed. | `TestSeatCatchesUpOverASlowLink` |
| A seat with a full link took late blocks for withheld ones, and asked all peers to relay them: up to 0.65 MB/s. | Nothing is relayed to a seat that is 16 rounds behind. | `TestNothingIsRelayedToASeatThatIsBehind` |
| Peers sent every new block, 0.33 MB/s, which the seat dropped as too far ahead. | A seat that is 384 rounds behind gets one in 16. | `TestSeatFarBehindGetsFewProposals` |
| Six peers repeated their answers to a request for signatures: 2.8 MB for one request. | [A large answer is repeated later](k12-caught-up-seat-delays-acks.md). | `TestLedgerReadsOfOnePeerAreBounded` |

The real case still failed with the first fix alone, and with the first two.

**Cost.** On a slow link, a silent peer's turn takes as long as two responses, at most 30 s.
