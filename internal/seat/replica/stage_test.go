package replica

import (
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStageRunsInOrderWithinItsLimitUntilAFailure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const failingIndex = 20
		var s stage
		var err error
		addedCount, runCount, startTime := 0, 0, time.Now()
		for ; err == nil; addedCount++ {
			index := addedCount
			err = s.add(func() error {
				time.Sleep(time.Second)
				if runCount++; index == failingIndex || runCount != index+1 {
					return io.ErrClosedPipe
				}
				return nil
			})
			require.Equal(t, time.Duration(max(index+1-maxStageCalls, 0))*time.Second, time.Since(startTime))
		}
		require.ErrorIs(t, s.wait(), io.ErrClosedPipe)
		require.Equal(t, failingIndex+1, runCount)
	})
}
