package coldchain

import (
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/internal/kernel/templog"
	"github.com/kaldmark-port/tallyport/internal/kernel/timestamp"
	"github.com/kaldmark-port/tallyport/internal/kernel/work"
)

const (
	msPerMinute = 60_000
	msPerHour   = 60 * msPerMinute
	msPerDay    = 24 * msPerHour
)

// orderReadings reverses a newest-first log, drops repeated rows and handles clock steps, in place.
// Sorting would be wrong: after a step back it interleaves readings from different real times.
func (o *Options) orderReadings(log *templog.Log) (clockStepCount int, err error) {
	readings, mayBeLocalTime := log.Readings, slices.Contains(log.Assumed, "time_zone")
	if isNewestFirst(readings) {
		slices.Reverse(readings)
	}
	ordered := readings[:1]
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
			log.IgnoredLines = append(log.IgnoredLines, int(reading.Line))
			continue
		case o.SpliceClockSteps && (intervalMs == 0 || (elapsedMs == 0 && intervalMs != msPerHour) || previous.UnixMs+shiftMs+intervalMs > timestamp.MaxUnixMs):
			// Equal times are more likely truncated than stepped, and splicing would stretch the log.
			return 0, work.Rejectf(work.CodeAmbiguousInput, "line %d: %s is not after %s on line %d, and the interval between the readings is unknown; set ignore_lines to one of them",
				reading.Line, formatTime(reading.UnixMs), formatTime(previous.UnixMs), previous.Line)
		case o.SpliceClockSteps:
			minStepMs = min(minStepMs, intervalMs-elapsedMs)
			shiftMs += intervalMs - elapsedMs
			clockStepCount++
		default:
			return 0, work.Rejectf(work.CodeAmbiguousInput,
				"line %d: the clock steps back or repeats: %s is not after %s on line %d; sort the rows if their times are right, or set clock_steps=splice if the clock was set back",
				reading.Line, formatTime(reading.UnixMs), formatTime(previous.UnixMs), previous.Line)
		}
		previous = reading
		reading.UnixMs += shiftMs
		ordered = append(ordered, reading)
	}
	log.Readings = ordered
	return clockStepCount, o.checkForwardSteps(ordered, minStepMs, mayBeLocalTime)
}

// checkForwardSteps rejects a gap that a step of the clock explains as well as missing readings do:
// one that could undo a step back of minStepMs, or a change of daylight-saving time.
func (o *Options) checkForwardSteps(readings []templog.Reading, minStepMs int64, mayBeLocalTime bool) error {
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
			remedy = "split the log there, or set ignore_lines to the rows on one side"
		} else if mayBeLocalTime && mayHideStep(index) && !o.isRoutineGap(readings, index) {
			// The regular gap before a step also differs from its neighbor by an hour.
			usualMs := computeUsualGapMs(readings[max(0, index-4):min(len(readings), index+5)])
			if gapMs, nextMs := getGapMs(index), getGapMs(index+1); mayHideStep(index+1) && max(nextMs-usualMs, usualMs-nextMs) > max(gapMs-usualMs, usualMs-gapMs) {
				index++
			}
			remedy = "set time_zone if the offset is fixed, or export times with offsets"
		}
		if remedy != "" {
			return work.Rejectf(work.CodeAmbiguousInput, "line %d: the gap of %d s may be a clock that steps forward or back; %s", readings[index].Line, getGapMs(index)/1000, remedy)
		}
	}
	return nil
}

// isRoutineGap reports whether the gap before readings[index] is no part of an excursion, is not the shortest of those near it,
// and recurs at that time of day, unlike an outage. It is then no sign of a step, and a skipped hour in it changes no duration in the result.
func (o *Options) isRoutineGap(readings []templog.Reading, index int) bool {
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
	return min(longerCount, shorterCount) >= minPeerCount && o.findViolatedLimit(readings[index-1].Temperature) == ""
}

// computeUsualGapMs returns the lower median of the gaps between at least two readings.
func computeUsualGapMs(readings []templog.Reading) int64 {
	var gapsMs []int64
	for index, reading := range readings[1:] {
		gapsMs = append(gapsMs, reading.UnixMs-readings[index].UnixMs)
	}
	slices.Sort(gapsMs)
	return gapsMs[(len(gapsMs)-1)/2]
}

// isNewestFirst reports whether time decreases between most neighboring rows.
func isNewestFirst(readings []templog.Reading) bool {
	decreaseCount := 0
	for index := 1; index < len(readings); index++ {
		if readings[index].UnixMs < readings[index-1].UnixMs {
			decreaseCount++
		}
	}
	return 2*decreaseCount >= len(readings)
}
