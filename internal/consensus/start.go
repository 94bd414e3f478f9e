package consensus

import (
	"fmt"
	"time"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/recovery"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	queryInterval = 50 * time.Millisecond
	// unpacedRounds is how many rounds run at full speed after a query, so that an idle log passes the
	// starting seat's fence at once.
	unpacedRounds = 6
)

// answer is the body of KindRecoveryAnswer.
type answer struct {
	recovery.Answer
	// proof holds a quorum of headers of round ProvenRound-1, if that round is positive.
	proof []record.SignedBlockHeader
	// newestHeader is the highest header of the asking seat that the sender holds, or nil.
	newestHeader *record.SignedBlockHeader
}

func (a *answer) code(c *codec.Codec) {
	codec.Enum(c, "recovery state", &a.State, recovery.StateRecovering, recovery.StateResumed)
	c.SafeInteger("proven round", &a.ProvenRound)
	codec.List(c, "proof", &a.proof, record.Quorum, (*record.SignedBlockHeader).Code)
	codec.Optional(c, "newest header", &a.newestHeader, (*record.SignedBlockHeader).Code)
}

func (a *answer) verify(m *manifest.Manifest) error {
	var authors seatSet
	for index := range a.proof {
		signed := &a.proof[index]
		if signed.Header.Round+1 != a.ProvenRound {
			return fmt.Errorf("proof of round %d holds a header of round %d", a.ProvenRound, signed.Header.Round)
		}
		if err := verifyHeader(m, signed); err != nil {
			return err
		}
		authors.add(signed.Header.Author)
	}
	if a.ProvenRound > 1 && !authors.isQuorum() {
		return fmt.Errorf("proof of round %d has %d authors, expected %d", a.ProvenRound, authors.count(), record.Quorum)
	}
	if a.newestHeader != nil {
		return verifyHeader(m, a.newestHeader)
	}
	return nil
}

func (c *Core) answerQuery(source record.Owner, nonce uint64) {
	result := answer{newestHeader: c.peers[source].newestHeader}
	// The DAG holds the parents of its highest round, unless that is the first above the base round.
	if round := c.dag.getHighestRound(); round <= 1 || round > c.dag.baseRound+1 {
		result.ProvenRound = round
		for author := range c.dag.getAuthors(max(round, 1) - 1).all() {
			if len(result.proof) < record.Quorum {
				result.proof = append(result.proof, c.dag.getFirst(round-1, author).SignedBlockHeader)
			}
		}
	}
	result.State = c.recovery.GetState(result.ProvenRound)
	c.unpacedUntilRound = c.dag.quorumRound + unpacedRounds
	c.sendMessage(newSeatSet(source), &Message{Kind: KindRecoveryAnswer, nonce: nonce, answer: result})
}

func (c *Core) receiveAnswer(source record.Owner, message *Message) {
	c.peers[source].overheadBucket.charge(c.now.Monotonic, record.Quorum*messageCostBytes)
	if message.nonce != c.config.Nonce || c.recovery.IsResumed() {
		return
	}
	if header := message.answer.newestHeader; header != nil {
		c.observeHeader(header)
	}
	c.peers[source].round = max(c.peers[source].round, message.answer.ProvenRound)
	c.recovery.AddAnswer(source, message.answer.Answer)
}

// advanceRecovery resumes the seat if it can, and otherwise repeats the query.
func (c *Core) advanceRecovery() {
	if c.recovery.IsResumed() {
		return
	}
	// Only a round that the seat can link, or that an honest peer has linked, lets it sign the next one.
	now, logRound := c.now.Monotonic, max(c.dag.getUsableRound()+1, c.findHonestRound((*peer).getSignedRound))-1
	quorumRound := min(c.dag.quorumRound, logRound)
	if deadline := c.recovery.Advance(now, quorumRound, logRound); deadline != 0 {
		c.wakeAt(deadline)
	}
	if c.recovery.IsResumed() {
		if c.recovery.GetFenceRound() != 0 {
			c.stats.FenceResumes++
		} else {
			c.stats.DiskResumes++
		}
		// The first block is due at once, and the time until now says nothing about rounds.
		c.unpacedUntilRound = max(quorumRound, c.recovery.GetOwnRound()) + 1
		c.pacer.proposalTime, c.pacer.quorumTime, c.pacer.hasQuorumTime = now-c.config.MinRoundDuration, now, true
		return
	}
	if awaited := c.getAwaitedPeers(); awaited != 0 {
		if now >= c.queryTime {
			c.sendMessage(awaited, &Message{Kind: KindRecoveryQuery, nonce: c.config.Nonce})
			c.queryTime = now + queryInterval
		}
		c.wakeAt(c.queryTime)
	}
}

func (c *Core) getAwaitedPeers() (awaited seatSet) {
	for seat := range (allSeats &^ newSeatSet(c.config.Owner)).all() {
		if c.recovery.IsAwaiting(seat) {
			awaited.add(seat)
		}
	}
	return awaited
}
