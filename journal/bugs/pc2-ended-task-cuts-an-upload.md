# PC2: A device stalled for minutes after its relay died before an ack

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** A busy device got no ack for 60 s in one recorded run, and for the remaining 3 minutes in another. All servers were up.
- **Cause.** A relay logged a job and was killed before the ack. The device uploaded the job to a sibling. The log ended the job meanwhile, so the sibling's seat ended its task, and that cut the upload.
  The sibling's relay waited for the input, and the SDK ignored the upload's status. Its timeout of a minute starts again with each progress on that link.
- **Fix.** The seat's end stops only the run while the worker's relay has yet to send that job.
- **Test.** `TestUploadToARelayOutlastsTheEndOfItsListedTask`.
