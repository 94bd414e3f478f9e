# N13-11: submit.sh exited without a message

State: fixed

Found by a model that wrote none of the code.

**Cause.** It read only LF lines, and a failed search for the owner ended it silently.

**Fix.** It accepts CRLF, and names an owner that the manifest lacks. It still follows no amendments.

**Test.** `TestCurlExampleUploadsWithAndWithoutARelay`, for CRLF.
