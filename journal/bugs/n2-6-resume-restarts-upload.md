# N2-6: `--resume` restarted a long upload, and the job failed

State: fixed

Found on real processes by a model that wrote none of the code. It shares its cause, fix and tests with [another entry](n2-3-second-process-restarts-upload.md).
