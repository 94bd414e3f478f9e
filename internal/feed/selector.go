package feed

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/kaldmark-port/tallyport/record"
)

const (
	// The timeout doubles while no source delivers anything within it, as on a slow link.
	minSourceTimeout = 500 * time.Millisecond
	maxSourceTimeout = 2 * time.Minute
	// A measurement lasts this many timeouts, so a liar cannot keep the role because the others were once slow.
	measurementTimeoutCount = 60
	// A new source must first read backward, so one that is gaining on the log keeps its role for this many timeouts.
	maxGainingTimeoutCount = 10
)

// sourceSelector chooses the seat that streams the certificates. A source keeps that role while it stays level with the
// confirmed positions. Each time that the follower has waited for one timeout in all, the source's rate is measured,
// and the role goes to a seat without a recent measurement, or else to the fastest. So a liar that trickles loses the role.
type sourceSelector struct {
	timeout time.Duration
	// waitTime and resultCount are those of the current measurement.
	waitTime    time.Duration
	resultCount int
	// firstClockMs and lastClockMs are the log clock of its first and last result.
	firstClockMs, lastClockMs uint64
	gainingCount              int
	measurements              [record.OwnerCount]struct {
		resultsPerSecond float64
		time             time.Time
	}
}

// selectSeat prefers, among equals, a seat that has just confirmed a position, and then the one measured longest ago.
func (s *sourceSelector) selectSeat(isConfirmedBy [record.OwnerCount]bool) (best record.Owner) {
	bestScore := math.Inf(-1)
	for _, seat := range rand.Perm(record.OwnerCount) {
		score, age := s.measurements[seat].resultsPerSecond, time.Since(s.measurements[seat].time)
		switch {
		case age > measurementTimeoutCount*s.timeout && isConfirmedBy[seat]:
			score = math.Inf(1)
		case age > measurementTimeoutCount*s.timeout:
			score = math.MaxFloat64
		case score == 0:
			score = -1 / (1 + age.Seconds())
		}
		if score > bestScore {
			best, bestScore = record.Owner(seat), score
		}
	}
	return best
}

func (s *sourceSelector) recordResult(clockMs uint64) {
	if s.resultCount++; s.resultCount == 1 {
		s.firstClockMs = clockMs
	}
	s.lastClockMs = clockMs
}

// recordTimeout ends the measurement of seat, and reports whether it keeps its role whatever the others' rates are.
func (s *sourceSelector) recordTimeout(seat record.Owner) (isGaining bool) {
	resultsPerSecond := float64(s.resultCount) / s.timeout.Seconds()
	if s.resultCount == 0 {
		s.timeout = min(2*s.timeout, maxSourceTimeout)
	} else if s.resultCount >= maxQueuedPages*MaxPageResults {
		isGaining = s.lastClockMs-s.firstClockMs > uint64(s.timeout.Milliseconds()) && s.gainingCount < maxGainingTimeoutCount
		s.timeout = max(s.timeout/2, minSourceTimeout)
	}
	gainingCount := s.gainingCount + 1
	if s.endMeasurement(seat, resultsPerSecond); isGaining {
		s.gainingCount = gainingCount
	}
	return isGaining
}

func (s *sourceSelector) recordFailure(seat record.Owner) { s.endMeasurement(seat, 0) }

func (s *sourceSelector) endMeasurement(seat record.Owner, resultsPerSecond float64) {
	s.measurements[seat].resultsPerSecond, s.measurements[seat].time = resultsPerSecond, time.Now()
	s.waitTime, s.resultCount, s.gainingCount = 0, 0, 0
}

// recordCatchUp notes that no confirmed position awaits its certificate.
func (s *sourceSelector) recordCatchUp() {
	s.timeout, s.waitTime, s.resultCount = max(s.timeout/2, minSourceTimeout), 0, 0
}
