# D1: jobs entered the log out of the order of `Start`

State: fixed

Found by a model that wrote none of the code. A restarted gateway called `Start`, `SyncHead` and `Start`, and its first job was certified after the
later ones. Two `submit` commands on a directory without state did the same.

**Cause.** An entry at or below the head was taken for logged. Raising the head hid the void entries, so the next request was valid and overtook them.

**Fix.** Each entry stores whether it is known to be logged: by its ack, or because a logged request continues it. A new request continues the last
entry that is not, whatever the head is, and is renumbered with it. Renumbering keeps the entries' positions. Not raising the head was rejected:
another process's ack raises it too, and `Resubmit` needs it for a true `*GapError`.

**Tests.** `TestSyncedHeadLetsNoJobOvertakeAVoidOne`, `TestHeadOfAnotherProcessLetsNoJobOvertakeAVoidOne`, and
`TestRandomCallsAndFaultsKeepOrderAndRunEachJobOnce`. That one mixes the calls and restarts of three processes with outages, pauses and disk errors,
and passed seeds 0 to 1,499.

**Cost.** The state file has version 2, which earlier releases refuse.

A later tester showed the same overtaking after `ErrArchived` (N2-7).
