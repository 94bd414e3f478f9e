package certificate_test

import (
	"crypto/sha256"
	"math/big"
	"slices"

	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

var (
	consortium      = testconsortium.New(testconsortium.SetFirstRulesVersion)
	otherConsortium = testconsortium.New(testconsortium.SetFirstRulesVersion, func(d *manifest.Definition) { d.Name = "other" })

	sampleInput  = []byte("time,temperature\n2027-01-01T00:00:00Z,4.5\n")
	sampleOutput = []byte(`{"readings":1,"unit":"°C"}`)
)

func newRequest(sequence uint64) record.Request {
	return record.Request{
		JobID:          record.JobID{Device: record.DeviceID{Owner: 2, Name: "reefer-17"}, Sequence: sequence},
		PreviousDigest: sha256.Sum256([]byte("previous request")),
		Kernel:         "cold-chain", KernelVersion: 1, CostMs: 200, Parameters: "min_c=2&max_c=8",
		InputDigest: sha256.Sum256(sampleInput), InputBytes: uint32(len(sampleInput)),
		CaptureTimeMs: 1_798_761_600_000, Reference: `MSKU1234565 <Bjørnøya> "7"`,
	}
}

// signVote puts the vote of owner at the end of a batch of owner + 1 votes, so that paths differ in shape.
func signVote(signer *testconsortium.Consortium, owner record.Owner, request record.Request, output []byte) record.SignedVote {
	worker := record.WorkerID{Owner: owner, Index: 10 + uint16(owner)}
	var votes []record.Vote
	for index := range byte(owner) {
		votes = append(votes, record.Vote{RequestDigest: record.Digest{index}, Worker: worker, Output: []byte("{}")})
	}
	votes = append(votes, record.Vote{RequestDigest: signer.Manifest.ID().Hash(&request), Worker: worker, Output: output})
	return signer.NewVoteBatch(owner, votes...).ProveVote(signer.Manifest.ID(), int(owner))
}

func signVotes(signer *testconsortium.Consortium, request record.Request, owners ...record.Owner) (votes []record.SignedVote) {
	for _, owner := range owners {
		votes = append(votes, signVote(signer, owner, request, sampleOutput))
	}
	return votes
}

// certify returns a certificate whose outcome five seats signed, whatever votes it rests on.
func certify(signer *testconsortium.Consortium, request record.Request, status record.Status, votes []record.SignedVote) *record.Certificate {
	id := signer.Manifest.ID()
	outcome := &record.Outcome{JobID: request.JobID, RequestDigest: id.Hash(&request), Status: status}
	if status == record.StatusCertified {
		outcome.Output = sampleOutput
	}
	for _, vote := range votes {
		outcome.Votes = append(outcome.Votes, record.VoteReference{Worker: vote.Vote.Worker, Height: 2})
	}
	filler := &record.Enrollment{Principal: record.Principal{Role: record.RoleReader, Name: "analyst"}}
	entry := signer.NewEntry(signer.NewEntry(newEntryAt(signer.Manifest.GetBaseHeight())), filler, filler, outcome, &record.Assignment{Request: request}, filler)
	return &record.Certificate{Request: request, Votes: votes, Outcome: record.Proven[*record.Outcome]{Record: outcome, Inclusion: entry.ProveRecord(id, 2)}}
}

func certifyVotes(votes []record.SignedVote) *record.Certificate {
	return certify(consortium, newRequest(42), record.StatusCertified, votes)
}

func newValidCertificate() *record.Certificate {
	return certifyVotes(signVotes(consortium, newRequest(42), 0, 2, 5))
}

func alterCertificate(alter func(*record.Certificate)) *record.Certificate {
	altered := newValidCertificate()
	alter(altered)
	return altered
}

// addGroupOrder adds the order of the base point to the S of signature, which keeps its equation true.
func addGroupOrder(signature *record.Signature) {
	order, _ := new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)
	response := signature[32:]
	slices.Reverse(response)
	order.Add(order, new(big.Int).SetBytes(response)).FillBytes(response)
	slices.Reverse(response)
}

// listInvalidCertificates maps a name to a certificate and the error that it must give.
func listInvalidCertificates() map[string]invalidCertificate {
	request, id := newRequest(42), consortium.Manifest.ID()
	return map[string]invalidCertificate{
		"two-votes":             {certifyVotes(signVotes(consortium, request, 0, 2)), "found 2 votes"},
		"three-votes-2-owners":  {certifyVotes(signVotes(consortium, request, 0, 2, 2)), "distinct owners"},
		"votes-of-another-job":  {certifyVotes(signVotes(consortium, newRequest(43), 0, 2, 5)), "another request"},
		"vote-of-another-value": {certifyVotes(append(signVotes(consortium, request, 0, 2), signVote(consortium, 5, request, []byte("{}")))), "another output"},
		"failure-with-votes":    {certify(consortium, request, record.StatusNoAgreement, signVotes(consortium, request, 0, 2, 5)), "no output and no votes"},
		"votes-not-in-outcome": {alterCertificate(func(c *record.Certificate) {
			c.Votes = signVotes(consortium, request, 0, 2, 6)
		}), "not from the worker that the outcome names"},
		"four-seat-signatures": {alterCertificate(func(c *record.Certificate) {
			c.Outcome.Checkpoint.Signatures = c.Outcome.Checkpoint.Signatures[:4]
		}), "4 signatures"},
		"repeated-seat-signature": {alterCertificate(func(c *record.Certificate) {
			c.Outcome.Checkpoint.Signatures[4] = c.Outcome.Checkpoint.Signatures[3]
		}), "distinct seats"},
		"checkpoint-of-epoch-1": {alterCertificate(func(c *record.Certificate) {
			c.Outcome.Checkpoint.Checkpoint.Epoch = 1
			*c.Outcome.Checkpoint = consortium.SignCheckpoint(c.Outcome.Checkpoint.Checkpoint)
		}), "epoch is 1"},
		"path-too-long": {alterCertificate(func(c *record.Certificate) {
			c.Outcome.Path = append(c.Outcome.Path, record.Digest{})
		}), "not at index"},
		"cofactored-vote-signature": {alterCertificate(func(c *record.Certificate) {
			c.Votes[0].Batch.Signature = testconsortium.SignWithTorsion(consortium.SigningKeys[0], id.AppendLayout(nil, &c.Votes[0].Batch.Header))
		}), "signature of owner0 is invalid"},
		"small-order-r": {alterCertificate(func(c *record.Certificate) {
			c.Votes[0].Batch.Signature = testconsortium.SignWithIdentity(consortium.SigningKeys[0], id.AppendLayout(nil, &c.Votes[0].Batch.Header))
		}), "signature of owner0 is invalid"},
		"non-canonical-s": {alterCertificate(func(c *record.Certificate) {
			addGroupOrder(&c.Outcome.Checkpoint.Signatures[1].Signature)
		}), "signature of owner1 is invalid"},
	}
}

type invalidCertificate struct {
	certificate   *record.Certificate
	expectedError string
}

func signBlockHeader(author record.Owner, round, clockMs uint64) record.SignedBlockHeader {
	header := record.BlockHeader{
		Round: round, Author: author, ClockMs: clockMs, WallTimeMs: 1_798_761_600_000,
		Parents:       []record.BlockReference{{Round: round - 1, Author: 4, Digest: record.Digest{1}}},
		PayloadDigest: consortium.Manifest.ID().HashBody(record.TagBlockPayload, nil),
	}
	return record.SignedBlockHeader{Header: header, Signature: consortium.Manifest.ID().Sign(consortium.SigningKeys[author], &header)}
}

func signCheckpointAlone(seat record.Owner, height, clockMs uint64) record.SignedCheckpoint {
	signed := consortium.SignCheckpoint(record.Checkpoint{Height: height, ClockMs: clockMs})
	signed.Signatures = signed.Signatures[seat : seat+1]
	return signed
}

// listValidEvidence returns one piece of evidence of each kind, against owner 3.
func listValidEvidence() []*record.Evidence {
	request := newRequest(42)
	forged := signVote(consortium, 3, request, []byte{0xff, 0})
	return []*record.Evidence{
		{Kind: record.EvidenceForgedVote, Accused: 3, Votes: append([]record.SignedVote{forged}, signVotes(consortium, request, 0, 2, 5)...)},
		{Kind: record.EvidenceConflictingVotes, Accused: 3, Votes: append(signVotes(consortium, request, 3), forged)},
		{Kind: record.EvidenceConflictingBlocks, Accused: 3, Blocks: []record.SignedBlockHeader{signBlockHeader(3, 9, 1), signBlockHeader(3, 9, 2)}},
		{Kind: record.EvidenceConflictingCheckpoints, Accused: 3, Checkpoints: []record.SignedCheckpoint{signCheckpointAlone(3, 9, 1), signCheckpointAlone(3, 9, 2)}},
	}
}

// listInvalidEvidence returns accusations that are built from what an honest owner 3 may have signed.
func listInvalidEvidence() map[string]*record.Evidence {
	request := newRequest(42)
	honest, forged := signVotes(consortium, request, 3), []byte("{}")
	framing := func(owners ...record.Owner) []record.SignedVote {
		votes := slices.Clone(honest)
		for _, owner := range owners {
			votes = append(votes, signVote(consortium, owner, request, forged))
		}
		return votes
	}
	return map[string]*record.Evidence{
		"evidence-matching-vote":      {Kind: record.EvidenceForgedVote, Accused: 3, Votes: signVotes(consortium, request, 3, 0, 2, 5)},
		"evidence-of-two-liars":       {Kind: record.EvidenceForgedVote, Accused: 3, Votes: framing(5, 6, 6)},
		"evidence-vote-of-accuser":    {Kind: record.EvidenceConflictingVotes, Accused: 3, Votes: framing(6)},
		"evidence-votes-for-two-jobs": {Kind: record.EvidenceConflictingVotes, Accused: 3, Votes: append(slices.Clone(honest), signVote(consortium, 3, newRequest(43), forged))},
		"evidence-same-block":         {Kind: record.EvidenceConflictingBlocks, Accused: 3, Blocks: []record.SignedBlockHeader{signBlockHeader(3, 9, 1), signBlockHeader(3, 9, 1)}},
		"evidence-blocks-of-2-rounds": {Kind: record.EvidenceConflictingBlocks, Accused: 3, Blocks: []record.SignedBlockHeader{signBlockHeader(3, 9, 1), signBlockHeader(3, 10, 1)}},
		"evidence-block-of-accuser":   {Kind: record.EvidenceConflictingBlocks, Accused: 3, Blocks: []record.SignedBlockHeader{signBlockHeader(3, 9, 1), signBlockHeader(6, 9, 1)}},
		"evidence-two-heights":        {Kind: record.EvidenceConflictingCheckpoints, Accused: 3, Checkpoints: []record.SignedCheckpoint{signCheckpointAlone(3, 9, 1), signCheckpointAlone(3, 10, 1)}},
		"evidence-other-checkpoint":   {Kind: record.EvidenceConflictingCheckpoints, Accused: 3, Checkpoints: []record.SignedCheckpoint{signCheckpointAlone(3, 9, 1), signCheckpointAlone(4, 9, 2)}},
	}
}
