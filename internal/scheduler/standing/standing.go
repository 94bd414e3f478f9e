// Package standing learns, for one device owner, how long its jobs' runs should take and which
// worker owners to avoid.
//
// Each device owner has its own Row, fed only by its own jobs, so a lying device or relay distorts
// nothing for the others. Within a row, two lying worker owners cannot loosen the timers: run time is
// learned from each job's first vote, and slack is a median over worker owners.
//
// All arithmetic is on integers, and all state is in the encoding or derived from it.
package standing

import (
	"slices"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/record"
)

// Scores are in thousandths of a miss.
const (
	// MissScore is the penalty for a run that passes its due time.
	MissScore = 1000
	// LateStepScore is the further penalty for each Timing.StepMs that the run stays late.
	LateStepScore = 5 * MissScore
	// slowScore is the penalty for a vote that is later than its peers but before its due time.
	slowScore = MissScore / 2
	// cleanCredit forgives an owner that is not suspect for 2% of its runs.
	cleanCredit = MissScore / 50
	// forgeryScore is out of reach of misses, and takes at least 10 minutes to decay.
	forgeryScore = 10_000_000 * MissScore

	// An owner is suspect once its score equals a miss of all its runs for thresholdMs, so that one
	// stall of an honest seat is forgiven at any job rate.
	thresholdMs  = 500
	minThreshold = 40 * MissScore
	// decayPerMillion, applied each second, halves a score in 60 s.
	decayPerMillion = 988_514
)

const (
	rateScale = 1 << 16
	// A suspect that misses more than maxUsableMissRate of its runs is a last resort.
	maxUsableMissRate = rateScale / 4
	// LastResortPenaltyMs exceeds any queue that admission allows.
	LastResortPenaltyMs = 8000
	minSuspectPenaltyMs = 20
	maxSuspectPenaltyMs = 300
)

// Rate counts events in the current and the previous second of log time.
type Rate struct {
	current, previous int64
}

// Add counts one event.
func (r *Rate) Add() { r.current++ }

// GetPerSecond returns the higher of the two counts.
func (r *Rate) GetPerSecond() int64 { return max(r.current, r.previous) }

// AdvanceSecond starts the next second.
func (r *Rate) AdvanceSecond() { r.current, r.previous = 0, r.current }

// Code lists the fields.
func (r *Rate) Code(c *codec.Codec) {
	c.Int64(&r.current)
	c.Int64(&r.previous)
}

// pair is what a row knows about one worker owner.
type pair struct {
	score   int64
	suspect bool
	// excused lets a suspect be used like a trusted owner.
	excused bool
	// missRate is a moving average over judged runs, in units of 1/rateScale.
	missRate int64
	// latenessMicros tracks the 98th percentile of lateness.
	latenessMicros int64
	// noisePermille tracks the 80th percentile of lateness as a fraction of cost.
	noisePermille int64
}

func (p pair) isAvoided() bool { return p.suspect && !p.excused }

func (p pair) isLastResort() bool { return p.missRate > maxUsableMissRate || p.score > forgeryScore/64 }

// Row is one device owner's view of the worker owners. The zero value is the initial state.
type Row struct {
	pairs   [record.OwnerCount]pair
	jobRate Rate
	runTime runTime

	// latenessMs and noisePermille are the medians of the pairs' percentiles as of the last Update.
	latenessMs, noisePermille int64
	// changed is true if Update has work to do.
	changed bool
}

// Code lists the fields.
func (r *Row) Code(c *codec.Codec) {
	for index := range r.pairs {
		p := &r.pairs[index]
		c.Int64(&p.score)
		c.Bool(&p.suspect)
		c.Bool(&p.excused)
		c.Int64(&p.missRate)
		c.Int64(&p.latenessMicros)
		c.Int64(&p.noisePermille)
	}
	r.jobRate.Code(c)
	r.runTime.code(c)
	c.Int64(&r.latenessMs)
	c.Int64(&r.noisePermille)
	c.Bool(&r.changed)
}

// CountJob notes an assignment, since the threshold for suspicion follows the job rate.
func (r *Row) CountJob() { r.jobRate.Add() }

// IsSuspect reports whether this row's jobs avoid owner.
func (r *Row) IsSuspect(owner record.Owner) bool { return r.pairs[owner].isAvoided() }

// HasSuspect reports whether this row's jobs avoid any owner.
func (r *Row) HasSuspect() bool { return slices.ContainsFunc(r.pairs[:], pair.isAvoided) }

// CountExcessFaults returns by how many the avoided and the absent owners exceed record.MaxFaultyOwners.
func (r *Row) CountExcessFaults(absent *[record.OwnerCount]bool) int {
	faultCount := 0
	for index := range r.pairs {
		if absent[index] || r.pairs[index].isAvoided() {
			faultCount++
		}
	}
	return max(faultCount-record.MaxFaultyOwners, 0)
}

// ExcuseSuspects keeps five owners in use while others are absent, by excusing the suspects with the
// lowest scores whose recent runs were timely. Otherwise a brief outage of an honest seat would keep its
// workers idle for minutes. It reports whether an excuse ended.
func (r *Row) ExcuseSuspects(absent *[record.OwnerCount]bool) (newSuspect bool) {
	var wasExcused [record.OwnerCount]bool
	for index := range r.pairs {
		wasExcused[index], r.pairs[index].excused = r.pairs[index].excused, false
	}
	for range r.CountExcessFaults(absent) {
		var best *pair
		for index := range r.pairs {
			if p := &r.pairs[index]; p.isAvoided() && !absent[index] && !p.isLastResort() && (best == nil || p.score < best.score) {
				best = p
			}
		}
		if best != nil {
			best.excused = true
		}
	}
	for index := range r.pairs {
		newSuspect = newSuspect || wasExcused[index] && r.pairs[index].isAvoided()
	}
	return newSuspect
}

// GetScore returns owner's score in thousandths of a miss.
func (r *Row) GetScore(owner record.Owner) int64 { return r.pairs[owner].score }

// AddScore penalizes owner.
func (r *Row) AddScore(owner record.Owner, score int64) {
	r.pairs[owner].score = min(r.pairs[owner].score+score, forgeryScore)
	r.changed = true
}

// ObserveForgery gives owner the highest score.
func (r *Row) ObserveForgery(owner record.Owner) { r.AddScore(owner, forgeryScore) }

// ObserveMiss notes a run of owner that passed its due time or was given up.
func (r *Row) ObserveMiss(owner record.Owner) {
	p := &r.pairs[owner]
	p.missRate += (rateScale - p.missRate) / 32
	r.AddScore(owner, MissScore)
}

// ObserveTimelyVote notes a vote that arrived before its due time. A suspect earns nothing by it.
func (r *Row) ObserveTimelyVote(owner record.Owner, slow bool) {
	p := &r.pairs[owner]
	p.missRate -= p.missRate / 32
	if slow {
		r.AddScore(owner, slowScore)
	} else if !p.suspect {
		p.score = max(p.score-cleanCredit, 0)
	}
}

// AdvanceSecond decays the scores by one second of log time.
func (r *Row) AdvanceSecond() {
	r.jobRate.AdvanceSecond()
	r.runTime.advanceSecond()
	for index := range r.pairs {
		r.pairs[index].score = r.pairs[index].score * decayPerMillion / 1_000_000
	}
	r.changed = true
}

func (r *Row) getThreshold() int64 {
	runsPerSecond := r.jobRate.GetPerSecond() * record.VoteQuorum / record.OwnerCount
	return max(minThreshold, runsPerSecond*thresholdMs*MissScore/1000)
}

// Update applies the observations of one commit, and reports whether an owner became suspect.
func (r *Row) Update() (newSuspect bool) {
	if !r.changed {
		return false
	}
	r.changed = false
	threshold := r.getThreshold()
	var latenesses, noises [record.OwnerCount]int64
	for index := range r.pairs {
		p := &r.pairs[index]
		latenesses[index], noises[index] = p.latenessMicros, p.noisePermille
		p.suspect = p.suspect && p.score >= threshold/2
	}
	r.latenessMs, r.noisePermille = findMedian(latenesses)/1000, findMedian(noises)
	for range record.MaxFaultyOwners {
		newSuspect = r.promoteWorst(threshold) || newSuspect
	}
	return newSuspect
}

func findMedian(values [record.OwnerCount]int64) int64 {
	slices.Sort(values[:])
	return values[record.OwnerCount/2]
}

// promoteWorst makes the worst trusted owner suspect if it is over threshold. To displace a suspect
// it needs twice that one's score, so three bad owners change places ever more rarely.
func (r *Row) promoteWorst(threshold int64) bool {
	var worstTrusted, bestSuspect *pair
	suspectCount := 0
	for index := range r.pairs {
		switch p := &r.pairs[index]; {
		case p.suspect:
			suspectCount++
			if bestSuspect == nil || p.score < bestSuspect.score {
				bestSuspect = p
			}
		case worstTrusted == nil || p.score > worstTrusted.score:
			worstTrusted = p
		}
	}
	if worstTrusted == nil || worstTrusted.score < threshold {
		return false
	}
	if suspectCount >= record.MaxFaultyOwners {
		if worstTrusted.score < 2*bestSuspect.score {
			return false
		}
		bestSuspect.suspect = false
	}
	worstTrusted.suspect = true
	return true
}

// GetPenaltyMs returns how much queueing at a trusted owner is better than a run of costMs at owner.
// It is 0 unless owner is suspect.
func (r *Row) GetPenaltyMs(owner record.Owner, costMs int64) int64 {
	p := &r.pairs[owner]
	switch {
	case !p.isAvoided():
		return 0
	case p.isLastResort():
		return LastResortPenaltyMs
	}
	scoreMs := min(max(minSuspectPenaltyMs*p.score/r.getThreshold(), minSuspectPenaltyMs), maxSuspectPenaltyMs)
	return scoreMs + 4*p.missRate*costMs/rateScale
}
