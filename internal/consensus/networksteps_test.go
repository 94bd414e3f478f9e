package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/record"
)

// runUntilLinked returns the first block of owner that links parent, before any peer has received it.
func (n *testNetwork) runUntilLinked(owner record.Owner, parent *Block) *Block {
	for deadline := n.now + time.Second; !slices.Contains(n.seats[owner].newestBlock.Header.Parents, parent.Reference); n.runFor(networkStep) {
		require.Less(n.t, n.now, deadline, "seat %d did not link %s", owner, formatName(parent.Reference))
	}
	return n.seats[owner].newestBlock
}

// stopSeats stops and disconnects owners.
func (n *testNetwork) stopSeats(owners seatSet) {
	for owner := range owners.all() {
		n.stopped.add(owner)
		n.setConnected(owner, false)
	}
}

// requireProgressAcrossRestart requires progress in two subtests, before and after a restart of owners.
func (n *testNetwork) requireProgressAcrossRestart(t *testing.T, owners seatSet, timeout time.Duration) {
	t.Run("running", func(t *testing.T) {
		n.t = t
		n.requireProgress(timeout)
	})
	t.Run("restarted", func(t *testing.T) {
		n.t = t
		n.restartSeats(owners)
		n.requireProgress(timeout)
	})
}
