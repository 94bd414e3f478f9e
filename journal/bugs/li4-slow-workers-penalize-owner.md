# LI4: an honest owner whose workers are slow for 5 s is penalized

State: open

Found by a model that wrote none of the code. Near the fleet's capacity, the busiest owner's runs took 6 times as long for 5 s. It was penalized in 2 of 2 runs, and its jobs were refused for 20 to 50 s after the slowdown. No job failed.

**Cause.** `job.getMissMs` counts a run as missed after twice the first vote's time plus 1 s, and a later vote does not undo that. The owner becomes widely suspect, and its share shrinks.
Its backlog then exceeds that share, so `Account.advancePenalty` penalizes it after 10 s.

**Fix.** None has been attempted yet.

**Test.** `TestSlowWorkersCauseNoPenalty` runs 1.1 times the capacity in the simulator, without and with the slowdown. It is expected to fail.
