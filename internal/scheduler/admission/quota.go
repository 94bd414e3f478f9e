package admission

import (
	"github.com/kaldmark-port/tallyport/internal/priority"
	"github.com/kaldmark-port/tallyport/internal/scheduler/fleet"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// An owner's reserve, which is never lent, holds reserveMs of its share. A stalled job holds no slot, so its cost
	// counts over stalledDivisor.
	reserveMs      = 3000
	stalledDivisor = 3
	// On a subset of the workers, a reserve holds at most maxSubsetReserveMs of its share, since slow start follows the whole
	// fleet's certified cost. One slot can then serve all reserves, and a further run of each owner, in maxDurationMs.
	maxSubsetReserveMs = maxDurationMs - record.OwnerCount*maxCountedMs
	// Beyond its reserve, an owner may open poolMs of work for each of its fair slots, and twice that while the fleet has less
	// than poolMs for each slot. A run counts for at most maxCountedMs, so that long runs can fill the slots too.
	poolMs       = 1500
	maxCountedMs = 1000
	// toleratedSlowdownPercent is the slowdown up to which the pool fills every slot. Slower slots probably share cores.
	toleratedSlowdownPercent = 200
	// inputBytesPerSlot bounds the open inputs, in a reserve and in the pool.
	inputBytesPerSlot = 4 << 20
	// baseJobCount, the slots and an owner's certified jobs per second bound its open jobs, which may have no cost.
	baseJobCount = 4096
	// A device holds at most deviceFactor times what remains free, so it never locks out its owner's other devices.
	deviceFactor = 4
	// An entry seat admits up to entryPercent of the limits, to leave room for what other seats admit meanwhile.
	entryPercent = 88
)

const (
	minRetryAfterMs = 50
	maxRetryAfterMs = 5000
	// noCapacityRetryAfterMs applies while fewer than record.VoteQuorum owners have a worker.
	noCapacityRetryAfterMs = 250
)

// Query is one admission test. Its amounts of work exclude the new job, so a job of any size fits an empty reserve.
type Query struct {
	Owner record.Owner
	// CostMs is the cost of the new job.
	CostMs int64
	// GapMs is the part of the recent commit gaps from which the log has not yet recovered.
	GapMs int64
	// Device is the device's open and pending work.
	Device Work
	// Loads holds the runs on the workers of Accounts.Capacity.
	Loads fleet.Loads
	// Pending is nil in the log. An entry seat passes its work that is not yet ordered, by device owner.
	Pending *[record.OwnerCount]Work

	// isGroup marks the copy that CheckGroup tests.
	isGroup bool
	// assumesInputs marks the second test of CheckSubset.
	assumesInputs bool
	// soleStalledCostMs is, in that test, the cost of the owner's stalled job if it has exactly one, or else 0.
	soleStalledCostMs int64
}

func (q *Query) getPending(owner record.Owner) Work {
	if q.Pending == nil {
		return Work{}
	}
	return q.Pending[owner]
}

// hasRoom reports whether a device that holds deviceAmount of usedAmount may take more of limit.
func (q *Query) hasRoom(deviceAmount, usedAmount, limit int64) bool {
	if q.Pending != nil {
		limit = limit * entryPercent / 100
	}
	return deviceAmount < deviceFactor*(limit-usedAmount)
}

// Check returns whether the next job of the query's device is admitted, or else when to retry.
func (a *Accounts) Check(query *Query) (retryAfterMs uint32, admitted bool) {
	if a.Capacity.OwnerSlots == 0 {
		return noCapacityRetryAfterMs, false
	}
	account := &a.Owners[query.Owner]
	open := account.Open.Add(query.getPending(query.Owner))
	maxJobCount := baseJobCount + a.Capacity.Slots + account.certifiedJobCount/certifiedWindowSeconds
	fitsReserve := account.fitsReserveCost(query, open.CostMs) && a.fitsSmallFleet(query, open.CostMs) &&
		query.hasRoom(query.Device.InputBytes, open.InputBytes, account.slots*inputBytesPerSlot)
	if query.hasRoom(query.Device.JobCount, open.JobCount, maxJobCount) && (fitsReserve || a.canBorrow(query)) &&
		a.fitsSlowStart(query) && a.fitsDeadline(query) {
		return 0, true
	}
	// In that time the owner's share serves a sixteenth of its backlog, and an idle fleet less than half.
	return uint32(min(max(open.CostMs*1000/(16*account.rateMs), minRetryAfterMs), maxRetryAfterMs)), false
}

// fitsReserveCost reports whether the reserve, which holds openCostMs, has room for the query's device.
func (a *Account) fitsReserveCost(query *Query, openCostMs int64) bool {
	if !query.assumesInputs {
		return query.hasRoom(query.Device.CostMs, a.discountStalled(openCostMs), a.getReserveCostMs())
	}
	// One stalled job may exceed the limit below. The devices that cannot hold it keep reserveMs of the share, which the new job must fit.
	if query.Device.CostMs < query.soleStalledCostMs &&
		query.hasRoom(query.Device.CostMs, openCostMs-query.soleStalledCostMs+query.CostMs, a.rateMs*reserveMs/1000) {
		return true
	}
	// This limit may hold only a few jobs. A device's further job must fit entirely, to leave room for other devices.
	if query.Device.CostMs > 0 {
		openCostMs += query.CostMs
	}
	return query.hasRoom(query.Device.CostMs, openCostMs, a.rateMs*maxSubsetReserveMs/1000)
}

// fitsSmallFleet bounds the minimum reserves, which together would take a fleet of a few slots beyond the deadline. It applies only once
// the fleet has shortQueueMs of open work, so that a single backlog leaves its owner's other devices the whole minimum.
func (a *Accounts) fitsSmallFleet(query *Query, openCostMs int64) bool {
	account, fleetCostMs := &a.Owners[query.Owner], int64(0)
	for owner := range record.Owner(record.OwnerCount) {
		fleetCostMs += a.Owners[owner].Open.CostMs + query.getPending(owner).CostMs
	}
	if account.isSubset || fleetCostMs < a.Capacity.CostPerSecondMs*shortQueueMs/1000 {
		return true
	}
	// A small share of a large fleet keeps its minimum.
	rateMs := max(account.rateMs, a.Capacity.CostPerSecondMs/record.OwnerCount+1)
	return query.hasRoom(query.Device.CostMs, account.discountStalled(openCostMs), rateMs*maxSubsetReserveMs/1000)
}

// discountStalled returns openCostMs with the stalled jobs counted over stalledDivisor.
func (a *Account) discountStalled(openCostMs int64) int64 {
	return openCostMs - a.Stalled.CostMs*(stalledDivisor-1)/stalledDivisor
}

// getReserveCostMs returns the size of the reserve. Its minimum shrinks on a slow fleet, where a small share could not serve it by the deadline.
func (a *Account) getReserveCostMs() int64 {
	minCostMs := minBurstCostMs / 2 * toleratedSlowdownPercent / max(a.slowdownPercent, toleratedSlowdownPercent)
	if a.isSubset {
		minCostMs = min(minCostMs, a.rateMs*maxSubsetReserveMs/1000)
	}
	return max(a.rateMs*reserveMs/1000, minCostMs)
}

// LacksInputs reports whether the owner's stalled jobs fill half its reserve, and exceed a third of its recently certified cost.
func (a *Account) LacksInputs() bool {
	return a.Stalled.CostMs > max(a.getReserveCostMs()/2, a.certifiedCostMs/3)
}

// canBorrow reports whether the pool has room for the query's owner and device.
func (a *Accounts) canBorrow(query *Query) bool {
	load, inputBytes := query.Loads.SumThrough(priority.BestEffort), int64(0)
	for owner := range record.Owner(record.OwnerCount) {
		account, pending := &a.Owners[owner], query.getPending(owner)
		if !account.isPenalized {
			load.Add(convertWork(pending))
		}
		inputBytes += account.Open.InputBytes - account.Stalled.InputBytes + pending.InputBytes
	}
	account := &a.Owners[query.Owner]
	if account.LacksInputs() || !query.hasRoom(query.Device.InputBytes, inputBytes, a.Capacity.Slots*inputBytesPerSlot) {
		return false
	}
	// Long runs show a slowdown too late for those behind them, so they queue only once the fleet has certified maxCountedMs for each slot.
	if query.CostMs > maxCountedMs && load.RunCount >= a.Capacity.Slots && record.VoteQuorum*a.sumCertifiedCostMs() < a.Capacity.Slots*maxCountedMs {
		return false
	}
	deviceMs, ownMs := countPoolMs(convertWork(query.Device)), countPoolMs(a.getOpenLoad(query.Owner, query))
	slotMs := poolMs * toleratedSlowdownPercent / max(a.Capacity.SlowdownPercent, toleratedSlowdownPercent)
	fairMs := account.fairSlots * slotMs
	if account.isPenalized {
		return query.hasRoom(deviceMs, ownMs, fairMs/penalizedDivisor)
	}
	// A commit gap keeps jobs open that the fleet would have certified meanwhile.
	fairMs += query.GapMs * record.VoteQuorum * account.certifiedCostMs / (certifiedWindowSeconds * 1000)
	return query.hasRoom(deviceMs, ownMs, fairMs) ||
		query.hasRoom(0, ownMs, 2*fairMs) && query.hasRoom(deviceMs, countPoolMs(load), a.Capacity.Slots*slotMs)
}

// MayShareCores reports whether the slots are so slow that further runs probably slow down the others.
func (c Capacity) MayShareCores() bool { return c.SlowdownPercent > toleratedSlowdownPercent }

func convertWork(work Work) fleet.Load {
	return fleet.Load{RunCount: work.JobCount * record.VoteQuorum, CostMs: work.CostMs * record.VoteQuorum}
}

func countPoolMs(load fleet.Load) int64 { return min(load.CostMs, load.RunCount*maxCountedMs) }
