// Package admission decides whether the log takes another job, from the open work of each device
// owner.
//
// Each owner has a reserve that is never lent, and may borrow from a shared pool up to a multiple of
// what is still free in it. That dynamic threshold lets one owner use most of an idle fleet, and
// converges to equal shares among the owners that ask for more. The same rule divides an owner's
// allowance among its devices. Stalled and failed work lowers only its own owner's allowance.
//
// Further tests apply only when needed: the throttle of an owner that floods the fleet, the limit on its
// surplus jobs, and the window on a fleet whose runs take far longer than their cost.
//
// The test looks at the work before the new job, so a job of any size fits into an empty allowance.
package admission

import (
	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/record"
)

// Limits for each slot of a typical owner. Reserves and pool add up to 6 s of work for three owners,
// and to about 8 s if the owners fill their allowances one after another.
const (
	reserveCostMs     = 375
	poolCostMs        = 3375
	reserveInputBytes = 4 << 20
	poolInputBytes    = 20 << 20
)

// Limits on the job count, which alone bound jobs without cost. The pool also grows with an
// owner's throughput, so an owner must have jobs certified before it may open many.
const (
	reserveJobCount = 1024
	poolJobCount    = 4096
)

const (
	// An owner borrows at most ownerFactor times the free pool, and a device holds at most
	// deviceFactor times its owner's free allowance.
	ownerFactor  = 3
	deviceFactor = 4
	// stalledFactor is how much allowance a unit of stalled or failed work takes away.
	stalledFactor = 4
	// minLackingJobCount keeps a few offline devices from deciding Account.LacksInputs.
	minLackingJobCount = 128

	minRetryAfterMs = 50
	maxRetryAfterMs = 5000
	// throttledRetryAfterMs is short, because a throttled owner has no queue to keep the slots busy.
	throttledRetryAfterMs = 100
	// slowFleetRetryAfterMs is long, because retries may compete with the runs for the same cores.
	slowFleetRetryAfterMs = 500
	// noCapacityRetryAfterMs applies while fewer than record.VoteQuorum owners have a worker.
	noCapacityRetryAfterMs = 250
)

// Fleet describes the workers by medians over their owners, which two liars cannot control.
type Fleet struct {
	// OwnerSlots is the slot count of a typical owner, or 0 if no job can be certified.
	OwnerSlots int64
	// FreeSlots is the fleet's slots less its runs. It is negative while runs queue.
	FreeSlots int64
	// CostPerSecondMs is the job cost that the trusted workers can certify in a second.
	CostPerSecondMs int64
	// Withheld marks the owners whose workers that figure leaves out.
	Withheld [record.OwnerCount]bool
}

// Capacity describes the fleet to the admission test of one owner.
type Capacity struct {
	Fleet
	// SlowCostMs is 0 unless runs take far longer than their cost. Then it is the highest cost that
	// the manifest allows.
	SlowCostMs int64
	// SmallFleetLimitMs limits the open cost of a small fleet that may share cores. It is 0 for any other fleet.
	SmallFleetLimitMs int64
	// LacksSpareSlots is set if the job would exceed the ordinary rate, behind many others of its owner, on a full fleet. A
	// longer backlog would outlast the time for which its runs give way.
	LacksSpareSlots bool
	// CostPercent scales the limits on cost.
	CostPercent int64
	// CertifiedPerSecond is the recent throughput of the owner under test.
	CertifiedPerSecond int64
}

// Account is the work of one device owner.
type Account struct {
	// Open is the work of all jobs without an outcome.
	Open Work
	// Stalled is the part of Open that is overdue without input. It does not occupy the pool.
	Stalled Work
	// Failed is the work of failed jobs. It halves in about 30 s.
	Failed Work
	// ExcessCostMs is the cost of the jobs in Open that exceeded the ordinary rate and are not stalled.
	ExcessCostMs int64
	// certifiedCostMs is a decaying sum over the certified jobs.
	certifiedCostMs int64
	throttle        throttle
}

// Accounts is indexed by device owner.
type Accounts [record.OwnerCount]Account

// Code lists the fields that do not follow from the open jobs.
func (a *Accounts) Code(c *codec.Codec) {
	for owner := range a {
		a[owner].Failed.Code(c)
		c.Int64(&a[owner].certifiedCostMs)
		a[owner].throttle.code(c)
	}
}

// AdvanceSecond decays the failed work, and samples the admitted cost, once in each second of log time.
func (a *Accounts) AdvanceSecond(fleet Fleet) {
	a.sampleThrottles(fleet)
	for owner := range a {
		a[owner].certifiedCostMs -= a[owner].certifiedCostMs * 1000 / certifiedWindowMs
		a[owner].Failed = a[owner].Failed.scaleByRatio(977, 1000)
	}
}

// IsStalledWithOthers reports whether most of the open cost is stalled for owner and for at least
// record.MaxFaultyOwners others. The likely cause is then a slow fleet, not missing input.
func (a *Accounts) IsStalledWithOthers(owner record.Owner) bool {
	if !a[owner].isMostlyStalled() {
		return false
	}
	stalledCount := 0
	for index := range a {
		if a[index].isMostlyStalled() {
			stalledCount++
		}
	}
	return stalledCount > record.MaxFaultyOwners
}

// LacksInputs reports whether the owner has more stalled or failed jobs than it certifies in a quarter
// of a second, so that its other jobs without a vote may get no input either.
func (a *Account) LacksInputs(certifiedPerSecond int64) bool {
	return a.Stalled.JobCount+a.Failed.JobCount > max(minLackingJobCount, certifiedPerSecond/4)
}

func (a *Account) isMostlyStalled() bool { return 2*a.Stalled.CostMs > a.Open.CostMs }

// Query is one admission test.
type Query struct {
	Owner record.Owner
	// Device is the device's open and pending work.
	Device Work
	// Pending is nil in the log. An entry seat passes its work that is not yet ordered, and gets a
	// test with a margin of one eighth for the other seats' pending work.
	Pending *[record.OwnerCount]Work
}

// Check returns whether the next job of the query's device is admitted, or else when to retry.
func (a *Accounts) Check(capacity Capacity, query Query) (retryAfterMs uint32, admitted bool) {
	if capacity.OwnerSlots == 0 {
		return noCapacityRetryAfterMs, false
	}
	if a.exceedsWindow(capacity.SlowCostMs, query) || a.exceedsSmallFleetLimit(capacity.SmallFleetLimitMs, query) {
		return slowFleetRetryAfterMs, false
	}
	if a.fitsPool(capacity, query) {
		if capacity.LacksSpareSlots || a.exceedsThrottle(capacity.Fleet, query) {
			return throttledRetryAfterMs, false
		}
		return 0, true
	}
	open := a.getLiveWork(query.Owner, query.Pending).Add(a[query.Owner].Stalled)
	// The time that the fleet needs for an eighth of this owner's backlog, if it serves all owners
	// alike. A longer wait would cap a busy device at one allowance for each wait.
	backlogMs := open.CostMs * record.VoteQuorum / (8 * capacity.OwnerSlots)
	return uint32(min(max(backlogMs, minRetryAfterMs), maxRetryAfterMs)), false
}

// fitsPool reports whether the query's owner and device are within their reserve and what they may borrow.
func (a *Accounts) fitsPool(capacity Capacity, query Query) bool {
	slots := capacity.OwnerSlots
	reserve := Work{reserveJobCount + slots/2, slots*reserveCostMs*capacity.CostPercent/100 + 1, slots * reserveInputBytes}
	pool := Work{poolJobCount + 2*slots + capacity.CertifiedPerSecond, slots * poolCostMs * capacity.CostPercent / 100, slots * poolInputBytes}
	if query.Pending != nil {
		reserve, pool = reserve.Subtract(reserve.scaleByRatio(1, 8)), pool.scaleByRatio(7, 8)
	}
	account := &a[query.Owner]
	live := a.getLiveWork(query.Owner, query.Pending)
	if !live.Add(account.Stalled).isBelow(reserve.scaleByRatio(2, 1).Add(pool)) {
		return false
	}
	if fitsAllowance(live, query.Device, reserve) {
		return true
	}
	// Two flooding owners that came first, or borrowed while the limits were higher, leave a third.
	free, maxCounted := pool, pool.scaleByRatio(1, record.MaxFaultyOwners+1)
	for owner := range record.Owner(record.OwnerCount) {
		if owner != query.Owner {
			free = free.Subtract(a.getLiveWork(owner, query.Pending).Subtract(reserve).raiseTo(Work{}).lowerTo(maxCounted))
		}
	}
	// borrowed < ownerFactor * (free - borrowed), solved for borrowed.
	borrowable := free.scaleByRatio(ownerFactor, ownerFactor+1).Subtract(account.Stalled.Add(account.Failed).scaleByRatio(stalledFactor, 1))
	return fitsAllowance(live, query.Device, reserve.Add(borrowable.raiseTo(Work{})))
}

func (a *Accounts) getLiveWork(owner record.Owner, pending *[record.OwnerCount]Work) Work {
	live := a[owner].Open.Subtract(a[owner].Stalled)
	if pending != nil {
		live = live.Add(pending[owner])
	}
	return live
}

func fitsAllowance(ownerWork, deviceWork, allowance Work) bool {
	return deviceWork.isBelow(allowance.Subtract(ownerWork).scaleByRatio(deviceFactor, 1))
}
