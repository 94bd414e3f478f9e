package client_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/knownbug"
	"github.com/kaldmark-port/tallyport/internal/seat/deviceapi/deviceapitest"
	"github.com/kaldmark-port/tallyport/internal/seat/intake"
	"github.com/kaldmark-port/tallyport/record"
)

func TestBacklogStaysInTheOutboxesAndIsRefusedInTime(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		devices := f.newDevices(40)
		f.Log.SetStalled(true)
		jobs := f.startLoad(devices, 2000, 0)
		time.Sleep(100 * time.Millisecond)
		require.LessOrEqual(t, f.client.GetStats().Submissions, uint64(256))

		// No seat refuses, as when it is the client that cannot keep up.
		time.Sleep(1200 * time.Millisecond)
		for index, tracked := range jobs {
			events, _ := tracked.listEvents(client.EventRefusal)
			require.NotEmpty(t, events, "job %d", index)
			require.Positive(t, events[0].Refusal.RetryAfter)
		}

		f.Log.SetStalled(false)
		recoveredAt := time.Now()
		f.finishLoad(jobs)
		require.Less(t, time.Since(recoveredAt), time.Second)
	})
}

func TestBacklogOfOneDeviceDelaysNoOther(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		// Devices go to the two shards in turn.
		devices := append(f.newDevices(4), f.newDevice(f.client, 1, "camera"))
		backlog := f.startLoad(devices[:1], 2000, 0)
		added := f.finishLoad(f.startLoad(devices[1:], 4, 0))
		require.LessOrEqual(t, slices.Max(added), 4*deviceapitest.CommitDelay)
		require.Greater(t, slices.Max(f.finishLoad(backlog)), slices.Max(added))
		require.EqualValues(t, len(backlog)+len(added), f.client.GetStats().Submissions)
	})
}

func TestDevicesThatGetNoAckLeaveTheWindowToOthers(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		devices := f.newDevices(6)
		for _, device := range devices[:2] {
			f.Log.SetKey(device.GetIdentity().Principal, record.PublicKey{})
		}
		f.startLoad(devices[:2], 600, 0)
		time.Sleep(100 * time.Millisecond)
		f.setAllVerdicts(intake.Verdict{Code: intake.Refused, RetryAfter: time.Minute})
		f.startLoad(devices[2:4], 600, 0)
		time.Sleep(100 * time.Millisecond)
		f.setAllVerdicts(intake.Verdict{})
		require.LessOrEqual(t, slices.Max(f.finishLoad(f.startLoad(devices[4:], 2, 0))), 3*deviceapitest.CommitDelay)
	})
}

func TestBusyDeviceRetriesBesideManyRefusedOnes(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		devices := f.newDevices(1500)
		f.setAllVerdicts(intake.Verdict{Code: intake.Refused, RetryAfter: 100 * time.Millisecond})
		f.startLoad(devices[1:], len(devices)-1, 0)
		time.Sleep(time.Second)
		backlog := f.startLoad(devices[:1], 100, 0)
		time.Sleep(2 * time.Second)
		refusals, _ := backlog[0].listEvents(client.EventRefusal)
		require.GreaterOrEqual(t, len(refusals), 4, "the first, and those after 100, 200 and 400 ms with their jitter")
		var violation error
		if len(refusals) < 13 {
			violation = fmt.Errorf("the device has tried %d times, expected 13: once for each retry-after, with at most half as much jitter", len(refusals))
		}
		knownbug.ExpectFailure(t, "SP2", violation)
	})
}
