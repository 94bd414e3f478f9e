# N23-1: submit.sh failed its acked job if the input's name had brackets or braces

State: fixed

Found by a model that wrote none of the code. Each upload of `photo[1].png` ended with `curl: (3) bad range`, and the job as `input_unavailable`.

**Cause.** curl expands patterns in the argument of `--upload-file`.

**Fix.** The script passes `--globoff`.

**Test.** `TestCurlExampleUploadsWithAndWithoutARelay`, whose input now has such a name.

**Cost.** None.
