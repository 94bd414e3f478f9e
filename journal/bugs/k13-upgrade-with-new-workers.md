# K13: an upgrade with a new kernel revision was untested, and could fail open jobs

State: fixed

Known from the upgrade's own documentation. Kernel revision 3 makes this the first such upgrade.

**Cause.** The steps restarted the workers after the switch. The new seat refuses old workers, so they cannot finish their jobs, and their restart loses the only copies of the inputs.

**Fix.** The [steps](../../docs/upgrades.md) drain and replace the workers before the amendment. Seats refuse new jobs meanwhile, so no job is open at the switch, and no old vote can meet a new one.
The released binary runs that half, so only the order could change. Keeping old workers as holders of inputs would not help an owner with one worker, and would tie the worker protocol to the old one.

**Runs.** Seven seats and workers of the real 06d8b20 binary were upgraded to rules 13 and revision 3, on four cores of a busy machine. Six devices used the SDK of 06d8b20. Each ack was checked for
its order, and read at all seven seats, and each ledger was audited. Each row is one run.

| Order | Certified jobs | Lost acks, failed jobs, evidence | Until all workers were up | Longest wait for an ack |
|---|---|---|---|---|
| As documented | 1,042 | 0 | 15 s | 31 s |
| The same in epoch 1, one owner after another, with the new binary at the old one's path | 1,361 | 0 | 27 s | 26 s |
| Workers directly after the switch | 809 | 0 | 3 s | 10 s |

So the earlier order did not fail here. It depends on devices that upload again, as the SDK does, and on owners that act within 25 s.

**Test.** `TestUpgradeThatReplacesAllWorkersFailsNoJob` follows the steps, to a build with the next rules and worker protocol.

**Cost.** New jobs are refused from the drain until the switch.
