// Package standing counts, for each worker owner, the runs that got a vote and those that got none.
//
// A late vote only steers placement. The counters are kept by device owner, because a faulty one can withhold its inputs from any
// replica: its row then misleads only its own jobs, and whatever affects the others needs the row of an honest owner.
package standing

import (
	"cmp"
	"slices"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// MissScore is that of a missed run. A score is the mean over the runs of about half a second, and of at least minScoreCostMs, weighted
	// by their cost. So withholding only the costliest runs gains nothing. A score also decays with scoreDecaySeconds.
	MissScore         = 4_000_000
	minScoreCostMs    = 6000
	scoreDecaySeconds = 60
	// A run weighs at least minWeightMs, and at most one part in minRunCount, so that a single one makes no suspect.
	minWeightMs = 250
	minRunCount = 8
	// lateScore is that of a late run. It is below the excess that makes a suspect.
	lateScore = 400_000
	// From an excess over twice the row's median of minExcessMs, placement avoids an owner. From suspectExcessMs it is suspect.
	minExcessMs     = 20
	suspectExcessMs = 500
	// forgeryScore replaces the score for forgerySeconds.
	forgeryScore   = 10_000_000_000
	forgerySeconds = 900

	// deliverySeconds is the time constant of the sums of cost, and of the loss of share that follows them.
	deliverySeconds = 120
	// A missed run counts as missWeight runs, since it delays its job and makes placement avoid many further runs there.
	missWeight = 32
	fullLoss   = 1_000_000
)

// cell holds the runs of one device owner on the workers of one owner.
type cell struct {
	// recentMs is the weight of the samples, and halves in each second.
	score, recentMs           int64
	votedMicros, missedMicros int64
}

func (c *cell) addSample(score, costMs int64) {
	weightMs := max(costMs, minWeightMs)
	c.recentMs += weightMs
	windowMs := max(c.recentMs/4, minScoreCostMs)
	c.score += (score - c.score) * min(weightMs, windowMs/minRunCount) / windowMs
}

// column holds the counters of one worker owner.
type column struct {
	cells [record.OwnerCount]cell
	// loss is the part of its share that it has lost, out of fullLoss.
	loss int64
	// forgerySeconds is the remaining time for which it counts as a forger.
	forgerySeconds int64
}

// Matrix is the standing of all owners. The zero value is the initial state.
type Matrix struct {
	columns [record.OwnerCount]column
	// ExcessesMs holds, by device owner and then by worker owner, the excess of a score in thousands, or 0. Update derives it.
	ExcessesMs [record.OwnerCount][record.OwnerCount]int64
}

// Code lists the fields that do not follow from Update.
func (m *Matrix) Code(c *codec.Codec) {
	for owner := range m.columns {
		column := &m.columns[owner]
		for index := range column.cells {
			c.Int64(&column.cells[index].score)
			c.Int64(&column.cells[index].recentMs)
			c.Int64(&column.cells[index].votedMicros)
			c.Int64(&column.cells[index].missedMicros)
		}
		c.Int64(&column.loss)
		c.Int64(&column.forgerySeconds)
	}
}

// CountVote adds a run of costMs that got its vote. isLate means that CountLate has scored it.
func (m *Matrix) CountVote(deviceOwner, workerOwner record.Owner, costMs int64, isLate bool) {
	counters := &m.columns[workerOwner].cells[deviceOwner]
	if counters.votedMicros += costMs * 1000; !isLate {
		counters.addSample(0, costMs)
	}
}

// CountLate adds a run that is overdue, or whose job was certified without it.
func (m *Matrix) CountLate(deviceOwner, workerOwner record.Owner, costMs int64) {
	m.columns[workerOwner].cells[deviceOwner].addSample(lateScore, costMs)
}

// CountMiss adds a run of costMs whose vote is no longer expected.
func (m *Matrix) CountMiss(deviceOwner, workerOwner record.Owner, costMs int64) {
	counters := &m.columns[workerOwner].cells[deviceOwner]
	counters.addSample(MissScore, costMs)
	counters.missedMicros += costMs * 1000
}

// MarkForger notes a vote of owner that contradicts a certificate.
func (m *Matrix) MarkForger(owner record.Owner) { m.columns[owner].forgerySeconds = forgerySeconds }

// IsForger reports whether MarkForger still applies to owner.
func (m *Matrix) IsForger(owner record.Owner) bool { return m.columns[owner].forgerySeconds > 0 }

// GetScore returns the score of workerOwner in the row of deviceOwner.
func (m *Matrix) GetScore(deviceOwner, workerOwner record.Owner) int64 {
	if m.IsForger(workerOwner) {
		return forgeryScore
	}
	return m.columns[workerOwner].cells[deviceOwner].score
}

// GetKeptPercent returns the part of its share that owner keeps, from 1 to 100.
func (m *Matrix) GetKeptPercent(owner record.Owner) int64 {
	return 100 - 100*m.columns[owner].loss/fullLoss
}

// IsSuspect reports whether workerOwner withholds or forges its votes on the jobs of deviceOwner.
func (m *Matrix) IsSuspect(deviceOwner, workerOwner record.Owner) bool {
	return m.ExcessesMs[deviceOwner][workerOwner] > suspectExcessMs
}

// IsWidelySuspect reports whether most rows, and so two honest ones, hold owner suspect.
func (m *Matrix) IsWidelySuspect(owner record.Owner) bool {
	rowCount := 0
	for deviceOwner := range record.Owner(record.OwnerCount) {
		if m.IsSuspect(deviceOwner, owner) {
			rowCount++
		}
	}
	return rowCount > record.OwnerCount/2
}

// AdvanceSecond applies one second of log time.
func (m *Matrix) AdvanceSecond() {
	for owner := range m.columns {
		column := &m.columns[owner]
		var losses [record.OwnerCount]int64
		for index := range column.cells {
			counters := &column.cells[index]
			// One slot's work in the window counts as delivered, so that a few misses among few runs cost little.
			missedMs, votedMs := missWeight*counters.missedMicros/1000, counters.votedMicros/1000+deliverySeconds*1000
			losses[index] = fullLoss * missedMs / (missedMs + votedMs)
			counters.score, counters.recentMs = counters.score-counters.score/scoreDecaySeconds, counters.recentMs/2
			counters.votedMicros -= counters.votedMicros / deliverySeconds
			counters.missedMicros -= counters.missedMicros / deliverySeconds
		}
		column.loss += (SelectConfirmed(losses) - column.loss) / deliverySeconds
		column.forgerySeconds = max(column.forgerySeconds-1, 0)
	}
}

// Update derives ExcessesMs. Only the worst record.MaxFaultyOwners of a row have one, so a cause that is common to all owners gives none.
func (m *Matrix) Update() {
	for deviceOwner := range record.Owner(record.OwnerCount) {
		var scores [record.OwnerCount]int64
		var owners [record.OwnerCount]record.Owner
		for owner := range record.Owner(record.OwnerCount) {
			scores[owner], owners[owner] = m.GetScore(deviceOwner, owner), owner
		}
		slices.SortStableFunc(owners[:], func(a, b record.Owner) int { return cmp.Compare(scores[b], scores[a]) })
		clear(m.ExcessesMs[deviceOwner][:])
		for _, owner := range owners[:record.MaxFaultyOwners] {
			if excessMs := (scores[owner] - 2*scores[owners[record.OwnerCount/2]]) / 1000; excessMs >= minExcessMs {
				m.ExcessesMs[deviceOwner][owner] = excessMs
			}
		}
	}
}

// ResetOwner clears the row and the column of owner.
func (m *Matrix) ResetOwner(owner record.Owner) {
	m.columns[owner] = column{}
	for index := range m.columns {
		m.columns[index].cells[owner] = cell{}
	}
}

// SelectConfirmed returns the highest value that more than record.MaxFaultyOwners of values reach, and so an honest owner's.
func SelectConfirmed(values [record.OwnerCount]int64) int64 {
	slices.Sort(values[:])
	return values[record.OwnerCount-1-record.MaxFaultyOwners]
}
