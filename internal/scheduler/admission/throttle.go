package admission

import (
	"math"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// An owner's committed rate is surgeFactor times its steady rate, and at least an equal share of
	// the fleet. While it is throttled, it is the steady rate, and at least a part of that share.
	surgeFactor           = 2
	throttledShareDivisor = 4
	// An owner may exceed its committed rate by burstMsPerSlot for each slot of a typical owner, plus
	// minBurstMs for the random variation of a few long jobs.
	burstMsPerSlot = 250
	minBurstMs     = 8000
	// At maxBurstCount bursts an owner is throttled before the fleet is congested, because slots that
	// long jobs have filled stay busy for seconds.
	maxBurstCount = 4
	// steadySeconds is the time constant of the steady rate.
	steadySeconds = 16
	// throttleSeconds is the longest that a throttle outlasts its cause.
	throttleSeconds = 30
	// An owner is active until its Account.certifiedCostMs has decayed to activeCostMs.
	activeCostMs = 25
	// Beyond its committed rate, a throttled owner may have freeFactor times the jobs open that fit
	// the free slots. Throttled owners therefore converge to equal parts of what the others leave.
	freeFactor = 8
)

// throttle keeps a flood from filling the workers' queues. Workers do not preempt, so their fair
// sharing alone makes every owner wait, and gives a busy owner no more slots than a flood.
//
// It measures admitted cost, not open work, because an owner's open work also grows when it is the
// victim of a flood.
type throttle struct {
	// admittedMs is the cost admitted in the current second, and steadyMs its usual value.
	admittedMs, steadyMs int64
	// excessMs is a leaky bucket of admitted cost, which drains at the committed rate.
	excessMs int64
	// remainingSeconds is positive while the owner is throttled.
	remainingSeconds int64
}

func (t *throttle) code(c *codec.Codec) {
	c.Int64(&t.admittedMs)
	c.Int64(&t.steadyMs)
	c.Int64(&t.excessMs)
	c.Int64(&t.remainingSeconds)
}

// IsThrottled reports whether the owner gets only its steady rate and the slots that others leave free.
func (a *Account) IsThrottled() bool { return a.throttle.remainingSeconds > 0 }

// CountAdmitted notes an admitted job of costMs.
func (a *Account) CountAdmitted(costMs int64) {
	a.throttle.admittedMs += costMs
	a.throttle.excessMs += costMs
}

// isCongested reports whether the fleet has 1.5 runs for each slot.
func (f Fleet) isCongested() bool { return f.FreeSlots < -f.OwnerSlots*record.OwnerCount/2 }

func (f Fleet) getBurstMs() int64 { return f.OwnerSlots*burstMsPerSlot + minBurstMs }

// AdvanceThrottles drains the buckets by stepMs of log time. It throttles the owners that are far
// beyond their committed rate, or a burst beyond it while the fleet is congested.
func (a *Accounts) AdvanceThrottles(fleet Fleet, stepMs int64) {
	equalShareMs, burstMs := fleet.OwnerSlots*1000/record.VoteQuorum, fleet.getBurstMs()
	for owner := range a {
		t := &a[owner].throttle
		committedMs := max(surgeFactor*t.steadyMs, equalShareMs)
		if a[owner].IsThrottled() {
			committedMs = max(t.steadyMs, equalShareMs/throttledShareDivisor)
		}
		t.excessMs = min(max(t.excessMs-(committedMs*stepMs+999)/1000, 0), maxBurstCount*burstMs)
		if !a[owner].IsThrottled() && (t.excessMs == maxBurstCount*burstMs || t.excessMs >= burstMs && fleet.isCongested()) {
			t.remainingSeconds = throttleSeconds
		}
	}
}

// sampleThrottles ends a second. It learns each owner's steady rate, or else counts down its throttle
// unless the owner uses most of its limit.
func (a *Accounts) sampleThrottles(fleet Fleet) {
	jobLimit, surgeCount := a.getThrottledJobLimit(fleet, nil), 0
	for owner := range a {
		if t := &a[owner].throttle; t.admittedMs > surgeFactor*t.steadyMs {
			surgeCount++
		}
	}
	for owner := range record.Owner(record.OwnerCount) {
		switch t := &a[owner].throttle; {
		case t.remainingSeconds == 0 && surgeCount > record.OwnerCount/2:
			// A surge of most owners is no flood.
			t.steadyMs, t.excessMs = max(t.steadyMs, t.admittedMs), 0
		case t.remainingSeconds == 0:
			t.steadyMs += (t.admittedMs - t.steadyMs) / steadySeconds
		case t.excessMs >= fleet.getBurstMs()/2 && 2*a.getLiveWork(owner, nil).JobCount >= jobLimit:
			t.remainingSeconds = min(t.remainingSeconds+1, throttleSeconds)
		default:
			t.remainingSeconds--
		}
		a[owner].throttle.admittedMs = 0
	}
}

// getThrottledJobLimit returns how many jobs a throttled owner may have open beyond its committed rate.
//
// There is no limit unless it protects more than record.MaxFaultyOwners active owners, so that liars
// cannot keep an overloaded fleet from building the queues that use every slot. An owner with a
// backlog of its own needs no protection.
func (a *Accounts) getThrottledJobLimit(fleet Fleet, pending *[record.OwnerCount]Work) int64 {
	// All slots are busy only once an eighth more runs wait.
	freeJobCount := (fleet.FreeSlots+fleet.OwnerSlots*record.OwnerCount/8)/record.VoteQuorum + fleet.TransitJobs
	protectedCount := 0
	for owner := range record.Owner(record.OwnerCount) {
		if pending != nil {
			freeJobCount -= pending[owner].JobCount
		}
		if a[owner].IsThrottled() {
			continue
		}
		// The others' jobs get room to grow by a half.
		live := a.getLiveWork(owner, nil)
		freeJobCount -= live.JobCount / 2
		if a[owner].certifiedCostMs > activeCostMs && live.CostMs < fleet.OwnerSlots*reserveCostMs {
			protectedCount++
		}
	}
	if protectedCount <= record.MaxFaultyOwners {
		return math.MaxInt64
	}
	return freeFactor * freeJobCount
}

// exceedsThrottle reports whether one more job of a throttled owner would make other owners queue.
func (a *Accounts) exceedsThrottle(fleet Fleet, query Query) bool {
	account := &a[query.Owner]
	if !account.IsThrottled() {
		return false
	}
	excessMs := account.throttle.excessMs
	if query.Pending != nil {
		excessMs += query.Pending[query.Owner].CostMs
	}
	return excessMs >= fleet.getBurstMs() &&
		a.getLiveWork(query.Owner, query.Pending).JobCount >= a.getThrottledJobLimit(fleet, query.Pending)
}
