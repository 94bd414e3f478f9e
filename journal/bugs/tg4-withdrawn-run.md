# TG4: a run that the log had withdrawn started again without credit

State: fixed

Found by a model that wrote none of the code, with the simulator: `TestPathSeeds` with seed 1112 showed 4.21 s of unlogged work against a limit of 4.15 s.

**Cause.** The log took a run from a worker, which stopped it after 1.4 s. The replica still counted it as listed, so the relay's next offer started it again, and nothing was charged. One assignment so paid for up to two runs.

**Fix.** The replica forgets a listed run that the worker stops before its vote. A further offer is a new one, and needs credit.

**Test.** `TestRunThatTheLogHasWithdrawnNeedsCreditToStartAgain`.

**Cost.** An honest relay that offers such a run again pays for it, as for a job that has ended.
