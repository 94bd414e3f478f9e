package worker_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/worker/seatlink"
	"github.com/kaldmark-port/tallyport/internal/worker/workertest"
)

func TestRestartedRelayReportsTheArrivalOfAnInput(t *testing.T) {
	workertest.RunInFakeTime(t, func(t *testing.T) {
		var j *job
		relay := startFleet(t, 1, func(_ int, m *member) {
			j = newJob(0, inlineBytes, m)
			m.tasks[j.RequestDigest] = j.Task
		})[0]
		newDevice(t).requireUpload(j, relay)
		require.Equal(t, seatlink.Report{Kind: seatlink.ReportInput, RequestDigest: j.RequestDigest}, relay.waitForReport(j, seatlink.ReportInput))
	})
}
