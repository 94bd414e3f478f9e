package statuspage

import (
	"bytes"
	"math"
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/internal/ledger"
	"github.com/kaldmark-port/tallyport/record"
)

// getLogPosition orders the records of a job.
func getLogPosition(inclusion record.Inclusion) [2]uint64 {
	return [2]uint64{inclusion.Checkpoint.Checkpoint.Height, uint64(inclusion.Index)}
}

func comparePositions(a, b [2]uint64) int { return slices.Compare(a[:], b[:]) }

// findExtensionCauses returns, for each extension of job, the earlier replicas that gave rise to it. A record names only
// the replacement, so they are inferred from the votes. A list has all candidates if the votes do not single one out.
// relayVoters lists the owners whose votes reached the job's relay, in that order, or is empty if that is unknown.
func findExtensionCauses(job *ledger.Job, votes []loggedVote, relayVoters []record.Owner) (causes [][]record.WorkerID) {
	var replicas []record.WorkerID
	addReplicas := func(endpoints []record.Endpoint) {
		for _, endpoint := range endpoints {
			replicas = append(replicas, endpoint.Worker)
		}
	}
	addReplicas(job.Ack.Record.Replicas)
	var replaced []record.WorkerID
	for index, extension := range job.Extensions {
		var found []record.WorkerID
		switch position := getLogPosition(extension.Inclusion); extension.Record.Reason {
		case record.ReasonShadow:
			causes = append(causes, nil)
			continue
		case record.ReasonMismatch:
			found = listDissenters(job, votes, position)
		case record.ReasonOverdue, record.ReasonAllOwners:
			if found = listLateBesideNewRuns(job, index, replicas, replaced, votes); len(found) == 0 {
				found = listLateReplicas(job, extension.Inclusion, replicas, votes)
			}
			found = dropEarlyVoters(found, relayVoters, len(extension.Record.Replicas))
		default:
			found = listLostReplicas(replicas, votes, position, len(extension.Record.Replicas))
		}
		// One that is singled out has been replaced, and so is not late for a later extension.
		if causes = append(causes, found); len(found) <= len(extension.Record.Replicas) {
			replicas = slices.DeleteFunc(replicas, func(worker record.WorkerID) bool { return slices.Contains(found, worker) })
			replaced = append(replaced, slices.DeleteFunc(slices.Clone(found), func(worker record.WorkerID) bool { return slices.Contains(replaced, worker) })...)
		}
		addReplicas(extension.Record.Replicas)
	}
	return causes
}

func isCertifiedOutput(job *ledger.Job, output []byte) bool {
	return job.Certificate != nil && job.Certificate.Outcome.Record.Status == record.StatusCertified && bytes.Equal(output, job.Certificate.Outcome.Record.Output)
}

// findVotePosition returns a position after all records if worker has no vote.
func findVotePosition(votes []loggedVote, worker record.WorkerID) [2]uint64 {
	if index := slices.IndexFunc(votes, func(vote loggedVote) bool { return vote.Worker == worker }); index >= 0 {
		return getLogPosition(votes[index].inclusion)
	}
	return [2]uint64{math.MaxUint64}
}

// listDissenters returns the replicas that had voted before position, and not for the certified output.
func listDissenters(job *ledger.Job, votes []loggedVote, position [2]uint64) (found []record.WorkerID) {
	for _, vote := range votes {
		if !isCertifiedOutput(job, vote.Output) && comparePositions(getLogPosition(vote.inclusion), position) < 0 {
			found = append(found, vote.Worker)
		}
	}
	return found
}

// listSilentReplicas returns the replicas without a vote before position.
func listSilentReplicas(replicas []record.WorkerID, votes []loggedVote, position [2]uint64) []record.WorkerID {
	return slices.DeleteFunc(slices.Clone(replicas), func(worker record.WorkerID) bool {
		return comparePositions(findVotePosition(votes, worker), position) < 0
	})
}

// listFailedReplicas returns the replicas that never gave the certified output.
func listFailedReplicas(job *ledger.Job, replicas []record.WorkerID, votes []loggedVote) []record.WorkerID {
	return slices.DeleteFunc(slices.Clone(replicas), func(worker record.WorkerID) bool {
		return slices.ContainsFunc(votes, func(vote loggedVote) bool { return vote.Worker == worker && isCertifiedOutput(job, vote.Output) })
	})
}

// listLateBesideNewRuns returns the causes of job.Extensions[index] if an earlier extension added a run less than the job's cost ago,
// and otherwise nil. That run is not due, and the log and the relay may each replace one replica, so a replaced one can be the cause again.
func listLateBesideNewRuns(job *ledger.Job, index int, replicas, replaced []record.WorkerID, votes []loggedVote) []record.WorkerID {
	extension, older := job.Extensions[index].Inclusion, slices.Clone(replicas)
	for _, earlier := range job.Extensions[:index] {
		if extension.Checkpoint.Checkpoint.ClockMs-earlier.Checkpoint.Checkpoint.ClockMs < uint64(job.Ack.Record.Request.CostMs) {
			for _, added := range earlier.Record.Replicas {
				older = slices.DeleteFunc(older, func(worker record.WorkerID) bool { return worker == added.Worker })
			}
		}
	}
	if len(older) == len(replicas) {
		return nil
	}
	position := getLogPosition(extension)
	silent := listSilentReplicas(older, votes, position)
	if failed := listFailedReplicas(job, silent, votes); len(failed) > 0 {
		return failed
	} else if repeated := listSilentReplicas(replaced, votes, position); len(repeated) > 0 {
		return repeated
	}
	return silent
}

// listLateReplicas returns the silent replicas. The log also replaces runs before they are due, when it stops trusting
// their owner, so this prefers those that never gave the certified output, unless all were late, as with a late input.
func listLateReplicas(job *ledger.Job, extension record.Inclusion, replicas []record.WorkerID, votes []loggedVote) []record.WorkerID {
	silent := listSilentReplicas(replicas, votes, getLogPosition(extension))
	failed := listFailedReplicas(job, silent, votes)
	wasDue := extension.Checkpoint.Checkpoint.ClockMs-job.Ack.Checkpoint.Checkpoint.ClockMs >= uint64(job.Ack.Record.Request.CostMs)
	if len(failed) == 0 || wasDue && len(silent) == len(replicas) {
		return silent
	}
	return failed
}

// dropEarlyVoters shortens late to at least count replicas. A relay's hedge can enter the log before the votes that it already had.
func dropEarlyVoters(late []record.WorkerID, relayVoters []record.Owner, count int) []record.WorkerID {
	for index := 0; index < len(relayVoters) && len(late) > max(count, 1); index++ {
		late = slices.DeleteFunc(late, func(worker record.WorkerID) bool { return worker.Owner == relayVoters[index] })
	}
	return late
}

// listLostReplicas returns the count silent replicas that voted last or never, and any that tie. The others were still running.
func listLostReplicas(replicas []record.WorkerID, votes []loggedVote, position [2]uint64, count int) []record.WorkerID {
	silent := listSilentReplicas(replicas, votes, position)
	if count = max(count, 1); len(silent) <= count {
		return silent
	}
	slices.SortStableFunc(silent, func(a, b record.WorkerID) int {
		return comparePositions(findVotePosition(votes, b), findVotePosition(votes, a))
	})
	return listSilentReplicas(silent, votes, findVotePosition(votes, silent[count-1]))
}

// describeCauses names the machines: a replica's seat if that was silent or behind, and otherwise the replica.
func (p *Page) describeCauses(job *ledger.Job, extension *record.Proven[*record.Extension], causes []record.WorkerID) (names []string) {
	checkpoint, reason := &extension.Checkpoint.Checkpoint, extension.Record.Reason
	start, end := time.UnixMilli(int64(job.Ack.Checkpoint.Checkpoint.WallTimeMs)), time.UnixMilli(int64(checkpoint.WallTimeMs))
	isLate := reason == record.ReasonOverdue || reason == record.ReasonAllOwners
	for _, worker := range causes {
		var suffix string
		name, seat := p.formatWorker(checkpoint.Epoch, worker), "the seat of "+p.getOwnerName(checkpoint.Epoch, worker.Owner)
		if reason == record.ReasonSeatSilent {
			name = seat
		} else if isLate && p.delays.wasDelayed(worker.Owner, start, end) {
			suffix = ", whose seat was behind"
		}
		names = append(names, name+suffix)
	}
	return names
}
