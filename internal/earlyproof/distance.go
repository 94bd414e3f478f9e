package earlyproof

import (
	"slices"
	"time"
)

const (
	// minDistantRoundTrip is where the gain of half a round trip is worth six more messages and five signature
	// checks for each checkpoint.
	minDistantRoundTrip = 4 * time.Millisecond
	// A round trip below one part in maxAckRoundTrips of the time to an ack gains too little. Both are long when cores are short.
	maxAckRoundTrips = 16
	probeInterval    = 250 * time.Millisecond
	// The shortest of sampleCount round trips counts, so that queues for a busy CPU do not add to its load.
	sampleCount = 4
)

// DistanceMeter tells whether a relay is distant from its carriers. The zero value is near. Each now is a monotonic time.
type DistanceMeter struct {
	samples       [sampleCount]time.Duration
	nextProbeTime time.Duration
}

// StartProbe reports whether the next delivery to a carrier should ask for an echo.
func (m *DistanceMeter) StartProbe(now time.Duration) bool {
	isDue := now >= m.nextProbeTime
	if isDue {
		m.nextProbeTime = now + probeInterval
	}
	return isDue
}

// AddRoundTrip takes the time from a probe to its echo, and the usual time to an ack. It reports whether IsDistant has changed.
func (m *DistanceMeter) AddRoundTrip(roundTrip, ackDelay time.Duration) (hasChanged bool) {
	if roundTrip < ackDelay/maxAckRoundTrips {
		roundTrip = 0
	}
	wasDistant := m.IsDistant()
	copy(m.samples[1:], m.samples[:])
	m.samples[0] = roundTrip
	return m.IsDistant() != wasDistant
}

// IsDistant reports whether the relay should ask for early proofs.
func (m *DistanceMeter) IsDistant() bool { return slices.Min(m.samples[:]) >= minDistantRoundTrip }
