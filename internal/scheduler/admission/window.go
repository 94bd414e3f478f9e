package admission

import "github.com/kaldmark-port/tallyport/record"

const (
	// baseJobCount and the slots bound the open jobs, which may have no cost.
	baseJobCount      = 32_768
	inputBytesPerSlot = 4 << 20
	// A fleet of at most smallOwnerSlots for each owner may be one machine, so its slots prove nothing. It starts
	// with smallDemandMicros, which takes two cores up to 15 s, and grows with the certified cost.
	smallOwnerSlots   = 8
	smallDemandMicros = 2_000_000
	// Slots that are slower than sharedCoresPercent probably share cores. They then get maxRunsPerCore.
	sharedCoresPercent = 150
	maxRunsPerCore     = 3
	// A device holds at most deviceFactor times what remains free, so it never locks out its owner's other devices.
	deviceFactor = 4
	// EntryPercent of each limit applies at an entry seat, to leave room for what other seats admit meanwhile.
	EntryPercent = 88

	minRetryAfterMs = 50
	maxRetryAfterMs = 5000
	// noCapacityRetryAfterMs applies while fewer than record.VoteQuorum owners have a worker.
	noCapacityRetryAfterMs = 250
)

// Query is one admission test.
type Query struct {
	Owner record.Owner
	// Job is the new job, and Device the other open and pending work of its device.
	Job, Device Work
	// Pending is nil in the log. An entry seat passes its work that is not yet ordered, by device owner.
	Pending *[record.OwnerCount]Work
}

// Fits reports whether the fleet's open work is within the window, or else the owner's within its share of the window.
// A penalized owner has only the latter. The window of demand is twice the slots.
func (a *Accounts) Fits(query *Query) bool {
	var own, total Work
	percent := int64(100)
	for owner := range record.Owner(record.OwnerCount) {
		open := a.Owners[owner].Open
		if query.Pending != nil {
			open, percent = open.Add(query.Pending[owner]), EntryPercent
		}
		if total = total.Add(open); owner == query.Owner {
			own = open
		}
	}
	account := &a.Owners[query.Owner]
	fits := func(window, job, device, own, total int64) bool {
		window = window * percent / 100
		hasRoom := func(used, limit int64) bool { return device < deviceFactor*(limit-used) }
		if account.isPenalized {
			return hasRoom(own, account.computeShare(window)+2*job)
		}
		return hasRoom(total, window) || hasRoom(max(own, job), account.computeShare(window))
	}
	demandMicros := 2 * a.Capacity.Slots * 1_000_000 / record.VoteQuorum
	if a.Capacity.OwnerSlots <= smallOwnerSlots {
		demandMicros = min(demandMicros, smallDemandMicros+a.certifiedMicros/3)
	}
	// A penalized owner keeps half of its share of the bytes and the jobs, since those delay no run.
	slots, jobCount := a.Capacity.Slots, a.Capacity.Slots+baseJobCount
	if account.isPenalized {
		slots, jobCount = slots*penalizedDivisor/2, jobCount*penalizedDivisor/2
	}
	return a.Capacity.OwnerSlots > 0 && (!a.IsSlow(query.Owner) || a.fitsSharedCores(query, own, total)) &&
		fits(demandMicros, query.Job.DemandMicros, query.Device.DemandMicros, own.DemandMicros, total.DemandMicros) &&
		fits(slots*inputBytesPerSlot, query.Job.InputBytes, query.Device.InputBytes, own.InputBytes, total.InputBytes) &&
		fits(jobCount, 1, query.Device.JobCount, own.JobCount, total.JobCount)
}

// IsSlow reports whether the workers seem to share cores. A worker cannot tell that from jobs whose costs are too low, so the
// jobs of owner must be late too, or those of more owners than can be faulty.
func (a *Accounts) IsSlow(owner record.Owner) bool {
	return a.isSlow || a.Capacity.SlowdownPercent > sharedCoresPercent && a.Owners[owner].lateMs > 0
}

// updateSlowness keeps isSlow while any owner is late, since a slow fleet may have the jobs of only one.
func (a *Accounts) updateSlowness() {
	lateCount := 0
	for index := range a.Owners {
		if a.Owners[index].lateMs > 0 {
			lateCount++
		}
	}
	a.isSlow = a.Capacity.SlowdownPercent > sharedCoresPercent && (lateCount > record.MaxFaultyOwners || a.isSlow && lateCount > 0)
}

// fitsSharedCores bounds the open jobs, since each slows all others. An owner below its share of the certified cost may exceed that bound with short jobs.
func (a *Accounts) fitsSharedCores(query *Query, own, total Work) bool {
	account := &a.Owners[query.Owner]
	// Slow machines that share nothing keep a part of their slots busy.
	maxJobCount := max(maxRunsPerCore*a.certifiedMicros/(1000*recentMs), a.Capacity.Slots*100/(record.VoteQuorum*a.Capacity.SlowdownPercent))
	// Other owners' jobs may lack their inputs, and then use no core. So an owner whose own jobs are timely keeps its share of the bound.
	return total.JobCount < max(maxJobCount, maxRunsPerCore) || account.lateMs == 0 && own.JobCount+1 < account.computeShare(maxJobCount) ||
		max(account.certifiedMicros+own.CostMs*1000, 3*query.Job.CostMs*1000) < account.computeShare(a.certifiedMicros)
}

// GetRetryAfterMs returns the time in which the share of owner serves a sixteenth of its open work.
func (a *Accounts) GetRetryAfterMs(owner record.Owner) uint32 {
	if a.Capacity.OwnerSlots == 0 {
		return noCapacityRetryAfterMs
	}
	account := &a.Owners[owner]
	return uint32(min(max(account.Open.CostMs*1000/(16*account.rateMs), minRetryAfterMs), maxRetryAfterMs))
}
