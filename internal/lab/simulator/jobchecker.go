package simulator

import (
	"bytes"
	"slices"

	"github.com/kaldmark-port/tallyport/certificate"
	"github.com/kaldmark-port/tallyport/record"
)

// voteLocation is what a record.VoteReference and its outcome say about a vote.
type voteLocation struct {
	reference  record.VoteReference
	commitment record.Digest
}

// jobChecker judges the records of the final entries, which it sees once each, in order.
type jobChecker struct {
	checker *checker
	// chains holds the digests of each device's assigned requests.
	chains   map[record.DeviceID][]record.Digest
	outcomes map[record.JobID]*record.Outcome
	votes    map[voteLocation]bool
}

func newJobChecker(c *checker) jobChecker {
	return jobChecker{checker: c, chains: map[record.DeviceID][]record.Digest{}, outcomes: map[record.JobID]*record.Outcome{}, votes: map[voteLocation]bool{}}
}

func (j *jobChecker) getHeadSequence(device record.DeviceID) uint64 {
	return uint64(len(j.chains[device]))
}

func (j *jobChecker) observeEntry(entry *record.LedgerEntry) {
	s := j.checker.simulation
	for _, item := range entry.Records {
		switch item := item.(type) {
		case *record.Assignment:
			j.checkDeviceOrder(&item.Request)
		case *record.CountedVote:
			if certificate.NewVerifier(s.consortium.Manifest).VerifyCountedVote(entry.Checkpoint.Epoch, item) == nil {
				j.votes[voteLocation{record.VoteReference{Worker: item.Worker, Height: entry.Checkpoint.Height}, item.Commitment}] = true
			}
		case *record.Outcome:
			j.checkOneOutcome(item)
			j.checkDistinctOwners(item)
		case *record.Evidence:
			s.counters["EvidenceRecords"]++
			if s.nodes[item.Accused].isHonest() {
				j.checker.addViolation(ConcernDoubleSignature, "the log holds %v evidence against honest owner %d", item.Kind, item.Accused)
			}
		}
	}
}

func (j *jobChecker) checkDeviceOrder(request *record.Request) {
	chain := j.chains[request.JobID.Device]
	var headDigest record.Digest
	if len(chain) > 0 {
		headDigest = chain[len(chain)-1]
	}
	if request.JobID.Sequence != uint64(len(chain))+1 || request.PreviousDigest != headDigest {
		j.checker.addViolation(ConcernDeviceOrder, "job %v was assigned after sequence %d", request.JobID, len(chain))
		return
	}
	j.chains[request.JobID.Device] = append(chain, j.checker.simulation.consortium.Manifest.ID().Hash(request))
}

func (j *jobChecker) checkOneOutcome(outcome *record.Outcome) {
	if j.outcomes[outcome.JobID] != nil {
		j.checker.addViolation(ConcernOneOutcome, "job %v has a second outcome", outcome.JobID)
	} else if !slices.Contains(j.chains[outcome.JobID.Device], outcome.RequestDigest) {
		j.checker.addViolation(ConcernOneOutcome, "job %v has an outcome for a request that was not assigned", outcome.JobID)
	}
	j.outcomes[outcome.JobID] = outcome
}

func (j *jobChecker) checkDistinctOwners(outcome *record.Outcome) {
	if outcome.Status != record.StatusCertified {
		j.checker.addViolation(ConcernProgress, "job %v failed with status %v", outcome.JobID, outcome.Status)
		return
	}
	j.checker.simulation.counters["CertifiedJobs"]++
	owners := map[record.Owner]bool{}
	for _, reference := range outcome.Votes {
		if j.votes[voteLocation{reference, j.checker.simulation.consortium.Manifest.ID().ComputeCommitment(outcome.RequestDigest, reference.Worker.Owner, outcome.Output)}] {
			owners[reference.Worker.Owner] = true
		}
	}
	if len(owners) < record.VoteQuorum || !bytes.Equal(outcome.Output, computeOutput(outcome.RequestDigest)) {
		j.checker.addViolation(ConcernDistinctOwners, "job %v has output %q with matching logged votes of %d owners", outcome.JobID, outcome.Output, len(owners))
	}
}
