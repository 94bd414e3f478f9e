package quota_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/kaldmark-port/tallyport/internal/worker/quota"
)

func TestReservesAndCapacityHold(t *testing.T) {
	const capacityBytes, maxInputBytes, reserveBytes = 2000, 400, 100
	rapid.Check(t, func(t *rapid.T) {
		q := quota.New(capacityBytes, maxInputBytes)
		var usedBytes [quota.Anonymous + 1]int
		for range 200 {
			account := quota.Account(rapid.IntRange(0, int(quota.Anonymous)).Draw(t, "account"))
			byteCount := rapid.IntRange(-usedBytes[account], maxInputBytes).Draw(t, "bytes")
			switch {
			case byteCount < 0:
				q.Release(account, -byteCount)
				usedBytes[account] += byteCount
			case q.Acquire(account, byteCount):
				usedBytes[account] += byteCount
			default:
				require.Greater(t, usedBytes[account]+byteCount, reserveBytes)
			}
			totalBytes := 0
			for _, byteCount := range usedBytes {
				totalBytes += byteCount
			}
			require.EqualValues(t, totalBytes, q.GetUsedBytes())
			require.LessOrEqual(t, totalBytes, capacityBytes)
			require.Equal(t, usedBytes[account] > reserveBytes, q.ExceedsReserve(account))
		}
	})
}

func TestSmallestCapacityHoldsLargestInput(t *testing.T) {
	q := quota.New(400, 400)
	require.True(t, q.Acquire(3, 400))
	require.False(t, q.Acquire(4, 1))
}
