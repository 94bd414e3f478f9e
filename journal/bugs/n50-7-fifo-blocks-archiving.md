# N50-7: A FIFO in a shared archive blocked every later `archive` and `prune`

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** After `mkfifo ARCHIVE/x.segment`, `ledger prune` hung. So did each later `ledger archive` of that seat, to any directory, until a restart.
- **Cause.** The seat opened any type of file, and blocked while it held the archive mutex. `epochs.json`, `PRUNED` and the sync of a copy had the same mistake.
- **Fix.** They all use `durable.OpenFile`, for which a FIFO, socket or device is absent. So `archive` replaces one that has a needed name. It opens with `O_NONBLOCK` and checks the open file, so a replacement after its first check cannot block it either.
- **Test.** `TestSpecialFilesInAnArchiveCountAsAbsent`. Without the fix its FIFO case hangs, and its device case fails.
- **Cost.** One more `stat` for each open. A file on which another process holds a write lease gives an error instead of a wait.
