package byzantine

import (
	"cmp"
	"slices"

	"github.com/kaldmark-port/tallyport/record"
)

// This file holds the choices of the attackers that react to what they see. It knows none of the product's thresholds.

const (
	costWindowJobCount = 512
	// costlyPercent of the jobs count as costly.
	costlyPercent = 5
	// riskedPercent of the highest safe score is what an attacker lets its score reach.
	riskedPercent = 90
)

type rankedCost struct {
	costMs uint32
	// key breaks ties, so that a trace of equal costs has costly jobs too.
	key uint64
}

// costWindow finds the costliest jobs among the recent ones. Colluders that add the same jobs find the same.
type costWindow struct {
	recent     [costWindowJobCount]rankedCost
	addedCount int
}

func (w *costWindow) addJob(costMs uint32, key uint64) {
	w.recent[w.addedCount%len(w.recent)] = rankedCost{costMs, key}
	w.addedCount++
}

// isCostly reports whether the job is among the costliest costlyPercent of the window.
func (w *costWindow) isCostly(costMs uint32, key uint64) bool {
	window, costlierCount := w.recent[:min(w.addedCount, len(w.recent))], 0
	for _, other := range window {
		if cmp.Or(cmp.Compare(other.costMs, costMs), cmp.Compare(other.key, key)) > 0 {
			costlierCount++
		}
	}
	return 100*costlierCount < costlyPercent*len(window)
}

// standingCell is an attacker's cell in one device owner's row of the status.
type standingCell struct {
	score     int64
	isSuspect bool
}

type observedRow struct {
	standingCell
	// pending holds the jobs whose vote was withheld, and which the score may not include yet.
	pending []record.Digest
	// missScore is the most that one withheld vote has added to the score, or 0 before the first.
	missScore int64
}

// suspicionGauge learns the score at which an owner becomes suspect, and keeps the owner's scores below it.
// The owner finds that score by withholding on its own devices' jobs, so no other row needs to suspect it.
type suspicionGauge struct {
	owner record.Owner
	rows  [record.OwnerCount]observedRow
	// maxTrustedScore is the highest score seen without suspicion. minSuspectScore is the lowest one seen with it, or nil.
	maxTrustedScore int64
	minSuspectScore *int64
}

// observeRow takes the current standing in deviceOwner's row. isOpen reports whether the log still accepts a job's vote.
func (g *suspicionGauge) observeRow(deviceOwner record.Owner, current standingCell, isOpen func(record.Digest) bool) {
	row := &g.rows[deviceOwner]
	if pendingCount := len(row.pending); pendingCount > 0 {
		row.pending = slices.DeleteFunc(row.pending, func(digest record.Digest) bool { return !isOpen(digest) })
		row.missScore = max(row.missScore, (current.score-row.score)/int64(max(1, pendingCount-len(row.pending))))
	}
	if row.standingCell = current; !current.isSuspect {
		g.maxTrustedScore = max(g.maxTrustedScore, current.score)
	} else if g.minSuspectScore == nil || current.score < *g.minSuspectScore {
		g.minSuspectScore = &current.score
	}
}

// tryWithhold reports whether the owner can afford to withhold its vote on a job of deviceOwner, and if so counts it.
func (g *suspicionGauge) tryWithhold(deviceOwner record.Owner, requestDigest record.Digest) bool {
	row, safeScore := &g.rows[deviceOwner], g.maxTrustedScore
	if g.minSuspectScore != nil {
		safeScore = min(safeScore, *g.minSuspectScore)
	}
	expectedScore := row.score + int64(len(row.pending)+1)*row.missScore
	isAffordable := 100*expectedScore <= riskedPercent*safeScore && (row.missScore > 0 || len(row.pending) == 0)
	if row.isSuspect || deviceOwner != g.owner && !isAffordable {
		return false
	}
	row.pending = append(row.pending, requestDigest)
	return true
}
