package dispatch_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/worker/seatlink"
	"github.com/kaldmark-port/tallyport/internal/worker/workertest"
	"github.com/kaldmark-port/tallyport/record"
)

func TestSilenceTimeoutIsShortAndGrowsAfterAFalseAlarm(t *testing.T) {
	workertest.RunInFakeTime(t, func(t *testing.T) {
		f := newManualSeat(t)
		countTicksUntilDown := func() (tickCount int) {
			seatlink.Send(f.conn, new(seatlink.Heartbeat), 0)
			f.sendReports(record.Digest{})
			for ; f.dispatcher.IsWorkerResponsive(0) && tickCount < 100; tickCount++ {
				f.dispatcher.CheckLinks()
			}
			return tickCount
		}
		require.Equal(t, 100, countTicksUntilDown(), "a worker without tasks sends no heartbeat")
		f.commitSubmissions(0, newSubmissions(0, 1)...)
		require.Equal(t, 7, countTicksUntilDown())
		require.Equal(t, 14, countTicksUntilDown())
	})
}
