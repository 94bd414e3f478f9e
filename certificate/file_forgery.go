package certificate

import (
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// forgeryVersion is the version of an evidence file that holds a record.Forgery, in any epoch.
const forgeryVersion = 4

type forgeryJSON struct {
	RequestDigest record.Digest `json:"request_digest"`
	Vote          struct {
		workerVoteJSON
		Commitment record.Digest `json:"commitment"`
		Output     []byte        `json:"output_base64"`
		provenJSON
	} `json:"vote"`
	// Outcome has the status certified.
	Outcome struct {
		JobID     string              `json:"job_id"`
		Output    []byte              `json:"output_base64"`
		Committee record.Committee    `json:"committee"`
		Votes     []voteReferenceJSON `json:"votes"`
		provenJSON
	} `json:"outcome"`
}

type voteReferenceJSON struct {
	Owner  string `json:"owner"`
	Worker uint16 `json:"worker"`
	Height uint64 `json:"height"`
}

func newForgeryJSON(m *manifest.Manifest, forgery *record.Forgery) *forgeryJSON {
	vote, outcome := forgery.Vote.Record, forgery.Outcome.Record
	file := &forgeryJSON{RequestDigest: vote.RequestDigest}
	file.Vote.workerVoteJSON, file.Vote.provenJSON = newWorkerVoteJSON(m, &vote.DelegatedVote), newProvenJSON(m, forgery.Vote.Inclusion)
	file.Vote.Commitment, file.Vote.Output = vote.Commitment, append([]byte{}, vote.Output...)
	file.Outcome.JobID, file.Outcome.Output, file.Outcome.Committee = m.FormatJobID(outcome.JobID), append([]byte{}, outcome.Output...), outcome.Committee
	file.Outcome.provenJSON = newProvenJSON(m, forgery.Outcome.Inclusion)
	file.Outcome.Votes = convertList(outcome.Votes, func(reference record.VoteReference) voteReferenceJSON {
		return voteReferenceJSON{m.Owners[reference.Worker.Owner].Name, reference.Worker.Index, reference.Height}
	})
	return file
}

func (f *forgeryJSON) convertForgery(owners *ownerResolver) (*record.Forgery, error) {
	if f == nil {
		return nil, nil
	}
	vote := &record.CountedVote{DelegatedVote: *f.Vote.convertVote(owners, f.RequestDigest), Output: f.Vote.Output}
	vote.Commitment = f.Vote.Commitment
	jobID, err := owners.manifest.ParseJobID(f.Outcome.JobID)
	outcome := &record.Outcome{JobID: jobID, RequestDigest: f.RequestDigest, Status: record.StatusCertified, Output: f.Outcome.Output, Committee: f.Outcome.Committee}
	outcome.Votes = convertList(f.Outcome.Votes, func(reference voteReferenceJSON) record.VoteReference {
		return record.VoteReference{Worker: record.WorkerID{Owner: owners.resolveName(reference.Owner), Index: reference.Worker}, Height: reference.Height}
	})
	return &record.Forgery{
		Vote:    record.Proven[*record.CountedVote]{Record: vote, Inclusion: f.Vote.convertInclusion(owners)},
		Outcome: record.Proven[*record.Outcome]{Record: outcome, Inclusion: f.Outcome.convertInclusion(owners)},
	}, err
}
