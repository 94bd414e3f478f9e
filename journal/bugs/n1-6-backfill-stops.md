# N1-6: backfill stopped while a peer still held missing heights (also N3-8)

State: fixed

Found on real processes by a model that wrote none of the code. It shares its cause, fix and tests with [another entry](backfill-fragment-limit.md).
