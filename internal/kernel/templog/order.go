package templog

import (
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/internal/kernel/work"
)

// dateResolver decides the order of day, month and year for a whole file: the one under which all
// its dates are valid.
type dateResolver struct {
	unixMs [][interpretationCount]int64
	// firstInvalid holds the first date that rules out each interpretation.
	firstInvalid [interpretationCount]location
	first        location
}

// location is a cell's line and text. A line of 0 means none.
type location struct {
	line int
	text string
}

func (r *dateResolver) addTimestamp(parsed timestamp, offsetMs int64, cell location) {
	unixMs := parsed.localMs
	for index := range unixMs {
		if unixMs[index] != invalidTime {
			unixMs[index] -= offsetMs
		} else if r.firstInvalid[index].line == 0 {
			r.firstInvalid[index] = cell
		}
	}
	if r.unixMs = append(r.unixMs, unixMs); len(r.unixMs) == 1 {
		r.first = cell
	}
}

// resolveOrder sets the times of readings.
func (r *dateResolver) resolveOrder(readings []Reading) error {
	isResolved := false
	for interpretation, invalid := range r.firstInvalid {
		if invalid.line > 0 {
			continue
		}
		for index, unixMs := range r.unixMs {
			if isResolved && readings[index].UnixMs != unixMs[interpretation] {
				cause := "can be day-first or month-first; set date_order to dmy or mdy"
				if r.firstInvalid[yearFirst].line == 0 {
					cause = "has a two-digit year; set date_order to dmy, mdy or ymd"
				}
				return work.Rejectf(work.CodeAmbiguousInput, "line %d: date %s %s", r.first.line, work.QuoteExcerpt(r.first.text), cause)
			}
			readings[index].UnixMs = unixMs[interpretation]
		}
		isResolved = true
	}
	if notDayFirst, notMonthFirst := r.firstInvalid[dayFirst], r.firstInvalid[monthFirst]; !isResolved {
		return work.Rejectf(work.CodeAmbiguousInput, "line %d: date %s is month-first, but %s on line %d is day-first",
			notDayFirst.line, work.QuoteExcerpt(notDayFirst.text), work.QuoteExcerpt(notMonthFirst.text), notMonthFirst.line)
	}
	return nil
}

// orderReadings reverses a newest-first log, drops repeated rows and handles clock steps, in place.
// Sorting would be wrong: after a step back it interleaves readings from different real times.
func (o *Options) orderReadings(readings []Reading, mayBeLocalTime bool) (ordered []Reading, clockStepCount int, err error) {
	if isNewestFirst(readings) {
		slices.Reverse(readings)
	}
	ordered = readings[:1]
	previous := readings[0]
	const unsetClockStepMs = 365 * 24 * msPerHour // A clock that was never set starts years in the past.
	shiftMs, intervalMs, minStepMs := int64(0), int64(0), int64(unsetClockStepMs)
	for _, reading := range readings[1:] {
		elapsedMs := reading.UnixMs - previous.UnixMs
		switch {
		case elapsedMs > 0:
			intervalMs = elapsedMs
		case elapsedMs == 0 && reading.Temperature == previous.Temperature &&
			(!mayBeLocalTime || intervalMs != msPerHour || !mayChangeDaylightSaving(time.UnixMilli(reading.UnixMs).UTC())):
			continue
		case o.SpliceClockSteps && (intervalMs == 0 || (elapsedMs == 0 && intervalMs != msPerHour)):
			// Equal times are more likely truncated than stepped, and splicing would stretch the log.
			return nil, 0, work.Rejectf(work.CodeAmbiguousInput, "line %d: %s is not after %s on line %d, and the interval between the readings is unknown",
				reading.line, formatTime(reading.UnixMs), formatTime(previous.UnixMs), previous.line)
		case o.SpliceClockSteps:
			minStepMs = min(minStepMs, intervalMs-elapsedMs)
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
	return ordered, clockStepCount, o.checkForwardSteps(ordered, minStepMs, mayBeLocalTime)
}

// checkForwardSteps rejects a gap that a step of the clock explains as well as missing readings do:
// one that could undo a step back of minStepMs, or a change of daylight-saving time.
func (o *Options) checkForwardSteps(readings []Reading, minStepMs int64, mayBeLocalTime bool) error {
	getGapMs := func(index int) int64 {
		index = min(max(index, 1), len(readings)-1)
		return readings[index].UnixMs - readings[index-1].UnixMs
	}
	mayHideStep := func(index int) bool {
		return index < len(readings) && mayHideDaylightSaving(readings[index-1].UnixMs, getGapMs(index), getGapMs(index-1), getGapMs(index+1))
	}
	for index := 1; index < len(readings); index++ {
		excessMs := getGapMs(index) - min(getGapMs(index-1), getGapMs(index+1))
		remedy := ""
		if excessMs >= minStepMs-minStepMs/10 {
			remedy = "split the log there"
		} else if mayBeLocalTime && mayHideStep(index) && !o.isRoutineGap(readings, index) {
			// The regular gap before a step also differs from its neighbor by an hour.
			usualMs := computeUsualGapMs(readings[max(0, index-4):min(len(readings), index+5)])
			if gapMs, nextMs := getGapMs(index), getGapMs(index+1); mayHideStep(index+1) && max(nextMs-usualMs, usualMs-nextMs) > max(gapMs-usualMs, usualMs-gapMs) {
				index++
			}
			remedy = "set time_zone if the offset is fixed, or export times with offsets"
		}
		if remedy != "" {
			return work.Rejectf(work.CodeAmbiguousInput, "line %d: the gap of %d s may be a clock that steps forward or back; %s", readings[index].line, getGapMs(index)/1000, remedy)
		}
	}
	return nil
}

// isRoutineGap reports whether the gap before readings[index] is no part of an excursion, is not the shortest of those near it,
// and recurs at that time of day, unlike an outage. It is then no sign of a step, and a skipped hour in it changes no duration in the result.
func (o *Options) isRoutineGap(readings []Reading, index int) bool {
	const searchRadius, minPeerCount = 64, 2
	gapMs, longerCount, shorterCount := readings[index].UnixMs-readings[index-1].UnixMs, 0, 0
	for other := max(1, index-searchRadius); other < min(len(readings), index+searchRadius); other++ {
		otherMs := readings[other].UnixMs - readings[other-1].UnixMs
		untilMidpointMs := ((readings[index].UnixMs-gapMs/2-readings[other-1].UnixMs)%msPerDay + msPerDay) % msPerDay
		if other != index && otherMs >= gapMs && untilMidpointMs < otherMs {
			longerCount++
		}
		if other != index && otherMs <= gapMs {
			shorterCount++
		}
	}
	return min(longerCount, shorterCount) >= minPeerCount && o.isAllowed(readings[index-1].Temperature)
}

// computeUsualGapMs returns the lower median of the gaps between at least two readings.
func computeUsualGapMs(readings []Reading) int64 {
	var gapsMs []int64
	for index, reading := range readings[1:] {
		gapsMs = append(gapsMs, reading.UnixMs-readings[index].UnixMs)
	}
	slices.Sort(gapsMs)
	return gapsMs[(len(gapsMs)-1)/2]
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
