package precisetimer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
