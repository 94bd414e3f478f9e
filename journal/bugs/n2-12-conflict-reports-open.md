# N2-12: a conflicting `Submit` called a certified job open

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** `Submit` of other content under a certified ID set `conflict`, with the status `open`.
- **Cause.** A conflict ends its subscription at the ack, and a job without a certificate was described as open.
- **Fix.** A conflict reads the job as `GetJob` does. Whenever `Submit` cannot tell whether the job has ended, because of a gap, a limit or the phase, it omits `status`.
- **Test.** `TestConflictReportsTheStatusOfTheLoggedJob`.
- **Cost.** One or two more lookups for a conflict, and a read of the seat's status for each other HTTP `Submit`.
