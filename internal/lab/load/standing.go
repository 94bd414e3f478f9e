package load

import (
	"context"
	"time"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/lab/node"
	"github.com/kaldmark-port/tallyport/record"
)

const standingPollInterval = 250 * time.Millisecond

// pollStanding records the standing matrix of seat, from the start of the trace until ctx ends.
func (g *Generator) pollStanding(ctx context.Context, seat record.Owner) {
	for next := g.start; node.SleepUntil(ctx, next); next = time.Now().Add(standingPollInterval) {
		// A fault may stop this seat. The other honest seats have the same matrix.
		if status, err := g.prober.reader.GetSeatStatus(ctx, seat); err == nil {
			g.recordStanding(status)
		}
	}
}

func (g *Generator) recordStanding(status *client.Status) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for workerOwner := range record.OwnerCount {
		rowCount := 0
		for _, deviceOwner := range status.Owners {
			if deviceOwner.Standing[workerOwner].Suspect {
				rowCount++
			}
		}
		g.load.SuspectRows[workerOwner] = max(g.load.SuspectRows[workerOwner], rowCount)
	}
}
