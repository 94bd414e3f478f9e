package dispatch_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/worker/workertest"
	"github.com/kaldmark-port/tallyport/record"
)

func TestRefusedWorkerGetsNoLinkAlthoughItIsEnrolled(t *testing.T) {
	workertest.RunInFakeTime(t, func(t *testing.T) {
		c := startCluster(t, 1)
		dispatcher := c.seats[0].getDispatcher()
		refused := []record.Enrollment{{Principal: record.Principal{Role: record.RoleWorker}, Key: c.workers[0].TLSKey}}
		refusalCount := dispatcher.GetStats().RefusedConnections
		dispatcher.SetWorkersRefused(refused, true)
		require.Zero(t, dispatcher.GetStats().ConnectedWorkers)
		workertest.WaitUntil(t, "worker is refused", func() bool { return dispatcher.GetStats().RefusedConnections > refusalCount })
		c.waitForState(0, payload.WorkerDown)
		dispatcher.SetWorkersRefused(refused, false)
		c.waitForState(0, payload.WorkerUp)
	})
}
