package client

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/internal/epochs"
	"github.com/kaldmark-port/tallyport/internal/gen/devicev1"
	"github.com/kaldmark-port/tallyport/internal/gen/devicev1/devicev1connect"
	"github.com/kaldmark-port/tallyport/record"
)

// statedHead is one seat's answer about a device's head.
type statedHead struct {
	head head
	// checkpoint is that of the proof, or nil.
	checkpoint *record.Checkpoint
	// prunedThrough is zero, or a monotonic time after which the seat has pruned no request.
	prunedThrough time.Time
	// logClockMs is 0 for a seat of 392890d.
	logClockMs uint64
}

// fetchHead returns a head that no request acked before the call is above. With an error, it returns the
// highest head that it knows to be in the log.
func (c *Client) fetchHead(ctx context.Context, identity Identity, device record.DeviceID) (head, []statedHead, error) {
	return c.pollHead(ctx, identity, device, record.Quorum)
}

// pollHead returns the highest head that is proven, or that record.VoteQuorum seats state identically,
// which covers a head whose proof was archived. At least minSeatCount seats must state no higher one.
// It also returns the seats' answers.
func (c *Client) pollHead(ctx context.Context, identity Identity, device record.DeviceID, minSeatCount int) (head, []statedHead, error) {
	question := c.newHeadPoll(identity, device)
	var newest head
	var seatCount int
	replies, err := question.run(ctx, c, func(replies []reply[statedHead]) time.Duration {
		switch seatCount = c.raiseToStatedHeads(&newest, listValues(replies)); {
		case seatCount >= record.Quorum:
			return quorumGrace
		case seatCount >= minSeatCount:
			return minorityGrace
		}
		return question.assessErrors(replies, false)
	})
	if err == nil && seatCount < minSeatCount {
		err = question.explainReplies(ctx, replies)
	}
	return newest, listValues(replies), err
}

// findLogClockMs returns a log clock that an honest seat among heads has reached, or 0.
func findLogClockMs(heads []statedHead) uint64 {
	if len(heads) < record.VoteQuorum {
		return 0
	}
	sorted := slices.SortedFunc(slices.Values(heads), func(first, second statedHead) int { return cmp.Compare(second.logClockMs, first.logClockMs) })
	return sorted[record.VoteQuorum-1].logClockMs
}

// mayHavePrunedSince is false if an honest seat among heads has pruned only requests from before since, and the others may be liars.
func mayHavePrunedSince(heads []statedHead, since time.Time) bool {
	earlierCount, laterCount := 0, 0
	for _, stated := range heads {
		if stated.prunedThrough.IsZero() {
			continue
		} else if stated.prunedThrough.Sub(since) >= time.Millisecond {
			laterCount++
		} else {
			earlierCount++
		}
	}
	return earlierCount < record.VoteQuorum || laterCount >= record.VoteQuorum
}

// raiseToStatedHeads raises newest to each of heads that is in the log, and counts those not above the result.
func (c *Client) raiseToStatedHeads(newest *head, heads []statedHead) (seatCount int) {
	counts := map[head]int{}
	for _, stated := range heads {
		if counts[stated.head]++; stated.checkpoint != nil && !epochs.IsForgeable(c.manifest, stated.checkpoint) || counts[stated.head] >= record.VoteQuorum {
			newest.raiseTo(stated.head)
		}
	}
	for _, stated := range heads {
		if stated.head.sequence <= newest.sequence {
			seatCount++
		}
	}
	return seatCount
}

func (c *Client) newHeadPoll(identity Identity, device record.DeviceID) *poll[statedHead] {
	request := &devicev1.GetDeviceHeadRequest{Device: c.GetManifest().Owners[device.Owner].Name + "/" + device.Name}
	question := &poll[statedHead]{seats: c.listSeats(device.Owner), identity: &identity}
	question.ask = func(ctx context.Context, seat devicev1connect.DeviceServiceClient, _ bool) (stated statedHead, err error) {
		response, err := seat.GetDeviceHead(ctx, request)
		if err != nil {
			return stated, err
		}
		if stated.logClockMs = response.GetLogClockMs(); response.GetMinPrunedAgeMs() != 0 {
			stated.prunedThrough = time.Now().Add(-time.Duration(min(response.GetMinPrunedAgeMs(), uint64(unknownAge.Milliseconds()))) * time.Millisecond)
		}
		if response.GetJob() == nil {
			stated.head.sequence = response.GetSequence()
			return stated, stated.head.digest.UnmarshalText([]byte(response.GetRequestDigest()))
		}
		state, err := c.verifyJobProof(response.GetJob().GetProof(), func(logged *record.Request) bool { return logged.JobID.Device == device })
		if err != nil {
			return stated, err
		}
		logged := &state.Ack.Record.Request
		stated.head, stated.checkpoint = head{logged.JobID.Sequence, c.manifest.ID().Hash(logged)}, &state.Ack.Checkpoint.Checkpoint
		return stated, nil
	}
	return question
}
