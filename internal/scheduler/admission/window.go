package admission

import "github.com/kaldmark-port/tallyport/record"

const (
	// certifiedWindowMs is the time constant with which Account.certifiedCostMs decays.
	certifiedWindowMs = 8000
	// maxRunMs is the time in which the longest job should run on a slow fleet.
	maxRunMs = 12_000
	// starvedMsPerSlot, for each slot of a typical owner, keeps a few offline devices from deciding IsStarved.
	starvedMsPerSlot = 64
	// maxOverLimitOwners owners may each have one job open beyond their window. Two may be liars.
	maxOverLimitOwners = record.MaxFaultyOwners + 2
)

// CountCertified notes a certified job. costMs includes the cost that the job's time in transit equals,
// so that a slow log does not shrink the window.
func (a *Account) CountCertified(costMs int64) { a.certifiedCostMs += costMs }

// IsStarved reports whether, for more than record.MaxFaultyOwners owners, the stalled and failed cost
// is comparable to all that the fleet has lately certified. A fleet that is too slow for any run to finish
// yields no other measurement.
func (a *Accounts) IsStarved(ownerSlots int64) bool {
	var certifiedCostMs int64
	for owner := range a {
		certifiedCostMs += a[owner].certifiedCostMs
	}
	starvedCount := 0
	for owner := range a {
		if a[owner].Stalled.CostMs+a[owner].Failed.CostMs >= max(certifiedCostMs/record.OwnerCount, ownerSlots*starvedMsPerSlot, 1) {
			starvedCount++
		}
	}
	return starvedCount > record.MaxFaultyOwners
}

// getWindow returns how many jobs can share the speed at which the owner's cost is being certified,
// so that one of maxCostMs still runs in maxRunMs.
func (a *Account) getWindow(maxCostMs int64) int64 {
	return a.certifiedCostMs * maxRunMs / (maxCostMs * certifiedWindowMs)
}

// exceedsWindow reports whether one more job on a slow fleet could make a long job miss its deadline.
// Where runs share cores, a limit on open cost cannot prevent that: short jobs keep arriving, and each
// takes an equal part of the cores.
func (a *Accounts) exceedsWindow(maxCostMs int64, query Query) bool {
	if maxCostMs == 0 {
		return false
	}
	countOpenJobs := func(owner record.Owner) int64 {
		return a.getLiveWork(owner, query.Pending).JobCount + a[owner].Stalled.JobCount
	}
	if jobCount := countOpenJobs(query.Owner); jobCount > 0 {
		return jobCount >= a[query.Owner].getWindow(maxCostMs)
	}
	overLimitCount := 0
	for owner := range record.Owner(record.OwnerCount) {
		if countOpenJobs(owner) > a[owner].getWindow(maxCostMs) {
			overLimitCount++
		}
	}
	return overLimitCount >= maxOverLimitOwners
}

// exceedsSmallFleetLimit reports whether the fleet's open cost has reached limitMs, unless that is 0. Each
// other owner counts for at most a quarter of the limit, so that two liars leave half of it.
func (a *Accounts) exceedsSmallFleetLimit(limitMs int64, query Query) bool {
	if limitMs == 0 {
		return false
	}
	var costMs int64
	for owner := range record.Owner(record.OwnerCount) {
		ownerCostMs := a.getLiveWork(owner, query.Pending).CostMs + a[owner].Stalled.CostMs
		if owner != query.Owner {
			ownerCostMs = min(ownerCostMs, limitMs/4)
		}
		costMs += ownerCostMs
	}
	return costMs >= limitMs
}
