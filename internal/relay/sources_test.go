package relay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/priority"
	"github.com/kaldmark-port/tallyport/internal/relayprotocol"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// directoryTest has a relay of owner 0, whose own seat has listed one worker of each owner and the device camera at 1,000 ms.
type directoryTest struct {
	*Relay
	time time.Duration
}

var (
	camera    = record.DeviceID{Name: "camera"}
	cameraKey = record.PublicKey{9}
)

func listWorkerStates(ids ...record.WorkerID) (states []relayprotocol.WorkerState) {
	for _, id := range ids {
		states = append(states, relayprotocol.WorkerState{Endpoint: newEndpoint(id), Slots: 4})
	}
	return states
}

func newDirectoryTest() *directoryTest {
	d := &directoryTest{New(0, newEndpoint(record.WorkerID{}).TLSKey, nil, nil), time.Second}
	d.HandleClock(d.time, 0, 1000)
	d.sendKey(1000, cameraKey, 0)
	d.sendUpdate(1000, d.newFirstUpdate(), 0)
	return d
}

func (*directoryTest) newFirstUpdate() relayprotocol.DirectoryUpdate {
	update := relayprotocol.DirectoryUpdate{IsFirst: true}
	for owner := range record.Owner(record.OwnerCount) {
		update.Workers = append(update.Workers, listWorkerStates(record.WorkerID{Owner: owner})...)
	}
	return update
}

func (d *directoryTest) sendUpdate(timeMs uint64, update relayprotocol.DirectoryUpdate, seats ...record.Owner) {
	d.time, update.TimeMs = d.time+minRivalMergeInterval, timeMs
	for _, seat := range seats {
		d.HandleDirectoryMessage(d.time, seat, &update)
	}
}

func (d *directoryTest) sendKey(timeMs uint64, key record.PublicKey, seats ...record.Owner) {
	for _, seat := range seats {
		d.HandleDirectoryMessage(d.time, seat, &relayprotocol.DeviceKeys{TimeMs: timeMs, Keys: []relayprotocol.DeviceKey{{Name: camera.Name, Key: key}}})
	}
}

func TestDirectoryFollowsThreeRivalsAndNeverGoesBack(t *testing.T) {
	d, revoked, added := newDirectoryTest(), record.WorkerID{Owner: 3}, record.WorkerID{Owner: 4, Index: 1}
	changed := d.newFirstUpdate()
	changed.Workers = append(changed.Workers, listWorkerStates(added)...)
	changed.Workers[revoked.Owner] = relayprotocol.WorkerState{Endpoint: record.Endpoint{Worker: revoked}}
	changed.Priorities[5].Class, changed.Catalog = priority.Penalized, &manifest.Catalog{}
	requireChanged := func(isChanged bool, message string) {
		t.Helper()
		require.Equal(t, isChanged, d.Directory.FindWorker(revoked) == nil, message)
		require.Equal(t, isChanged, d.Directory.FindByKey(added.Owner, newEndpoint(added).TLSKey) != nil, message)
		require.Equal(t, isChanged, hasSlots(&d.Directory.view.View, added), message)
		require.Equal(t, isChanged, d.Directory.GetPriority(5).Class == priority.Penalized, message)
	}
	d.sendUpdate(1<<40, changed, 5, 6)
	requireChanged(false, "two rivals may lie")
	d.sendUpdate(900, changed, 1)
	requireChanged(false, "the honest one of three is older than the own seat")
	d.sendUpdate(5000, changed, 1, 2, 3)
	requireChanged(true, "three rivals agree")

	d.sendUpdate(1<<40, d.newFirstUpdate(), 5, 6)
	d.sendUpdate(4000, d.newFirstUpdate(), 4)
	requireChanged(true, "two liars agree with a rival that lags")
	d.sendUpdate(2000, d.newFirstUpdate(), 0)
	d.HandleDirectoryMessage(d.time, 0, new(relayprotocol.View))
	requireChanged(true, "the own seat returns with an old state")
	d.sendUpdate(6000, relayprotocol.DirectoryUpdate{}, 0)
	requireChanged(false, "the own seat is the newest")
}

func TestDeviceRevocationNeedsThreeRivalsAndOutlastsOlderKeys(t *testing.T) {
	d := newDirectoryTest()
	d.sendKey(1<<40, record.PublicKey{}, 5, 6)
	d.sendKey(900, record.PublicKey{}, 1)
	d.sendKey(5000, record.PublicKey{7}, 1, 2, 3)
	require.Equal(t, cameraKey, d.Directory.FindDeviceKey(camera))
	d.sendKey(5000, record.PublicKey{}, 2)
	require.Zero(t, d.Directory.FindDeviceKey(camera))
	d.sendKey(4000, cameraKey, 0)
	require.Zero(t, d.Directory.FindDeviceKey(camera), "a recovering seat has undone the revocation")
	d.sendKey(6000, cameraKey, 0)
	d.sendKey(1<<41, record.PublicKey{}, 5, 6)
	require.Equal(t, cameraKey, d.Directory.FindDeviceKey(camera))
}

func TestRelayWithAStaleDirectoryIsUnavailable(t *testing.T) {
	d := newDirectoryTest()
	require.False(t, d.NeedsRivals(d.time))
	require.True(t, d.IsAvailable(d.time))
	d.time += staleDirectoryTimeout
	d.sendUpdate(1000, d.newFirstUpdate(), 0, 1, 2)
	require.True(t, d.NeedsRivals(d.time))
	require.False(t, d.IsAvailable(d.time), "the other seats may be going on")
	d.sendUpdate(1000, d.newFirstUpdate(), 3)
	require.True(t, d.IsAvailable(d.time), "the log has stopped")

	d.sendUpdate(2000, relayprotocol.DirectoryUpdate{}, 0)
	for seat := range record.Owner(record.VoteQuorum) {
		require.False(t, d.NeedsRivals(d.time))
		d.HandleDirectoryMessage(d.time, 1+seat, &relayprotocol.Clock{TimeMs: 9000})
	}
	require.True(t, d.NeedsRivals(d.time), "the own seat lags")
}

func TestRecoveringSeatDoesNotUndoItsOwnRevocationOfAWorker(t *testing.T) {
	d, revoked := newDirectoryTest(), record.WorkerID{Owner: 3}
	d.sendUpdate(5000, relayprotocol.DirectoryUpdate{Workers: []relayprotocol.WorkerState{{Endpoint: record.Endpoint{Worker: revoked}}}}, 0)
	d.sendUpdate(2000, d.newFirstUpdate(), 0)
	require.Nil(t, d.Directory.FindWorker(revoked))
}

func TestDuplicateAndOutOfRangeIndexesOfRivalsChangeNothing(t *testing.T) {
	d, listed, outOfRange := newDirectoryTest(), record.WorkerID{Owner: 3}, record.WorkerID{Owner: 3, Index: 9}
	forged, revocation := d.newFirstUpdate(), relayprotocol.WorkerState{Endpoint: record.Endpoint{Worker: listed}}
	forged.Workers = append(forged.Workers, revocation, revocation, revocation)
	forged.Workers = append(forged.Workers, listWorkerStates(outOfRange, outOfRange, outOfRange)...)
	d.sendUpdate(5000, d.newFirstUpdate(), 1, 2)
	d.sendUpdate(5000, forged, 5, 6, 5, 6)
	require.NotNil(t, d.Directory.FindWorker(listed))
	require.Nil(t, d.Directory.FindWorker(outOfRange))
	require.Len(t, d.Directory.fleet[listed.Owner], 1)
}
