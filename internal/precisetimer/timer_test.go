package precisetimer

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func TestTimerFollowsLastSetting(t *testing.T) {
	timer, err := New()
	require.NoError(t, err)
	for _, delay := range []time.Duration{-time.Second, 0, 300 * time.Microsecond} {
		timer.Set(time.Hour)
		start := time.Now()
		timer.Set(delay)
		require.True(t, timer.Wait())
		require.GreaterOrEqual(t, time.Since(start), delay)
	}
	go timer.Close()
	require.False(t, timer.Wait())
}

// BenchmarkWait shows how long a wait of 300 µs takes.
func BenchmarkWait(b *testing.B) {
	const delay = 300 * time.Microsecond
	b.Run("precise", func(b *testing.B) {
		timer, err := New()
		require.NoError(b, err)
		defer timer.Close()
		for b.Loop() {
			timer.Set(delay)
			timer.Wait()
		}
	})
	b.Run("runtime", func(b *testing.B) {
		for b.Loop() {
			time.Sleep(delay)
		}
	})
}

func TestQueueWakesEachSleeperAtItsOwnDeadline(t *testing.T) {
	queue, err := NewQueue()
	require.NoError(t, err)
	defer queue.Close()
	ctx, cancel := context.WithCancel(t.Context())
	longResult := make(chan error, 1)
	go func() { longResult <- queue.Sleep(ctx, time.Hour) }()
	var group errgroup.Group
	for index := range 200 {
		group.Go(func() error {
			duration, start := time.Duration(index*7%50-1)*200*time.Microsecond, time.Now()
			if err := queue.Sleep(t.Context(), duration); err != nil || time.Since(start) < duration {
				return errors.Join(err, fmt.Errorf("a sleep of %v ended after %v", duration, time.Since(start)))
			}
			return nil
		})
	}
	require.NoError(t, group.Wait())
	require.Empty(t, longResult)
	cancel()
	require.ErrorIs(t, <-longResult, context.Canceled)
	require.Empty(t, queue.sleepers)
}

func TestQueueContinuesAfterFirstSleeperIsCanceled(t *testing.T) {
	queue, err := NewQueue()
	require.NoError(t, err)
	defer queue.Close()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, queue.Sleep(ctx, 100*time.Millisecond), context.Canceled)
	require.NoError(t, queue.Sleep(t.Context(), 150*time.Millisecond))
}
