# N2-1: a kill and a prune made the SDK sign acked jobs again, which blocked the directory

State: fixed

Found on real processes by a model that wrote none of the code. It shares its cause, fix and tests with [another entry](k14-archived-job-runs-twice.md).
