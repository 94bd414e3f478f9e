package admission

import (
	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// An owner's committed rate is at least surgeFactor times its steady rate, and an equal share of
	// the fleet. While it is throttled, it is at least the steady rate, and a part of that share.
	surgeFactor           = 2
	throttledShareDivisor = 4
	// An owner may exceed its committed rate by burstMsPerSlot for each slot of a typical owner, plus
	// minBurstMs for the random variation of a few long jobs.
	burstMsPerSlot = 250
	minBurstMs     = 8000
	// At maxBurstCount bursts an owner is throttled before the fleet is congested, because slots that
	// long jobs have filled stay busy for seconds.
	maxBurstCount = 4
	// Stalled cost of toleratedStalledSeconds times the certified rate counts toward no burst. That allows
	// for 8% of an owner's jobs, since one stays stalled for 25 s.
	toleratedStalledSeconds = 2
	// steadySeconds is the time constant of the steady rate.
	steadySeconds = 16
	// throttleSeconds is the longest that a throttle outlasts its cause.
	throttleSeconds = 30
	// An owner is active until its Account.certifiedCostMs has decayed to activeCostMs.
	activeCostMs = 25
	// Throttled owners may raise the admitted cost to targetPercent of what the fleet can run.
	targetPercent = 95
	// Beyond backlogFactor times its steady rate, an owner leaves a further headroomPercent for the
	// other owners' bursts. Owners that are at their limits together divide the factor.
	backlogFactor   = 5
	headroomPercent = 15
	// faultPenaltySeconds is how long a proven fault counts against an owner.
	faultPenaltySeconds = 300
	// No throttle applies while one slot in freeSlotDivisor is free.
	freeSlotDivisor = 6
	// maxCatchUpMs is the time for which an owner that is not throttled may make up its steady rate.
	maxCatchUpMs = 3000
	// recentWindowMs is the time constant of the recent rate.
	recentWindowMs = 250
)

// throttle keeps a flood from filling the workers' queues. Ordinary runs are not preempted, so fair
// sharing alone makes every owner wait, and gives a busy owner no more slots than a flood.
//
// It measures admitted cost, not open work, because an owner's open work also grows when it is the
// victim of a flood, and while runs wait for their input or for the log.
type throttle struct {
	// admittedMs is the cost admitted in the current second, and steadyMs its usual value.
	admittedMs, steadyMs int64
	// recentMicros is a decaying sum of the admitted cost.
	recentMicros int64
	// excessMs is a leaky bucket of admitted cost, which drains at the committed rate.
	excessMs int64
	// ordinaryMs is another, of the jobs within the ordinary rate.
	ordinaryMs int64
	// establishedMs is the part of steadyMs that did not grow into a full fleet.
	establishedMs int64
	// remainingSeconds is positive while the owner is throttled.
	remainingSeconds int64
	// penaltySeconds is positive while the log has recently proven the owner faulty.
	penaltySeconds int64
}

func (t *throttle) code(c *codec.Codec) {
	c.Int64(&t.admittedMs)
	c.Int64(&t.steadyMs)
	c.Int64(&t.recentMicros)
	c.Int64(&t.excessMs)
	c.Int64(&t.ordinaryMs)
	c.Int64(&t.establishedMs)
	c.Int64(&t.remainingSeconds)
	c.Int64(&t.penaltySeconds)
}

// getRecentMs returns the cost admitted per second.
func (t *throttle) getRecentMs() int64 { return t.recentMicros / recentWindowMs }

// drainBucket returns levelMs after stepMs. Above zero it drains at committedMs a second. Below, it drains at
// the steady rate, so that only what the owner has really missed counts, for at most catchUpMs.
func (t *throttle) drainBucket(levelMs, committedMs, stepMs, catchUpMs int64) int64 {
	steadyLevelMs := min(levelMs, 0) - (t.steadyMs*stepMs+999)/1000
	return max(levelMs-(committedMs*stepMs+999)/1000, steadyLevelMs, -t.steadyMs*catchUpMs/1000)
}

func (t *throttle) isAtLimit(fleet Fleet) bool { return t.excessMs >= fleet.getBurstMs()/2 }

// IsThrottled reports whether the owner gets only its steady rate and the capacity that others leave.
func (a *Account) IsThrottled() bool { return a.throttle.remainingSeconds > 0 }

// isClaimant reports whether the owner is throttled, and has a claim on unused capacity. One that is proven
// faulty, or whose jobs mostly lack their inputs, gets only what the claimants leave.
func (a *Account) isClaimant() bool {
	return a.IsThrottled() && !a.HasProvenFault() && !a.isMostlyStalled()
}

// hasBacklog reports whether the owner's jobs that have their input fill its reserve.
func (a *Account) hasBacklog(ownerSlots int64) bool {
	return a.Open.CostMs-a.Stalled.CostMs >= ownerSlots*reserveCostMs
}

// HasProvenFault reports whether the log has recently proven the owner faulty.
func (a *Account) HasProvenFault() bool { return a.throttle.penaltySeconds > 0 }

// CountProvenFault notes that the owner's seat did what no honest seat does.
func (a *Account) CountProvenFault() { a.throttle.penaltySeconds = faultPenaltySeconds }

// CountAdmitted notes an admitted job of costMs.
func (a *Account) CountAdmitted(costMs int64) {
	a.throttle.admittedMs += costMs
	a.throttle.recentMicros += costMs * 1000
	a.throttle.excessMs += costMs
}

// isCongested reports whether the fleet has 1.5 runs for each slot.
func (f Fleet) isCongested() bool { return f.FreeSlots < -f.OwnerSlots*record.OwnerCount/2 }

func (f Fleet) getEqualShareMs() int64 { return f.OwnerSlots * 1000 / record.VoteQuorum }

func (f Fleet) getBurstMs() int64 { return f.OwnerSlots*burstMsPerSlot + minBurstMs }

// getCommittedRates returns the cost per second that drains each owner's bucket. It includes the
// capacity that the other owners leave unused, of which the claimants can take equal parts.
func (a *Accounts) getCommittedRates(fleet Fleet) (ratesMs [record.OwnerCount]int64) {
	equalShareMs, spareMs := fleet.getEqualShareMs(), fleet.CostPerSecondMs*targetPercent/100
	var usedMs [record.OwnerCount]int64
	var claimantCount, limitedCount int64
	for owner := range a {
		t := &a[owner].throttle
		ratesMs[owner] = max(t.steadyMs, equalShareMs/throttledShareDivisor)
		switch {
		case !a[owner].IsThrottled():
			ratesMs[owner], usedMs[owner] = max(surgeFactor*t.steadyMs, equalShareMs), t.getRecentMs()
		case !a[owner].isClaimant():
			usedMs[owner] = min(t.getRecentMs(), ratesMs[owner])
		case t.isAtLimit(fleet):
			limitedCount++
			fallthrough
		default:
			claimantCount++
		}
		spareMs -= usedMs[owner]
	}
	unusedMs := spareMs
	for owner := range a {
		if a[owner].isClaimant() {
			usedMs[owner] = min(a[owner].throttle.getRecentMs(), max(ratesMs[owner], spareMs/claimantCount))
			unusedMs -= usedMs[owner]
		}
	}
	for owner := range a {
		if a[owner].isClaimant() {
			ratesMs[owner] = max(ratesMs[owner], min(usedMs[owner]+unusedMs, backlogFactor*a[owner].throttle.steadyMs/max(limitedCount, 1)))
		}
		ratesMs[owner] = max(ratesMs[owner], usedMs[owner]+unusedMs-fleet.CostPerSecondMs*headroomPercent/100)
	}
	return ratesMs
}

// isGeneralSurge reports whether, by getRateMs, most owners exceed surgeFactor times their steady rate.
// That is no flood: the load has started, or the log has resumed.
func (a *Accounts) isGeneralSurge(getRateMs func(*throttle) int64) bool {
	surgeCount := 0
	for owner := range a {
		if t := &a[owner].throttle; getRateMs(t) > surgeFactor*t.steadyMs {
			surgeCount++
		}
	}
	return surgeCount > record.OwnerCount/2
}

// AdvanceThrottles drains the buckets by stepMs of log time. It throttles the owners that are far
// beyond their committed rate, a burst beyond it while a few owners congest the fleet, or have a burst of
// stalled cost.
//
// The jobs that were offered during a commit gap, or while their owner was held up, arrive together
// afterwards. So a bucket drains below zero, by the steady rate over gapMs or its own limit.
func (a *Accounts) AdvanceThrottles(fleet Fleet, stepMs, gapMs int64) {
	burstMs := fleet.getBurstMs()
	// A throttle starts with this excess, so that the queues that led to it drain first.
	maxExcessMs := maxBurstCount * burstMs
	isUrgent := fleet.isCongested() && !a.isGeneralSurge((*throttle).getRecentMs)
	for owner, committedMs := range a.getCommittedRates(fleet) {
		t := &a[owner].throttle
		t.recentMicros = t.recentMicros * recentWindowMs / (recentWindowMs + stepMs)
		catchUpMs := gapMs
		if !a[owner].IsThrottled() {
			catchUpMs = max(gapMs, maxCatchUpMs)
		}
		t.excessMs = min(t.drainBucket(t.excessMs, committedMs, stepMs, catchUpMs), maxExcessMs)
		a.drainOrdinary(record.Owner(owner), fleet, stepMs, gapMs)
		certifiedMs := a[owner].certifiedCostMs * 1000 / certifiedWindowMs
		hasStalledBurst := a[owner].Stalled.CostMs >= burstMs+toleratedStalledSeconds*certifiedMs && !a.IsStalledWithOthers(record.Owner(owner))
		if hasStalledBurst {
			// Jobs without input must not establish a rate that later jobs can use.
			t.steadyMs = min(t.steadyMs, certifiedMs)
		}
		if !a[owner].IsThrottled() && (t.excessMs == maxExcessMs || t.excessMs >= burstMs && isUrgent) {
			t.remainingSeconds, t.excessMs = throttleSeconds, maxExcessMs
		} else if !a[owner].IsThrottled() && hasStalledBurst {
			t.remainingSeconds, t.excessMs = throttleSeconds, t.excessMs+a[owner].Stalled.CostMs
		}
	}
}

// sampleThrottles ends a second. It prolongs the throttle of an owner that uses its whole committed
// rate. For any other owner it learns the steady rate, and counts the throttle down.
func (a *Accounts) sampleThrottles(fleet Fleet) {
	isSurge := a.isGeneralSurge(func(t *throttle) int64 { return t.admittedMs })
	for owner := range a {
		switch t := &a[owner].throttle; {
		case t.remainingSeconds == 0 && isSurge:
			t.steadyMs, t.excessMs = max(t.steadyMs, t.admittedMs), min(t.excessMs, 0)
		case t.remainingSeconds > 0 && t.isAtLimit(fleet) && 4*t.admittedMs >= 3*t.steadyMs:
			t.remainingSeconds = min(t.remainingSeconds+1, throttleSeconds)
		default:
			// The rate of an owner with a backlog understates its demand.
			if t.admittedMs > t.steadyMs || !a[owner].hasBacklog(fleet.OwnerSlots) {
				t.steadyMs += (t.admittedMs - t.steadyMs) / steadySeconds
			}
			t.remainingSeconds = max(t.remainingSeconds-1, 0)
		}
		a.updateEstablishedRate(record.Owner(owner), fleet, isSurge)
		a[owner].throttle.admittedMs = 0
		a[owner].throttle.penaltySeconds = max(a[owner].throttle.penaltySeconds-1, 0)
	}
}

// exceedsThrottle reports whether one more job of a throttled owner would make other owners queue.
func (a *Accounts) exceedsThrottle(fleet Fleet, query Query) bool {
	account := &a[query.Owner]
	if !account.IsThrottled() {
		return false
	}
	var pending Work
	if query.Pending != nil {
		pending = query.Pending[query.Owner]
	}
	// Free slots override the rates, which overstate the load of jobs that end before their cost.
	if account.throttle.excessMs+pending.CostMs < fleet.getBurstMs() ||
		fleet.FreeSlots-pending.JobCount*record.VoteQuorum > fleet.OwnerSlots*record.OwnerCount/freeSlotDivisor {
		return false
	}
	return a.HasOwnersToProtect(query.Owner, fleet.OwnerSlots)
}

// HasOwnersToProtect reports whether more than record.MaxFaultyOwners other owners are active, so that liars
// cannot keep an overloaded fleet from building the queues that use every slot. An owner with a
// backlog of its own needs no protection.
func (a *Accounts) HasOwnersToProtect(flooder record.Owner, ownerSlots int64) bool {
	protectedCount := 0
	for owner := range record.Owner(record.OwnerCount) {
		if owner != flooder && !a[owner].IsThrottled() && a[owner].certifiedCostMs > activeCostMs && !a[owner].hasBacklog(ownerSlots) {
			protectedCount++
		}
	}
	return protectedCount > record.MaxFaultyOwners
}
