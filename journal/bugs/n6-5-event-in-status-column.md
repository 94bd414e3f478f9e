# N6-5: events in a status or alarm column were ignored

State: fixed

Found in kernel revision 3, before its release, by a model that wrote none of the code. After `Unit changed to °F` in a row without a temperature, 39.5 was certified as °C.

- **Cause.** Only remark and unknown columns were read in such rows.
- **Fix.** Text in every column is read. A status that only explains the missing value is allowed, and the next reading's own status ends a fault. A decimal in another column may be the displaced reading, and is rejected.
- **Test.** `TestDefectiveExportsAreReadCorrectlyOrRejected`, "event in any column of a row without a reading" and "reading in the next column".
- **Cost.** None measured.
