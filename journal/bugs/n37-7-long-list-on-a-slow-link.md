# N37-7: a long `FindJobs` response was cut off after 60 s

State: fixed

Found by reading, by a model that wrote none of the code.

- **Symptom.** On real processes at 384 kbit/s, `curl` got 2.9 MB of a list of 1,000 jobs, and then a reset. The API's manual did not state that limit.
  The suspected delay of HTTP/2 pings did not show in four downloads.
- **Cause.** N28-6's fix covered only certificate files.
- **Fix.** `GetJob` and `FindJobs` use the same writer, which renews the deadline for each 64 KiB and limits the unsent bytes. A list of 5.2 MB then arrived in 114 s, with HTTP/1.1 and HTTP/2.
  The SDK keeps its documented limit of 60 s for one list.
- **Test.** `TestSlowSearchDownloadOutlastsTheCallTimeout`.
- **Cost.** A slow client holds its list in the seat's memory for longer. It stays charged to that owner's connections.
