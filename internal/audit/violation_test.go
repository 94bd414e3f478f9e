package audit

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/record"
)

// scenario is a valid log of five entries, which a test edits before the seats sign it.
//
//	height 1: the first job is assigned to owners 0, 1 and 2
//	height 2: the second job is assigned; the first is extended to owner 3
//	height 3: owners 0, 1 and 3 vote on the first job
//	height 4: the first job is certified
//	height 5: the second job fails
type scenario struct {
	first, second     *record.Assignment
	extension         *record.Extension
	votes             []record.Vote
	certified, failed *record.Outcome
	lastRecords       []record.Record
	editCheckpoint    func(*record.Checkpoint)
}

func listEndpoints(owners ...record.Owner) (endpoints []record.Endpoint) {
	for _, owner := range owners {
		endpoints = append(endpoints, record.Endpoint{Worker: record.WorkerID{Owner: owner}})
	}
	return endpoints
}

func newScenario() *scenario {
	request := record.Request{JobID: record.JobID{Device: record.DeviceID{Name: "crane"}, Sequence: 1}, Kernel: "plate-read", KernelVersion: 1, CostMs: 256}
	digest := consortium.Manifest.ID().Hash(&request)
	s := &scenario{
		first:          &record.Assignment{Request: request, Replicas: listEndpoints(0, 1, 2)},
		second:         &record.Assignment{Request: request, Replicas: listEndpoints(0, 1, 2)},
		extension:      &record.Extension{JobID: request.JobID, RequestDigest: digest, Reason: record.ReasonOverdue, Replicas: listEndpoints(3)},
		certified:      &record.Outcome{JobID: request.JobID, RequestDigest: digest, Status: record.StatusCertified, Output: []byte("output")},
		failed:         &record.Outcome{Status: record.StatusDeadlineExceeded},
		editCheckpoint: func(*record.Checkpoint) {},
	}
	s.second.Request.JobID.Sequence, s.second.Request.PreviousDigest = 2, digest
	for _, voter := range listEndpoints(0, 1, 3) {
		s.votes = append(s.votes, record.Vote{RequestDigest: digest, Worker: voter.Worker, Output: s.certified.Output})
		s.certified.Votes = append(s.certified.Votes, record.VoteReference{Worker: voter.Worker, Height: 3})
	}
	s.lastRecords = []record.Record{s.failed}
	return s
}

func (s *scenario) buildEntries() (entries []*record.LedgerEntry) {
	s.failed.JobID, s.failed.RequestDigest = s.second.Request.JobID, consortium.Manifest.ID().Hash(&s.second.Request)
	var batches []record.Record
	for _, vote := range s.votes {
		batches = append(batches, consortium.NewVoteBatch(vote.Worker.Owner, vote))
	}
	var entry *record.LedgerEntry
	for _, records := range [][]record.Record{{s.first}, {s.second, s.extension}, batches, {s.certified}, s.lastRecords} {
		entry = consortium.NewEntry(entry, records...)
		entry.Checkpoint.ClockMs = 100 * entry.Checkpoint.Height
		if entry.Checkpoint.Height == 5 {
			s.editCheckpoint(&entry.Checkpoint)
		}
		entry.SignedCheckpoint = consortium.SignCheckpoint(entry.Checkpoint)
		entries = append(entries, entry)
	}
	return entries
}

func requireViolation(t *testing.T, report *Report, kind ViolationKind, message string) {
	t.Helper()
	require.Len(t, report.Violations, 1)
	require.Equal(t, kind, report.Violations[0].Kind)
	require.Contains(t, report.Violations[0].Message, message)
}

func TestVerifyCatchesWhatFiveSeatsSigned(t *testing.T) {
	addRecord := func(s *scenario, item record.Record) { s.lastRecords = append(s.lastRecords, item) }
	for _, test := range []struct {
		name    string
		kind    ViolationKind
		message string
		// needsStart is true if the violation is invisible without height 1.
		needsStart bool
		edit       func(*scenario)
	}{
		{"fork", BrokenChain, "previous checkpoint digest", false, func(s *scenario) {
			s.editCheckpoint = func(checkpoint *record.Checkpoint) { checkpoint.PreviousDigest[0]++ }
		}},
		{"decreasing clock", BrokenChain, "log clock decreases", false, func(s *scenario) {
			s.editCheckpoint = func(checkpoint *record.Checkpoint) { checkpoint.ClockMs = 399 }
		}},
		{"skipped sequence", DeviceOrder, "previous sequence is 1", true, func(s *scenario) { s.second.Request.JobID.Sequence = 3 }},
		{"device starts above 1", DeviceOrder, "previous sequence is 0", true, func(s *scenario) { s.second.Request.JobID.Device.Name = "other" }},
		{"repeated assignment", DeviceOrder, "previous sequence is 2", false, func(s *scenario) { addRecord(s, s.second) }},
		{"wrong previous request", DeviceOrder, "previous request digest", true, func(s *scenario) { s.second.Request.PreviousDigest[0]++ }},
		{"replicas on one owner", InvalidAssignment, "two replicas", false, func(s *scenario) { s.second.Replicas = listEndpoints(0, 1, 1) }},
		{"second outcome", JobNotOpen, "already ended", false, func(s *scenario) { addRecord(s, s.certified) }},
		{"outcome without assignment", JobNotOpen, "not assigned", false, func(s *scenario) {
			addRecord(s, &record.Outcome{JobID: record.JobID{Device: s.first.Request.JobID.Device, Sequence: 9}, Status: record.StatusNoAgreement})
		}},
		{"outcome of another request", JobNotOpen, "not assigned", true, func(s *scenario) {
			s.certified = &record.Outcome{JobID: s.first.Request.JobID, Status: record.StatusNoAgreement}
		}},
		{"late extension", JobNotOpen, "extension", false, func(s *scenario) { addRecord(s, s.extension) }},
		{"no outcome", MissingOutcome, "crane/2", false, func(s *scenario) {
			s.lastRecords, s.editCheckpoint = nil, func(checkpoint *record.Checkpoint) { checkpoint.ClockMs = 30_201 }
		}},
		{"two votes", InvalidOutcome, "names 2 votes", false, func(s *scenario) { s.certified.Votes = s.certified.Votes[:2] }},
		{"owner counted twice", InvalidOutcome, "two votes of owner0", false, func(s *scenario) { s.certified.Votes[1] = s.certified.Votes[0] }},
		{"unassigned voter", InvalidOutcome, "not assigned", true, func(s *scenario) { s.extension.Replicas = listEndpoints(4) }},
		{"absent vote", InvalidOutcome, "has no vote", false, func(s *scenario) { s.votes = s.votes[:2] }},
		{"vote for another output", InvalidOutcome, "has no vote", false, func(s *scenario) { s.votes[2].Output = []byte("forged") }},
		{"vote for another request", InvalidOutcome, "has no vote", false, func(s *scenario) { s.votes[2].RequestDigest[0]++ }},
		{"vote of another worker", InvalidOutcome, "has no vote", false, func(s *scenario) { s.votes[2].Worker.Index++ }},
		{"vote at another height", InvalidOutcome, "has no vote", false, func(s *scenario) { s.certified.Votes[2].Height = 2 }},
		{"failure with output", InvalidOutcome, "comes with an output", false, func(s *scenario) { s.failed.Output = []byte("output") }},
		{"evidence without proof", InvalidEntry, "evidence in record 1", false, func(s *scenario) {
			addRecord(s, &record.Evidence{Kind: record.EvidenceConflictingVotes})
		}},
	} {
		t.Run(test.name, func(t *testing.T) {
			s := newScenario()
			test.edit(s)
			source, _, _ := writeLedger(t, s.buildEntries())
			requireViolation(t, verifySource(t, source), test.kind, test.message)
			if source.Heights.First = 2; test.needsStart {
				require.Empty(t, verifySource(t, source).Violations)
			} else {
				requireViolation(t, verifySource(t, source), test.kind, test.message)
			}
		})
	}
}

func TestVerifyCatchesChangesAfterSigning(t *testing.T) {
	getBatch := func(entry *record.LedgerEntry) *record.VoteBatch { return entry.Records[0].(*record.VoteBatch) }
	for message, edit := range map[string]func(*record.LedgerEntry){
		"checkpoint has 4 signatures":           func(entry *record.LedgerEntry) { entry.Signatures = entry.Signatures[:4] },
		"checkpoint signature of owner0":        func(entry *record.LedgerEntry) { entry.Checkpoint.WallTimeMs++ },
		"records do not match their checkpoint": func(entry *record.LedgerEntry) { entry.Records[0] = entry.Records[1] },
		"votes do not match their batch header": func(entry *record.LedgerEntry) { getBatch(entry).Votes[0].Output = []byte("forged") },
		"vote batch signature of owner0":        func(entry *record.LedgerEntry) { getBatch(entry).Signature[0]++ },
	} {
		t.Run(message, func(t *testing.T) {
			entries := newScenario().buildEntries()
			edit(entries[2])
			source, _, _ := writeLedger(t, entries)
			report := verifySource(t, source)
			requireViolation(t, report, InvalidEntry, message)
			require.False(t, report.Complete)
		})
	}
}
