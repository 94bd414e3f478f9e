package consensus

import (
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/record"
)

// This file measures the round trip to each peer, from which every timeout on the path of a round follows.
//
// A sample covers both links, both syncs and both queues, but no wait of the protocol, since the peer subtracts
// the time for which it held the timestamp. So no timeout can raise itself, and a faulty peer can falsify only
// its own round trip.

const (
	peerCount            = record.OwnerCount - 1
	roundTripSampleCount = 16
	// initialRoundTrip applies before the first sample.
	initialRoundTrip = 10 * time.Millisecond
	maxRoundTrip     = 2 * time.Second
	// distanceDivisor gives the part of a round trip that a leader timeout allows for uneven distances.
	distanceDivisor = 4
	// spreadFactor covers the tail of the jitter, which so few samples do not show (journal/round-trips.md).
	spreadFactor = 2
)

// timestamps holds one monotonic time for each seat, in microseconds modulo 2^32, or 0 if it is unknown. The
// sender's is its current time. Each other one is from that seat's last proposal, plus the time since its arrival.
type timestamps [record.OwnerCount]uint32

func (t *timestamps) code(c *codec.Codec) {
	for seat := range t {
		c.Uint32(&t[seat])
	}
}

// roundTrip holds the recent samples of one peer.
type roundTrip struct {
	// offsetUs is the peer's last timestamp minus the own time of its arrival, or 0.
	offsetUs    uint32
	samples     [roundTripSampleCount]time.Duration
	sampleCount int
	// spread is the third-longest sample minus the shortest.
	median, spread time.Duration
}

func (r *roundTrip) setOffset(nowUs, peerTimeUs uint32) {
	if peerTimeUs != 0 {
		r.offsetUs = (peerTimeUs - nowUs) | 1 // Equal clocks must not look unknown.
	}
}

func (r *roundTrip) addSample(sample time.Duration) {
	r.samples[r.sampleCount%roundTripSampleCount] = min(sample, maxRoundTrip)
	r.sampleCount++
	buffer := r.samples
	sorted := buffer[:min(r.sampleCount, roundTripSampleCount)]
	slices.Sort(sorted)
	r.median, r.spread = sorted[(len(sorted)-1)/2], sorted[max(len(sorted)-3, 0)]-sorted[0]
}

// getResponseTimeout returns the time in which the peer normally answers a request.
func (r *roundTrip) getResponseTimeout() time.Duration { return r.median + r.getLeaderTimeout() }

// getLeaderTimeout returns by how much blocks from this distance normally follow each other.
func (r *roundTrip) getLeaderTimeout() time.Duration {
	return min(max(r.median/distanceDivisor+spreadFactor*r.spread, minLeaderTimeout), maxLeaderTimeout)
}

func (c *Core) getTimestampUs() uint32 { return uint32(c.now.Monotonic.Microseconds()) }

func (c *Core) buildTimestamps() (built timestamps) {
	for seat := range c.connected.all() {
		if offsetUs := c.peers[seat].roundTrip.offsetUs; offsetUs != 0 {
			built[seat] = c.getTimestampUs() + offsetUs
		}
	}
	built[c.config.Owner] = c.getTimestampUs()
	return built
}

// measureRoundTrip takes this seat's element of the timestamps from source.
func (c *Core) measureRoundTrip(source record.Owner, echoUs uint32) {
	if echoUs != 0 {
		c.peers[source].roundTrip.addSample(time.Duration(max(int32(c.getTimestampUs()-echoUs), 0)) * time.Microsecond)
		c.updateTimeouts()
	}
}

// updateTimeouts takes values that lie between those of two honest peers. The leader timeout is the lower one,
// since faulty leaders can use it up.
func (c *Core) updateTimeouts() {
	c.pacer.leaderTimeout = c.sortDurations((*roundTrip).getLeaderTimeout)[record.MaxFaultyOwners]
	c.pacer.responseTimeout = c.sortDurations((*roundTrip).getResponseTimeout)[peerCount-1-record.MaxFaultyOwners]
}

func (c *Core) sortDurations(getDuration func(*roundTrip) time.Duration) (durations [peerCount]time.Duration) {
	for index := range durations {
		durations[index] = getDuration(&c.peers[(int(c.config.Owner)+1+index)%record.OwnerCount].roundTrip)
	}
	slices.Sort(durations[:])
	return durations
}
