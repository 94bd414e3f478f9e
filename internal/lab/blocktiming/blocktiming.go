// Package blocktiming finds how late a faulty seat can send its blocks to each peer. The lab and the simulator
// both attack with it.
package blocktiming

import (
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/record"
)

const (
	// A delay grows by one part in stepDivisor of the leader timeout, up to maxTimeouts of them.
	stepDivisor = 8
	maxTimeouts = 16
)

// Delays holds the delay of Author's blocks for each peer. It grows while that peer still links them in
// time, and otherwise shrinks. So it follows whatever timeout the peer applies, and crosses it at different
// rounds for different peers, which leaves leaders undecided. It is not safe for concurrent use.
type Delays struct {
	Author record.Owner
	delays [record.OwnerCount]time.Duration
}

// ObserveHeader takes a peer's newest header, and Author's own leader timeout as the scale.
func (d *Delays) ObserveHeader(header *record.BlockHeader, leaderTimeout time.Duration) {
	delay := &d.delays[header.Author]
	if slices.ContainsFunc(header.Parents, func(parent record.BlockReference) bool {
		return parent.Author == d.Author && parent.Round+1 == header.Round
	}) {
		*delay = min(*delay+leaderTimeout/stepDivisor, maxTimeouts*leaderTimeout)
	} else {
		*delay -= *delay / 4
	}
}

// GetDelay returns the delay of the next block for peer.
func (d *Delays) GetDelay(peer record.Owner) time.Duration { return d.delays[peer] }
