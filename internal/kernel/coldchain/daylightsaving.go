package coldchain

import (
	"slices"
	"time"
)

// mayHideDaylightSaving reports whether a change of daylight-saving time can explain why the gap of gapMs
// from the local time startMs differs from the gaps before and after it.
func mayHideDaylightSaving(startMs, gapMs, previousGapMs, nextGapMs int64) bool {
	differsByHour := func(longerMs, shorterMs int64) bool {
		errorMs := longerMs - shorterMs - msPerHour
		return max(errorMs, -errorMs) <= min(max(shorterMs/4, msPerMinute), 10*msPerMinute)
	}
	isLonger := differsByHour(gapMs, previousGapMs) || differsByHour(gapMs, nextGapMs)
	isShorter := gapMs <= min(previousGapMs, nextGapMs) && differsByHour(max(previousGapMs, nextGapMs), gapMs) && gapMs >= msPerHour/2
	if isLonger || isShorter {
		return containsHour(startMs, gapMs, mayChangeDaylightSaving)
	}
	// Readings may be missing around the step, or be taken at irregular times.
	return gapMs > msPerHour && gapMs-min(previousGapMs, nextGapMs) > msPerHour/2 && containsHour(startMs, gapMs, isCommonlySkippedHour)
}

// containsHour reports whether isMatch accepts the start of an hour that overlaps the gap. It looks
// at one week at most, beyond which an hour is within the uncertainty of the gap itself.
func containsHour(startMs, gapMs int64, isMatch func(time.Time) bool) bool {
	for hourMs := startMs - startMs%msPerHour; gapMs <= 7*msPerDay+msPerHour && hourMs < startMs+gapMs; hourMs += msPerHour {
		if hour := hourMs % msPerDay / msPerHour; (hour < 4 || hour == 23) && isMatch(time.UnixMilli(hourMs).UTC()) {
			return true
		}
	}
	return false
}

// mayChangeDaylightSaving reports whether some country may change its clocks at the local time: in the night
// to a Sunday in spring or autumn, or, around the eastern Mediterranean, to a Friday or Saturday.
func mayChangeDaylightSaving(local time.Time) bool {
	night := local.Add(time.Hour)
	if night.Hour() > 4 {
		return false
	}
	if night.Weekday() >= time.Friday {
		return night.Day() >= 23 && (night.Month() == time.March || night.Month() == time.April || night.Month() == time.October)
	}
	return night.Weekday() == time.Sunday &&
		slices.Contains([]time.Month{time.March, time.April, time.September, time.October, time.November}, night.Month())
}

// isCommonlySkippedHour reports whether North America, Europe, New Zealand or Australia skips the hour that starts at local.
func isCommonlySkippedHour(local time.Time) bool {
	if local.Weekday() != time.Sunday || local.Hour() < 1 || local.Hour() > 3 {
		return false
	}
	_, month, day := local.Date()
	return (month == time.March && ((day >= 8 && day <= 14) || day >= 25)) || (month == time.September && day >= 24) || (month == time.October && day <= 7)
}
