package scheduler

import (
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/record"
)

// addHedge logs a run that a relay of relayOwner has added, and reports whether the job takes it. The relay has judged that a run is
// late, so the log only bounds the number of runs, and charges this one to the owner's share.
func (t *tracker) addHedge(relayOwner record.Owner, hedge payload.Hedge) bool {
	j, w := t.table.byDigest[hedge.RequestDigest], t.fleet.FindWorker(hedge.Worker)
	if j == nil || j.hasEnded || j.DeviceOwner != relayOwner || !w.Accepts(&j.Demand) || !j.isUnassigned(hedge.Worker.Owner) {
		return false
	}
	runCount := 0
	for index := range j.runs {
		runCount += countTrue(j.runs[index].state != runUnassigned && !j.runs[index].isShadow)
	}
	if runCount >= record.VoteQuorum+payload.MaxHedgesPerJob {
		return false
	}
	t.startRun(j, w).isBound = true
	t.accounts.Owners[j.DeviceOwner].ChargeJob(j.CostMs / record.VoteQuorum)
	t.extendJob(j, record.ReasonOverdue, []record.Endpoint{*w.Endpoint})
	t.markChanged(j)
	return true
}
