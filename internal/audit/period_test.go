package audit

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/ledger"
	"github.com/kaldmark-port/tallyport/record"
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

var firstHour = time.Date(2027, time.March, 1, 0, 0, 0, 0, time.UTC)

// buildDatedEntries returns one signed entry for each offset from firstHour.
func buildDatedEntries(offsetsHours ...float64) (entries []*record.LedgerEntry) {
	var entry *record.LedgerEntry
	for _, offsetHours := range offsetsHours {
		entry = consortium.NewEntry(entry)
		entry.Checkpoint.WallTimeMs = uint64(firstHour.Add(time.Duration(offsetHours * float64(time.Hour))).UnixMilli())
		entry.SignedCheckpoint = consortium.SignCheckpoint(entry.Checkpoint)
		entries = append(entries, entry)
	}
	return entries
}

func findFirstDay(t *testing.T, entries []*record.LedgerEntry) (ledger.Range, error) {
	source, _, _ := writeLedger(t, entries)
	return FindHeights(t.Context(), source, firstHour, firstHour.Add(24*time.Hour))
}

func TestPeriodOmitsNoEntryAfterAClockStep(t *testing.T) {
	for name, testCase := range map[string]struct {
		offsetsHours []float64
		// expected is zero if the period must be refused.
		expected ledger.Range
	}{
		"behind within the period": {[]float64{-1, 1, -240, -240, -240, 2, 25}, ledger.Range{}},
		"ahead within the period":  {[]float64{-1, 1, 240, 240, 240, 2, 25}, ledger.Range{}},
		"ahead across its end":     {[]float64{-1, 23, 23.9, 24.1, 24.2, 23.5, 25}, ledger.Range{}},
		"behind until the end":     {[]float64{-1, 1, -240, -240}, ledger.Range{}},
		"ahead before the period":  {[]float64{-2, 240, 240, 240, -1, 1, 25}, ledger.Range{First: 6, Last: 6}},
		"behind after the period":  {[]float64{-1, 1, 25, -240, -240, -240, 26}, ledger.Range{First: 2, Last: 2}},
		"jitter at both limits":    {[]float64{-1, 0, -0.001, 1, 24, 23.999, 25}, ledger.Range{First: 2, Last: 6}},
	} {
		t.Run(name, func(t *testing.T) {
			heights, err := findFirstDay(t, buildDatedEntries(testCase.offsetsHours...))
			if testCase.expected == (ledger.Range{}) {
				require.ErrorContains(t, err, "clocks stepped")
				return
			}
			require.NoError(t, err)
			require.Equal(t, testCase.expected, heights)
		})
	}
}

func TestPeriodIsNotBoundedByAnAlteredEntry(t *testing.T) {
	for alteredIndex, sourceIndex := range map[int]int{1: 0, 3: 4} {
		entries := buildDatedEntries(-1, 1, 2, 3, 25)
		entries[alteredIndex].Checkpoint.WallTimeMs = entries[sourceIndex].Checkpoint.WallTimeMs
		_, err := findFirstDay(t, entries)
		require.ErrorContains(t, err, "would bound the period, but is invalid")
	}
}
