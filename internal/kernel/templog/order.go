package templog

import (
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/internal/kernel/work"
)

// dateResolver decides between day-first and month-first dates for a whole file. One date that is
// valid in only one order decides.
type dateResolver struct {
	monthFirstMs []int64
	// firstInvalid holds the first date that rules out each interpretation.
	firstInvalid   [interpretationCount]location
	firstAmbiguous location
}

// location is a cell's line and text. A line of 0 means none.
type location struct {
	line int
	text string
}

func (r *dateResolver) addTimestamp(parsed timestamp, text string, line int) {
	r.monthFirstMs = append(r.monthFirstMs, parsed.unixMs[monthFirst])
	for index, unixMs := range parsed.unixMs {
		if unixMs == invalidTime && r.firstInvalid[index].line == 0 {
			r.firstInvalid[index] = location{line, text}
		}
	}
	if parsed.unixMs[dayFirst] != parsed.unixMs[monthFirst] && r.firstAmbiguous.line == 0 {
		r.firstAmbiguous = location{line, text}
	}
}

// resolveOrder replaces the day-first times of readings if the file is month-first.
func (r *dateResolver) resolveOrder(readings []Reading) error {
	notDayFirst, notMonthFirst := r.firstInvalid[dayFirst], r.firstInvalid[monthFirst]
	switch {
	case notDayFirst.line > 0 && notMonthFirst.line > 0:
		return work.Rejectf(work.CodeInvalidInput, "line %d: date %s is month-first, but %s on line %d is day-first",
			notDayFirst.line, work.QuoteExcerpt(notDayFirst.text), work.QuoteExcerpt(notMonthFirst.text), notMonthFirst.line)
	case notDayFirst.line > 0:
		for index := range readings {
			readings[index].UnixMs = r.monthFirstMs[index]
		}
	case notMonthFirst.line == 0 && r.firstAmbiguous.line > 0:
		return work.Rejectf(work.CodeAmbiguousInput, "line %d: date %s can be day-first or month-first; set date_order to dmy or mdy",
			r.firstAmbiguous.line, work.QuoteExcerpt(r.firstAmbiguous.text))
	}
	return nil
}

// orderReadings reverses a newest-first log, drops repeated rows and handles clock steps, in place.
// Sorting would be wrong: after a step back it interleaves readings from different real times.
func orderReadings(readings []Reading, spliceClockSteps bool) (ordered []Reading, clockStepCount int, err error) {
	if isNewestFirst(readings) {
		slices.Reverse(readings)
	}
	ordered = readings[:1]
	previous := readings[0]
	shiftMs, intervalMs := int64(0), int64(1000)
	for _, reading := range readings[1:] {
		elapsedMs := reading.UnixMs - previous.UnixMs
		switch {
		case elapsedMs > 0:
			intervalMs = elapsedMs
		case elapsedMs == 0 && reading.Temperature == previous.Temperature:
			continue
		case spliceClockSteps:
			shiftMs += intervalMs - elapsedMs
			clockStepCount++
		default:
			return nil, 0, work.Rejectf(work.CodeAmbiguousInput,
				"line %d: the clock steps back or repeats: %s is not after %s on line %d; set clock_steps=splice to keep the rows in file order",
				reading.line, formatTime(reading.UnixMs), formatTime(previous.UnixMs), previous.line)
		}
		previous = reading
		reading.UnixMs += shiftMs
		ordered = append(ordered, reading)
	}
	return ordered, clockStepCount, nil
}

// isNewestFirst reports whether time decreases between most neighboring rows.
func isNewestFirst(readings []Reading) bool {
	decreaseCount := 0
	for index := 1; index < len(readings); index++ {
		if readings[index].UnixMs < readings[index-1].UnixMs {
			decreaseCount++
		}
	}
	return 2*decreaseCount >= len(readings)
}

func formatTime(unixMs int64) string { return time.UnixMilli(unixMs).UTC().Format(time.DateTime) }
