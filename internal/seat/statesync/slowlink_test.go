package statesync

import (
	"context"
	"fmt"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/kaldmark-port/tallyport/internal/testnetwork"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/record"
)

const packetBytes = 4 << 10

// slowNetwork limits the rate at which the client receives from all peers together, and from single peers.
type slowNetwork struct {
	transport.Network
	limiter            *rate.Limiter
	peerBytesPerSecond map[string]int
}

type slowConn struct {
	net.Conn
	limiters []*rate.Limiter
}

func (n *slowNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := n.Network.Dial(ctx, address)
	limiters := []*rate.Limiter{n.limiter}
	if bytesPerSecond := n.peerBytesPerSecond[address]; bytesPerSecond > 0 {
		limiters = append(limiters, rate.NewLimiter(rate.Limit(bytesPerSecond), 8*packetBytes))
	}
	return slowConn{conn, limiters}, err
}

func (c slowConn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer[:min(len(buffer), packetBytes)])
	for _, limiter := range c.limiters {
		time.Sleep(limiter.ReserveN(time.Now(), count).Delay())
	}
	return count, err
}

// startSlowPeers is startPeers in fake time. The first slowPeerCount peers send just above the minimum rate.
func startSlowPeers(t *testing.T, linkBytesPerSecond, slowPeerCount int, newHandler func(index int) transport.Handler) *Client {
	network := &slowNetwork{testnetwork.New(), rate.NewLimiter(rate.Limit(linkBytesPerSecond), packetBytes), map[string]int{}}
	var handlers [record.OwnerCount - 1]transport.Handler
	for index := range handlers {
		handlers[index] = newHandler(index)
	}
	client := startPeersOnNetwork(t, network, handlers)
	for _, owner := range client.Manifest.Owners[1:][:slowPeerCount] {
		network.peerBytesPerSecond[owner.SeatAddress] = 8 << 10
	}
	return client
}

// Peers keep the blocks behind a snapshot for only two intervals, so a fetch must take little more than one download.
func TestSnapshotIsFetchedOverASlowLink(t *testing.T) {
	const snapshotBytes = 2 << 20
	for _, linkBytesPerSecond := range []int{1 << 20, 256 << 10, 32 << 10} {
		for _, holderCount := range []int{6, 2} {
			t.Run(fmt.Sprintf("%d bytes per second from %d peers", linkBytesPerSecond, holderCount), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					client := startSlowPeers(t, linkBytesPerSecond, 0, func(index int) transport.Handler {
						if index >= holderCount {
							return NewServer(newStore(t, newSnapshot(10, snapshotBytes)), nil).ServeConn
						}
						return NewServer(newStore(t, newSnapshot(20, snapshotBytes)), nil).ServeConn
					})
					downloadDuration := time.Duration(snapshotBytes/linkBytesPerSecond) * time.Second
					timeout := downloadDuration*3/2 + time.Second
					if holderCount <= record.MaxFaultyOwners {
						timeout *= 3 // They may both be liars, so the attempts' timeouts must grow first.
					}
					ctx, cancel := context.WithTimeout(t.Context(), timeout)
					defer cancel()
					for _, err := client.FetchSnapshot(ctx, 10); err != nil; _, err = client.FetchSnapshot(ctx, 10) {
						require.NoError(t, ctx.Err())
					}
				})
			})
		}
	}
}

// Two liars offer the newest snapshot, and send it slowly.
func TestSlowPeersDelayASnapshotFetchOnlyBriefly(t *testing.T) {
	for _, honestHeight := range []uint64{10, 20} {
		synctest.Test(t, func(t *testing.T) {
			client := startSlowPeers(t, 100<<20, record.MaxFaultyOwners, func(index int) transport.Handler {
				if index < record.MaxFaultyOwners {
					return NewServer(newStore(t, newSnapshot(30, 2<<20)), nil).ServeConn
				}
				return NewServer(newStore(t, newSnapshot(honestHeight, 2<<20)), nil).ServeConn
			})
			startTime := time.Now()
			fetched, _ := client.FetchSnapshot(t.Context(), 10)
			if honestHeight == 10 {
				require.Nil(t, fetched)
				require.Less(t, time.Since(startTime), 7*time.Second)
			} else {
				require.Equal(t, honestHeight, fetched.Entry.Checkpoint.Height)
				require.Less(t, time.Since(startTime), 3*time.Second)
			}
		})
	}
}

func TestBackfillCompletesOverASlowLink(t *testing.T) {
	chain := newChain(2500) // Over one chunk.
	synctest.Test(t, func(t *testing.T) {
		honest := serveEntries(t, chain...)
		client := startSlowPeers(t, 128<<10, 0, func(int) transport.Handler { return honest })
		requireBackfill(t, client, openLedger(t, chain[len(chain)-1]), chain)
	})
}

// The only peer with any of the heights lacks every third one.
func TestBackfillTakesAllFragmentsOfItsOnlySource(t *testing.T) {
	chain := newChain(3*3*maxPeerFragments + 1)
	synctest.Test(t, func(t *testing.T) {
		source := openLedger(t, slices.DeleteFunc(slices.Clone(chain), func(entry *record.LedgerEntry) bool { return entry.Checkpoint.Height%3 == 0 })...)
		client := startSlowPeers(t, 100<<20, 0, func(index int) transport.Handler {
			if index > 0 {
				return serveEntries(t)
			}
			return NewServer(&Store{Manifest: consortium.Manifest}, source).ServeConn
		})
		stored := openLedger(t, chain[len(chain)-1])
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		require.NoError(t, client.RunBackfill(ctx, stored))
		require.Equal(t, source.ListGaps(), stored.ListGaps())
	})
}

// No honest peer has the heights, and two liars send one in each turn.
func TestLiarsFragmentAPermanentGapEverMoreSlowly(t *testing.T) {
	chain := newChain(1000)
	synctest.Test(t, func(t *testing.T) {
		client := startSlowPeers(t, 100<<20, 0, func(index int) transport.Handler {
			return serveHeights(chain, func(gap heightRange) [][]uint64 {
				if index >= record.MaxFaultyOwners {
					return nil
				}
				return [][]uint64{{gap.Last}}
			})
		})
		stored := openLedger(t, chain[len(chain)-1])
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		require.NoError(t, client.RunBackfill(ctx, stored))
		require.LessOrEqual(t, stored.GetStats().SegmentCount, 1+9*record.MaxFaultyOwners*maxPeerFragments)
	})
}
