# N6-1: one word in a column's name exempted it from the checks

State: fixed

Found in kernel revision 3, before its release, by a model that wrote none of the code. Faulty readings beside `Signal quality` = `Bad` counted, two `Device UUID` values were merged, and `Door probe` was ignored.

- **Cause.** Any word for another quantity decided the column's role, and cells of one word were not read.
- **Fix.** The quantity must be the subject of the whole name. Its cells must then fit it: names of sensors, faults beside an excursion and temperatures at a position are rejected.
- **Test.** `TestDefectiveExportsAreReadCorrectlyOrRejected`, the kinds "also names another quantity" and "probe named after its position".
- **Cost.** An unknown word that appears with an excursion in a signal or sensor column needs `temperature_column`. Sensors that are listed in blocks under a name for a person, such as `Measured by`, are still taken for people.
