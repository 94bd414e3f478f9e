package scheduler_test

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// endEpoch enacts edit, and continues from the snapshot.
func (c *cluster) endEpoch(edit func(*manifest.Definition)) {
	next, err := c.Manifest.Amend(testconsortium.Draft(c.Manifest, edit))
	require.NoError(c.tb, err)
	c.scheduler.PrepareEpoch(next)
	require.True(c.tb, c.scheduler.EndEpoch(next, c.applyBlocks(5)))
	c.scheduler, err = scheduler.Restore(next, c.scheduler.AppendSnapshot(nil))
	require.NoError(c.tb, err)
}

// Carriers, the relays' directory and the log take a relay's batches only while it has a delegation.
func TestWorkerOutsideItsNewNetworksLosesItsDelegation(t *testing.T) {
	c := newCluster(t, 14, 4)
	c.endEpoch(func(d *manifest.Definition) {
		d.Owners[0].WorkerNetworks = []netip.Prefix{netip.MustParsePrefix("127.9.0.0/16")}
	})
	require.False(t, c.scheduler.ListWorkers(0)[0].IsDelegated)
	require.True(t, c.scheduler.ListWorkers(1)[0].IsDelegated)

	status := c.addDelegation(newStatus(record.WorkerID{}, payload.WorkerUp, 4), getWorkerKey(record.WorkerID{}))
	c.apply(0, payload.Payload{WorkerStatuses: []payload.WorkerStatus{status}})
	require.False(t, c.scheduler.ListWorkers(0)[0].IsDelegated)
	status.Address = "127.9.0.1:1000"
	c.apply(0, payload.Payload{WorkerStatuses: []payload.WorkerStatus{status}})
	require.True(t, c.scheduler.ListWorkers(0)[0].IsDelegated)
}

func TestDepartedKeyAuthorizesNothingElseAndExpires(t *testing.T) {
	c := newCluster(t, 14, 4)
	id := c.newRequest(6).JobID.Device
	require.Zero(t, c.scheduler.FindDepartedKey(id))
	c.endEpoch(testconsortium.ReplaceOwner(6, "newcomer"))
	require.Equal(t, deviceKey, c.scheduler.FindDepartedKey(id))
	device, _ := c.scheduler.FindDevice(id)
	require.Zero(t, device.Key)
	for _, key := range c.scheduler.IterateDeviceKeys(6) {
		require.Zero(t, key)
	}
	require.Equal(t, scheduler.SkipUnauthorized, c.submit(c.signRequest(0, c.newDeviceRequest(id))).Skips[0].Reason)

	c.advanceClock(9 * 60_000)
	require.Equal(t, deviceKey, c.scheduler.FindDepartedKey(id))
	c.advanceClock(61_000)
	require.Zero(t, c.scheduler.FindDepartedKey(id))
	c.endEpoch(testconsortium.ReplaceOwner(6, "successor"))
	require.Zero(t, c.scheduler.FindDepartedKey(id))
}
