# N13-6: a seat reset a steady download

State: fixed

Found by a model that wrote none of the code. Since N5-3's fix, `job input` of 5 MB at 100 KB/s never finished.

**Cause.** Each chunk had 10 s, but socket buffers of megabytes drain in larger steps.

**Fix.** The timeout grows with the download's time and bytes, up to 60 s, and the socket holds few unsent bytes. The script now succeeds in 51 s. Without the term for the bytes it still failed.

**Test.** `TestDownloadSurvivesBuffersThatDrainInGrowingSteps`.

**Cost.** A reader that stops in a download holds one of its two slots for up to 60 s.
