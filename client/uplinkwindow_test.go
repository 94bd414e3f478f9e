package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Two of seven workers accept their inputs and then stall, while a gateway starts 1,000 jobs a second.
func TestOvertakenLoadsFreeTheirRoom(t *testing.T) {
	const inputBytes, transferTime = 800_000, 5 * time.Millisecond
	s := newShard(new(Client))
	w := &s.windows[0].uplink
	var moving []*inputLoad
	for index := range 10_000 {
		s.now += time.Millisecond
		for len(moving) > 0 && s.now-moving[0].chargedAt >= transferTime {
			w.updateLoad(moving[0], loadState{confirmedBytes: inputBytes}, inputBytes)
			moving = moving[1:]
		}
		if w.deadline.at <= s.now {
			s.cancelDeadline(&w.deadline)
		}
		load := &inputLoad{inputBytes: inputBytes, loadState: loadState{streaming: true}, device: new(Device)}
		if !w.hasRoomFor(load) {
			require.LessOrEqual(t, s.now, transferTime, "only the first upload may hold a request back")
			continue
		}
		if w.recordAck(load); index%7 < 5 {
			moving = append(moving, load)
		}
	}
}
