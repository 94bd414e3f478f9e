# W10: a valid progressive JPEG with restart markers was certified as corrupt

State: fixed

Found by a model that wrote none of the code, with the output of `cjpeg -progressive -restart 1`.

- **Cause.** In a scan of one component each block is an MCU, but `image/jpeg` counts the restart interval in interleaved MCUs.
- **Fix.** The project's decoder for subsampled CMYK now decodes any scans, and gets these files. Rewriting the interval cannot work: it
  need not divide by the blocks of an MCU, and `image/jpeg` also counts padding blocks.
- **Test.** `TestEveryLayoutDecodesToItsSourcePicture`, with three files from `cjpeg`. Also, once, 300 random images that `jpegtran` had rewritten
  with restarts decoded to within 1 of their baseline originals.
- **Cost.** Kernel revision 3. Such files take about 1.5 times as long as other progressive ones.
