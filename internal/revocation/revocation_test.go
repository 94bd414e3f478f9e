package revocation

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/internal/seat/mempool"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/internal/testnetwork"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/record"
)

const deviceCount = 300

var consortium = testconsortium.New()

// cluster has one scheduler in place of the log. Owner 0 has the devices d0, d1, ...
type cluster struct {
	Client
	t       *testing.T
	network *testnetwork.Network
	pools   [record.OwnerCount]*mempool.Mempool
	group   sync.WaitGroup
	names   []string

	mutex   sync.Mutex
	state   *scheduler.Scheduler // Guarded by mutex, like the fields below.
	clockMs uint64
	// overheard holds what the liars were sent.
	overheard []payload.SignedRevocation
}

func runCluster(t *testing.T, test func(*cluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := &cluster{t: t, network: testnetwork.New(), state: scheduler.New(consortium.Manifest)}
		c.Client = Client{Manifest: consortium.Manifest, SigningKey: consortium.SigningKeys[0], Network: c.network}
		for seat := range record.Owner(record.OwnerCount) {
			c.pools[seat] = mempool.New(consortium.Manifest, seat, consortium.SigningKeys[seat], func() {})
		}
		for index := range deviceCount {
			c.names = append(c.names, fmt.Sprint("d", index))
		}
		c.enrollDevices()
		t.Cleanup(c.group.Wait)
		c.group.Go(func() {
			for ; t.Context().Err() == nil; time.Sleep(20 * time.Millisecond) {
				for seat, pool := range c.pools {
					c.commitBlock(record.Owner(seat), pool.TakePayload(1<<20, false))
				}
			}
		})
		test(c)
	})
}

func (c *cluster) readScheduler(read func(*scheduler.Scheduler)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	read(c.state)
}

func (c *cluster) commitBlock(author record.Owner, encoded []byte) {
	c.readScheduler(func(state *scheduler.Scheduler) {
		c.clockMs += 3
		state.Apply(scheduler.Commit{Height: c.clockMs, ClockMs: c.clockMs, Blocks: []scheduler.Block{{Author: author, Payload: payload.Parse(consortium.Manifest, author, encoded)}}})
	})
}

func (c *cluster) enrollDevices() {
	var entries payload.Payload
	c.readScheduler(func(state *scheduler.Scheduler) {
		for _, name := range c.names {
			principal := record.Principal{Role: record.RoleDevice, Name: name}
			entries.Enrollments = append(entries.Enrollments, payload.Enrollment{Enrollment: record.Enrollment{Principal: principal, Key: record.PublicKey{1}}, Revision: state.GetRevision(principal)})
		}
	})
	c.commitBlock(0, entries.Append(nil))
}

func (c *cluster) countKeys() (keyCount int) {
	c.readScheduler(func(state *scheduler.Scheduler) {
		for _, key := range state.IterateDeviceKeys(0) {
			if key != (record.PublicKey{}) {
				keyCount++
			}
		}
	})
	return keyCount
}

func (c *cluster) newServer(seat record.Owner) *Server {
	return &Server{Manifest: consortium.Manifest, ReadScheduler: c.readScheduler, Queue: c.pools[seat].QueueRevocation, IsReady: func() bool { return true }}
}

func (c *cluster) startSeat(seat record.Owner, handler transport.Handler) {
	listener, err := c.network.Listen(consortium.Manifest.Owners[seat].SeatAddress)
	require.NoError(c.t, err)
	server := transport.NewServer(consortium.TLSKeys[seat])
	server.Handle(Protocol, handler)
	c.group.Go(func() { _ = server.Serve(c.t.Context(), listener) })
}

// startHonestSeats makes those seats answer later than any other.
func (c *cluster) startHonestSeats(seats ...record.Owner) {
	for _, seat := range seats {
		c.startSeat(seat, c.newServer(seat).ServeConn)
		c.network.SetLink(consortium.Manifest.Owners[seat].SeatAddress, testnetwork.Link{Delay: 10 * time.Millisecond})
	}
}

// newLiar gives every target the state that lie returns.
func (c *cluster) newLiar(lie func(payload.RevocationTarget) keyState) transport.Handler {
	return func(ctx context.Context, conn *transport.Conn) {
		var signed payload.SignedRevocation
		if receiveValue(conn, &signed) != nil {
			return
		}
		c.readScheduler(func(*scheduler.Scheduler) { c.overheard = append(c.overheard, signed) })
		var result answer
		for _, target := range signed.Revocation.Targets {
			result.states = append(result.states, lie(target))
		}
		if conn.Send(frameKind, codec.Append(nil, &result)) == nil {
			_ = conn.Flush(ctx)
		}
	}
}

func TestTwoLiarsNeitherStopARevocationNorGetOneForALaterKey(t *testing.T) {
	for name, lie := range map[string]func(payload.RevocationTarget) keyState{
		"unknown name":     func(payload.RevocationTarget) keyState { return keyState{} },
		"earlier revision": func(payload.RevocationTarget) keyState { return keyState{isKnown: true} },
		"later revision":   func(payload.RevocationTarget) keyState { return keyState{isKnown: true, revision: 3} },
		"already revoked":  func(target payload.RevocationTarget) keyState { return keyState{true, true, max(target.Revision+1, 3)} },
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(c *cluster) {
				c.startHonestSeats(2, 3, 4, 5, 6)
				c.startSeat(0, c.newLiar(lie))
				c.startSeat(1, c.newLiar(lie))
				counts, err := c.Revoke(c.t.Context(), record.RoleDevice, c.names)
				require.NoError(c.t, err)
				require.Equal(c.t, Counts{Changed: deviceCount}, counts)
				require.Zero(c.t, c.countKeys())

				c.enrollDevices()
				synctest.Wait()
				require.NotEmpty(c.t, c.overheard)
				for chunk := range slices.Chunk(c.overheard, payload.MaxRevocations) {
					c.commitBlock(1, (&payload.Payload{Revocations: chunk}).Append(nil))
				}
				require.Equal(c.t, deviceCount, c.countKeys())
			})
		})
	}
}

func TestRevocationNamesItsFailure(t *testing.T) {
	runCluster(t, func(c *cluster) {
		revoke := func(names ...string) (Counts, error) { return c.Revoke(c.t.Context(), record.RoleDevice, names) }
		c.startHonestSeats(1, 2, 3, 4)
		_, err := revoke("d0")
		require.ErrorIs(c.t, err, ErrNoQuorum)
		c.startHonestSeats(5)
		_, err = revoke("d0", "typo")
		require.EqualError(c.t, err, "device typo is not enrolled")
		c.SigningKey = consortium.SigningKeys[1]
		_, err = revoke("d0")
		require.ErrorContains(c.t, err, "the signature is not that of the owner's current seat signing key")
		require.Equal(c.t, deviceCount, c.countKeys())

		c.SigningKey = consortium.SigningKeys[0]
		for _, expected := range []Counts{{Changed: 1}, {Unchanged: 1}} {
			counts, err := revoke("d0")
			require.NoError(c.t, err)
			require.Equal(c.t, expected, counts)
		}
	})
}

func TestSeatProposesFewRevocationsOfAnOwnerAndNoReplay(t *testing.T) {
	runCluster(t, func(c *cluster) {
		server, queuedCount := c.newServer(1), 0
		server.Queue = func(payload.SignedRevocation) { queuedCount++ }
		for revision, expectedCount := range []int{0, maxProposalsPerSecond} {
			signed := c.signRevocation(payload.Revocation{Role: record.RoleDevice, Targets: []payload.RevocationTarget{{Name: "d0", Revision: uint32(revision)}}})
			for range 100 {
				require.Len(c.t, server.takeRevocation(signed).states, 1)
			}
			require.Equal(c.t, expectedCount, queuedCount)
		}
	})
}

func FuzzDecode(f *testing.F) {
	f.Add(codec.Append(nil, &answer{states: []keyState{{true, true, 2}}}))
	f.Add(codec.Append(nil, &payload.SignedRevocation{Revocation: newCall(1, record.RoleWorker, []string{"w0"}).revocation}))
	f.Fuzz(func(t *testing.T, body []byte) {
		for _, value := range []codec.Value{new(answer), new(payload.SignedRevocation)} {
			if codec.Decode(body, value) == nil {
				require.Equal(t, body, codec.Append(nil, value))
			}
		}
	})
}
