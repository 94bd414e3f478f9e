# Reads that deny something

## Problem

The SDK reported "not found" once three seats said so, reasoning that one of three is honest. But an honest seat can lag,
so two liars and one such seat denied an acked job. The same rule covered "archived", "unauthorized", sequence gaps and
searches. "Pending" was worse: one seat's word sufficed.

## Options

| Option | Result |
|---|---|
| Prove absence with a Merkle map of device heads and references in each checkpoint | Not built. It adds hashing to each job, and an old checkpoint proves a true but outdated absence. Devices have no clock to reject it. |
| Order each read through the log | Not built. It costs a commit for each read, and seats could read nothing in an outage. |
| Take the word of five seats | Chosen. It needs no new format. [The argument](../docs/guarantees.md#reads) is quorum intersection. |

## Raising the count was not enough

Five denials help only if an honest signer never denies. Reading the seat's code against that rule found these holes:

| Hole | Fix |
|---|---|
| A job that was applied but not final is absent from the ledger. After any prune, that read as "archived", also for the head in a wrong-previous answer. A search omitted the job, and an outcome that awaited finality read as "open". | Wait until the ledger reaches the applied height. |
| A seat read its state, and then checked that it had caught up. It could catch up in between. | Read the phase first, or the key again. |
| A seat that installed a snapshot could sign the snapshot's ancestors before its state was replaced. | Replace the state first. |
| A search ignored gaps and pruned heights. | Refuse, or state them. |

The SDK asked in rounds, and ended a round 100 ms after the fifth answer. With five *matching* answers required, two fast
liars would have cut off the two slowest honest seats in every round. A round of 5 s also could not hold the three round
trips of a new connection at 2 s each. Now each seat is asked at its own pace, and its latest answer counts. Answers from
different moments can be combined, because each was given after the read began.

A first version made `Resubmit` wait for five seats' heads in every case. `TestFourDenialsProveNothing` showed that it then
failed although it held a proof that the ID was used. It now needs five only to report a gap.

Requiring five "archived" before a device moves to its head would have blocked that device for good if two seats were
silent and a third had lost the pruned heights. There, a seat with a gap counts toward the five.

## A partial list

`FindJobs` could have kept returning `nil` and offered a second method with a flag. Existing callers would then still take
a partial list for the whole, which is the fault. So it returns the jobs together with an error.

## The memory of a search

Each ack pointed at the checkpoint inside its entry, and so retained the entry and its Merkle tree. Searches also ran
concurrently, since their time was charged only afterward. `TestSearchesStayWithinTheLookupLimit` has 400,000 jobs in entries
of 300, and eight concurrent searches for 1,000 jobs. One run each, on a shared 32-core machine:

| | Before | With a copied checkpoint, one search at a time |
|---|---|---|
| Live heap that one search adds, with the ledger's caches | 427 MiB | 33 MiB |
| Searches that run at once | 8, reserving 2,555 MiB | 1 |
| Searches that succeed | 0 | 1; the others get a retry-after |
