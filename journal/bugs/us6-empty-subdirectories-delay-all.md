# US6: One camera's empty subdirectories delayed all cameras

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** With 130,000 empty directories in one inbox, an idle gateway used a core, and another camera's jobs took up to 7.7 s.
- **Cause.** Each round of scans waited for the slowest, and the next began at once.
- **Fix.** Each device is scanned independently. An inbox without new files pauses for four times the duration of its scan.
- **Rejected.** Deleting empty directories. A camera may upload into one without creating it again.
- **Test.** `TestSlowScanDelaysNoOtherDevice`.
- **Cost.** That camera's own first file after a pause waits longer.
