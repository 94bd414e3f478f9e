# The suspect logs that cold-chain still reads

The gate is a set of model-written, model-labelled logs: 626 suspect and 1,060 valid, with 4,142 unlabelled ones beside them. It was also used
for tuning, so its rates are no estimate for unseen files. It is not in the repository. A rule was kept if no rejected or correctly
read log became wrong, and if no ordinary export is known that it rejects.

| | Before | After |
|---|---|---|
| Suspect logs read, of 626 | 63 | 60 |
| Valid logs rejected, of 1,060 | 112 | 112 |
| Unlabelled logs rejected, of 4,142 | 818 | 818 |

With further rules, 49 suspect logs were read and still 112 valid ones rejected. Those rules were undone, because logs outside the gate
showed [N39-1](bugs/n39-1-disconnected-channel-certified.md), [N39-2](bugs/n39-2-cargo-offsets-ignored.md) and [N39-3](bugs/n39-3-ordinary-rows-rejected.md).

## The 63, by cause

| Cause | Logs | Still read | Rule that was kept |
|---|---|---|---|
| Read as the row says: `Scale,F` as Fahrenheit, a zero or applied offset, `Decimals,1` with decimals, `Product,Beef trim 80/20`, `Target offset,-2.0` | 26 | 26 | None needed |
| A switch that is off or a failure, in a neutral adjustment's row: `Cold junction compensation,off`, `Calibration failed offset,0` | 3 | 3 | None |
| A flag gives the unit | 3 | 1 | A false flag denies the unit or zone that is its label. |
| A proper name may be a zone | 5 | 5 | None |
| A title qualifies the readings | 4 | 4 | None |
| A calibration's state under a name's label, or as a missing value | 2 | 2 | None |
| An unsigned integer is an offset | 2 | 2 | None |
| A status beside a jump | 11 | 11 | None |
| Another subject's state beside a jump | 5 | 5 | None |
| A column is a second probe | 2 | 1 | The last word of a compound of equipment is its subject. |

## Rules that were built and dropped

"Further" logs were written by the rules' author to test one rule. Each pair has one structure and different truths, so only the meaning of a word
separates its files. A longer vocabulary could decide a given pair, but not the next one.

| Rule | Suspect logs removed | Valid logs newly rejected | Pair: false, valid |
|---|---|---|---|
| Every small unsigned integer needs a known label | 1 | 8, and 2 mislabelled as suspect | `Korjaus,2`, `Kolli,2` |
| Every flag needs a known label | 1 | 10, and 2 mislabelled as suspect | `US format,Yes`, `Wrap Around,No` |
| A title's subject needs known words | 3 | 0, but 3 further ones | `Temperature log of empty container`, `Temperature log for wet lab` |
| A certificate's value needs known words | 1 | 0, but 5 of 7 further ones | `Calibration certificate,Withdrawn`, `Calibration certificate,Attached` |
| No status explains a jump | 10 | 43 | `Out of range` beside a saturated probe, and beside an open door: equal bytes |
| No direction in a probe's status explains a jump | 3 | 0, but `TestExportsThatResembleDefectsAreRead` fails | `Over` for the measuring range, and for the limit: equal bytes |
| Another subject's state must not span a jump | 4 | 51 | `Power source` is `Removed` from the logger, or from the reefer: equal bytes |
| A flag must not span an excursion | 2 | 4 | `0` and `1` under `Door` as probes, and as states: equal bytes |
| A word of doubt counts in a machine's column | 1 | 0, but 2 of 2 further ones | `Estimated` under `Power`, `Stuck` under `Door` |
| Any qualifier of a machine may be a position | 1 | 0, but 4 of 4 further ones | `Compressor (out)`, `Compressor frequency` |
| An adjustment of an unknown kind must not be switched off | 2 | 1, and 10 unlabelled ones | `Cold junction compensation,off`, `Adjust for DST,No` |
| Any lowercase title rules out the default zone | 2 | 3 | `All in Pacific`, `Do not freeze` |

`Calibration,NONE` had no attempt: the same bytes mean no calibration offset, or an uncalibrated probe.
