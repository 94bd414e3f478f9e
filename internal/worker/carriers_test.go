package worker_test

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/internal/worker/workertest"
)

// seatDialCounter fails the dials to the last seat of the manifest, and counts them.
type seatDialCounter struct {
	transport.Network
	dialCount atomic.Int64
}

func (n *seatDialCounter) Dial(ctx context.Context, address string) (net.Conn, error) {
	if owners := consortium.Manifest.Owners; address == owners[len(owners)-1].SeatAddress {
		n.dialCount.Add(1)
		return nil, errors.New("the test has no such seat")
	}
	return n.Network.Dial(ctx, address)
}

// With only the last clock of its own seat, it would take every proof for too old once the log has lost 10 s. And it must
// know of revocations before the next offer.
func TestReplicaWithoutItsSeatDialsTheOthers(t *testing.T) {
	workertest.RunSubtestInFakeTime(t, "offer", func(t *testing.T) {
		var networks [3]seatDialCounter
		fleet := startFleet(t, len(networks), func(index int, m *member) {
			networks[index].Network, m.Options.Network, m.closesCarrier = m.Options.Network, &networks[index], index == 1
		})
		time.Sleep(5 * time.Second)
		// Each worker has asked every seat for its epochs.
		require.EqualValues(t, 1, networks[2].dialCount.Swap(0))
		require.Greater(t, networks[1].dialCount.Swap(0), int64(1), "the replica without its seat must dial before any offer")
		require.EqualValues(t, 1, networks[0].dialCount.Swap(0), "a worker without devices needs only its own seat")
		// submitPaused requires that both replicas accept the offer, and receive input.
		newDevice(t).submitPaused(t, newJob(0, streamedBytes, fleet[0]), fleet[0], fleet[1:]...)
		workertest.WaitUntil(t, "the relay has dialed", func() bool { return networks[0].dialCount.Load() > 0 })
		networks[1].dialCount.Store(0)
		time.Sleep(5 * time.Second)
		require.Positive(t, networks[1].dialCount.Load(), "the replica must keep dialing after the offer")
		require.Zero(t, networks[2].dialCount.Load())
	})
}
