package epochs

import (
	"context"
	"fmt"

	"github.com/kaldmark-port/tallyport/record"
)

// UpdateTimeout bounds an UpdateEpochs that finds no later epoch.
const UpdateTimeout = pollTimeout

// ForSeat returns a client for the process that holds ownSeat. Its polls need no answer from that seat, and wait for
// silent ones until an honest peer has answered.
func (c Client) ForSeat(ownSeat record.Owner) Client {
	c.ownSeats = []record.Owner{ownSeat}
	return c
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
