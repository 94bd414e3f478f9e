# N2-7: a later job overtook a queued one after `ErrArchived`

State: fixed

Found on real processes by a model that wrote none of the code. It shares its cause, fix and tests with [another entry](d1-order-after-head-sync.md).
