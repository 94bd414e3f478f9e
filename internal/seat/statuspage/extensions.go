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
func findExtensionCauses(job *ledger.Job, votes []loggedVote) (causes [][]record.WorkerID) {
	var replicas []record.WorkerID
	addReplicas := func(endpoints []record.Endpoint) {
		for _, endpoint := range endpoints {
			replicas = append(replicas, endpoint.Worker)
		}
	}
	addReplicas(job.Ack.Record.Replicas)
	for _, extension := range job.Extensions {
		var found []record.WorkerID
		switch position := getLogPosition(extension.Inclusion); extension.Record.Reason {
		case record.ReasonShadow:
			causes = append(causes, nil)
			continue
		case record.ReasonMismatch:
			found = listDissenters(job, replicas, votes, position)
		default:
			found = listSilentReplicas(extension.Record, replicas, votes, position)
		}
		// One that is singled out has been replaced, and so is no cause of a later extension.
		if causes = append(causes, found); len(found) <= len(extension.Record.Replicas) {
			replicas = slices.DeleteFunc(replicas, func(worker record.WorkerID) bool { return slices.Contains(found, worker) })
		}
		addReplicas(extension.Record.Replicas)
	}
	return causes
}

// listDissenters returns the replicas that had voted before position, and not for the certified output.
func listDissenters(job *ledger.Job, replicas []record.WorkerID, votes []loggedVote, position [2]uint64) (found []record.WorkerID) {
	for _, vote := range votes {
		isCertified := job.Certificate != nil && job.Certificate.Outcome.Record.Status == record.StatusCertified && bytes.Equal(vote.Output, job.Certificate.Outcome.Record.Output)
		if !isCertified && slices.Contains(replicas, vote.Worker) && comparePositions(getLogPosition(vote.inclusion), position) < 0 {
			found = append(found, vote.Worker)
		}
	}
	return found
}

// listSilentReplicas returns the replicas without a vote before position. Unless the job was overdue, the others may
// still have been running, so it keeps only those that voted last or never, one for each replacement.
func listSilentReplicas(extension *record.Extension, replicas []record.WorkerID, votes []loggedVote, position [2]uint64) []record.WorkerID {
	findVote := func(worker record.WorkerID) [2]uint64 {
		if index := slices.IndexFunc(votes, func(vote loggedVote) bool { return vote.Worker == worker }); index >= 0 {
			return getLogPosition(votes[index].inclusion)
		}
		return [2]uint64{math.MaxUint64}
	}
	silent := slices.DeleteFunc(slices.Clone(replicas), func(worker record.WorkerID) bool { return comparePositions(findVote(worker), position) < 0 })
	count := max(len(extension.Replicas), 1)
	if extension.Reason == record.ReasonOverdue || extension.Reason == record.ReasonAllOwners || len(silent) <= count {
		return silent
	}
	slices.SortStableFunc(silent, func(a, b record.WorkerID) int { return comparePositions(findVote(b), findVote(a)) })
	limit := findVote(silent[count-1])
	return slices.DeleteFunc(silent, func(worker record.WorkerID) bool { return comparePositions(findVote(worker), limit) < 0 })
}

// describeCauses names the machines: a replica's seat if that was silent or behind, and otherwise the replica.
func (p *Page) describeCauses(job *ledger.Job, extension *record.Proven[*record.Extension], causes []record.WorkerID) (names []string) {
	checkpoint, reason := &extension.Checkpoint.Checkpoint, extension.Record.Reason
	start, end := time.UnixMilli(int64(job.Ack.Checkpoint.Checkpoint.WallTimeMs)), time.UnixMilli(int64(checkpoint.WallTimeMs))
	for _, worker := range causes {
		var suffix string
		name, seat := p.formatWorker(checkpoint.Epoch, worker), "the seat of "+p.getOwnerName(checkpoint.Epoch, worker.Owner)
		if reason == record.ReasonSeatSilent {
			name = seat
		} else if (reason == record.ReasonOverdue || reason == record.ReasonAllOwners) && p.delays.wasDelayed(worker.Owner, start, end) {
			suffix = ", whose seat was behind"
		}
		names = append(names, name+suffix)
	}
	return names
}
