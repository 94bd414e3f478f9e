package timestamp

import (
	"regexp"
	"slices"
	"strings"
)

const (
	clockGrammar = `\d\d?:\d\d(?::\d\d(?:[.,]\d+)?)?(?: ?[AP]M)?`
	fieldGrammar = `(\d{4}|\d\d?|[A-Z]{3,9})`
	zoneGrammar  = ` ?(?:Z|UTC|GMT)? ?(?:[+-][\d:]{1,5})?`
)

var (
	// datePattern has the groups clock, field, separator, field, separator, field, clock and zone.
	datePattern = regexp.MustCompile(`^(` + clockGrammar + `,? +)?` + fieldGrammar + `([-/., ] ?)` + fieldGrammar + `([-/., ] ?)` + fieldGrammar +
		`((?:[T,_ ] *| - )` + clockGrammar + `)?(` + zoneGrammar + `)$`)
	unixPattern        = regexp.MustCompile(`^(?:\d{10}|\d{13})(?:[.,]\d+)?$`)
	clockPattern       = regexp.MustCompile(`^` + clockGrammar + zoneGrammar + `$`)
	clockDigitsPattern = regexp.MustCompile(`\d[\d:.,]*\d`)
	normalizer         = strings.NewReplacer("\u00a0", " ", "\u202f", " ", "\u2212", "-", "A.M.", "AM", "P.M.", "PM",
		"A. M.", "AM", "P. M.", "PM", "A.\u00a0M.", "AM", "P.\u00a0M.", "PM", "SEPTEMBER", "SEP", "SEPT", "SEP")
)

func normalize(text string) string { return normalizer.Replace(strings.ToUpper(text)) }

// IsClock reports whether text is a time of day without a date.
func IsClock(text string) bool {
	return len(text) <= maxTextBytes && strings.IndexByte(text, ':') > 0 && clockPattern.MatchString(normalize(text))
}

// IsMeridiem reports whether text is AM or PM.
func IsMeridiem(text string) bool {
	return len(text) <= len("A.\u00a0M.") && slices.Contains([]string{"AM", "PM"}, normalize(text))
}

// TrimClock returns the date of a timestamp that ends with a time of day, and any other text unchanged.
func TrimClock(text string) string {
	before, _, hasClock := strings.Cut(text, ":")
	if date := strings.TrimRight(strings.TrimRight(before, "0123456789"), "Tt,_- \u00a0"); hasClock && date != "" {
		return date
	}
	return text
}

// Format describes all texts that differ only in their digits.
type Format struct {
	// HasDots is set for a date such as 13.03.2026.
	IsUnix, HasClock, HasDots bool
	// HasMeridiem is set for a time with AM or PM. MayBeRange is set for one that ends as 04:00-05:00 does.
	HasMeridiem, MayBeRange bool
	// layouts has a layout of package time for each of Orders, or "". They omit the zone, which takes the last zoneBytes.
	layouts      [OrderCount]string
	zoneBytes    int
	isNormalized bool
}

// deriveFormat returns nil if text is no timestamp, whatever its digits.
func deriveFormat(text string) *Format {
	if unixPattern.MatchString(text) {
		return &Format{IsUnix: true, HasClock: true}
	}
	match := datePattern.FindStringSubmatch(normalize(text))
	if match == nil || (match[1] != "" && match[7] != "") {
		return nil
	}
	first, second, third := match[2], match[4], match[6]
	format := Format{HasClock: match[1]+match[7] != "", HasDots: match[3][0] == '.' && len(third) == 4, zoneBytes: len(match[8]), isNormalized: match[0] == text}
	format.HasMeridiem = strings.Contains(match[1]+match[7], "M")
	format.MayBeRange = strings.Count(match[7], ":") == 1 && strings.HasPrefix(strings.TrimSpace(match[8]), "-") && strings.Contains(match[8], ":")
	for index, order := range Orders {
		switch { // A full year at the start, or the name of a month, can fix the order.
		case !isDigit(first[0]):
			order = "mdy"
		case len(first) == 4:
			order = "ymd"
		case !isDigit(second[0]) && (len(third) == 4 || order == "mdy"):
			order = "dmy"
		}
		if parts := []string{getFieldLayout(first, order[0]), getFieldLayout(second, order[1]), getFieldLayout(third, order[2])}; !slices.Contains(parts, "") {
			format.layouts[index] = getClockLayout(match[1]) + parts[0] + match[3] + parts[1] + match[5] + parts[2] + getClockLayout(match[7])
		}
	}
	return &format
}

// getClockLayout keeps the separators around the time of day. Package time accepts a fraction after any seconds.
func getClockLayout(text string) string {
	hour := "15"
	if strings.Contains(text, "M") {
		hour = "3"
	}
	return strings.Replace(clockDigitsPattern.ReplaceAllLiteralString(text, hour+":04"+strings.Repeat(":05", strings.Count(text, ":")/2)), "AM", "PM", 1)
}

// getFieldLayout returns the layout of field as the part 'd', 'm' or 'y', or "" if it cannot be that.
func getFieldLayout(field string, part byte) string {
	switch isNumber := isDigit(field[0]); {
	case !isNumber && part == 'm' && len(field) == len("Jan"):
		return "Jan"
	case !isNumber && part == 'm':
		return "January"
	case !isNumber || (part == 'y' && len(field) == 1):
		return ""
	case part == 'y':
		return "2006"[4-len(field):]
	case part == 'm':
		return "1"
	default:
		return "2"
	}
}

func isDigit(character byte) bool { return character-'0' <= 9 }
