package earlyproof

import (
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// retainedHeights is by how many heights the fifth message for a checkpoint may trail the first.
const retainedHeights = 16

// Assembler joins the messages that one relay gets. It verifies a signature only once a quorum claims its checkpoint, and
// at most once, so a seat can make it verify no more than one for each height of the log.
type Assembler struct {
	manifest *manifest.Manifest
	// received is indexed by height modulo retainedHeights, and then by seat.
	received    [retainedHeights][record.OwnerCount]receivedMessage
	lastHeights [record.OwnerCount]uint64
}

type receivedMessage struct {
	// message is nil if its signature was invalid.
	message    *Message
	isVerified bool
}

// NewAssembler returns an Assembler that takes each epoch's keys from m.
func NewAssembler(m *manifest.Manifest) *Assembler { return &Assembler{manifest: m} }

// ResetSeat precedes the messages of a new connection to seat, whose owner may have been replaced.
func (a *Assembler) ResetSeat(seat record.Owner) { a.lastHeights[seat] = 0 }

// AddMessage takes a message of seat. It returns, by sender, the messages whose answers it has given a final checkpoint.
// Their Merkle paths and votes are not verified.
func (a *Assembler) AddMessage(seat record.Owner, message *Message) (completed [record.OwnerCount]*Message) {
	checkpoint := message.Checkpoint
	if checkpoint.Height <= a.lastHeights[seat] {
		return completed
	}
	a.lastHeights[seat] = checkpoint.Height
	received := &a.received[checkpoint.Height%retainedHeights]
	received[seat] = receivedMessage{message: message}
	var senders []record.Owner
	hasAnswers := false
	for sender := range record.Owner(record.OwnerCount) {
		if held := received[sender].message; held != nil && held.Checkpoint == checkpoint {
			senders, hasAnswers = append(senders, sender), hasAnswers || len(held.Answers) > 0
		}
	}
	if !hasAnswers || len(senders) < record.Quorum {
		return completed
	}
	final := a.verifyQuorum(checkpoint, senders, received)
	for _, sender := range senders {
		if held := received[sender].message; final != nil && held != nil && len(held.Answers) > 0 {
			for index := range held.Answers {
				getInclusion(&held.Answers[index]).Checkpoint = final
			}
			completed[sender], received[sender].message = held, &Message{Checkpoint: checkpoint, Signature: held.Signature}
		}
	}
	return completed
}

// verifyQuorum returns nil unless record.Quorum of the senders' signatures are valid.
func (a *Assembler) verifyQuorum(checkpoint record.Checkpoint, senders []record.Owner, received *[record.OwnerCount]receivedMessage) *record.SignedCheckpoint {
	epoch := a.manifest.FindEpoch(checkpoint.Epoch)
	if epoch == nil {
		return nil
	}
	final := &record.SignedCheckpoint{Checkpoint: checkpoint}
	for _, sender := range senders {
		held := &received[sender]
		if held.isVerified = held.isVerified || epoch.VerifySeatSignature(sender, &checkpoint, held.message.Signature); !held.isVerified {
			held.message = nil
			continue
		}
		final.Signatures = append(final.Signatures, record.SeatSignature{Seat: sender, Signature: held.message.Signature})
		if len(final.Signatures) == record.Quorum {
			return final
		}
	}
	return nil
}
