# N39-2: offsets of the cargo's temperature were ignored

State: fixed

Found in kernel revision 3, before its release, by a model that wrote none of the code.

- **Symptom.** A log with `Deduct from cargo temperature,1.5`, `Minus product temp,1.5` or `Korjaus pulp temp,1.5` was certified without the adjustment (KERN-8).
- **Cause.** A fix of [N34-6](n34-6-labeled-temperatures-as-adjustments.md) allowed any words before the temperature of the cargo.
- **Fix.** That change is undone.
- **Test.** `TestOffsetOfTheCargoTemperatureIsRejected`.
- **Cost.** `Lychee pulp temp,5.5` needs `temperature_column` again.
