# FO1, CO2, DC1: a direct certificate could contradict the log, and a direct job could stay open

State: fixed from rules version 52. Certificates that rules version 50 issued keep the weakness.

FO1 and CO2 were found by models that wrote none of the code. DC1 was known.

- **FO1.** Two liars collected two honest endorsements, and let the log fail the job. One retired key of a third honest seat later signed the fifth. `verify` then said `certified`, and `job get` proved `input_unavailable`.
- **CO2.** Two liars, and one honest seat whose `endorsements` had lost its end: that seat closed the job without its triple, and the log failed a job that had a certificate.
- **DC1.** A hedged direct job needed five closes, so it stayed open, and blocked amendments, beside two liars and a wiped seat.

**Cause.** Five endorsers and five closers share three seats, of which two may lie. So one outcome rested on a single honest seat's key and disk, forever. A checkpoint tolerates the loss of two such keys.

**Options.**

| Option | Why not |
|---|---|
| Endorse with a key that exists only in memory | A restart needs a logged delegation for each new key, in a new certificate format. CO2 and DC1 remain. |
| Record the store's position in the next block | Narrows CO2 to one round, and fixes neither of the others. |
| Seven endorsements | One silent seat disables them, which is when they gain. |
| **Stop endorsing** | Chosen. It ends all three, and deletes about 3,000 lines with their tests. |

**Fix.** Seats endorse nothing, jobs have no closes, and workers sign the acceptance nonce as zero. [The patch](../patches/direct-certificates.patch) restores the code, on the commit that removed it.
The verifiers still accept stored direct certificates, and say what those do not prove. Devices accept them from a cluster that has not upgraded. `direct_certificates` stays a valid key without effect.
`tallyport dev` does not upgrade a stopped directory in which a seat has endorsed an open job.

**What remains.** The endorsements of rules version 50 cannot be withdrawn, and an offline verifier cannot know the log's outcome. Rejecting those files would void honest certificates. The log's certificate of the same job has no such limit.

**Tests.** `TestEveryCertificateIsThatOfTheLog`, `TestVerifyStatesTheLimitOfADirectCertificate`, and the summaries' tests in JavaScript and Python. `TestRestoreReadsADirectJobAndAWaitingRequest` reads a real snapshot of rules 50.

**Cost.** Rules version 52, and one pass through the log for jobs whose seats are distant. This change alone, on 32 idle cores, with three alternating runs of each scenario on seed 41:

| Scenario | Before | After |
|---|---|---|
| `distance`: 20 ms between seats, p50 / p99 in ms | 15/21, 15/21, 15/20 | 58/67, 57/66, 58/68 |
| `distance-attacked`: honest p99 | 23, 23, 22 | 100, 85, 114 |
| `seat-cpu`: 8,000 jobs/s, the busiest seat's µs for a job | 196, 194, 193 | 188, 187, 188 |
| Its p50 / p99 | 43/144, 41/148, 46/164 | 33/94, 28/75, 43/202 |
| CPU time of all three, s | 1,550, 1,544, 1,520 | 1,354, 1,316, 1,384 |

So `distance` now misses its target for the p50, 55 ms, by 3 ms. The other targets of the two distant scenarios, 85 and 160 ms, are met.
