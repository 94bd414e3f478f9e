package replica

import (
	"time"

	"github.com/kaldmark-port/tallyport/internal/consensus"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// An honest seat stops proposing when it sees its budget spent, so only the blocks that were in
	// flight are deferred. That stays below these limits, which count log time.
	deferredBytesPerMs = 4 << 10
	deferredBurstBytes = 16 << 20

	// An author's restriction doubles each time, so that flooding again costs the log ever less.
	minRestriction = consensus.MinRestriction
	maxRestriction = time.Hour
)

// wasteMonitor finds the authors that fill their blocks with what the scheduler cannot use. The
// scheduler's budget bounds the CPU that they cost, but not the network and the WAL.
type wasteMonitor struct {
	clockMs uint64
	authors [record.OwnerCount]authorWaste
}

type authorWaste struct {
	junkEntryCount uint64
	deferredBytes  int64
	restriction    time.Duration
	// restrictedUntilMs is in log time.
	restrictedUntilMs uint64
}

// addCommit calls restrict for each author that commit shows to be flooding. junkEntryCounts are the
// scheduler's counters after the commit.
func (w *wasteMonitor) addCommit(commit *consensus.Commit, deferrals []scheduler.Deferral, junkEntryCounts *[record.OwnerCount]uint64, restrict func(record.Owner, time.Duration)) {
	for _, deferral := range deferrals {
		for _, block := range commit.Blocks {
			if block.Header.Author == deferral.Author && block.Header.Round == deferral.Round {
				w.authors[deferral.Author].deferredBytes += int64(len(block.Payload))
			}
		}
	}
	for index := range w.authors {
		author := &w.authors[index]
		author.deferredBytes = max(author.deferredBytes-int64(commit.ClockMs-w.clockMs)*deferredBytesPerMs, 0)
		// No honest seat proposes junk.
		isFlooding := junkEntryCounts[index] > author.junkEntryCount || author.deferredBytes > deferredBurstBytes
		author.junkEntryCount = junkEntryCounts[index]
		if isFlooding && commit.ClockMs >= author.restrictedUntilMs {
			author.restriction = min(max(2*author.restriction, minRestriction), maxRestriction)
			author.restrictedUntilMs = commit.ClockMs + uint64(author.restriction.Milliseconds())
			restrict(record.Owner(index), author.restriction)
		}
	}
	w.clockMs = commit.ClockMs
}
