package coldchain_test

import (
	"context"
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/kernel/coldchain"
	"github.com/kaldmark-port/tallyport/internal/kernel/work"
)

// yieldCounter counts the calls of work.Yield, and reports cancellation after maxCount of them.
type yieldCounter struct {
	context.Context
	count, maxCount int64
}

func (c *yieldCounter) Err() error {
	if c.count++; c.count > c.maxCount {
		return context.Canceled
	}
	return nil
}

var repeatedPatterns = []string{"(a", "1 ", "1,", "aA", "1.", "a", ";", "F ", "10:00 1 ", "é(", "Max;1;", "°F", "s/n"}

// placeText returns logs that have text in a title, a footer, a name and a cell.
func placeText(text string) []string {
	const rows = "2026-03-12 23:30,4.5\n2026-03-13 00:00,5.5\n"
	return []string{
		text + ",5\nTime,Temp\n" + rows, "Time,Temp\n" + rows + text + ",5\n", "Time,Temp," + text + "\n" + rows,
		"Time,Temp,Remark\n" + rows + "2026-03-13 00:30,5.1," + text + "\n",
	}
}

// countTextUnits returns the work on the text of input.
func countTextUnits(t testing.TB, input string) int64 {
	budget := work.NewBudget(t.Context(), math.MaxInt64)
	_, _, _ = coldchain.ReadLogWithBudget(t.Context(), budget, parseOptions(t, ""), []byte(input)) // A rejection takes work too.
	return budget.GetSpentUnits()
}

func TestWorkOnTextIsLinear(t *testing.T) {
	t.Parallel()
	for _, pattern := range repeatedPatterns {
		for index, short := range placeText(strings.Repeat(pattern, 1000/len(pattern))) {
			long := placeText(strings.Repeat(pattern, 8000/len(pattern)))[index]
			assert.LessOrEqual(t, countTextUnits(t, long), 16*countTextUnits(t, short), "%q at position %d", pattern, index)
		}
	}
}

func TestLongTextIsCanceledAtItsNextYield(t *testing.T) {
	t.Parallel()
	inputs := append(placeText(strings.Repeat("(a", 30_000)), cleanLog+strings.Repeat(",\n", 1<<20), encodeUTF16(cleanLog+strings.Repeat("a\n", 1<<20)))
	for index, input := range inputs {
		complete := &yieldCounter{Context: t.Context(), maxCount: math.MaxInt64}
		_, _, _ = coldchain.ReadLog(complete, parseOptions(t, ""), []byte(input))
		require.Greater(t, complete.count, int64(30), "input %d", index)
		for _, maxCount := range []int64{0, complete.count / 3, complete.count - 10} {
			ctx := &yieldCounter{Context: t.Context(), maxCount: maxCount}
			_, _, err := coldchain.ReadLog(ctx, parseOptions(t, ""), []byte(input))
			require.ErrorIs(t, err, context.Canceled, "input %d", index)
			require.Less(t, ctx.count, maxCount+10, "input %d", index)
		}
	}
}

func TestTextIsLimitedAndChangesNoScore(t *testing.T) {
	t.Parallel()
	run := func(noteCount int, parameters string) (coldchain.Result, error) {
		input := []byte(cleanLog)
		for index := range noteCount {
			input = fmt.Appendf(input, "Loaded at gate %d\n", index)
		}
		return coldchain.Run(t.Context(), work.NewMeter(50), parseOptions(t, parameters), input)
	}
	short, err := run(1, "")
	require.NoError(t, err)
	long, err := run(2000, "")
	require.NoError(t, err)
	require.Equal(t, short.Summary, long.Summary)
	require.Equal(t, short.AnomalyScore, long.AnomalyScore)
	_, err = run(20_000, "")
	require.ErrorContains(t, err, "exceed the limit of text; set ignore_lines")
	_, err = run(20_000, "ignore_lines=4-30000")
	require.NoError(t, err)
}

func TestWideExportNeedsLittleWorkOnText(t *testing.T) {
	t.Parallel()
	input := []byte("Time;Temp" + strings.Repeat(";Humidity (%)", 40) + "\n")
	for row := range 200 {
		input = fmt.Appendf(input, "13.03.2026 %02d:%02d;4,5", row/60, row%60)
		for column := range 40 {
			input = fmt.Appendf(input, ";%d,%d", row, column)
		}
		input = append(input, '\n')
	}
	require.Less(t, countTextUnits(t, string(input)), int64(work.UnitsPerMs))
}

// FuzzText requires linear work, and no panic, for any text in each position.
func FuzzText(f *testing.F) {
	for _, pattern := range append(repeatedPatterns, "Max 4.5 °C at 2026-03-12 23:30", "Times in Oslo (UTC+1)", "Temp F-12 (°F)", "Page 1 of 2") {
		f.Add(pattern)
	}
	f.Fuzz(func(t *testing.T, text string) {
		const maxUnitsPerByte = 200_000
		for _, input := range append(placeText(text), "Time,"+text+"\n2026-03-12 23:30,4.5\n", text+",Temp\n2026-03-12 23:30,4.5\n") {
			require.LessOrEqual(t, countTextUnits(t, input), maxUnitsPerByte*int64(len(input)))
		}
	})
}

// BenchmarkLongText reports the time for each counted unit, which should be at most about 1 ns.
func BenchmarkLongText(b *testing.B) {
	for _, pattern := range repeatedPatterns {
		for index, input := range placeText(strings.Repeat(pattern, 8000/len(pattern))) {
			b.Run(fmt.Sprintf("%q at %d", pattern, index), func(b *testing.B) {
				var units int64
				for b.Loop() {
					units += countTextUnits(b, input)
				}
				b.ReportMetric(float64(b.Elapsed())/float64(units), "ns/unit")
			})
		}
	}
}
