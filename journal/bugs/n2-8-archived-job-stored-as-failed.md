# N2-8: `--job-id` on an old copy stored an archived job as failed

State: fixed

Found on real processes by a model that wrote none of the code. It shares its cause, fix and tests with [another entry](k14-archived-job-runs-twice.md).
