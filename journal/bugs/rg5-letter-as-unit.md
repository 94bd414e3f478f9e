# RG5: cold-chain took a letter of another word for the unit

State: fixed

Found by a model that wrote none of the code. Celsius was certified as Fahrenheit. The input was held back; `Temp F-12`, `Temp F&B`, `Temp Deck 3 F` and `Temp N° F` all show it.

- **Cause.** Any `F` after a word for temperature, a number, a bracket or a lost byte was a unit, whatever followed it. The ASCII word boundary also ended `deg Fühler` after its F.
- **Fix.** A unit must be a whole word. Without a degree sign it counts only directly after the word for temperature, at the end of the name, and outside a series such as `Temp E`, `Temp F`. A unit that belongs to a number or follows other words, as in `converted from °F`, is not certain either. Those need `unit`. A note that is only a letter states nothing. Brackets with a serial number are no longer skipped, since they can hold the unit.
- **Rejected.** Choosing the unit that fits the limits better would turn a thaw at -2 °C into -18.9 °C, as in W2.
- **Test.** `TestLogsWithAKnownTruthAreReadCorrectlyOrRejected`, cases `RG5`: 382 of 800 were wrong. `TestNamedParameterGetsTheTrueReadings`.
- **Cost.** `Probe 1 (F)` needs `unit=f`. `Temp F` and `Unit,F` still mean Fahrenheit. Kernel revision 5. [The common entry](../cold-chain-known-truth.md) has the counts.
