// Package earlyproof saves a relay that is distant from its carrier one message delay for each proof.
//
// Normally the seats send their checkpoint signatures to each other, and the carrier then sends the final proof. Here each
// seat also sends its signature to the relay, the carrier adds the proofs, and the relay joins them. The carrier's usual
// answers still follow, so a lost or false message costs only that gain (journal/second-pass.md).
//
// A seat sends a relay only what it has sent to the other seats, two of which may publish it anyway. So this changes no
// condition under which a proof exists. All types are state machines without I/O, and not safe for concurrent use.
package earlyproof

import (
	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/record"
)

// MaxMessageBytes limits the encoding of a Message.
const MaxMessageBytes = 256 << 10

// Message is what a seat tells one relay about one checkpoint.
type Message struct {
	Checkpoint record.Checkpoint
	// Signature is the sender's, over Checkpoint.
	Signature record.Signature
	// Answers are the acks and outcomes of the relay's jobs that the sender has proposed. They have neither tags nor
	// checkpoints. RequestDigests has one element for each.
	Answers        deviceprotocol.AnswerBatch
	RequestDigests []record.Digest
}

// Code lists the fields.
func (m *Message) Code(c *codec.Codec) {
	m.Checkpoint.Code(c)
	m.Signature.Code(c)
	m.Answers.Code(c)
	codec.List(c, "request digests", &m.RequestDigests, deviceprotocol.MaxBatchAnswers, (*record.Digest).Code)
	if len(m.RequestDigests) != len(m.Answers) {
		c.Failf("early proofs have %d request digests for %d answers", len(m.RequestDigests), len(m.Answers))
	}
	for index := range m.Answers {
		if kind := m.Answers[index].Kind; kind != deviceprotocol.AnswerAck && kind != deviceprotocol.AnswerOutcome {
			c.Failf("early proof has answer kind %d, expected an ack or an outcome", kind)
		}
	}
}

func getInclusion(answer *deviceprotocol.Answer) *record.Inclusion {
	if answer.Kind == deviceprotocol.AnswerAck {
		return &answer.Ack.Inclusion
	}
	return &answer.Certificate.Outcome.Inclusion
}
