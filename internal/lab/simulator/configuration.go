package simulator

import (
	"time"

	"github.com/kaldmark-port/tallyport/internal/consensus"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// maxPayloadBytes is the largest payload of a run. It stands for consensus.MaxPayloadBytes.
const maxPayloadBytes = 16 << 10

// drawConfiguration draws what stays constant during a run.
func (s *simulation) drawConfiguration() {
	s.drawFaultyOwners()
	hasOutage := s.coalition != nil && s.coalition.hasOutage
	// Most runs reach the GC depth and prune their WALs. In the others, a seat catches up by ranges alone.
	hasLongHistory := s.drawChance(0.3) || hasOutage && s.drawChance(0.7)
	s.consortium = testconsortium.New(func(definition *manifest.Definition) {
		definition.GCDepthRounds = drawElement[uint32](s, 16, 16, 24, 64)
		definition.SnapshotIntervalMs = drawElement[uint32](s, 200, 400, 1000)
		definition.LeadersPerRound = drawElement[uint8](s, 1, 2, 3, 7, 7, 7)
		s.retainedSnapshots = drawElement(s, 1, 2)
		if hasLongHistory {
			definition.GCDepthRounds = drawElement[uint32](s, 16, 64, manifest.DefaultGCDepthRounds)
			definition.SnapshotIntervalMs = drawElement[uint32](s, 400, manifest.DefaultSnapshotIntervalMs)
			s.retainedSnapshots = drawElement(s, 2, 100)
		}
	})
	s.limits = s.drawLimits()
	s.paddingProbability = drawElement(s, 0, 0, 0.05, 0.5, 1)
	s.minRoundDuration = drawElement(s, 8*time.Millisecond, 15*time.Millisecond, 25*time.Millisecond)
	maxSyncDuration := drawElement(s, time.Millisecond, 5*time.Millisecond, 20*time.Millisecond)
	s.drawSyncDuration = func() time.Duration { return s.drawDuration(100*time.Microsecond, maxSyncDuration) }
	s.maxSaveDuration = drawElement(s, time.Millisecond, 200*time.Millisecond, time.Second, 3*time.Second)
	s.network.setLatencies(100*time.Microsecond, drawElement(s, time.Millisecond, 10*time.Millisecond, 40*time.Millisecond))
	s.network.jitter = time.Millisecond
	s.network.byteDuration = time.Second / drawElement[time.Duration](s, 4e6, 25e6, 1e9)
	if hasOutage && s.drawChance(0.7) {
		// The disconnected seat misses hundreds of rounds.
		s.paddingProbability, s.minRoundDuration, maxSyncDuration = max(s.paddingProbability, 0.05), 8*time.Millisecond, time.Millisecond
		s.network.setLatencies(100*time.Microsecond, 4*time.Millisecond)
	}
}

// drawLimits keeps a range at eight or more rounds of empty blocks. With fewer, the log can grow faster
// than one request at a time fetches it.
func (s *simulation) drawLimits() consensus.Limits {
	defaults := consensus.DefaultLimits
	if s.drawChance(0.15) {
		s.counters["DefaultLimits"]++
		return defaults
	}
	payloadBytes := drawElement(s, 2<<10, 4<<10, maxPayloadBytes)
	if s.hasAmendments {
		payloadBytes = maxPayloadBytes // An amendment must fit.
	}
	return consensus.Limits{
		PayloadBytes:           payloadBytes,
		BacklogBytes:           payloadBytes * drawElement(s, 2, 4, 8, 32),
		SuspendedBytes:         payloadBytes * drawElement(s, 1, 2, 4, 16),
		ResidentBytes:          payloadBytes * drawElement(s, 1, 8, 64),
		ResponseBytes:          maxPayloadBytes * drawElement(s, 2, 2, 4, 16),
		ResponseBlocks:         drawElement(s, 4, 16, defaults.ResponseBlocks),
		RoundCeiling:           drawElement(s, 16, 64, defaults.RoundCeiling),
		AuthorBytesPerSecond:   defaults.AuthorBytesPerSecond / drawElement[int64](s, 1, 4, 16, 64),
		OverheadBytesPerSecond: defaults.OverheadBytesPerSecond / drawElement[int64](s, 1, 4, 32),
	}
}

func (s *simulation) drawFaultyOwners() {
	faultyCount, hasTwins := drawElement(s, 0, 1, 2, 2, 2), s.drawChance(0.4)
	s.behaviors = allBehaviors
	if !s.hasAmendments && s.drawChance(0.5) {
		s.coalition, faultyCount = newCoalition(s), record.MaxFaultyOwners
		// Seats avoid a known equivocator, so most coalitions have cores that do not expose them.
		if s.drawChance(0.8) {
			s.behaviors, hasTwins = []Behavior{BehaviorCorrect, BehaviorWithhold}, false
		}
	}
	for _, owner := range s.random.Perm(record.OwnerCount)[:faultyCount] {
		s.nodes[owner].adversary = new(adversary)
		if s.coalition != nil {
			s.coalition.owners = append(s.coalition.owners, record.Owner(owner))
			s.coalition.mutedCores[owner] = s.drawChance(0.3)
		}
		if hasTwins {
			s.addNode(record.Owner(owner)).adversary = new(adversary)
			s.counters["TwinNodes"]++
		}
	}
}
