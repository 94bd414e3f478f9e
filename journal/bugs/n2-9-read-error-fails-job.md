# N2-9: one read error failed a queued job

State: fixed

Found on real processes by a model that wrote none of the code. It shares its cause, fix and tests with [another entry](d3-duplicate-after-failed-sync.md).
