package epochs

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/kaldmark-port/tallyport/record"
)

// UpdateTimeout bounds an UpdateEpochs that finds no later epoch.
const UpdateTimeout = pollTimeout

// minOutageDuration is how long a seat must lack contact with its peers before its polls use outageGrace. It exceeds
// the rounds of five slow seats, whose lease may expire again and again.
const minOutageDuration = 5 * time.Second

// peerContact is shared by the copies of a seat's Client.
type peerContact struct {
	// mutex guards lastTime, which is zero after a start.
	mutex    sync.Mutex
	lastTime time.Time
}

// ForSeat returns a client for the process that holds ownSeat. Its polls need no answer from that seat, and wait for
// silent ones until an honest peer has answered.
func (c Client) ForSeat(ownSeat record.Owner) Client {
	c.ownSeats, c.contact = []record.Owner{ownSeat}, new(peerContact)
	return c
}

// RecordContact notes that a seat had evidence of the newest epoch at contactTime.
func (c Client) RecordContact(contactTime time.Time) {
	if c.contact == nil {
		return
	}
	c.contact.mutex.Lock()
	defer c.contact.mutex.Unlock()
	if contactTime.After(c.contact.lastTime) {
		c.contact.lastTime = contactTime
	}
}

// hasOutage reports whether a seat has had no contact since its start, or for minOutageDuration.
func (c Client) hasOutage() bool {
	if c.contact == nil {
		return false
	}
	c.contact.mutex.Lock()
	defer c.contact.mutex.Unlock()
	return time.Since(c.contact.lastTime) >= minOutageDuration
}

// UpdateEpochs is PollSeats that reports whether record.Quorum seats have answered, and fails if the newest known
// epoch's successor is disputed.
func (c Client) UpdateEpochs(ctx context.Context) (hasQuorum bool, err error) {
	last := c.pollUntilLatest(ctx, quorumGrace)
	if len(last.listCandidates(last.known)) > 0 {
		return false, fmt.Errorf("the seats have contradicting proofs of epoch %d", last.known.Epoch+1)
	}
	return last.countAnswers() >= record.Quorum, ctx.Err()
}
