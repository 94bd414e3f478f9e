package worker_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/knownbug"
	"github.com/kaldmark-port/tallyport/internal/worker/workertest"
)

// checkInputAfterOutage uploads a job to its relay, whose carriers log nothing and whose log time advances by 1 ms a second. So the
// job's batch is still valid after outageDuration. It returns an error if no worker has the input then.
func checkInputAfterOutage(t *testing.T, outageDuration time.Duration) error {
	fleet := startFleet(t, 3)
	relay := fleet[0]
	j := newJob(0, streamedBytes, relay, fleet...)
	channel := newDevice(t).dialChannel(t, relay)
	channel.AddMessage(j.newSubmission(1, relay))
	channel.AddInput(1, j.RequestDigest, j.input, false)
	for channel.HasFrames() {
		_, err := channel.Write()
		require.NoError(t, err)
	}
	workertest.WaitUntil(t, "the relay has the input", func() bool { return relay.GetStats().InputBytesReceived >= streamedBytes })
	time.Sleep(outageDuration)
	if !slices.ContainsFunc(fleet, func(m *member) bool { return m.GetStats().InputMemoryBytes >= streamedBytes }) {
		return fmt.Errorf("no worker has the input after an outage of %s, although the log can still take the job's batch", outageDuration)
	}
	return nil
}

// The log would start the job's deadline, within which a slow uplink cannot repeat the upload.
func TestInputOfASubmittedJobIsKeptUntilItsBatchExpires(t *testing.T) {
	workertest.RunSubtestInFakeTime(t, "outage of 4 s", func(t *testing.T) { require.NoError(t, checkInputAfterOutage(t, 4*time.Second)) })
	workertest.RunSubtestInFakeTime(t, "outage of 20 s", func(t *testing.T) {
		knownbug.ExpectFailure(t, "HI1", checkInputAfterOutage(t, 20*time.Second))
	})
}
