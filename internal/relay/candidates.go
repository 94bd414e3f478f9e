package relay

import (
	"cmp"
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/internal/upload"
	"github.com/kaldmark-port/tallyport/record"
)

// This file binds late. A job with a streamed input is offered to further candidates, and takes the three that would finish first.
// The queue on a link changes within milliseconds, and a paused machine shows only by its silence. journal/link-queues.md has the measurements.

// maxCandidates includes the relay. Each candidate beyond the replicas costs an offer, a reply and a release.
const maxCandidates = record.VoteQuorum + 2

func isStreamed(request *record.Request) bool { return request.InputBytes > upload.MaxInlineBytes }

// addCandidates follows the addition of the first runs of j.
func (r *Relay) addCandidates(j *job) {
	if !isStreamed(&j.Request) || j.proposal.isReceived {
		return
	}
	mayQueue := j.runs[len(j.runs)-1].mayQueue
	for _, endpoint := range r.proposeWorkers(j, mayQueue, 0) {
		if len(j.runs) < maxCandidates && !r.delays.isDoubtful(endpoint.Worker.Owner) {
			r.addRun(j, *endpoint, mayQueue)
		}
	}
}

// estimateDelay returns what the run of candidate would add to j, by its reply and by the relay's own measurements, which a liar cannot edit.
func (r *Relay) estimateDelay(j *job, candidate *run) time.Duration {
	slowdownPercent := max(r.Directory.view.Owners[candidate.Worker.Owner].SlowdownPercent, 100)
	delay := candidate.reportedWait + j.cost*time.Duration(slowdownPercent-100)/100
	if candidate.isHeld {
		delay += maxQueueWait
	}
	if r.isOwn(candidate) {
		return delay
	}
	return delay + candidate.linkWait + r.getWorkerDelay(candidate.Worker)
}

// selectReplicas releases all but the best three candidates, and reports whether it could. For a reply that may be better, it waits
// half of the possible gain.
func (r *Relay) selectReplicas(j *job) bool {
	accepted := slices.DeleteFunc(slices.Clone(j.runs), func(candidate *run) bool { return !candidate.isAccepted })
	if len(accepted) < record.VoteQuorum || len(j.runs) == record.VoteQuorum {
		return len(accepted) == record.VoteQuorum
	}
	slices.SortStableFunc(accepted, func(a, b *run) int {
		return cmp.Compare(a.replyDelay+r.estimateDelay(j, a), b.replyDelay+r.estimateDelay(j, b))
	})
	last := accepted[record.VoteQuorum-1]
	for _, pending := range j.runs {
		if selectAt := last.offeredAt + last.replyDelay + (r.estimateDelay(j, last)-r.estimateDelay(j, pending))/2; !pending.isAccepted && selectAt > r.now {
			j.resumeAt = selectAt
			return false
		}
	}
	r.releaseRuns(j, func(candidate *run) bool { return !slices.Contains(accepted[:record.VoteQuorum], candidate) })
	r.dropReleasedVotes(j) // A candidate that has run the job for an earlier binding votes at once.
	return true
}
