package deviceapi

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/record"
)

func TestPenalizedOwnerGetsATenthOfTheLookupTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &Server{limits: newLimits()}
		s.SetPenalizedOwners([record.OwnerCount]bool{1: true})
		// Each gets 2 s and then 0.5 s a second, for 10 s.
		for owner, expectedCount := range []int{7000, 700} {
			count := 0
			for range 10_000 {
				if s.limits.lookups[owner].runLookup(budgetReads, func() error { time.Sleep(time.Millisecond); return nil }) == nil {
					count++
				} else {
					time.Sleep(time.Millisecond)
				}
			}
			require.InEpsilon(t, expectedCount, count, 0.01)
		}
	})
}

func TestLookupsDoNotQueueWithoutBoundAtASlowDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limits, disk, startTime := newLookupLimits(), make(chan struct{}, 1), time.Now()
		var readers sync.WaitGroup
		for range 1000 {
			readers.Go(func() {
				_ = limits.runLookup(budgetReads, func() error {
					disk <- struct{}{}
					time.Sleep(700 * time.Millisecond)
					<-disk
					return nil
				})
			})
		}
		readers.Wait()
		require.Less(t, time.Since(startTime), 10*time.Second)
	})
}
