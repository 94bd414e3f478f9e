# N6-11: a barcode made a plate unreadable

State: fixed

Found in kernel revision 3, before its release, by a model that wrote none of the code. 06d8b20 read the number above it.

- **Cause.** Its bars counted as the strokes of a longer line.
- **Fix.** A band whose rows are all alike is no text.
- **Test.** `TestIntactPlatesAreRead`, "barcode": 289 of 300 were rejected, and none is. The limits were tuned on the same seeds.
- **Cost.** None measured.
