# TF1: on a full disk, processes took the sender role from each other

State: fixed

Found by a model that wrote none of the code.

**How it showed.** Two `submit` commands shared a directory, with 400 KB each at 128 kbit/s, and the disk filled. The role moved every 15 s, and one command timed out.

**Cause.** Since [SD2](sd2-lost-report.md), a sender that cannot write a report offers its role. It did so in the middle of an upload, and so did its successor.

**Fix.** It keeps the role while an upload advances, and for the stall timeout after that or after the start of its term. An input that is confirmed in one piece does not count.
Offering the role only for final reports was rejected: one that no process collects would still move the role for good, and a process may wait for just its ack.

**Test.** `TestUnwritableReportDoesNotInterruptAnUpload`.

**Cost.** While no report can be written, a process gets its events only once the sender exits or its large uploads have ended.
