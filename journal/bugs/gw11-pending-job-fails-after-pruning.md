# GW11: A job that waited for its enrollment failed as "may have run"

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** A device whose name had a pruned job posted before its new key was enrolled. After the enrollment, the job failed.
- **Cause.** The denied attempt left the job marked as possibly sent under sequence 1, which was archived.
- **Fix.** A new job whose attempt at sequence 1 is denied stays new, also across a restart.
- **Lead.** By reading, a first job that is logged without an ack, and whose device is then revoked, counts as new too. It may run twice if the gateway restarts or the key is replaced, and the seats prune it. That has not been reproduced.
- **Test.** The end of `TestGatewayRepeatsNoArchivedJobAndReportsTheGapInItsFeed`.
- **Cost.** None.
