package payload

import (
	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/record"
)

// noncesVersion is that of the release with direct certificates, whose submissions and votes have acceptance nonces.
const noncesVersion = 8

// DecodeStored is Decode for a payload in a WAL, which may have a release's version. It reads those only up to their
// evidence. The votes of versions 1 and 2 have no signature, and their input reports no state.
func DecodeStored(data []byte) (*Payload, error) {
	if len(data) == 0 || data[0] == version {
		return Decode(data)
	}
	decoded := new(Payload)
	decode := decoded.decodeReleased
	if data[0] == noncesVersion {
		decode = decoded.decodeWithNonces
	}
	if _, err := codec.DecodePrefix(data, codec.Func(decode)); err != nil {
		return nil, err
	}
	return decoded, nil
}

// decodeReleased reads version 2, or version 1, whose statuses, declines and input reports lack their last fields.
func (p *Payload) decodeReleased(c *codec.Codec) {
	var layoutVersion uint8
	codec.Enum(c, "payload version", &layoutVersion, 1, 2)
	codeDecline, codeStatus := (*Decline).codeVersion1, (*WorkerStatus).codeVersion1
	if layoutVersion == 2 {
		codeDecline, codeStatus = (*Decline).Code, (*WorkerStatus).codeVersion2
	}
	var batch *record.VoteBatch
	codec.List(c, "enrollments", &p.Enrollments, MaxEnrollments, (*Enrollment).Code)
	codec.List(c, "worker statuses", &p.WorkerStatuses, MaxWorkerStatuses, codeStatus)
	if codec.Optional(c, "votes", &batch, (*record.VoteBatch).Code); batch != nil {
		for _, vote := range batch.Votes {
			p.Votes = append(p.Votes, Vote{Vote: vote})
		}
	}
	codec.List(c, "declines", &p.Declines, MaxDeclines, codeDecline)
	codec.List(c, "input reports", &p.InputReports, MaxInputReports, func(r *InputReport, c *codec.Codec) {
		const lateAtReplica = 3
		var state uint8
		r.RequestDigest.Code(c)
		if c.Uint16(new(uint16)); layoutVersion == 2 { // The expected delay.
			c.Uint8(&state)
		}
		if state == lateAtReplica {
			new(record.Owner).Code(c)
		}
	})
	codec.List(c, "submissions", &p.Submissions, MaxSubmissions, func(s *Submission, c *codec.Codec) {
		s.Code(c)
		c.Uint16(new(uint16)) // The head start.
	})
	codec.List(c, "evidence", &p.Evidence, MaxEvidence, (*record.Evidence).Code)
}

func (p *Payload) decodeWithNonces(c *codec.Codec) {
	c.Uint8(new(uint8))
	codec.List(c, "enrollments", &p.Enrollments, MaxEnrollments, (*Enrollment).Code)
	codec.List(c, "worker statuses", &p.WorkerStatuses, MaxWorkerStatuses, (*WorkerStatus).Code)
	codeVotes(c, &p.Votes, len(record.Nonce{}))
	codec.List(c, "declines", &p.Declines, MaxDeclines, (*Decline).Code)
	codec.List(c, "input reports", &p.InputReports, MaxInputReports, (*InputReport).Code)
	codec.List(c, "submissions", &p.Submissions, MaxSubmissions, (*Submission).decodeWithNonces)
	codec.List(c, "relay batches", &p.RelayBatches, MaxRelayBatches, (*RelayBatch).DecodeWithNonces)
	codec.List(c, "evidence", &p.Evidence, MaxEvidence, (*record.Evidence).Code)
}

func (s *Submission) decodeWithNonces(c *codec.Codec) {
	s.Code(c)
	codec.List(c, "nonces", new([]record.Nonce), record.VoteQuorum, (*record.Nonce).Code)
}

// DecodeWithNonces reads a batch of rules version 50. It drops the nonces, which Signature covers.
func (b *RelayBatch) DecodeWithNonces(c *codec.Codec) {
	b.codeFields(c, (*Submission).decodeWithNonces)
	b.Signature.Code(c)
}
