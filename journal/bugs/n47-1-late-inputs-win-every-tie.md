# N47-1: Runs with late inputs delayed other owners' jobs

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** On workers of one slot, one or two owners uploaded their inputs 15 s after the acks. A quiet owner's jobs of 200 ms then took up to 11 to 15 s. This was a regression of [N42-2](n42-2-mixed-costs-on-few-slots.md), before which one of these cases took 3.8 s.
- **Cause.** A run's lateness counted from its assignment, so an owner won every tie by delaying its inputs.
- **Fix.** It counts from the input's arrival. The finder's cases of 11.5 and 14.6 s took 3.6 and 1.9 s, in one run each on a less loaded machine. A third, in which two owners' runs take 5.7 s each, still takes about 10 s, as it did before N42-2's fix: a job waits for one turn of each owner. N42-2's script failed no job in two runs.
- **Test.** `TestNewRunWaitsForOneTurnOfAnotherOwnersLateRuns`.
- **Cost.** A run whose input is honestly late lost its ties, which [N51-2](n51-2-slow-uploads-lose-ties.md) corrects.
