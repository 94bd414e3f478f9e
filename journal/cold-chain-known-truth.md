# cold-chain ignores a part only if the table accounts for it

Revision 4 let a keyword in a label decide that a line was harmless, and let any statement or parameter silence a doubt. Each of KE1, KE6, KE7, KE9 and RG1 to RG5 follows from such a guess.

## Decision

Revision 5 adds no word to the lists. It divides three of them further, and compares what it ignores with what it read:

- A number beside a time or below the header must follow from the readings or the limits.
- A unit or zone that is mentioned must agree with the one in use, and a doubt between the rows needs `ignore_lines`.
- A second time of day must agree with the first.

## Counts

All logs are generated or model-labelled, by the author of the fixes. The first row has only logs that were written to mislead, a quarter to a half of them each with no parameter,
with `temperature_column`, and, where the file is explicit, with a gateway's `unit=c&time_zone=UTC` or all four parameters.

| Logs | Revision 4: wrong, rejected | Revision 5: wrong, rejected |
|---|---|---|
| 4,200 misleading logs with a known truth | 3,022, 1,047 | 0, 3,764 |
| 84,000 of the same kinds | not run | 0, 75,210 |
| 400 ordinary exports | 0, 0 | 0, 0 |
| 2,400 ordinary shipments | 0, 273 | 0, 273 |
| 148 invented exports | 0, 19 | 0, 19 |
| 1,200 valid logs that resemble defects | 0, 731 | 0, 850 |

```sh
go test ./internal/kernel/coldchain -run 'KnownTruth|Ordinary|Corpus|Resemble' -v   # -logs 8000 for the second row
```

The 119 further rejections in the last row are dated summaries whose value no row has at that time. The generators of the ordinary logs had footers with a constant mean,
which could lie outside the readings; they now use a value of the table. Each of 165 copies of three logs, as spreadsheets and editors save them, has the result of revision 4.

## What remains

About 170 further misleading files were tried one by one. These kinds still have the bytes of a valid log, and are read at face value:

- A zone that is only a name (`Pacific`), or only known words (`Port time`), while `time_zone` is assumed.
- A number without a time above the header (`Highest,15.5`), under a count's label (`Total,15.5`), or in the form of a setting or a name (`Stop: 13`, `Probe 12`).
- A column of differences that is named like a temperature (`Deviation (°C)`), and `F` as the name of a unit or a probe in `Unit,F` or `Temp F`.
- A warning in known words (`Probe,On dock`), and AM or PM in unknown words under an unknown name.

## Speed

Milliseconds to read 16 MiB, three alternating runs of `-bench ReadLog` on four cores of an overloaded AMD EPYC machine. The charges are unchanged.

| Log | Revision 4 | Revision 5 |
|---|---|---|
| Two columns, RFC 3339 | 278, 296, 368 | 263, 297, 320 |
| Seven columns, decimal commas | 512, 515, 534 | 415, 476, 480 |

The first log took about 400 ms while each record carried its multiline cells and each timestamp was copied through three calls.
