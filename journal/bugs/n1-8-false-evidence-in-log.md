# N1-8: a rival put false evidence against an honest owner into the log

State: fixed

Found by a model that wrote none of the code. A faulty seat proposed the file of [Y4](y4-evidence-against-honest-owner.md), and the honest seats recorded it.

**Cause.** The log used the same check as the verifiers, which did not know the job's kernel.

**Fix.** The log records evidence about votes only for a contradiction that it has itself reported, which it does only for built-in kernels. [L7](l7-evidence-recorded-twice.md) needs
the same state. Adding the request to the record would have changed a signed layout.

**Test.** `TestVotesForAUserKernelAreNeverRecordedAsEvidence`.

**Cost.** Conflicting votes that never counted get no record. No honest seat ever proposed those, and their file still verifies.
