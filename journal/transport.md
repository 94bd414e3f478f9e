# Transport: noticing a silent partition, and its end

## Problem

Acks must resume within 2 s of a quorum's return. TCP alone does not do that: its retransmission timer doubles during
a partition, and a lost SYN is repeated after 1, 3 and 7 s.

## Choices

- Seats close a connection after 1.25 s of silence, so no connection lives on with a long retransmission timer. Silence
  is counted in keepalive intervals during which a read was blocked. A read deadline would blame the peer for this
  process's own pause, and for a large frame on a slow link.
- A dial starts a further TCP attempt every 150 ms, and keeps the earlier ones for up to 3 s. A short dial timeout would
  never connect over a slow link. Only the TCP step is repeated: parallel TLS handshakes would pile up at a paused peer.
  With a simulated clock, the delay after a partition is at most 310 ms (`TestReconnectsSoonAfterSilentPartition`).
- A mesh message is lost only with its connection: a full send queue disconnects. Protocols then repair loss in one
  place, the connect handler.
- A connection has a writer goroutine only while frames are queued, and borrows its buffer from a pool, since a worker
  may hold 500. In `tallyport-lab order` at 12,000/s, all writing takes 7 to 9% of a seat's CPU, and stack growth of new
  goroutines about 1%. Writing from the caller was not tried.
