package client

import (
	"errors"
	"slices"

	"github.com/kaldmark-port/tallyport/internal/epochs"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// Retired keys are outside the fault model. Once they and record.MaxFaultyOwners current keys make a quorum of
// an epoch, its checkpoints are forgeable. A read then relies on one only if record.VoteQuorum seats send it.

var errUnconfirmed = errors.New("a seat has a proof under retired keys, which fewer than 3 seats confirm; ask only a seat that you trust")

// listCheckpoints returns the checkpoints on which s rests.
func (s *JobState) listCheckpoints() []*record.Checkpoint {
	checkpoints := []*record.Checkpoint{&s.Ack.Checkpoint.Checkpoint}
	for index := range s.Extensions {
		checkpoints = append(checkpoints, &s.Extensions[index].Checkpoint.Checkpoint)
	}
	if s.Result != nil {
		checkpoints = append(checkpoints, &s.Result.Certificate.Outcome.Checkpoint.Checkpoint)
	}
	return checkpoints
}

// checkpointSenders maps each forgeable checkpoint of a read to the seats that sent it.
type checkpointSenders map[record.Checkpoint]seatSet

func (c checkpointSenders) addState(m *manifest.Manifest, seat record.Owner, state *JobState) {
	for _, checkpoint := range state.listCheckpoints() {
		if epochs.IsForgeable(m, checkpoint) {
			c[*checkpoint] = c[*checkpoint].withSeat(seat)
		}
	}
}

func (c checkpointSenders) isUnconfirmed(state *JobState) bool {
	return slices.ContainsFunc(state.listCheckpoints(), func(checkpoint *record.Checkpoint) bool {
		senders, isListed := c[*checkpoint]
		return isListed && senders.countSeats() < record.VoteQuorum
	})
}

// screenJobReplies returns a copy of replies in which each unconfirmed state is an error.
func (c *Client) screenJobReplies(replies []reply[*JobState]) []reply[*JobState] {
	senders, screened := checkpointSenders{}, slices.Clone(replies)
	for _, current := range replies {
		if current.err == nil {
			senders.addState(c.manifest, current.seat, current.value)
		}
	}
	for index, current := range replies {
		if current.err == nil && senders.isUnconfirmed(current.value) {
			screened[index] = reply[*JobState]{seat: current.seat, err: errUnconfirmed}
		}
	}
	return screened
}

// screenSearchReplies returns a copy of replies without the unconfirmed states. A list that had one denies no job.
func (c *Client) screenSearchReplies(replies []reply[seatList]) []reply[seatList] {
	senders, screened := checkpointSenders{}, slices.Clone(replies)
	for _, current := range replies {
		if current.err == nil {
			for _, state := range current.value.states {
				senders.addState(c.manifest, current.seat, state)
			}
		}
	}
	for index, current := range replies {
		if current.err == nil && slices.ContainsFunc(current.value.states, senders.isUnconfirmed) {
			screened[index].value = seatList{states: slices.DeleteFunc(slices.Clone(current.value.states), senders.isUnconfirmed)}
		}
	}
	return screened
}
