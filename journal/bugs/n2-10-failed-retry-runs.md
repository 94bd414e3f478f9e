# N2-10: `Retry` returned an error, but the job ran

State: fixed

Found on real processes by a model that wrote none of the code. It shares its cause, fix and tests with [another entry](d3-duplicate-after-failed-sync.md).
