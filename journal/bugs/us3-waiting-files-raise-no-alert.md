# US3: No metric or alert showed files that wait

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** The files of a camera without a default kernel waited for 7 minutes, and every metric was 0.
- **Cause.** Errors of the watched directory went only to the log.
- **Fix.** Such a device counts in `blocked_devices`, which has an alert. `waiting_files` also counts incomplete files.
- **Test.** `TestWaitingFilesShowInTheMetrics`.
- **Cost.** None.
