package audit

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/ledger"
)

func TestPeriodSelectsItsHeights(t *testing.T) {
	entries := getGeneratedLog()
	source, _, _ := writeLedger(t, slices.Concat(entries[:10], entries[15:]))
	getTime := func(height int) time.Time {
		if height == 0 {
			return time.Time{}
		}
		return time.UnixMilli(int64(entries[height-1].Checkpoint.WallTimeMs))
	}
	for period, expected := range map[[2]int]ledger.Range{
		{3, 4}: {First: 3, Last: 3}, {0, 20}: {First: 1, Last: 19}, {1, 0}: {First: 1, Last: uint64(len(entries))},
		{13, 18}: {First: 11, Last: 17}, {5, 13}: {First: 5, Last: 15}, // A gap may hold entries of the period.
	} {
		heights, err := FindHeights(t.Context(), source, getTime(period[0]), getTime(period[1]))
		require.NoError(t, err)
		require.Equal(t, expected, heights, "period %v", period)
	}
	_, err := FindHeights(t.Context(), source, time.Time{}, getTime(1))
	require.ErrorContains(t, err, "no ledger entry of that period")
	_, err = FindHeights(t.Context(), source, getTime(len(entries)).Add(time.Millisecond), time.Time{})
	require.ErrorContains(t, err, "no ledger entry of that period")
}

func TestPeriodThatEndsAfterTheLastEntryIsIncomplete(t *testing.T) {
	entries := getGeneratedLog()
	source, _, _ := writeLedger(t, entries[:10])
	end := time.UnixMilli(int64(entries[20].Checkpoint.WallTimeMs))
	synctest.Test(t, func(t *testing.T) {
		for _, hasEnded := range []bool{false, true} {
			selected := source
			var err error
			selected.Heights, err = FindHeights(t.Context(), source, time.Time{}, end)
			require.NoError(t, err)
			report, err := Verify(t.Context(), selected)
			require.NoError(t, err)
			require.Equal(t, !hasEnded, report.Complete)
			time.Sleep(time.Until(end) + time.Second)
		}
	})
}
