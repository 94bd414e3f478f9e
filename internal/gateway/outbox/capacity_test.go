package outbox

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/client"
)

func TestOnlyADeviceThatOthersOvertakeIsStalled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := &Outbox{options: Options{MaxDeviceOpenJobs: 1}, devices: map[string]*device{}}
		waiting, other := o.getDevice("waiting"), o.getDevice("other")
		runOtherJobs := func(seconds int) {
			for range 10 * seconds {
				time.Sleep(time.Second / 10)
				other.openJob(new(Job))
				other.closeJob(new(Job))
			}
		}
		runOtherJobs(2 * stalledSeconds)
		waiting.openJob(new(Job))
		waiting.openJob(new(Job))
		time.Sleep(time.Hour) // An outage.
		runOtherJobs(stalledSeconds / 2)
		require.ErrorIs(t, waiting.checkCapacity(true), ErrTooManyJobs)
		require.NotErrorIs(t, waiting.checkCapacity(true), ErrDeviceStalled)
		runOtherJobs(stalledSeconds / 2)
		require.ErrorIs(t, waiting.checkCapacity(true), ErrDeviceStalled)
		waiting.closeJob(new(Job))
		require.NotErrorIs(t, waiting.checkCapacity(true), ErrDeviceStalled)
	})
}

func TestAnOutageDoesNotCountAsAPortThatRunsJobs(t *testing.T) {
	owners := []client.OwnerStatus{{WorkersUp: 1}, {WorkersUp: 1}, {WorkersUp: 9}, {}}
	require.True(t, canRunJobs(&client.Status{Ready: true, Owners: owners}))
	require.False(t, canRunJobs(&client.Status{Owners: owners}))
	require.False(t, canRunJobs(&client.Status{Ready: true, Owners: owners[1:]}))
}
