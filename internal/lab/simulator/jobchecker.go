package simulator

import (
	"bytes"
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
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
	chains map[record.DeviceID][]record.Digest
	votes  map[voteLocation]*record.CountedVote
	// These three hold the same jobs.
	logged         map[record.JobID]*loggedJob
	loggedByDigest map[record.Digest]*loggedJob
	loggedInOrder  []*loggedJob
}

// loggedJob is what the final entries hold of one job.
type loggedJob struct {
	digest     record.Digest
	assignedAt time.Duration
	// proofs are the answers with its ack, its extensions and its outcome, in the order of the log.
	proofs []deviceprotocol.Answer
	// workers lists the replicas that those name.
	workers []record.Endpoint
	outcome *record.Outcome
}

func (l *loggedJob) getAssignment() *record.Assignment { return l.proofs[0].Ack.Record }

func (l *loggedJob) hasReplica(key record.PublicKey) bool {
	return l != nil && slices.ContainsFunc(l.workers, func(replica record.Endpoint) bool { return replica.TLSKey == key })
}

func newJobChecker(c *checker) jobChecker {
	return jobChecker{
		checker: c, chains: map[record.DeviceID][]record.Digest{}, votes: map[voteLocation]*record.CountedVote{},
		logged: map[record.JobID]*loggedJob{}, loggedByDigest: map[record.Digest]*loggedJob{},
	}
}

func (j *jobChecker) observeEntry(entry *record.LedgerEntry) {
	s := j.checker.simulation
	id := s.consortium.Manifest.ID()
	for index, item := range entry.Records {
		switch item := item.(type) {
		case *record.Assignment:
			j.checkDeviceOrder(&item.Request)
			j.addJob(&record.Ack{Record: item, Inclusion: entry.ProveRecord(id, index)})
		case *record.Extension:
			s.counters["Extensions"]++
			logged, proof := j.logged[item.JobID], &record.Proven[*record.Extension]{Record: item, Inclusion: entry.ProveRecord(id, index)}
			s.trace("logged: extension(%x, reason %d) %v", item.RequestDigest[:4], item.Reason, listWorkers(item.Replicas))
			logged.workers = append(logged.workers, item.Replicas...)
			logged.proofs = append(logged.proofs, deviceprotocol.Answer{Kind: deviceprotocol.AnswerExtension, Extension: proof})
		case *record.CountedVote:
			if s.workload.verifier.VerifyCountedVote(entry.Checkpoint.Epoch, item) == nil {
				j.votes[voteLocation{record.VoteReference{Worker: item.Worker, Height: entry.Checkpoint.Height}, item.Commitment}] = item
			}
		case *record.Outcome:
			s.trace("logged: outcome(%x, %v)", item.RequestDigest[:4], item.Status)
			certificate := &record.Certificate{Outcome: record.Proven[*record.Outcome]{Record: item, Inclusion: entry.ProveRecord(id, index)}}
			if j.checkVotes(certificate); j.checkOneOutcome(item) {
				logged := j.logged[item.JobID]
				logged.outcome, logged.proofs = item, append(logged.proofs, deviceprotocol.Answer{Kind: deviceprotocol.AnswerOutcome, Certificate: certificate})
			}
		case *record.Evidence:
			s.counters["EvidenceRecords"]++
			if s.nodes[item.Accused].isHonest() {
				j.checker.addViolation(ConcernDoubleSignature, "the log holds %v evidence against honest owner %d", item.Kind, item.Accused)
			}
		}
	}
}

func (j *jobChecker) addJob(ack *record.Ack) {
	request := &ack.Record.Request
	if j.logged[request.JobID] == nil {
		added := &loggedJob{digest: j.checker.simulation.consortium.Manifest.ID().Hash(request), workers: slices.Clone(ack.Record.Replicas)}
		j.checker.simulation.trace("logged: assignment(%x) by seat %d, %v", added.digest[:4], ack.Record.EntrySeat, listWorkers(added.workers))
		added.assignedAt, added.proofs = j.checker.simulation.now, []deviceprotocol.Answer{{Kind: deviceprotocol.AnswerAck, Ack: ack}}
		j.logged[request.JobID], j.loggedByDigest[added.digest], j.loggedInOrder = added, added, append(j.loggedInOrder, added)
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

// checkOneOutcome reports whether outcome is the first of an assigned request.
func (j *jobChecker) checkOneOutcome(outcome *record.Outcome) bool {
	switch logged := j.logged[outcome.JobID]; {
	case logged == nil || logged.digest != outcome.RequestDigest:
		j.checker.addViolation(ConcernOneOutcome, "job %v has an outcome for a request that was not assigned", outcome.JobID)
	case logged.outcome != nil:
		j.checker.addViolation(ConcernOneOutcome, "job %v has a second outcome", outcome.JobID)
	default:
		return true
	}
	return false
}

// checkVotes adds the votes that the outcome of certificate names.
func (j *jobChecker) checkVotes(certificate *record.Certificate) {
	s, outcome := j.checker.simulation, certificate.Outcome.Record
	if outcome.Status != record.StatusCertified {
		j.checker.checkFailure(outcome)
		return
	}
	s.counters["CertifiedJobs"]++
	owners := map[record.Owner]bool{}
	for _, reference := range outcome.Votes {
		if vote := j.votes[voteLocation{reference, s.consortium.Manifest.ID().ComputeCommitment(outcome.RequestDigest, reference.Worker.Owner, outcome.Output)}]; vote != nil {
			owners[reference.Worker.Owner], certificate.Votes = true, append(certificate.Votes, vote.NewSignedVote(outcome.Output))
		}
	}
	if len(owners) < record.VoteQuorum || !bytes.Equal(outcome.Output, computeOutput(outcome.RequestDigest)) {
		j.checker.addViolation(ConcernDistinctOwners, "job %v has output %q with matching logged votes of %d owners", outcome.JobID, outcome.Output, len(owners))
	}
}
