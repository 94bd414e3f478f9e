package dispatch_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/worker/seatlink"
	"github.com/kaldmark-port/tallyport/internal/worker/workertest"
	"github.com/kaldmark-port/tallyport/record"
)

func TestSilenceTimeoutIsShortAndGrowsAfterAFalseAlarm(t *testing.T) {
	workertest.RunInFakeTime(t, func(t *testing.T) {
		f := newEarlyFixture(t)
		countTicksUntilDown := func() (tickCount int) {
			seatlink.Send(f.conn, new(seatlink.Traffic), 0)
			f.sendReports(record.Digest{})
			for ; f.dispatcher.GetLinkStatus(0).State != seatlink.LinkDown && tickCount < 100; tickCount++ {
				f.dispatcher.CheckLinks()
			}
			return tickCount
		}
		require.Equal(t, 100, countTicksUntilDown(), "a worker without tasks sends no heartbeat")
		f.startEarly(0, newSubmissions(0, 1)...)
		require.Equal(t, 7, countTicksUntilDown())
		require.Equal(t, 14, countTicksUntilDown())
	})
}

func TestWorkerWithASlowLinkIsDownUntilItsProbesRecover(t *testing.T) {
	workertest.RunInFakeTime(t, func(t *testing.T) {
		c := startCluster(t, 3)
		c.requireCertified(c.submitJob(100_000))
		dispatcher := c.seats[0].getDispatcher()
		dispatcher.GetTraffic().EnableProbes(0, false)
		dispatcher.GetTraffic().AddWorker(1, "other")
		require.True(t, dispatcher.RecordProbe(1, time.Millisecond))
		for range 3 {
			require.True(t, dispatcher.RecordProbe(0, 100*time.Millisecond))
		}
		c.waitForState(0, payload.WorkerDown)
		require.Equal(t, seatlink.LinkSlow, dispatcher.GetLinkStatus(0).State)
		dispatcher.GetTraffic().EnableProbes(0, true)
		c.waitForState(0, payload.WorkerUp)
	})
}
