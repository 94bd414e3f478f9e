package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyTheStartOfAConnectionIsReplayed(t *testing.T) {
	for name, test := range map[string]struct {
		lastPacketID  uint16
		packetIDs     []uint16
		replayedCount int
	}{
		"new messages":            {7, []uint16{8, 9, 7}, 0},
		"new after the last ID":   {65535, []uint16{1, 2}, 0},
		"an older queue":          {7, []uint16{4, 6, 7, 8, 7}, 3},
		"across the last ID":      {1, []uint16{65534, 65535, 1, 2}, 3},
		"the lowest ID each time": {1, []uint16{1, 1, 1}, 1},
	} {
		detector := newReplayDetector(test.lastPacketID)
		for index, packetID := range test.packetIDs {
			require.Equal(t, index < test.replayedCount, detector.observeMessage(packetID), "%s, message %d", name, index)
			detector.observeSubscription()
		}
	}
	detector := newReplayDetector(7)
	detector.observeSubscription()
	require.False(t, detector.observeMessage(7), "the queue was empty")
}
