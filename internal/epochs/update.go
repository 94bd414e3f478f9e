package epochs

import (
	"context"
	"fmt"

	"github.com/kaldmark-port/tallyport/record"
)

// UpdateTimeout bounds an UpdateEpochs that finds no later epoch.
const UpdateTimeout = pollTimeout

// UpdateEpochs is PollSeats for a process that holds ownSeat, and so needs no answer from it. It reports whether
// record.Quorum seats have answered, and fails if the newest known epoch's successor is disputed.
func (c Client) UpdateEpochs(ctx context.Context, ownSeat record.Owner) (hasQuorum bool, err error) {
	c.ownSeats = []record.Owner{ownSeat}
	last := c.pollUntilLatest(ctx, quorumGrace)
	if len(last.listCandidates(last.known)) > 0 {
		return false, fmt.Errorf("the seats have contradicting proofs of epoch %d", last.known.Epoch+1)
	}
	return last.countAnswers() >= record.Quorum, ctx.Err()
}
