# N10-9: a number painted on a corrugated wall was unreadable

State: partly fixed

Found in kernel revision 3, before its release, by a model that wrote none of the code. 06d8b20 read it.

- **Cause.** A stripe beside the line was taken for a bar that covers a character.
- **Fix.** A column without a stroke is background if its shade also lies behind recognized glyphs.
- **Test.** `TestIntactPlatesAreRead`, "painted on stripes".
- **Cost.** None measured.
- **Open.** About 1% of numbers on stripes stay unreadable. `TestIntactPlatesWithNearbyMarksAreAlwaysRead` shows this as an expected failure.
