# N24-1: `systemctl stop` killed a draining worker's kernel processes

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** When all owners stopped their workers for an upgrade, 4 to 6 of 7 accepted jobs of a user's kernel failed.
- **Cause.** The unit had no `KillMode`, so systemd sends SIGTERM to each of its processes.
- **Fix.** `KillMode=mixed`. An installed unit of 06d8b20 needs that line before the workers stop.
- **Test.** `TestWorkerUnitSignalsOnlyTheWorker` reads the unit. With the signals of that mode, all 7 jobs were certified. No run used systemd itself.
- **Cost.** None.
