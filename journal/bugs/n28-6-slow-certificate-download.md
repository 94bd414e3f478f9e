# N28-6: a large certificate could not be downloaded over HTTP on a slow link

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** At 384 kbit/s, a certificate of 3.75 MB was cut off after status 200, on every attempt.
- **Causes.** One deadline of 60 s covered the whole call, although N3-11's fix lets a certificate exceed 1 MiB. And an HTTP/2 ping waited behind the socket's send buffer for over 15 s, so the seat closed the connection.
  `LimitUnsentBytes` prevents that, but did nothing on a seat, for `GetInput` too: `rawsocket` hid the descriptor.
- **Fix.** The seat renews the deadline for each 64 KiB, and limits the socket's unsent bytes. A `rawsocket` connection exposes its descriptor for that.
- **On real processes.** Seven clients fetched 1.07 MB at 88 kbit/s each, six with HTTP/2. With neither change, four of those six were cut off, and with the renewed deadline alone, two. With both, all completed in 97 s.
  The case of 3.75 MB was not repeated.
- **Tests.** `TestFileDownloadTimesOutOnlyIfItStalls` and `TestAcceptedConnSupportsALimitOfUnsentBytes`.
- **Cost.** A slow client holds its file in the seat's memory for longer. The file stays charged to that connection. A ping that waits in a later buffer is [N49-6](n49-6-ping-behind-a-download.md).
