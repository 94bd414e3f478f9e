package consensus

import (
	"math/bits"
	"slices"
	"time"
)

// This file keeps the log from running far ahead of its checkpoint signatures, which two faulty seats can
// withhold while they make blocks. A paused seat starts no new round.
//
// A pause is never final. A commit may rest on blocks that no honest seat links, and a peer can then decide
// and sign it only after further rounds.

const (
	// maxUnsavedSpanMs is the log time between two unsaved positions from which the seat pauses. The DAG and
	// the WAL shrink only when a snapshot is stored.
	maxUnsavedSpanMs = 60_000

	// A paused seat may start roundsPerDoubling rounds after minPauseDuration, and as many more each time
	// that the pause's duration doubles.
	roundsPerDoubling = 32
	minPauseDuration  = time.Second
)

// unsavedPosition is an emitted position whose GC round is above the base round.
type unsavedPosition struct {
	gcRound, clockMs uint64
}

type pause struct {
	isRequested bool
	// unsavedPositions is ascending.
	unsavedPositions []unsavedPosition

	isActive  bool
	startTime time.Duration
	// roundCount counts the rounds that the seat has started since startTime.
	roundCount int
}

// SetPaused starts or ends a pause. The seat still follows the log and serves its peers.
func (c *Core) SetPaused(paused bool) { c.pause.isRequested = paused }

func (p *pause) raiseBaseRound(baseRound uint64) {
	p.unsavedPositions = slices.DeleteFunc(p.unsavedPositions, func(position unsavedPosition) bool { return position.gcRound <= baseRound })
}

func (p *pause) updateState(now time.Duration) {
	if !p.isActive {
		p.startTime, p.roundCount = now, 0
	}
	unsaved := p.unsavedPositions
	p.isActive = p.isRequested || len(unsaved) > 0 && unsaved[len(unsaved)-1].clockMs >= unsaved[0].clockMs+maxUnsavedSpanMs
}

// allowsRound needs no deadline, since Advance runs at least every maxSleep.
func (p *pause) allowsRound(now time.Duration) bool {
	return !p.isActive || p.roundCount < roundsPerDoubling*countDoublings(now-p.startTime, minPauseDuration)
}

// countDoublings returns 0 if duration is below minDuration, 1 from there, and 1 more each time that it doubles.
func countDoublings(duration, minDuration time.Duration) int {
	return bits.Len64(uint64(duration / minDuration))
}
