// Package standing learns, for one device owner, how much each worker owner delays its jobs.
//
// A score is a moving average of the delay that a run adds to its job, beyond the time that its worker's declared
// speed allows. So a slow owner that says so scores nothing. Late votes alone make an owner less preferred; only
// missing or forged votes make it suspect.
//
// Each device owner has its own Row, fed only by its own jobs, so a lying device or relay distorts nothing for the
// others. Within a row, every threshold is relative to the median over the worker owners, which two cannot control.
package standing

import (
	"cmp"
	"slices"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// maxLateMs caps the delay of a late vote. It is below suspectScoreMs.
	maxLateMs = 400
	// missMs is the delay of a vote that never comes.
	missMs = 4000
	// forgeryScoreMs takes minutes to decay.
	forgeryScoreMs = 10_000_000

	// ToleratedScoreMs is the excess of a score over twice the median beyond which placement expects a delay of its owner.
	ToleratedScoreMs = 2
	// suspectScoreMs is the excess beyond which it is suspect.
	suspectScoreMs = 500

	// The average spans as many runs as the row has jobs in windowMs, which an owner gets in about twice that time. So
	// one stall of an honest seat weighs the same at any job rate.
	windowMs          = 250
	minWindowRunCount = 24
	// decayPerMille, applied each second, halves a score in a minute.
	decayPerMille = 988
)

// pair is what a row knows about one worker owner.
type pair struct {
	scoreMicros int64
	// spreadPermille tracks the 95th percentile of lateness, as its excess over the base slack.
	spreadPermille int64
	// overdueCount is derived from the open jobs, and isSuspect by Row.Update.
	overdueCount int64
	isSuspect    bool
}

// Row is one device owner's view of the worker owners. The zero value is the initial state.
type Row struct {
	pairs [record.OwnerCount]pair
	// jobCount and previousJobCount are those of the current and the previous second.
	jobCount, previousJobCount int64

	// IsForger marks the owners that the open jobs' votes show to have forged. Update counts them with the highest score.
	IsForger [record.OwnerCount]bool

	// DelaysMs holds, by worker owner, how much queueing elsewhere is better than a run there. Update derives it.
	DelaysMs       [record.OwnerCount]int64
	spreadPermille int64
}

// Code lists the fields that follow neither from the open jobs nor from Update.
func (r *Row) Code(c *codec.Codec) {
	for index := range r.pairs {
		c.Int64(&r.pairs[index].scoreMicros)
		c.Int64(&r.pairs[index].spreadPermille)
	}
	c.Int64(&r.jobCount)
	c.Int64(&r.previousJobCount)
}

// CountJob notes an assignment.
func (r *Row) CountJob() { r.jobCount++ }

// AdvanceSecond decays the scores by one second of log time.
func (r *Row) AdvanceSecond() {
	r.jobCount, r.previousJobCount = 0, r.jobCount
	for index := range r.pairs {
		r.pairs[index].scoreMicros = r.pairs[index].scoreMicros * decayPerMille / 1000
	}
}

// IsSuspect reports whether owner withholds or forges its votes on this row's jobs.
func (r *Row) IsSuspect(owner record.Owner) bool { return r.pairs[owner].isSuspect }

// GetScoreMicros returns owner's score.
func (r *Row) GetScoreMicros(owner record.Owner) int64 { return r.pairs[owner].scoreMicros }

// SetScoreMicros replaces owner's score.
func (r *Row) SetScoreMicros(owner record.Owner, scoreMicros int64) {
	r.pairs[owner].scoreMicros = scoreMicros
}

func (r *Row) getWindowRunCount() int64 {
	return max(max(r.jobCount, r.previousJobCount)*windowMs/1000, minWindowRunCount)
}

func (r *Row) getMissScoreMicros() int64 {
	return missMs * 1000 / r.getWindowRunCount()
}

// ObserveDelay scores a run of owner that delayed its job by delayMs.
func (r *Row) ObserveDelay(owner record.Owner, delayMs int64) {
	p := &r.pairs[owner]
	p.scoreMicros += (min(max(delayMs, 0), maxLateMs)*1000 - p.scoreMicros) / r.getWindowRunCount()
}

// ObserveMiss scores a run of owner whose vote is no longer expected.
func (r *Row) ObserveMiss(owner record.Owner) {
	r.ObserveDelay(owner, 0)
	r.pairs[owner].scoreMicros += r.getMissScoreMicros()
}

// ObserveForgery gives owner the highest score.
func (r *Row) ObserveForgery(owner record.Owner) { r.SetScoreMicros(owner, forgeryScoreMs*1000) }

// HasForged reports whether owner's score is above what late and missing votes can cause.
func (r *Row) HasForged(owner record.Owner) bool {
	return r.IsForger[owner] || r.GetScoreMicros(owner) > missMs*1000
}

// DropDelays forgets owner's late and missing votes, unless it has forged one.
func (r *Row) DropDelays(owner record.Owner) {
	if !r.HasForged(owner) {
		r.SetScoreMicros(owner, 0)
	}
}

// CountOverdue adds runCount, which is 1 or -1, to owner's runs that are overdue and not yet scored. Each counts
// as half a miss toward its expected delay, so placement reacts to a stall at once and forgets it when the votes arrive.
func (r *Row) CountOverdue(owner record.Owner, runCount int64) {
	r.pairs[owner].overdueCount += runCount
}

// IsCongested reports whether most owners have many overdue runs. The cause is then common, and hedges would add to it.
func (r *Row) IsCongested() bool {
	ownerCount := 0
	for owner := range r.pairs {
		if r.pairs[owner].overdueCount*votesPerOutlier > r.getWindowRunCount() {
			ownerCount++
		}
	}
	return ownerCount > record.OwnerCount/2
}

// Update derives the suspects, the expected delays and the slack. Only the worst record.MaxFaultyOwners owners that are not
// silent can be suspect or have such a delay, and late votes alone never leave fewer than five owners without one.
func (r *Row) Update(isSilent *[record.OwnerCount]bool) {
	var scoresMs, spreads [record.OwnerCount]int64
	avoidedCount, silentCount := 0, 0
	for owner := range r.pairs {
		p := &r.pairs[owner]
		if spreads[owner], p.isSuspect, r.DelaysMs[owner] = p.spreadPermille, false, 0; isSilent[owner] {
			silentCount++
		} else if r.IsForger[owner] {
			scoresMs[owner] = forgeryScoreMs
		} else {
			scoresMs[owner] = p.scoreMicros / 1000
		}
	}
	slices.Sort(spreads[:])
	r.spreadPermille = spreads[record.OwnerCount/2]
	for _, worst := range findWorst(&scoresMs) {
		if worst.excessMs > suspectScoreMs {
			r.pairs[worst.owner].isSuspect, r.DelaysMs[worst.owner] = true, worst.excessMs
			avoidedCount++
		}
	}
	// Overdue runs count only from here on, so that a stall of the honest owners never releases a suspect.
	for owner := range r.pairs {
		scoresMs[owner] += r.pairs[owner].overdueCount * r.getMissScoreMicros() / 2000
	}
	for _, worst := range findWorst(&scoresMs) {
		if r.DelaysMs[worst.owner] == 0 && (worst.excessMs > suspectScoreMs && avoidedCount < record.MaxFaultyOwners ||
			worst.excessMs > ToleratedScoreMs && avoidedCount+silentCount < record.MaxFaultyOwners) {
			r.DelaysMs[worst.owner] = 1 + worst.excessMs/2 // The score overstates a short delay.
			avoidedCount++
		}
	}
}

// outlier is an owner with the excess of its score over twice the median.
type outlier struct {
	owner    int
	excessMs int64
}

func findWorst(scoresMs *[record.OwnerCount]int64) (worst [record.MaxFaultyOwners]outlier) {
	var owners [record.OwnerCount]int
	for index := range owners {
		owners[index] = index
	}
	slices.SortFunc(owners[:], func(a, b int) int { return cmp.Or(cmp.Compare(scoresMs[b], scoresMs[a]), a-b) })
	for rank := range worst {
		worst[rank] = outlier{owners[rank], scoresMs[owners[rank]] - 2*scoresMs[owners[record.OwnerCount/2]]}
	}
	return worst
}

// ResetOwner forgets a worker owner that has no overdue run.
func (r *Row) ResetOwner(owner record.Owner) { r.pairs[owner] = pair{} }
