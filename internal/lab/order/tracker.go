package order

import (
	"fmt"
	"math/bits"
	"slices"
	"sync"
	"time"

	"github.com/kaldmark-port/tallyport/internal/lab/faults"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// commitQuorum is the number of seats whose commit completes a request.
	commitQuorum = record.MaxFaultyOwners + 1
	// A seat whose newest committed block trails the leader by more than maxLagRounds is lagging, and
	// stays so until it has kept up for recoveryRounds.
	maxLagRounds   = 6
	recoveryRounds = 100
	maxViolations  = 100
)

// tracker merges the events of all seats. It is safe for concurrent use.
type tracker struct {
	mutex sync.Mutex // Guards all fields.
	// seatMasks has a bit for each seat that committed the request, and commitTimes the host time at
	// which the third one did. Events can arrive out of order, which only ever overstates that time.
	seatMasks      []uint8
	commitTimes    []time.Duration
	completedCount int
	// duplicateCount is the number of further copies of requests in the log, left by failovers.
	duplicateCount int
	digests        map[uint64]record.Digest // By commit index.
	violations     []string

	leaderRound uint64
	blockRounds [record.OwnerCount]uint64
	// laggingUntil is the leader round from which each seat gets requests again.
	laggingUntil [record.OwnerCount]uint64
	usages       []*usageEvent
	faultCounts  map[faults.Action]uint64
}

func newTracker(requestCount int) *tracker {
	return &tracker{
		seatMasks: make([]uint8, requestCount), commitTimes: make([]time.Duration, requestCount),
		digests: make(map[uint64]record.Digest), violations: []string{}, faultCounts: make(map[faults.Action]uint64),
	}
}

func (t *tracker) recordEvent(seat record.Owner, event seatEvent) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if event.Commit != nil {
		t.recordCommitLocked(seat, event.Commit)
		return
	}
	t.usages = append(t.usages, event.Usage)
	for action, count := range event.Usage.FaultCounts {
		t.faultCounts[action] += count
	}
}

func (t *tracker) recordCommitLocked(seat record.Owner, commit *commitEvent) {
	digest, known := t.digests[commit.Index]
	if !known {
		t.digests[commit.Index] = commit.Digest
		t.updateLagLocked(commit)
	} else if digest != commit.Digest && len(t.violations) < maxViolations {
		t.violations = append(t.violations, fmt.Sprintf("commit %d of seat %d differs from that of another seat", commit.Index, seat))
	}
	for _, index := range commit.RequestIndexes {
		mask := t.seatMasks[index]
		if !known && mask != 0 {
			t.duplicateCount++
		}
		t.seatMasks[index] |= 1 << seat
		if seatCount := bits.OnesCount8(t.seatMasks[index]); t.seatMasks[index] != mask && seatCount <= commitQuorum {
			t.commitTimes[index] = max(t.commitTimes[index], commit.HostTime)
			if seatCount == commitQuorum {
				t.completedCount++
			}
		}
	}
}

func (t *tracker) updateLagLocked(commit *commitEvent) {
	t.leaderRound = max(t.leaderRound, commit.LeaderRound)
	for author, round := range commit.BlockRounds {
		if t.blockRounds[author] = max(t.blockRounds[author], round); t.blockRounds[author]+maxLagRounds < t.leaderRound {
			t.laggingUntil[author] = t.leaderRound + recoveryRounds
		}
	}
}

func (t *tracker) countFault(action faults.Action) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.faultCounts[action]++
}

// getProgress returns the number of completed requests, and which seats are lagging.
func (t *tracker) getProgress() (completedCount int, lagging [record.OwnerCount]bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for seat, until := range t.laggingUntil {
		lagging[seat] = t.leaderRound < until
	}
	return t.completedCount, lagging
}

// hasAllSeats reports whether a block of every seat has been committed.
func (t *tracker) hasAllSeats() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return !slices.Contains(t.blockRounds[:], 0)
}

// dropCommitted removes the requests that some seat has committed from the front of indexes.
func (t *tracker) dropCommitted(indexes []uint32) []uint32 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for len(indexes) > 0 && t.seatMasks[indexes[0]] != 0 {
		indexes = indexes[1:]
	}
	return indexes
}
