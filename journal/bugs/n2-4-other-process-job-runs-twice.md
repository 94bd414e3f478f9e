# N2-4: a job that a second process had logged ran twice after a prune

State: fixed

Found on real processes by a model that wrote none of the code. It shares its cause, fix and tests with [another entry](k14-archived-job-runs-twice.md).
