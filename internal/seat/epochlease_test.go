package seat

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/certificate"
	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/epochs"
	"github.com/kaldmark-port/tallyport/internal/knownbug"
	"github.com/kaldmark-port/tallyport/internal/ledger"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// leaseFixture is the mesh and the polled seats of an epochLease.
type leaseFixture struct {
	transport.Peers
	receive                   transport.PeerHandler
	deliveredCount, pollCount atomic.Int32
	// lastEntry ends the epoch for each poll that starts after it is set.
	lastEntry    atomic.Pointer[record.LedgerEntry]
	pollDuration atomic.Int64
	isDisputed   atomic.Bool
	// cannotDial leaves each poll that starts while it is set without answers.
	cannotDial  atomic.Bool
	contactTime atomic.Pointer[time.Time]
}

func startLease(t *testing.T) *leaseFixture {
	f, m := new(leaseFixture), testconsortium.New().Manifest
	lease := newEpochLease(f, m, func(context.Context) (bool, error) {
		f.pollCount.Add(1)
		last := f.lastEntry.Load()
		if f.cannotDial.Load() {
			time.Sleep(3 * time.Second)
			return false, nil
		}
		if time.Sleep(time.Duration(f.pollDuration.Swap(0))); f.isDisputed.Load() {
			return false, errors.New("disputed")
		} else if last != nil {
			return true, certificate.NewVerifier(m).VerifyEntry(last)
		}
		return true, nil
	}, func(contactTime time.Time) { f.contactTime.Store(&contactTime) })
	lease.Handle(0, func(record.Owner, []byte) error {
		f.deliveredCount.Add(1)
		return nil
	})
	go lease.run(t.Context())
	return f
}

func (f *leaseFixture) Handle(_ uint8, handler transport.PeerHandler) { f.receive = handler }

func (f *leaseFixture) endEpoch(edits ...func(*manifest.Definition)) {
	_, last := testconsortium.New().Enact(nil, edits...)
	f.lastEntry.Store(last)
}

// sendMessages sends one message a second from each of peerCount peers, and returns how many were delivered.
func (f *leaseFixture) sendMessages(peerCount record.Owner, seconds int) int {
	for range seconds {
		for peer := range peerCount {
			_ = f.receive(peer, nil)
		}
		time.Sleep(time.Second)
	}
	return int(f.deliveredCount.Swap(0))
}

var rotateOneKey = testconsortium.RotateSeatKeys(2, "rotated")

func TestSeatThatMissedARotationAcceptsNoMessageOfTheEndedEpoch(t *testing.T) {
	for name, missRotation := range map[string]func(*leaseFixture){
		"down": func(f *leaseFixture) { f.endEpoch(rotateOneKey) },
		"paused": func(f *leaseFixture) {
			f.sendMessages(6, 1)
			time.Sleep(leaseDuration)
			f.endEpoch(rotateOneKey)
		},
		"paused during a poll": func(f *leaseFixture) {
			f.pollDuration.Store(int64(time.Minute))
			time.AfterFunc(time.Second, func() { f.endEpoch(rotateOneKey) })
		},
		"connected to two liars": func(f *leaseFixture) {
			f.sendMessages(6, 1)
			f.endEpoch(rotateOneKey)
			f.sendMessages(record.MaxFaultyOwners, 1)
		},
		"connected under retired keys": func(f *leaseFixture) {
			f.sendMessages(6, 1)
			f.endEpoch(rotateOneKey)
			f.sendMessages(6, int((maxPollInterval+leaseDuration)/time.Second))
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := startLease(t)
				missRotation(f)
				require.Zero(t, f.sendMessages(record.Quorum, 5))
			})
		})
	}
}

func TestSeatAcceptsNoNewPeerOfTheEndedEpochAfterAPartition(t *testing.T) {
	for partitionSeconds := 1; partitionSeconds <= 30; partitionSeconds++ {
		for _, hasLaggingPeer := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				f := startLease(t)
				f.cannotDial.Store(true)
				f.endEpoch(rotateOneKey)
				laggingCount := 0
				for startTime := time.Now(); time.Since(startTime) < time.Duration(partitionSeconds)*time.Second; time.Sleep(500 * time.Millisecond) {
					if hasLaggingPeer {
						laggingCount++
						require.NoError(t, f.receive(record.Quorum, nil))
					}
				}
				require.EqualValues(t, laggingCount, f.deliveredCount.Swap(0))
				f.cannotDial.Store(false)
				require.Zero(t, f.sendMessages(record.Quorum, 5), "after a partition of %d s", partitionSeconds)
			})
		}
	}
}

func TestSeatThatCannotDialGetsAllMessages(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startLease(t)
		f.cannotDial.Store(true)
		var group sync.WaitGroup
		for peer := range record.Owner(6) {
			group.Go(func() {
				for time.Sleep(time.Duration(peer) * time.Second); f.deliveredCount.Load() < 600; time.Sleep(time.Second) {
					startTime := time.Now()
					assert.NoError(t, f.receive(peer, nil))
					assert.True(t, time.Since(startTime) == 0 || f.deliveredCount.Load() < 60, "a message waited in the steady state")
				}
			})
		}
		group.Wait()
	})
}

func TestSeatThatCannotDialDelaysNoPeerBeyondTheDeadlinesMargin(t *testing.T) {
	const margin = 5 * time.Second
	var violation error
	synctest.Test(t, func(t *testing.T) {
		f := startLease(t)
		f.cannotDial.Store(true)
		go func() { _ = f.receive(0, nil) }()
		time.Sleep(100 * time.Millisecond)
		startTime := time.Now()
		require.NoError(t, f.receive(1, nil))
		if delay := time.Since(startTime); delay > margin {
			violation = fmt.Errorf("the second peer's message waited %s", delay)
		}
	})
	knownbug.ExpectFailure(t, "N30-2", violation)
}

func TestLeaseDropsNoMessageWithoutARetiredKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startLease(t)
		require.Equal(t, 3*8, f.sendMessages(3, 8))
		require.EqualValues(t, 1, f.pollCount.Load(), "three peers extend the lease")
		f.endEpoch()
		require.Equal(t, 30, f.sendMessages(1, 30))
	})
}

func TestOnlyMessagesOfThreePeersCountAsContact(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startLease(t)
		f.sendMessages(record.MaxFaultyOwners, 5)
		require.Zero(t, *f.contactTime.Load())
		f.sendMessages(record.VoteQuorum, 5)
		require.Equal(t, time.Second, time.Since(*f.contactTime.Load()))
	})
}

func TestMessagesWaitWhileTheNextEpochIsDisputed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startLease(t)
		f.isDisputed.Store(true)
		go func() { _ = f.receive(0, nil) }()
		time.Sleep(time.Minute)
		require.Zero(t, f.deliveredCount.Load())
	})
}

func TestLedgerEndIsComparedWithTheEpochProof(t *testing.T) {
	founding := testconsortium.New()
	first := founding.NewEntry(nil)
	second := founding.NewEntry(first)
	_, last := founding.Enact(second, rotateOneKey)
	forged := founding.NewEntry(first, &record.Enrollment{Principal: record.Principal{Role: record.RoleDevice, Name: "forged"}})
	for entry, expectedErr := range map[*record.LedgerEntry]error{
		first: nil, second: nil, last: nil,
		forged: epochs.ErrForgedHistory, founding.NewEntry(second): epochs.ErrForgedHistory, founding.NewEntry(founding.NewEntry(second)): epochs.ErrForgedHistory,
	} {
		stored, err := ledger.Open(vfs.NewMem(), "ledger", founding.Manifest, ledger.Options{})
		require.NoError(t, err)
		require.NoError(t, stored.Append(entry))
		s := &seat{config: &config.Seat{Manifest: founding.Manifest}, ledger: stored}
		require.ErrorIs(t, s.checkLedgerEnd(), expectedErr, "height %d", entry.Checkpoint.Height)
		require.NoError(t, stored.Close())
	}
}
