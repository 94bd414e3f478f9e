package carrier

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/relay"
	"github.com/kaldmark-port/tallyport/internal/relayprotocol"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/record"
)

// manualClock is the Clock of a carrier, and the Conn of a relay that keeps the last relayprotocol.Clock.
type manualClock struct {
	now     time.Time
	reading relayprotocol.Clock
}

func (c *manualClock) Now() time.Time                { return c.now }
func (*manualClock) AfterFunc(time.Duration, func()) {}
func (*manualClock) Close() error                    { return nil }

func (c *manualClock) Send(kind uint8, body []byte) error {
	message, err := relayprotocol.DecodeFromSeat(kind, body)
	if reading, isClock := message.(*relayprotocol.Clock); isClock {
		c.reading = *reading
	}
	return err
}

// With the old reading, every batch of that relay would have expired before it left.
func TestLinkFromAPauseOfTheLogGetsTheClockAgain(t *testing.T) {
	consortium, worker := testconsortium.New(), record.WorkerID{Owner: 1}
	m, key, clock := consortium.Manifest, record.GetPublicKey(testconsortium.DeriveWorkerKey(worker)), &manualClock{now: time.Unix(0, 0)}
	state := scheduler.New(m)
	c := New(Config{Manifest: m, Clock: clock, ReadScheduler: func(read func(*scheduler.Scheduler)) { read(state) }, IsReady: func() bool { return false }})
	entries := &payload.Payload{
		Enrollments: []payload.Enrollment{{Enrollment: record.Enrollment{Principal: record.Principal{Owner: 1, Role: record.RoleWorker, Name: "a"}, Key: key}}},
		WorkerStatuses: []payload.WorkerStatus{{
			Worker: worker, Address: "127.0.0.1:7100", Slots: 1, State: payload.WorkerUp,
			Key: key, Delegation: m.ID().Sign(consortium.SigningKeys[1], &record.Delegation{Worker: worker, Key: key}),
		}},
	}
	state.Apply(scheduler.Commit{Height: 1, Blocks: []scheduler.Block{{Author: 1, Payload: payload.NewVerified(m, 1, entries, nil)}}})
	c.FollowState()

	const pauseMs = 2500
	clock.now = clock.now.Add(pauseMs * time.Millisecond)
	require.NotNil(t, c.OpenLink(clock, 1, key))
	require.Zero(t, clock.reading.TimeMs)
	state.Apply(scheduler.Commit{Height: 2, ClockMs: pauseMs})
	c.FollowState()
	require.EqualValues(t, pauseMs, clock.reading.TimeMs)
}

// The replacement of an owner shortens its list of workers.
func TestWorkerForgetsTheWorkersOfAReplacedOwner(t *testing.T) {
	const replaced = record.Owner(6)
	for name, seats := range map[string][]record.Owner{"own seat": {0}, "rival seats": {1, 2, 3}} {
		worker, now := relay.New(0, record.PublicKey{1}, nil, nil), time.Duration(0)
		var earlier *directory
		for _, workerCount := range []int{3, 1, 0, 2} {
			current := new(directory)
			for index := range workerCount {
				endpoint := record.Endpoint{Worker: record.WorkerID{Owner: replaced, Index: uint16(index)}, TLSKey: record.PublicKey{byte(workerCount), byte(index)}}
				current.workers[replaced] = append(current.workers[replaced], relayprotocol.WorkerState{Endpoint: endpoint, Slots: 1})
			}
			update := current.buildUpdate(earlier)
			now, earlier = now+time.Second, current
			update.TimeMs = uint64(now.Milliseconds())
			for _, seat := range seats {
				worker.HandleDirectoryMessage(now, seat, update)
			}
			for index := range 3 {
				isListed := worker.Directory.FindWorker(record.WorkerID{Owner: replaced, Index: uint16(index)}) != nil
				require.Equal(t, index < workerCount, isListed, "%s: index %d of %d workers", name, index, workerCount)
			}
		}
	}
}
