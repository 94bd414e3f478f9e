# W11: a PNG's EXIF orientation was ignored

State: fixed

Found by a model that wrote none of the code. An upside-down `680996` was certified as `966089`.

- **Cause.** Only JPEG segments were searched for an orientation.
- **Fix.** The `eXIf` chunk is parsed too, before or after the image data.
- **Test.** `TestPNGFollowsEXIFOrientation`.
- **Cost.** Kernel revision 3.
