package admission

import "github.com/kaldmark-port/tallyport/record"

const (
	// A fleet of at most smallOwnerSlots for each owner may be one machine, so its free slots prove nothing. It starts
	// with slowStartCostMs of open cost, which takes two cores 16 s, and may open as much as it has lately certified.
	smallOwnerSlots = 8
	slowStartCostMs = 10_500
	// The same holds for any fleet from a slowdown of oversubscribedPercent until toleratedSlowdownPercent.
	// A job then counts for at least minCostMsPerPercent for each percent beyond the latter.
	oversubscribedPercent = 800
	minCostMsPerPercent   = 4
	// Any fleet finishes minOpenCostMs long before the deadline, so no slowdown limits it below that.
	minOpenCostMs = 1500
)

// fitsSlowStart limits the open cost of a fleet that may share cores. For an owner with little open work, each other counts
// for at most a third of the limit, so that two of them cannot fill it. An owner within its share has a higher limit,
// which no number of owners beyond their shares can fill.
func (a *Accounts) fitsSlowStart(query *Query) bool {
	account := &a.Owners[query.Owner]
	excessPercent := max(account.slowdownPercent-toleratedSlowdownPercent, 0)
	if a.Capacity.OwnerSlots > smallOwnerSlots && (!a.isOversubscribed || excessPercent == 0) {
		return true
	}
	limits := a.computeSlowStartLimits(account, excessPercent > 0)
	var declaredMs, openMs, cappedMs, ownMs int64
	for owner := range record.Owner(record.OwnerCount) {
		// On shared cores, even a short job slows a long one down, which must have time for a second run.
		open := a.Owners[owner].Open.Add(query.getPending(owner))
		costMs := max(open.CostMs, open.JobCount*excessPercent*minCostMsPerPercent)
		declaredMs, openMs, cappedMs = declaredMs+open.CostMs, openMs+costMs, cappedMs+min(costMs, limits.fleetMs/3)
		if owner == query.Owner {
			ownMs = costMs
		}
	}
	return query.hasRoom(0, openMs, limits.fleetMs) || query.hasRoom(0, declaredMs, minOpenCostMs) ||
		ownMs < limits.fleetMs/record.OwnerCount && query.hasRoom(0, cappedMs, limits.fleetMs) ||
		ownMs < limits.ownerMs && query.hasRoom(0, declaredMs, limits.extendedMs)
}

// slowStartLimits bounds the fleet's open cost by fleetMs, or by extendedMs for an owner that has less than ownerMs open.
type slowStartLimits struct{ fleetMs, extendedMs, ownerMs int64 }

func (a *Accounts) computeSlowStartLimits(account *Account, isSlow bool) slowStartLimits {
	certifiedMs, totalWeight := a.sumCertifiedCostMs(), int64(0)
	for index := range a.Owners {
		totalWeight += a.Owners[index].getWeight()
	}
	limitMs := max(certifiedMs, slowStartCostMs)
	if isSlow {
		// The extension omits slowStartCostMs, since a fleet that certifies less has no room for a further long job.
		return slowStartLimits{fleetMs: limitMs / 2, extendedMs: certifiedMs*3/2 - slowStartCostMs, ownerMs: limitMs / 2 * account.getWeight() / totalWeight}
	}
	// In the first seconds, a share of the limit is less than a random burst within the owner's reserve.
	ownerMs := max((limitMs+certifiedMs)*account.getWeight()/totalWeight, min(certifiedMs, slowStartCostMs/2, account.rateMs*reserveMs/1000))
	return slowStartLimits{fleetMs: limitMs, extendedMs: limitMs + certifiedMs, ownerMs: ownerMs}
}
