# Lead: a relay made a slow upload restart at byte 0

State: fixed

A model that wrote none of the code saw slow uploads restart and fail on busy cores, and after several resets. With 4 MB at 2 Mbit/s, five resets failed 3 of 3 jobs. Traces put that cause in [the SDK](n13-1-second-interruption.md), which did not return to the relay.

They also showed that busy cores make a seat call a healthy link slow, in 2 of 4 clusters. Reading then gave two causes in the worker, which only tests have shown.

**Cause.** A relay with a slow link let an old upload continue, but refused to resume it. Any relay dropped the received bytes after 10 s of silence.

**Fix.** It resumes in both cases.

**Tests.** `TestRelayWithASlowLinkResumesOnlyAnOldUpload` and `TestUploadResumesAfterItsConnectionTimedOut` in `internal/worker`.

**Cost.** A silent device's bytes stay in its own owner's input memory until the job ends.
