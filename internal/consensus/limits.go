package consensus

import "fmt"

// Limits bounds what a core stores and sends. The product uses DefaultLimits, and the simulator scales
// them down until they bind. All seats must have the same BacklogBytes, since it also limits a commit.
type Limits struct {
	// PayloadBytes limits the payload of an own block.
	PayloadBytes int
	// BacklogBytes is the own payload, stored and not delivered, from which own blocks are empty.
	BacklogBytes int
	// SuspendedBytes limits the payloads that wait in memory for their parents, for each sponsor.
	SuspendedBytes int
	// ResidentBytes limits the payloads of the DAG that stay in memory, for each author.
	ResidentBytes int
	// A response ends after ResponseBytes. One to a fetch also ends after ResponseBlocks.
	ResponseBytes, ResponseBlocks int
	// RoundCeiling is how far above the quorum round a block is kept. A range has half as many rounds.
	RoundCeiling uint64
	// AuthorBytesPerSecond is the rate of each author's blocks.
	AuthorBytesPerSecond int64
	// OverheadBytesPerSecond is the rate of each peer's requests and useless blocks.
	OverheadBytesPerSecond int64
}

// DefaultLimits applies if Config.Limits is zero. No limit may exceed its default.
var DefaultLimits = Limits{
	PayloadBytes:           MaxPayloadBytes,
	BacklogBytes:           16 << 20,
	SuspendedBytes:         16 << 20,
	ResidentBytes:          64 << 20,
	ResponseBytes:          2 << 20,
	ResponseBlocks:         maxFetchReferences,
	RoundCeiling:           256,
	AuthorBytesPerSecond:   32 << 20,
	OverheadBytesPerSecond: 128 << 20,
}

// getAuthorBytes returns the undelivered payload of one author that peers accept on its own word. An honest
// author stays at half of it.
func (l *Limits) getAuthorBytes() int { return 2 * l.BacklogBytes }

// getCommitBytes returns the payload of one author that one commit delivers. It is a replicated rule.
func (l *Limits) getCommitBytes() int { return 4 * l.BacklogBytes }

func (l *Limits) validate() error {
	isInRange := func(value, maxValue int) bool { return value > 0 && value <= maxValue }
	if !isInRange(l.PayloadBytes, min(MaxPayloadBytes, l.BacklogBytes)) || !isInRange(l.ResponseBytes, DefaultLimits.ResponseBytes) ||
		!isInRange(l.ResponseBlocks, maxFetchReferences) || l.RoundCeiling < 2 || l.RoundCeiling > DefaultLimits.RoundCeiling ||
		l.AuthorBytesPerSecond <= 0 || l.OverheadBytesPerSecond <= 0 {
		return fmt.Errorf("consensus: Limits %+v must be positive and at most %+v, with PayloadBytes at most BacklogBytes", *l, DefaultLimits)
	}
	return nil
}
