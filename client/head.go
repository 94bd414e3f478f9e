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
	// prunedThroughMs is the time, by this device's clock, up to which the seat may have pruned requests, or 0.
	prunedThroughMs uint64
	// clockOffset is that of the reply.
	clockOffset time.Duration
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
	for index := range replies {
		replies[index].value.clockOffset = replies[index].clockOffset
	}
	return newest, listValues(replies), err
}

// computeClockOffset returns the median of the offsets in heads, or 0 if there is none.
func computeClockOffset(heads []statedHead) time.Duration {
	if len(heads) == 0 {
		return 0
	}
	sorted := slices.SortedFunc(slices.Values(heads), func(first, second statedHead) int { return cmp.Compare(first.clockOffset, second.clockOffset) })
	return sorted[(len(sorted)-1)/2].clockOffset
}

// correctQueueTime returns a stored queue time by the device's present clock. One in the future shows that the clock was set back.
// It then counts as a time by the seats' clocks or, if it is in their future too, as unknown, for which the result is the Unix epoch.
func correctQueueTime(queuedAtMs uint64, clockOffset time.Duration) time.Time {
	queuedAt := time.UnixMilli(int64(queuedAtMs))
	for _, candidate := range []time.Time{queuedAt, queuedAt.Add(-clockOffset)} {
		if time.Until(candidate) <= logTimeMargin {
			return candidate
		}
	}
	return time.UnixMilli(0)
}

// hasPrunedSince reports whether an honest seat among heads may have pruned a request that was logged after queuedAtMs.
func hasPrunedSince(heads []statedHead, queuedAtMs uint64) bool {
	seatCount, unixMs := 0, uint64(max(correctQueueTime(queuedAtMs, computeClockOffset(heads)).UnixMilli(), 0))
	for _, stated := range heads {
		if stated.prunedThroughMs > unixMs {
			seatCount++
		}
	}
	return seatCount >= record.VoteQuorum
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
		if ageMs, nowMs := response.GetMinPrunedAgeMs(), getUnixMs(); ageMs != 0 {
			stated.prunedThroughMs = nowMs - min(ageMs, nowMs)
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
