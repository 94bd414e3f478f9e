package templog

import (
	"math"
	"slices"
	"strings"
	"time"
)

// Interpretations of a date such as 01/02/03.
const (
	dayFirst = iota
	monthFirst
	yearFirst
	interpretationCount
)

const (
	invalidTime = math.MinInt64
	msPerMinute = 60_000
	msPerHour   = 60 * msPerMinute
)

// timestamp is a parsed time cell.
type timestamp struct {
	// localMs holds the time before any offset applies, under each interpretation, or invalidTime.
	localMs  [interpretationCount]int64
	offsetMs int64
	hasZone  bool
}

// dateField is a number, or an English month name with a digitCount of 0.
type dateField struct{ value, digitCount int }

// parseTimestamp parses Unix seconds or milliseconds, or a date with an optional zone and an
// optional time of day before or after it.
func parseTimestamp(text, dateOrder string) (timestamp, bool) {
	if len(text) > maxValueBytes {
		return timestamp{}, false
	}
	if unixMs, isUnixTime := parseUnixTime(text); isUnixTime {
		return timestamp{localMs: [...]int64{unixMs, unixMs, unixMs}, hasZone: true}, true
	}
	cursor := scanner{text: text}
	clockMs, isValid := int64(0), true
	isClockFirst := strings.Contains(text[:min(len(text), len("00:"))], ":")
	if isClockFirst {
		clockMs, isValid = readClock(&cursor)
		cursor.skipSeparators(",")
		text = cursor.text
	}
	var fields [3]dateField
	for index := range fields {
		if index > 0 {
			cursor.skipSeparators("-/.,")
		}
		var isValid bool
		if fields[index], isValid = readDateField(&cursor); !isValid {
			return timestamp{}, false
		}
	}
	hasDots := strings.Count(text[:len(text)-len(cursor.text)], ".") == 2
	if !isClockFirst {
		cursor.skipSeparators("Tt,_")
		clockMs, isValid = readClock(&cursor)
	}
	offsetMs, hasZone := readZone(&cursor)
	if !isValid || cursor.text != "" {
		return timestamp{}, false
	}
	parsed := timestamp{resolveDate(fields, hasDots, dateOrder), offsetMs, hasZone}
	isValid = parsed.addClock(clockMs)
	return parsed, isValid
}

// addClock adds clockMs under each valid interpretation, and reports whether there is one.
func (t *timestamp) addClock(clockMs int64) (isValid bool) {
	for index, dateMs := range t.localMs {
		if dateMs != invalidTime {
			t.localMs[index], isValid = dateMs+clockMs, true
		}
	}
	return isValid
}

// getClockMs returns the time of day, which is the same under each valid interpretation.
func (t *timestamp) getClockMs() int64 { return slices.Max(t.localMs[:]) % msPerDay }

func isUnixTime(text string) bool {
	_, isValid := parseUnixTime(text)
	return isValid
}

// mayBeCompactDate reports whether text is Unix time and also a date such as 2026031308 or 2603130800.
func mayBeCompactDate(text string) bool {
	if len(text) != len("2006010215") || text[0] != '2' {
		return false
	}
	_, hourError := time.Parse("2006010215", text)
	_, minuteError := time.Parse("0601021504", text)
	return hourError == nil || minuteError == nil
}

// parseUnixTime accepts the years 2001 to 2096.
func parseUnixTime(text string) (int64, bool) {
	cursor := scanner{text: text}
	value, digitCount := cursor.readNumber()
	fractionMs, _ := cursor.readFraction(1000)
	if digitCount == 10 {
		value = value*1000 + fractionMs
	}
	return value, cursor.text == "" && (digitCount == 10 || digitCount == 13) && value >= 1e12 && value < 4e12
}

func readDateField(cursor *scanner) (dateField, bool) {
	if value, digitCount := cursor.readNumber(); digitCount > 0 {
		return dateField{int(value), digitCount}, digitCount <= 2 || digitCount == 4
	}
	word := cursor.readWord()
	for month := time.January; month <= time.December; month++ {
		if name := month.String(); len(word) >= 3 && len(word) <= len(name) && strings.EqualFold(word, name[:len(word)]) {
			return dateField{value: int(month)}, true
		}
	}
	return dateField{}, false
}

// resolveDate returns the start of the day that fields name, under each interpretation.
func resolveDate(fields [3]dateField, hasDots bool, dateOrder string) [interpretationCount]int64 {
	first, second, third := fields[0], fields[1], fields[2]
	var dateMs int64
	switch {
	case first.digitCount == 4, dateOrder == "ymd":
		dateMs = convertDate(first, second, third)
	case first.digitCount == 0, dateOrder == "mdy" && second.digitCount > 0:
		dateMs = convertDate(third, first, second)
	case third.digitCount != 4 && dateOrder == "":
		return [...]int64{convertDate(third, second, first), convertDate(third, first, second), convertDate(first, second, third)}
	case second.digitCount == 0, dateOrder == "dmy", hasDots:
		dateMs = convertDate(third, second, first)
	default:
		return [...]int64{dayFirst: convertDate(third, second, first), monthFirst: convertDate(third, first, second), yearFirst: invalidTime}
	}
	return [...]int64{dateMs, dateMs, dateMs}
}

func convertDate(year, month, day dateField) int64 {
	if year.digitCount == 2 {
		year.value += 2000
	}
	if year.value < 1970 || year.value > 2200 || month.value < 1 || month.value > 12 || day.digitCount == 0 || day.value > 31 {
		return invalidTime
	}
	date := time.Date(year.value, time.Month(month.value), day.value, 0, 0, 0, 0, time.UTC)
	if date.Day() != day.value {
		return invalidTime
	}
	return date.UnixMilli()
}

// readClock consumes H:MM[:SS[.fff]] [AM|PM] and returns milliseconds since midnight. Empty text
// is midnight, which spreadsheets omit.
func readClock(cursor *scanner) (int64, bool) {
	if cursor.text == "" {
		return 0, true
	}
	hour, hourDigits := cursor.readNumber()
	hasColon := cursor.skipPrefix(":")
	minute, minuteDigits := cursor.readNumber()
	second, secondDigits, fractionMs := int64(0), 2, int64(0)
	if cursor.skipPrefix(":") {
		second, secondDigits = cursor.readNumber()
		fractionMs, _ = cursor.readFraction(1000)
	}
	isValid := hasColon && hourDigits >= 1 && hourDigits <= 2 && minuteDigits == 2 && secondDigits == 2 &&
		hour <= 23 && minute <= 59 && second <= 59
	cursor.skipSeparators("")
	isPM := cursor.skipPrefix("PM") || cursor.skipPrefix("pm") || cursor.skipPrefix("p.m.") || cursor.skipPrefix("P.M.")
	if isPM || cursor.skipPrefix("AM") || cursor.skipPrefix("am") || cursor.skipPrefix("a.m.") || cursor.skipPrefix("A.M.") {
		isValid = isValid && hour >= 1 && hour <= 12
		hour %= 12
		if isPM {
			hour += 12
		}
	}
	return (hour*60+minute)*msPerMinute + second*1000 + fractionMs, isValid
}

// readZone consumes [Z|UTC|GMT][+-H[H][[:]MM]]. It leaves a malformed offset unconsumed.
func readZone(cursor *scanner) (offsetMs int64, hasZone bool) {
	cursor.skipSeparators("")
	hasZone = cursor.skipPrefix("Z") || cursor.skipPrefix("z") || cursor.skipPrefix("UTC") || cursor.skipPrefix("GMT")
	offset := *cursor
	offset.skipSeparators("")
	sign := int64(1)
	if offset.skipPrefix("-") {
		sign = -1
	} else if !offset.skipPrefix("+") {
		return 0, hasZone
	}
	hours, hourDigits := offset.readNumber()
	minutes, minuteDigits := int64(0), 2
	if hourDigits == 4 {
		hours, minutes, hourDigits = hours/100, hours%100, 2
	} else if offset.skipPrefix(":") {
		minutes, minuteDigits = offset.readNumber()
	}
	if hourDigits < 1 || hourDigits > 2 || minuteDigits != 2 || hours > 14 || minutes > 59 || minutes%15 != 0 {
		return 0, hasZone
	}
	*cursor = offset
	return sign * (hours*60 + minutes) * msPerMinute, true
}
