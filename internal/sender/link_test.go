package sender

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/record"
)

func TestDeviceFollowsOneMoveInEachInterval(t *testing.T) {
	s, d, relays := New(1), new(Device), []record.Endpoint{{Address: "a"}, {Address: "b"}}
	s.RestoreRelays(relays)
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
