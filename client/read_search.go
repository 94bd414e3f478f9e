package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/internal/gen/devicev1"
	"github.com/kaldmark-port/tallyport/internal/gen/devicev1/devicev1connect"
	"github.com/kaldmark-port/tallyport/record"
)

// IncompleteError accompanies a list of verified jobs that may lack others.
type IncompleteError struct {
	// ThroughHeight, if not 0, is the highest height at which the list may lack a job: three or more
	// seats have pruned heights, or reached the size limit of a list. If it is 0, too few seats could tell.
	ThroughHeight uint64
}

// Error implements error.
func (e *IncompleteError) Error() string {
	if e.ThroughHeight == 0 {
		return fmt.Sprintf("the list may be incomplete: %v, because fewer than %d seats answered from a current and complete ledger", ErrInconclusive, record.Quorum)
	}
	return fmt.Sprintf("the list may be incomplete: seats have pruned, or did not list, the heights through %d", e.ThroughHeight)
}

// Is reports ErrInconclusive if a later search may be complete.
func (e *IncompleteError) Is(target error) bool {
	return target == ErrInconclusive && e.ThroughHeight == 0
}

// seatList is one seat's answer to a search.
type seatList struct {
	states []*JobState
	// If isCurrent, the seat states that the list has every matching job, with its outcome, that it signed
	// above omittedHeight, or the newest of them up to the search's limit.
	isCurrent     bool
	omittedHeight uint64
}

// FindJobs returns the newest jobs of a reader's owner that have reference, newest first. limit is
// at most 1000, and 0 selects 100. If there are that many, older ones may exist.
//
// Each job is verified. The error is nil only if five seats state that they have no other. If fewer do,
// the jobs come with an *IncompleteError. Other errors are those of GetJob.
func (c *Client) FindJobs(ctx context.Context, identity Identity, reference string, limit int) ([]*JobState, error) {
	if reference == "" || len(reference) > record.MaxReferenceBytes || !utf8.ValidString(reference) {
		return nil, fmt.Errorf("reference %.200q must be 1 to %d bytes of UTF-8", reference, record.MaxReferenceBytes)
	}
	if limit = cmp.Or(limit, deviceprotocol.DefaultFindLimit); limit < 0 || limit > deviceprotocol.MaxFindLimit {
		return nil, fmt.Errorf("limit is %d, expected 1 to %d", limit, deviceprotocol.MaxFindLimit)
	}
	question := c.newSearchPoll(identity, reference, limit)
	replies, err := question.run(ctx, c, func(replies []reply[seatList]) time.Duration {
		lists := listValues(replies)
		if _, err := mergeLists(lists, limit); err == nil {
			return quorumGrace
		} else if !errors.Is(err, ErrInconclusive) {
			return minorityGrace // The other seats may have pruned less.
		}
		return question.assessErrors(replies, len(lists) > 0)
	})
	if err != nil {
		return nil, err
	}
	if lists := listValues(replies); len(lists) > 0 && question.findAgreedError(replies) == nil {
		return mergeLists(lists, limit)
	}
	return nil, question.explainReplies(ctx, replies)
}

func (c *Client) newSearchPoll(identity Identity, reference string, limit int) *poll[seatList] {
	question := &poll[seatList]{seats: c.listSeats(identity.Principal.Owner), identity: &identity, isFinal: func(list seatList) bool { return list.isCurrent }}
	question.screenReplies, question.hasLongResponses = c.screenSearchReplies, true
	isMatch := func(logged *record.Request) bool {
		return logged.Reference == reference && logged.JobID.Device.Owner == identity.Principal.Owner && identity.Grant.CoversRequest(logged)
	}
	question.ask = func(ctx context.Context, seat devicev1connect.DeviceServiceClient, _ bool) (seatList, error) {
		response, err := seat.FindJobs(ctx, &devicev1.FindJobsRequest{Reference: reference, Limit: uint32(limit), AllowIncomplete: true})
		count := min(len(response.GetJobs()), limit)
		list := seatList{make([]*JobState, count), !response.GetIncomplete(), response.GetPrunedHeight()}
		for index := 0; index < count && err == nil; index++ {
			list.states[index], err = c.verifyJobProof(response.GetJobs()[index].GetProof(), isMatch)
		}
		if err == nil && response.GetTruncated() && count < limit {
			if list.isCurrent = list.isCurrent && count > 0; list.isCurrent {
				list.omittedHeight = max(list.omittedHeight, list.states[count-1].getAckHeight())
			}
		}
		return list, err
	}
	return question
}

func (s *JobState) getAckHeight() uint64 { return s.Ack.Checkpoint.Checkpoint.Height }

// mergeLists returns the newest limit jobs of lists, and an *IncompleteError unless a quorum covers them.
func mergeLists(lists []seatList, limit int) ([]*JobState, error) {
	found := map[record.JobID]*JobState{}
	var omittedHeights []uint64
	for _, list := range lists {
		if list.isCurrent {
			omittedHeights = append(omittedHeights, list.omittedHeight)
		}
		for _, state := range list.states {
			if id := state.Ack.Record.Request.JobID; state.isAheadOf(found[id]) {
				found[id] = state
			}
		}
	}
	states := slices.SortedFunc(maps.Values(found), func(first, second *JobState) int {
		return cmp.Or(cmp.Compare(second.getAckHeight(), first.getAckHeight()), cmp.Compare(second.Ack.Index, first.Ack.Index))
	})
	states = states[:min(len(states), limit)]
	isCovered := func(height uint64) bool {
		return len(omittedHeights)-countAtLeast(omittedHeights, height) >= record.Quorum
	}
	for _, state := range states {
		state.MayHaveOutcome = state.Result == nil && !isCovered(state.getAckHeight())
	}
	firstHeight := uint64(1)
	if len(states) == limit {
		firstHeight = states[limit-1].getAckHeight()
	}
	switch {
	case isCovered(firstHeight):
		return states, nil
	case len(omittedHeights) < record.Quorum || countAtLeast(omittedHeights, firstHeight) <= record.MaxFaultyOwners:
		return states, &IncompleteError{}
	}
	slices.Sort(omittedHeights)
	return states, &IncompleteError{ThroughHeight: omittedHeights[record.Quorum-1]}
}

func countAtLeast(heights []uint64, minHeight uint64) (count int) {
	for _, height := range heights {
		if height >= minHeight {
			count++
		}
	}
	return count
}
