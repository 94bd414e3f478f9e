package record

import "github.com/kaldmark-port/tallyport/internal/codec"

// Triple holds the matching votes of a job's first three replicas, with all their signatures. Seats endorse these bytes
// without checking a signature: whoever relies on them does that, so endorsements of a false Triple prove nothing.
type Triple struct {
	Committee     Committee
	RequestDigest Digest
	// AckHeight and AckWallTimeMs are those of the checkpoint with the job's assignment.
	AckHeight, AckWallTimeMs uint64
	Output                   []byte
	// Votes are in the order of their owners.
	Votes [VoteQuorum]DelegatedVote
}

// Tag implements Layout.
func (*Triple) Tag() Tag { return TagTriple }

// Code lists the body.
func (t *Triple) Code(c *codec.Codec) {
	t.Committee.Code(c)
	t.RequestDigest.Code(c)
	c.SafeInteger("ack height", &t.AckHeight)
	c.SafeInteger("ack wall time", &t.AckWallTimeMs)
	c.Bytes("output", &t.Output, MaxOutputBytes)
	for index := range t.Votes {
		vote := &t.Votes[index]
		vote.Worker.Code(c)
		if vote.CodeWithoutSubject(c); c.Decoding() {
			vote.RequestDigest = t.RequestDigest
		}
	}
}

// Endorsement proves that a seat has stored a Triple, and will let the log give its job no other outcome. The Triple is a leaf of Batch.
type Endorsement struct {
	Batch *SignedVoteBatchHeader
	Index uint32
	Path  Path
}

// NewDirectCertificate returns the certificate of request that Quorum endorsements of triple make, in the order of their seats.
// Its votes have no heights, and its checkpoint has only the epoch, height and wall time of the ack.
func NewDirectCertificate(request *Request, triple *Triple, endorsements []Endorsement) *Certificate {
	outcome := &Outcome{JobID: request.JobID, RequestDigest: triple.RequestDigest, Status: StatusCertified, Output: triple.Output, Committee: triple.Committee}
	certificate := &Certificate{Request: *request, Outcome: Proven[*Outcome]{Record: outcome}}
	for index := range triple.Votes {
		outcome.Votes = append(outcome.Votes, VoteReference{Worker: triple.Votes[index].Worker})
		certificate.Votes = append(certificate.Votes, triple.Votes[index].NewSignedVote(triple.Output))
	}
	certificate.SetEndorsements(triple.AckHeight, triple.AckWallTimeMs, endorsements)
	return certificate
}

// SetEndorsements makes c direct. endorsements must not be empty.
func (c *Certificate) SetEndorsements(ackHeight, ackWallTimeMs uint64, endorsements []Endorsement) {
	c.Endorsements = endorsements
	c.Outcome.Inclusion = Inclusion{Checkpoint: &SignedCheckpoint{Checkpoint: Checkpoint{Epoch: endorsements[0].Batch.Header.Epoch, Height: ackHeight, WallTimeMs: ackWallTimeMs}}}
}

// IsDirect reports whether endorsements prove the outcome, instead of a checkpoint.
func (c *Certificate) IsDirect() bool { return len(c.Endorsements) > 0 }

// IsDirect reports whether the outcome is that of a direct certificate. In the log, each vote has a height above 0.
func (o *Outcome) IsDirect() bool { return len(o.Votes) > 0 && o.Votes[0].Height == 0 }

// OmitHeights returns o as a direct certificate would hold it.
func (o *Outcome) OmitHeights() *Outcome {
	direct := *o
	direct.Votes = nil
	for _, vote := range o.Votes {
		direct.Votes = append(direct.Votes, VoteReference{Worker: vote.Worker})
	}
	return &direct
}
