package carrier

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/payload"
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
