package relay

import (
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/record"
)

// This file estimates the log's time, in which batches expire.

// ClockInterval spaces a seat's readings. After a pause of its process, a relay takes the last one for current, which must leave a batch time to be logged.
const ClockInterval = batchLifetime / 2

// offsetBias keeps a known offset positive. The log clock starts at 0 and loses time, so it can be below the relay's.
const offsetBias = time.Duration(1 << 61)

// estimateLogTimeMs takes the third-highest clock, which two liars cannot raise above an honest one.
func (c *carriers) estimateLogTimeMs(now time.Duration) (timeMs uint64, isKnown bool) {
	var offsets [record.OwnerCount]time.Duration
	for seat := range c.seats {
		offsets[seat] = c.seats[seat].logTimeOffset
	}
	slices.Sort(offsets[:])
	offset := offsets[record.OwnerCount-record.VoteQuorum]
	if own := c.seats[c.own].logTimeOffset; own != 0 && offsets[record.OwnerCount-record.Quorum] == 0 {
		offset = own // With fewer clocks, two liars could lower it.
	}
	return uint64(max(now+offset-offsetBias, 0).Milliseconds()), offset != 0
}

// HandleClock takes each relayprotocol.Clock of seat. The first of a connection makes the seat usable.
func (r *Relay) HandleClock(now time.Duration, seat record.Owner, timeMs uint64) {
	const maxTimeMs = 1 << 42 // A larger one would overflow.
	known := &r.carriers.seats[seat]
	r.now, known.isConnected, known.logTimeOffset = now, true, time.Duration(min(timeMs, maxTimeMs))*time.Millisecond-now+offsetBias
}
