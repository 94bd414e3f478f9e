package work_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/kernel/work"
)

func TestGateSuspendsRounds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var gate work.Gate
		ctx, cancel := context.WithCancel(work.WithGate(t.Context(), &gate))
		roundCount, result := 0, make(chan error)
		go func() {
			_, err := work.NewMeter(10).RunRounds(ctx, work.UnitsPerMs, func() {
				roundCount++
				gate.Suspend()
			})
			result <- err
		}()
		synctest.Wait()
		require.Equal(t, 1, roundCount)
		time.Sleep(time.Second)
		gate.Resume()
		synctest.Wait()
		require.Equal(t, 2, roundCount)
		require.Equal(t, time.Second, work.GetSuspendedTime(ctx))
		cancel()
		require.ErrorIs(t, <-result, context.Canceled)
	})
}
