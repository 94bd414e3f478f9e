package relay

import (
	"bytes"
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/relayprotocol"
	"github.com/kaldmark-port/tallyport/record"
)

// This file finds the owners on whose votes no job should count. A withheld or forged vote shows only after the run, so waiting for it doubles a job's time.

const (
	// An owner is doubtful at doubtFactor times the usual delay, until its runs have faded below minDoubtfulRunCount.
	doubtFactor         = 2
	minDoubtfulRunCount = 1e-6
	// forgeryDelay outweighs all the timely runs that a busy owner's relays remember.
	forgeryDelay = 10 * time.Minute
)

// isDoubtful reports whether the owner's last runs were far later than the median owner's, however long ago. A job that tries such an owner again gets a hedge at once.
func (t *delayTable) isDoubtful(owner record.Owner) bool {
	var means [record.OwnerCount]float64
	for index := range means {
		means[index] = t.owners[index].total.delay / max(t.owners[index].total.runCount, minDoubtfulRunCount)
	}
	mean := means[owner]
	slices.Sort(means[:])
	return mean > doubtFactor*means[record.OwnerCount/2]+float64(minVoteTimeout)
}

// reviewDoubts hedges the open runs of the owners that have just become doubtful.
func (r *Relay) reviewDoubts() {
	for owner := range record.Owner(record.OwnerCount) {
		wasDoubtful := r.hedger.isDoubtful[owner]
		if r.hedger.isDoubtful[owner] = r.delays.isDoubtful(owner); wasDoubtful || !r.hedger.isDoubtful[owner] || owner == r.Directory.owner {
			continue
		}
		isAwaited := func(open *run) bool { return open.Worker.Owner == owner && !open.hasVoted }
		for _, j := range r.listJobs(func(j *job) bool { return slices.ContainsFunc(j.runs, isAwaited) }) {
			if index := slices.IndexFunc(j.runs, isAwaited); index >= 0 {
				j.runs[index].isDoubtful = true
				r.reviewJob(j)
			}
		}
	}
}

// findForgers follows a vote that differs from another. Honest owners agree on a built-in kernel, and the relay knows its own vote to be honest.
func (r *Relay) findForgers(j *job) {
	own := slices.IndexFunc(j.votes, func(vote payload.Vote) bool { return vote.Key == r.Directory.key })
	if own < 0 || r.Directory.findKernelDigest(&j.Request) != nil {
		return
	}
	for _, vote := range j.votes {
		if !bytes.Equal(vote.Output, j.votes[own].Output) && !r.hedger.isDoubtful[vote.Worker.Owner] {
			r.recordObservation(relayprotocol.Observation{Worker: vote.Worker, DelayMicroseconds: uint32(forgeryDelay.Microseconds())})
			r.delays.reportAt = r.now
		}
	}
}
