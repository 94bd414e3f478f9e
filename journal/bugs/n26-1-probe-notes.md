# N26-1: notes of a failed calibration or a displaced probe were ignored

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** Logs with `Calibration result,NOK`, `Sensor,OverRange`, `Probe,Fell to floor` or `Port 1,Open Circuit` were read.
- **Cause.** The fix of N16-11 accepted text by its shape: capitals as a laboratory, CamelCase as a brand, and any phrase with a known last word as a location. A capitalized value under `Port` or `Site` was always a name.
- **Fix.** Those rules are deleted for a probe and its calibration. `describesProbe` requires that each word is known or a model number, and the vocabulary gained goods, standards and makers. A port with an index is a channel, and a word such as `Failure` is a fault in any name.
- **Test.** `TestUnknownWordsAboutTheProbeAreRejectedInAnyForm`.
- **Cost.** An unknown brand or town, as in `Sensor,SensorPush HT.w` or `Logger data from Bergen warehouse`, needs `temperature_column`. Labels of names, such as `Channel 1` or `Calibration certificate`, still allow unknown words (K11).
