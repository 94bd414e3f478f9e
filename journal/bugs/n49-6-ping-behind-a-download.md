# N49-6: a seat reset a steady HTTP/2 download

State: fixed

Found by a model that wrote none of the code. `curl --limit-rate` downloaded a `FindJobs` list of 3 MB, and the seat closed the connection after 45 to 82 s, although the manual allows 60 s for each 64 KiB.

**Cause.** A client with a large flow-control window sends nothing during a download. So after 30 s net/http sent a ping, and allowed 15 s for the answer. The ping waited behind the list in the client's receive buffer,
which [N28-6's](n28-6-slow-certificate-download.md) limit of unsent bytes does not bound. A build that logged HTTP/2's errors showed `conn_close_lost_ping` for all 8 downloads, and 5 of them were cut off.
Reading the code showed a second limit: a blocked write closed the connection after 30 s.

**Fix.** `transport` applies both timeouts itself, for each connection. Each chunk of a certificate file, `GetJob`, `FindJobs` or `GetInput` adds 60 s for each 64 KiB to the time for a ping's answer, up to 2 hours.
Its write may block until its own deadline. A connection without downloads keeps the 45 s and the 30 s. Any received byte now counts as a ping's answer.
The deadline of each chunk is unchanged, so a client that stops reading still loses its response after 60 s.

Only reasoned: one longer ping timeout for all would keep the subscriptions of every dead client for that long.

**On real processes.** At 4 to 48 KiB/s, 0 of 8 HTTP/2 downloads were cut off within 150 s, against 5 of 8 before. The original case had 0 of 4 with each HTTP version.
Over HTTP/1.1, which this fix does not touch, 1 of 8 were cut off before and 2 of 8 after, at 4 and 16 KiB/s. All three were ahead of their rate, so curl had probably read a burst and then paused for over 60 s; that was not traced.
Carrying unused time over would allow such pauses, but also let a client that reads nothing hold its response for as long as its buffers have earned.

**Tests.** `TestDelayedPingEndsASearchDownloadOnlyAfterTheChunkTimeout` and `TestDelayedPingDoesNotEndAnInputDownload` in `internal/seat/deviceapi`, and those of `internal/transport/http2timeouts_test.go`.

**Cost.** One timer for each HTTP/2 connection, and a mutex for each read and write. A socket that blocks during a download is closed after up to 60 s instead of 30 s.
A client that dies after a download keeps its connection, and any other streams on it, for up to the added time. They stay charged and can be evicted.
