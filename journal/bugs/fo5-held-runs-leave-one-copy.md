# FO5: a job with only held runs enters the log with one copy of its input

State: open

Found by a model that wrote none of the code. Six slow uploads of jobs beyond their owner's credit ended together, and the relay was killed between their requests and their acks. One or two jobs ended as `input_unavailable` in each of 3 runs.

**Cause.** `job.isDelivered` counts a held run, and `Relay.feedRuns` sends such a run nothing before the ack. So `awaitsDelivery` lets the request pass while only the relay has the input.

**Fix.** None has been attempted yet.

**Test.** `TestSlowUploadWithHeldRunsHasASecondCopyBeforeItsSubmission` counts the holders when the first seat gets the request, with accepted and with held runs. It is expected to fail.
