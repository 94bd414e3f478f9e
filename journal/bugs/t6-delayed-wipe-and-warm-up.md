# T6: a third wipe could wait 20 s, and the warm-up needed only two thirds of the workers

State: fixed

Found by a model that reviewed the tests' history. The first change could hide a slow recovery, and the second workers that stay out of service.

**Wipes.** On the real clock, a fixed schedule asserts the machine's speed: on starved cores three seats lost their disks at once, which is outside the fault model.
`TestEachWipedSeatRecoversBeforeTheNextWipe` runs the same schedule, job rate and round duration in the simulator, and no wipe waits. Each seat must sign and store heights again within 2 s, where the original test allowed 4 s.
It passes, and fails if a recovering seat waits 150 further rounds.

The simulator models the engine, the WAL and the ledger. For the real ones, `TestEachSeatWipedInTurn` keeps its wait, and only the scenario `wipe-each-seat`, which is not in CI, fails on a delayed wipe.

**Warm-up.** A cluster on loopback, as in every test, needs all workers again (`TestWarmUpOnLoopbackRequiresEveryWorker`). Two thirds suffice only with workers on other machines, where a slow link is part of the measurement.

**Cost.** A few seconds of test time.
