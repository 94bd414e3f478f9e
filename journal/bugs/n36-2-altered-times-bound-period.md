# N36-2: Altered times shortened an audit's period

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** An owner raised the times in its archive and recomputed the checksums. `audit verify` and `audit usage` with `--from` and `--to` called 2 of 12 jobs complete.
- **Cause.** The entries that bound a period lie outside it, so nothing verified them.
- **Fix.** `FindHeights` verifies both checkpoints. A removed bound is a gap, which the range includes.
- **Test.** `TestPeriodIsNotBoundedByAnAlteredEntry`.
- **Cost.** Ten signature checks.
