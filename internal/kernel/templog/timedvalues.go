package templog

import (
	"cmp"
	"regexp"
	"strings"
)

// suffixedNumberPattern matches a number that is no part of a word, its fraction, a degree sign, and the word or symbol after it.
var suffixedNumberPattern = regexp.MustCompile(`(?:^|[\s,;|=:(@])([-+−]?\d+([.,]\d+)?)(\.\d| ?([°º˚\x{fffd}]?) ?([%℃℉]|[A-Za-z]*))`)

// timeRemnantPattern matches what timePattern leaves of a timestamp that it replaced with "@": an offset, or a date that starts with the month.
var timeRemnantPattern = regexp.MustCompile(`@ +[-+]\d\d:?\d\d\b|((?i:january|february|march|april|june|july|august|sept|september|october|november|december)|[A-Za-z]{3}) \d\d?,? ?20\d\d\b`)

// timedValue is a number in a row outside the table that has a time, and so may be a reading.
type timedValue struct {
	location
	label, number, unit string
	sectionIndex        int
}

// isExtremum reports whether the row is a summary that gives a minimum or a maximum.
func (n note) isExtremum() bool { return n.isSummary() && extremumWords.matchAny(n.label) }

// hasInstant reports whether the row's time is an instant, and not the duration or delay that follows a threshold.
func (n note) hasInstant() bool {
	if !n.hasTime || datePattern.MatchString(n.text) || n.isExtremum() {
		return n.hasTime
	}
	bounds := timePattern.FindStringIndex(n.text)
	prefix, clock := n.text[:bounds[0]], strings.TrimLeft(n.text[bounds[0]:], delimiters+" ")
	mayBeDelay := strings.ContainsAny(prefix, digits) || strings.HasPrefix(clock, "00:") || delayWords.matchAny(n.words)
	return !mayBeDelay || strings.HasSuffix(prefix, " at")
}

// collectTimedValues records the numbers of row that may be temperatures at an instant.
func (t *table) collectTimedValues(row note) {
	if len(row.words) > 0 && !strings.ContainsAny(row.text, digits) {
		t.sectionIndex++ // A heading.
	}
	if !row.hasInstant() || otherSubjectWords.matchAny(row.label) {
		return
	}
	text := row.removeTimes()
	if text = thresholdPattern.ReplaceAllString(text, "$1 limit"); t.delimiter == ',' {
		text = strings.ReplaceAll(text, ",", ";")
	}
	namesTemperature := (row.isExtremum() || alarmWords.matchAny(row.label) || rangeWords.matchAny(row.label)) && !delayWords.matchAny(row.label)
	label := strings.Join(row.label, " ")
	matches := suffixedNumberPattern.FindAllStringSubmatch(text, -1)
	for _, match := range matches {
		var prefix string
		prefix, text, _ = strings.Cut(text, match[0])
		number, hasFraction, hasDegreeSign, unit := match[1], match[2] != "", match[4] != "", parseUnit(match[5])
		isBare := strings.TrimSpace(match[3]) == "" || match[5] == "at" || match[5] == "on"
		isValue := (namesTemperature && (hasFraction || len(matches) == 1)) || strings.HasSuffix(prefix, "@ :")
		if (unit != "" || hasDegreeSign || (isBare && isValue)) && !otherSubjectWords.matchAny(splitWords(prefix)) {
			t.timedValues = append(t.timedValues, timedValue{row.location, label, number, unit, t.sectionIndex})
		}
	}
}

// checkTimedValues rejects a row outside the table that shows an excursion which the readings, from lowest to highest, lack.
func (p *rowParser) checkTimedValues(lowest, highest Temperature) error {
	// A logger may sample more often than it records, and so see a slightly larger peak.
	const peakTolerance = 1_00
	low, high := p.options.Minimum, p.options.Maximum
	if lowest < low {
		low = lowest - peakTolerance
	}
	if highest > high {
		high = highest + peakTolerance
	}
	var missing []timedValue
	confirmedSections := map[string]int{}
	for _, quoted := range p.timedValues {
		if value, isValid := ParseTemperature(quoted.number, cmp.Or(quoted.unit, p.unit.used)); isValid && (value < low || value > high) {
			missing = append(missing, quoted)
		} else if isValid {
			confirmedSections[quoted.label] = quoted.sectionIndex
		}
	}
	for _, quoted := range missing {
		// A label that fits the readings under one heading describes another quantity under another.
		if sectionIndex, isConfirmed := confirmedSections[quoted.label]; !isConfirmed || sectionIndex == quoted.sectionIndex || quoted.unit != "" {
			return rejectStrayReading(quoted.location)
		}
	}
	return nil
}
