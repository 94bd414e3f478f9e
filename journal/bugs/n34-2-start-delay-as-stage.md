# N34-2: a logger's start delay counts as a shipment stage

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** `Trip status` of `Delay` or `Waiting for mission` at 21.5, then `Recording` at 4.5, is certified as an excursion (KERN-8).
- **Cause.** `namesStage` accepted words for a delay without the check of the neighboring state that `Idle` has.
- **Fix.** A delay is a stage only after another stage, or if it names the handling, as `Awaiting pickup` does.
- **Cost.** A true `Delayed` beside an excursion needs `temperature_column` if no stage precedes it.
- **Test.** `TestDelayIsAStageOnlyAfterAnotherStage`.
