package sender

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/record"
)

// Each relay takes the input and refuses it before it finds that it is cut off, and forgets that before the device returns.
func TestDeviceTurnsToTheSeatsFromRelaysThatAreCutOff(t *testing.T) {
	for _, relayCount := range []int{1, 2, 32} {
		s, d, j, now := New(1), new(Device), new(Job), time.Second
		var relays []record.Endpoint
		for index := range relayCount {
			relays = append(relays, record.Endpoint{Address: fmt.Sprint(index)})
		}
		s.RestoreRelays(relays, 0)
		s.Submit(now, d, j)
		for range maxFailedRelays {
			s.HandlePong(now, j.link)
			s.HandleProgress(now, j, 0)
			s.HandleRefusal(now, j, 0)
			now += unackedProgressTimeout / 60
			s.HandleDeadlines(now)
			if s.HandleUnavailable(now, j); s.askedAt != 0 {
				s.HandleDiscovery(now, relays, true)
			}
		}
		require.Contains(t, s.effects, Effect(UseSeats{d}), "%d relays", relayCount)
	}
}

func TestBusyDeviceRefreshesItsListWithoutWaiting(t *testing.T) {
	s, d, relays := New(1), new(Device), []record.Endpoint{{Address: "revoked"}, {Address: "listed"}}
	s.RestoreRelays(relays, 0)
	first, second := new(Job), new(Job)
	s.Submit(listRefreshAge, d, first)
	require.Equal(t, relays[0], first.link.Relay)
	require.Contains(t, s.effects, Effect(Discover{}))
	s.HandleDiscovery(listRefreshAge, relays[1:], true)
	s.SetRelays(first.link, relays[:1])
	s.Submit(listRefreshAge, d, second)
	require.Equal(t, relays[1], second.link.Relay)
	require.Equal(t, relays[0], first.link.Relay, "a relay that drains finishes its jobs")
}

// The seats omit a relay for a moment if it is too busy to report to its seat.
func TestBypassEndsAtARelayWhoseLinkHasStayedOpen(t *testing.T) {
	s, d, j, relays := New(1), new(Device), new(Job), []record.Endpoint{{Address: "a"}}
	s.RestoreRelays(relays, 0)
	s.Submit(1, d, j)
	link := j.link
	s.HandlePong(2, link)
	s.ReviewAck(3, j, new(record.Assignment))
	s.Finish(3, j)
	s.HandleDiscovery(4, nil, true)
	require.False(t, s.CheckRelays(2*minBypassDuration))
	s.HandleDiscovery(2*minBypassDuration, relays, true)
	s.HandlePong(2*minBypassDuration, link)
	require.True(t, s.CheckRelays(2*minBypassDuration))
}
