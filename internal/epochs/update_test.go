package epochs_test

import (
	"context"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/epochs"
	"github.com/kaldmark-port/tallyport/internal/precisetimer"
	"github.com/kaldmark-port/tallyport/internal/seat/deviceapi/deviceapitest"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/record"
)

// delayingNetwork delays the first write of each connection by the result of getDelay for its seat.
type delayingNetwork struct {
	transport.Network
	seats    map[string]record.Owner
	getDelay func(record.Owner) time.Duration
}

func (n delayingNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := n.Network.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	closed, markClosed := context.WithCancel(context.Background())
	return &delayedConn{Conn: conn, delay: n.getDelay(n.seats[address]), closed: closed, markClosed: markClosed}, nil
}

type delayedConn struct {
	net.Conn
	delay      time.Duration
	once       sync.Once
	closed     context.Context
	markClosed func()
}

func (c *delayedConn) Write(data []byte) (int, error) {
	c.once.Do(func() { precisetimer.SleepUnlessCanceled(c.closed, c.delay) })
	return c.Conn.Write(data)
}

func (c *delayedConn) Close() error {
	c.markClosed()
	return c.Conn.Close()
}

func newDelayedClient(consortium *deviceapitest.Consortium, getDelay func(record.Owner) time.Duration) epochs.Client {
	network := delayingNetwork{consortium.Network, map[string]record.Owner{}, getDelay}
	for index, seat := range consortium.Seats {
		network.seats[seat.Address] = record.Owner(index)
	}
	return epochs.Client{Manifest: consortium.CopyFoundingManifest(), Network: network}
}

func updateEpochs(t *testing.T, client epochs.Client) (hasQuorum bool) {
	hasQuorum, err := client.UpdateEpochs(t.Context(), 6)
	require.NoError(t, err)
	return hasQuorum
}

func TestUpdateFailsWhileTheNextEpochIsDisputed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		consortium := deviceapitest.Start(t)
		client := epochs.Client{Manifest: consortium.CopyFoundingManifest(), Network: consortium.Network}
		require.True(t, updateEpochs(t, client))
		consortium.Seats[0].SetFaults(deviceapitest.Faults{EpochProofs: enactAfterHeight(10)})
		consortium.Seats[1].SetFaults(deviceapitest.Faults{EpochProofs: enactAfterHeight(20)})
		_, err := client.UpdateEpochs(t.Context(), 6)
		require.ErrorContains(t, err, "contradicting proofs of epoch 1")
	})
}

func TestUpdateWaitsForHonestSeatsAtThreeRoundTripsOfTwoSeconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		consortium := deviceapitest.Start(t)
		for _, seat := range consortium.Seats[record.MaxFaultyOwners:6] {
			seat.SetFaults(deviceapitest.Faults{EpochProofs: enactAfterHeight(10)})
		}
		client := newDelayedClient(consortium, func(seat record.Owner) time.Duration {
			if seat < record.MaxFaultyOwners || seat == 6 {
				return 0
			}
			return 6 * time.Second
		})
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := client.UpdateEpochs(ctx, 6)
		require.Error(t, err, "an interrupted update proves nothing")
		require.True(t, updateEpochs(t, client))
		require.EqualValues(t, 1, client.Manifest.GetLatest().Epoch)
	})
}

func TestUpdateNeedsNoAnswerOfTheOwnSeat(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		consortium, startTime, peerCount := deviceapitest.Start(t), time.Now(), record.Owner(record.Quorum-1)
		client := newDelayedClient(consortium, func(seat record.Owner) time.Duration {
			if seat < peerCount {
				return 0
			}
			return time.Hour
		})
		require.True(t, updateEpochs(t, client))
		require.Less(t, time.Since(startTime), epochs.UpdateTimeout/2)
		peerCount--
		require.False(t, updateEpochs(t, client))
	})
}
