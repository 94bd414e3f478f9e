# H3: a certified job ended as archived while seats served it

State: fixed

Found by a model that wrote none of the code. After an amendment and four seats' prune, resumed jobs ended with `ErrArchived`.

**Cause.** The first two proofs of an ended epoch were turned into "unknown", and then counted as denials.

**Fix.** A seat that has proven the request never counts as denying it. A resumed job needs three seats only if retired keys can forge the proof, as a
read does. A new job takes an unforgeable old proof from fewer once the rest of a quorum lacks the records.

**Tests.** `TestResumedJobOfAnEndedEpochIsNotArchivedWhileSeatsProveIt`.

**Cost.** None.
