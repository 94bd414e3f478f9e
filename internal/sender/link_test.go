package sender

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/record"
)

func TestDeviceFollowsOneMoveInEachInterval(t *testing.T) {
	s, d, relays := New(1), new(Device), []record.Endpoint{{Address: "a"}, {Address: "b"}}
	s.RestoreRelays(relays, 0)
	moveCount := 0
	for now := moveInterval / 5; now <= 2*moveInterval; now += moveInterval / 5 {
		j := new(Job)
		s.Submit(now, d, j)
		before := j.link
		s.HandleMove(now, j, relays[(moveCount+1)%2])
		if d.nextLink != nil {
			s.HandlePong(now, d.nextLink)
		}
		if s.Finish(now, j); d.link != before {
			moveCount++
		}
	}
	require.Equal(t, 2, moveCount)
}

func TestLateRefusalDoesNotUndoAMove(t *testing.T) {
	s, d, j, relays := New(1), new(Device), new(Job), []record.Endpoint{{Address: "a"}, {Address: "b"}}
	s.RestoreRelays(relays, 0)
	s.Submit(1, d, j)
	s.HandlePong(2, j.link)
	s.HandleMove(3, j, relays[1])
	s.HandlePong(4, d.nextLink)
	require.Equal(t, relays[0], j.link.Relay)
	s.HandleRefusal(5, j, 0)
	s.HandleDeadlines(2 * minRetryDelay)
	require.Equal(t, relays[1], j.link.Relay)
}

func TestSlowHandshakeDoesNotDelayTheTestOfASilentRelay(t *testing.T) {
	s, d, first, now := New(1), new(Device), new(Job), time.Second
	s.RestoreRelays([]record.Endpoint{{Address: "a"}, {Address: "b"}}, 0)
	s.Submit(1, d, first)
	s.HandlePong(now, first.link)
	s.Finish(now, first)
	second := new(Job)
	s.Submit(now, d, second)
	s.HandleProgress(now+time.Millisecond, second, 0)
	s.HandleAck(now+time.Millisecond, second)
	for len(s.ListLinks()) == 1 {
		now = s.GetNextDeadline()
		s.HandleDeadlines(now)
	}
	require.Less(t, now-time.Second, 130*time.Millisecond)
}

func TestDeviceLeavesARelayThatNeverConfirmsAWrittenInput(t *testing.T) {
	s, d, j := New(1), new(Device), &Job{InputBytes: 2 * MaxInlineBytes}
	s.RestoreRelays([]record.Endpoint{{Address: "a"}, {Address: "b"}}, 0)
	s.Submit(1, d, j)
	first, now := j.link, time.Duration(2)
	for s.HandleWritten(now, first, j.tag); j.link == first; s.HandleDeadlines(now) {
		s.HandlePong(now, first)
		now = s.GetNextDeadline()
	}
	require.InDelta(t, stallTimeout, now, float64(maxProbeInterval))
}

func TestDeviceStaysAtARelayWhoseBacklogMoves(t *testing.T) {
	for _, isMoving := range []bool{true, false} {
		s, d, j := New(1), new(Device), new(Job)
		s.RestoreRelays([]record.Endpoint{{Address: "a"}, {Address: "b"}}, 0)
		s.Submit(1, d, j)
		first := j.link
		s.HandlePong(2, first)
		s.HandleProgress(3, j, 0)
		for now := minRetryDelay; now < 3*stallTimeout; now += minRetryDelay {
			s.HandleDeadlines(now)
			if s.HandlePong(now, first); isMoving {
				s.HandleBacklog(now, first)
			}
		}
		require.Equal(t, isMoving, j.link == first)
	}
}
