package deviceprotocol

import (
	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/record"
)

// MaxReasonBytes limits Answer.Reason.
const MaxReasonBytes = 255

// AnswerKind selects the fields of an Answer.
type AnswerKind uint8

// The answer kinds. Those from AnswerRefused on are hints: they prove nothing.
const (
	// AnswerAck has the Ack of the submitted request, without that request.
	AnswerAck AnswerKind = iota + 1
	// AnswerFullAck has an Ack with its request, for a QueryCollect.
	AnswerFullAck
	// AnswerExtension has an Extension, without the job ID and request digest.
	AnswerExtension
	// AnswerOutcome has a Certificate, without the request and without what its votes repeat.
	AnswerOutcome
	// AnswerConflict has the Ack of the other request that used the job ID.
	AnswerConflict
	// AnswerWrongPrevious has the Ack of the device's head, which the request does not continue.
	AnswerWrongPrevious
	// AnswerRefused means "not yet", with RetryAfterMs and Reason.
	AnswerRefused
	// AnswerGap has the Sequence that the seat expects next.
	AnswerGap
	// AnswerUnauthorized has a Reason.
	AnswerUnauthorized
	// AnswerArchived means that the records that would answer the query were pruned.
	AnswerArchived
	// AnswerUnknown means that this seat lacks the records, but another may have them.
	AnswerUnknown
	// AnswerRelay has the Relay that the ack of a QuerySubmitEarly will probably name.
	AnswerRelay
	// AnswerLinksFull is AnswerRefused because the links of the seat's own workers are full, which no other seat can see.
	AnswerLinksFull
)

// IsFinal reports whether an answer of this kind ends its subscription.
func (k AnswerKind) IsFinal() bool { return k >= AnswerOutcome && k != AnswerRelay }

// Answer is one item from a seat.
type Answer struct {
	Kind         AnswerKind
	Tag          uint32
	Ack          *record.Ack
	Extension    *record.Proven[*record.Extension]
	Certificate  *record.Certificate
	Relay        *record.Endpoint
	RetryAfterMs uint32
	Sequence     uint64
	Reason       string
}

// GetHeight returns the checkpoint height of an ack or an outcome, and otherwise 0.
func (a *Answer) GetHeight() uint64 {
	if checkpoint := a.GetCheckpoint(); checkpoint != nil && a.Extension == nil {
		return checkpoint.Height
	}
	return 0
}

// GetCheckpoint returns the checkpoint of the answer's proof, or nil for a hint.
func (a *Answer) GetCheckpoint() *record.Checkpoint {
	switch {
	case a.Ack != nil:
		return &a.Ack.Checkpoint.Checkpoint
	case a.Extension != nil:
		return &a.Extension.Checkpoint.Checkpoint
	case a.Certificate != nil:
		return &a.Certificate.Outcome.Checkpoint.Checkpoint
	}
	return nil
}

// Restore fills in the fields that the encoding omits, from the subscription's request and its
// digest. An answer about any other request then fails verification.
func (a *Answer) Restore(request *record.Request, digest record.Digest) {
	switch a.Kind {
	case AnswerAck:
		a.Ack.Record.Request = *request
	case AnswerExtension:
		a.Extension.Record.JobID, a.Extension.Record.RequestDigest = request.JobID, digest
	case AnswerOutcome:
		outcome := a.Certificate.Outcome.Record
		a.Certificate.Request = *request
		outcome.JobID, outcome.RequestDigest = request.JobID, digest
		for index := range a.Certificate.Votes {
			vote := &a.Certificate.Votes[index]
			if vote.Vote = (record.Vote{RequestDigest: digest, Worker: outcome.Votes[index].Worker, Output: outcome.Output}); vote.Delegated != nil {
				vote.Delegated.RequestDigest, vote.Delegated.Worker = digest, vote.Vote.Worker
			}
		}
	}
}

// AnswerBatch is the body of an ExchangeResponse.
type AnswerBatch []Answer

// Code codes the answers as a list, with each checkpoint and vote batch header only once.
func (b *AnswerBatch) Code(c *codec.Codec) {
	var coder answerCoder
	codec.List(c, "answers", (*[]Answer)(b), MaxBatchAnswers, coder.codeAnswer)
}

// sharedTable holds the values that one batch has coded so far.
type sharedTable[T any] struct {
	values  []*T
	indexes map[*T]uint16
}

// code codes the index of *pointer, followed by its body if the index is the first unused one.
func (t *sharedTable[T]) code(c *codec.Codec, name string, pointer **T, codeValue func(*T, *codec.Codec)) {
	index, found := t.indexes[*pointer]
	if !found {
		index = uint16(len(t.values))
	}
	c.Uint16(&index)
	switch {
	case int(index) > len(t.values):
		c.Failf("%s has index %d, but only %d precede it", name, index, len(t.values))
	case int(index) == len(t.values):
		codec.Pointer(c, name, pointer, codeValue)
		t.values = append(t.values, *pointer)
		if !c.Decoding() {
			if t.indexes == nil {
				t.indexes = make(map[*T]uint16)
			}
			t.indexes[*pointer] = index
		}
	case c.Decoding():
		*pointer = t.values[index]
	}
}

type answerCoder struct {
	checkpoints sharedTable[record.SignedCheckpoint]
	voteBatches sharedTable[record.SignedVoteBatchHeader]
}

func (coder *answerCoder) codeAnswer(a *Answer, c *codec.Codec) {
	codec.Enum(c, "answer kind", &a.Kind, AnswerAck, AnswerLinksFull)
	c.Uint32(&a.Tag)
	switch a.Kind {
	case AnswerAck:
		codec.Pointer(c, "ack", &a.Ack, func(ack *record.Ack, c *codec.Codec) {
			codec.Pointer(c, "assignment", &ack.Record, codePlacement)
			coder.codeInclusion(&ack.Inclusion, c)
		})
	case AnswerFullAck, AnswerConflict, AnswerWrongPrevious:
		codec.Pointer(c, "ack", &a.Ack, func(ack *record.Ack, c *codec.Codec) {
			codec.Pointer(c, "assignment", &ack.Record, (*record.Assignment).Code)
			coder.codeInclusion(&ack.Inclusion, c)
		})
	case AnswerExtension:
		codec.Pointer(c, "extension", &a.Extension, coder.codeExtension)
	case AnswerOutcome:
		codec.Pointer(c, "certificate", &a.Certificate, coder.codeCertificate)
	case AnswerRefused, AnswerLinksFull:
		c.Uint32(&a.RetryAfterMs)
		c.Text("reason", &a.Reason, MaxReasonBytes)
	case AnswerRelay:
		codec.Pointer(c, "relay", &a.Relay, (*record.Endpoint).Code)
	case AnswerGap:
		c.SafeInteger("sequence", &a.Sequence)
	case AnswerUnauthorized:
		c.Text("reason", &a.Reason, MaxReasonBytes)
	}
}

func (coder *answerCoder) codeInclusion(inclusion *record.Inclusion, c *codec.Codec) {
	coder.checkpoints.code(c, "checkpoint", &inclusion.Checkpoint, (*record.SignedCheckpoint).Code)
	c.Uint32(&inclusion.Index)
	inclusion.Path.Code(c)
}

// codePlacement codes the fields of an assignment that follow its request.
func codePlacement(assignment *record.Assignment, c *codec.Codec) {
	assignment.EntrySeat.Code(c)
	c.Bool(&assignment.Repaired)
	codec.Optional(c, "relay", &assignment.Relay, (*record.Endpoint).Code)
	codec.List(c, "replicas", &assignment.Replicas, record.OwnerCount, (*record.Endpoint).Code)
}

func (coder *answerCoder) codeExtension(proven *record.Proven[*record.Extension], c *codec.Codec) {
	codec.Pointer(c, "extension", &proven.Record, func(extension *record.Extension, c *codec.Codec) {
		codec.Enum(c, "extension reason", &extension.Reason, record.ReasonMismatch, record.ReasonAllOwners)
		codec.List(c, "replicas", &extension.Replicas, record.OwnerCount, (*record.Endpoint).Code)
	})
	coder.codeInclusion(&proven.Inclusion, c)
}

func (coder *answerCoder) codeCertificate(certificate *record.Certificate, c *codec.Codec) {
	if codec.Pointer(c, "outcome", &certificate.Outcome.Record, (*record.Outcome).CodeWithoutSubject); c.Err() != nil {
		return
	}
	if certificate.Outcome.Record.IsDirect() {
		coder.codeEndorsements(certificate, c)
	} else {
		coder.codeInclusion(&certificate.Outcome.Inclusion, c)
	}
	codec.List(c, "votes", &certificate.Votes, record.VoteQuorum, func(vote *record.SignedVote, c *codec.Codec) {
		if certificate.Outcome.Record.HasWorkerVotes() {
			codec.Pointer(c, "vote", &vote.Delegated, (*record.DelegatedVote).CodeWithoutSubject)
			return
		}
		coder.voteBatches.code(c, "vote batch", &vote.Batch, (*record.SignedVoteBatchHeader).Code)
		c.Uint32(&vote.Index)
		vote.Path.Code(c)
	})
	if c.Decoding() && len(certificate.Votes) > len(certificate.Outcome.Record.Votes) {
		c.Failf("certificate has %d votes, but its outcome names %d", len(certificate.Votes), len(certificate.Outcome.Record.Votes))
	}
}

func (coder *answerCoder) codeEndorsements(certificate *record.Certificate, c *codec.Codec) {
	var ack record.Checkpoint
	if !c.Decoding() {
		ack = certificate.Outcome.Checkpoint.Checkpoint
	}
	c.SafeInteger("ack height", &ack.Height)
	c.SafeInteger("ack wall time", &ack.WallTimeMs)
	codec.List(c, "endorsements", &certificate.Endorsements, record.Quorum, func(endorsement *record.Endorsement, c *codec.Codec) {
		coder.voteBatches.code(c, "vote batch", &endorsement.Batch, (*record.SignedVoteBatchHeader).Code)
		c.Uint32(&endorsement.Index)
		endorsement.Path.Code(c)
	})
	if !certificate.IsDirect() {
		c.Failf("a certificate without heights has no endorsement")
	} else if c.Decoding() && c.Err() == nil {
		certificate.SetEndorsements(ack.Height, ack.WallTimeMs, certificate.Endorsements)
	}
}
