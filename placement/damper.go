package placement

import "github.com/kaldmark-port/tallyport/record"

const (
	// recentJobCount is short enough that a seat alternates between owners within one pass through the log.
	recentJobCount = 16
	// The usual fractions span one job for every slotsPerUsualJob slots of the fleet. On a busy fleet of any
	// size, that is several run times.
	slotsPerUsualJob = 2
)

// damper keeps the owners' loads from oscillating. The view is a pass through the log old, so without it all seats
// fill the least utilized owners for that long. An owner's rank rises with the excess of its recent fraction of this
// seat's jobs over its usual one. That excess is 0 at a steady division, so a lasting preference keeps its
// full effect (journal/attack-tail.md).
type damper struct {
	// jobCount is the span of usualFractions.
	jobCount float64
	// The moving averages are indexed by worker owner. They leave out the replica of a device's own owner.
	recentFractions, usualFractions [record.OwnerCount]float64
}

func (d *damper) getRank(owner record.Owner) int64 {
	return int64(fullUtilization * (d.recentFractions[owner] - d.usualFractions[owner]))
}

func (d *damper) addProposal(view *View, job *Job, proposal *Proposal) {
	var samples [record.OwnerCount]float64
	var replicaCount float64
	for _, id := range proposal.Replicas {
		if id.Owner != job.DeviceOwner {
			samples[id.Owner] = record.VoteQuorum - 1
			replicaCount++
		}
	}
	var slotCount float64
	for index := range view.Owners {
		slotCount += float64(view.Owners[index].Slots)
	}
	d.jobCount = min(d.jobCount+1, max(slotCount/slotsPerUsualJob, recentJobCount))
	for owner, sample := range samples {
		// Each job has the same total weight, so the ranks sum to 0 and shift no work to or from the device's owner.
		sample /= max(replicaCount, 1)
		d.recentFractions[owner] += (sample - d.recentFractions[owner]) / min(d.jobCount, recentJobCount)
		d.usualFractions[owner] += (sample - d.usualFractions[owner]) / d.jobCount
	}
}
