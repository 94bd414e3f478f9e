# N10-9: a number painted on a corrugated wall was unreadable

State: partly fixed

Found in kernel revision 3, before its release, by a model that wrote none of the code. 06d8b20 read it.

- **Cause.** A stripe beside the line was taken for a bar that covers a character.
- **Fix.** A column without a stroke is background if its shade also lies behind recognized glyphs.
- **Test.** `TestIntactPlatesAreRead`, "painted on stripes".
- **Cost.** None measured.
- **Fragments.** With noise, the local threshold cut a piece of a character's size out of a stripe, and it counted as an unrecognized character. A faint piece with the mean luminance of the wall above and below it is now ignored. Rejections fell from 11 to 3 of 1,000, and 11,000 defective plates had no new wrong reading. `TestNumbersOnStripesAreAlwaysRead` shows it.
- **Open.** A stripe that starts right at the last character, as a bar over one does, makes the number unreadable. The same test has this as an expected failure.
