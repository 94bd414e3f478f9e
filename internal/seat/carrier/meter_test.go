package carrier

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/record"
)

// The busiest owner of the whole port uses one rival seat, beside a slow log, and loses a tenth of its entries to changes of carrier.
func TestTokensCoverTheBusiestOwnerBehindASlowLog(t *testing.T) {
	const entriesPerSecond, step, passDuration = 4800 * (1 + record.VoteQuorum), 10 * time.Millisecond, 500 * time.Millisecond
	const entriesPerStep = float64(entriesPerSecond * step / time.Second)
	var m meter
	start := time.Now()
	for elapsed := time.Duration(0); elapsed < time.Minute; elapsed += step {
		require.True(t, m.takeTokens(0, entriesPerStep, start.Add(elapsed)), "after %v", elapsed)
		if elapsed >= passDuration {
			m.returnTokens(&[record.OwnerCount]float64{entriesPerStep * 9 / 10})
		}
	}
}

func TestLostEntriesAreBounded(t *testing.T) {
	var m meter
	start, takenCount := time.Now(), 0
	for elapsed := time.Duration(0); elapsed < 10*time.Second; elapsed += time.Millisecond {
		if m.takeTokens(0, 100, start.Add(elapsed)) {
			takenCount += 100
		}
	}
	require.InDelta(t, maxTokens+10*tokensPerSecond, takenCount, 200)
	require.True(t, m.takeTokens(1, 100, start), "another owner keeps its tokens")
}
