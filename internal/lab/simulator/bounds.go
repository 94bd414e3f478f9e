package simulator

import (
	"math/bits"
	"time"

	"github.com/kaldmark-port/tallyport/internal/consensus"
	"github.com/kaldmark-port/tallyport/record"
)

// The bounds repeat the core's constants, so that a change to one of those must be made here too.
const (
	peerCount = record.OwnerCount - 1
	// stallDuration is the first duration of a stall that raises the allowance for twins.
	stallDuration = 500 * time.Millisecond
	// retentionRounds is how long a delivered payload stays in memory, with the two newest rounds.
	retentionRounds = 32 + 2
)

// computeMaxVersions returns the bound on the blocks of one faulty author and round that a process keeps:
// the first, 50 proven twins, and two for each peer as a sponsor and at each doubling of a stall.
func computeMaxVersions(longestStall time.Duration) int {
	return 1 + 50 + 2*peerCount*(1+bits.Len64(uint64(longestStall/stallDuration)))
}

// computeMaxPayloadBytes returns the bound on consensus.Status.PayloadBytes.
func computeMaxPayloadBytes(limits *consensus.Limits) int {
	// Each seat is a sponsor, and proven blocks have one more. The last payload may cross the limit.
	suspendedBytes := (record.OwnerCount + 1) * (limits.SuspendedBytes + maxPayloadBytes)
	// Own payloads are never evicted: an undelivered backlog, a delivered one, and the blocks since then.
	ownBytes := 2*(limits.BacklogBytes+limits.PayloadBytes) + retentionRounds*limits.PayloadBytes
	return peerCount*limits.ResidentBytes + suspendedBytes + ownBytes
}

// stallMeter gives an upper bound on a process's longest stall. A stall can span two quorum rounds, since
// the core counts only a round that it can link.
type stallMeter struct {
	quorumRound                                  uint64
	previousChangeTime, changeTime, longestStall time.Duration
}

func (m *stallMeter) addSample(uptime time.Duration, quorumRound uint64) (longestStall time.Duration) {
	m.longestStall = max(m.longestStall, uptime-m.previousChangeTime)
	if quorumRound != m.quorumRound {
		m.quorumRound, m.previousChangeTime, m.changeTime = quorumRound, m.changeTime, uptime
	}
	return m.longestStall
}

// checkBounds takes an honest process after an Advance, and the blocks that this appended to the WAL.
func (c *checker) checkBounds(p *process, appended []*consensus.Block) {
	limits, status := &c.simulation.limits, p.core.GetStatus()
	maxVersions := computeMaxVersions(p.stalls.addSample(c.simulation.now-p.startTime, status.QuorumRound))
	for _, block := range appended {
		slot := signingSlot{block.Reference.Author, block.Reference.Round}
		if p.appendCounts[slot]++; p.appendCounts[slot] > maxVersions || slot.number > status.QuorumRound+1 {
			c.addViolation(ConcernStorage, "seat %d stored %d blocks of seat %d in round %d, at quorum round %d",
				p.owner, p.appendCounts[slot], slot.seat, slot.number, status.QuorumRound)
		}
	}
	if maxBytes := computeMaxPayloadBytes(limits); status.PayloadBytes > maxBytes {
		c.addViolation(ConcernMemory, "seat %d holds %d bytes of payloads, expected at most %d", p.owner, status.PayloadBytes, maxBytes)
	}
	// Each suspended header can name one missing parent of each author.
	roundCount := int(status.QuorumRound + limits.RoundCeiling - status.BaseRound)
	if maxCount := roundCount * (record.Quorum + record.MaxFaultyOwners*maxVersions) * (1 + record.OwnerCount); status.PendingBlocks > maxCount {
		c.addViolation(ConcernMemory, "seat %d has %d pending blocks, expected at most %d", p.owner, status.PendingBlocks, maxCount)
	}
}
