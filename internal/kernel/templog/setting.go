package templog

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/kaldmark-port/tallyport/internal/kernel/timestamp"
)

var (
	// zoneNamePattern matches the form of a name such as Europe/Oslo, and abbreviationPattern that of one such as NZDT or MEZ.
	zoneNamePattern       = regexp.MustCompile(`([A-Z][a-z]+)/[A-Z][a-z]`)
	abbreviationPattern   = regexp.MustCompile(`^[A-Z]{2,3}[TZ]$`)
	misspelledUnitPattern = regexp.MustCompile(`(?i)^(?:fah?r?e?n?h?e?i?t?|kelv?i?n?)$`)
	daylightPattern       = regexp.MustCompile(`(?i)daylight|\bdst\b|summer ?time|sommerzeit`)
	// formatPatterns match the format of a date in each of timestamp.Orders.
	formatPatterns = [timestamp.OrderCount]*regexp.Regexp{
		regexp.MustCompile(`(?i)\b(?:dd?|tt)\Wmm?\W(?:yy|jj|aa)`), regexp.MustCompile(`(?i)\bmm?\Wdd?\Wyy`), regexp.MustCompile(`(?i)\byy\Wmm?\Wdd?`),
	}
)

// kindsTimeName are the words of a time column's name that give no zone.
const kindsTimeName = kindTime | kindLabel | kindDevice | kindValue | kindSummary

// anyOtherZone is the value of a mention that is not UTC, and has no known offset.
const anyOtherZone = "other"

// mention is a value that a name or a note has, in other words than those of a statement. remedy is the parameter that excludes it.
type mention struct {
	value, remedy string
	source        location
}

// setting resolves the unit, the zone or the date order. A cell's own value comes first, then the parameter, then what
// the file states, and then the default.
type setting struct {
	name, parameter, defaultValue string
	// stated is the first value that the header or a note gives, at statement. conflict gives another one.
	stated              string
	statement, conflict location
	// doubt rules out the default. exception also rules out the stated value, as daylight-saving time does.
	doubt, exception location
	// mentions has the first mention of each value. Each must agree with the value in use, even if a parameter gives that.
	mentions []mention
	// doubtCount counts doubts and exceptions. change is the rejection for one between the rows.
	doubtCount int
	change     error
	// column is the number of the constant column that is being read as a note, or 0.
	column int
	// used is the value of all readings so far, or "mixed".
	used                       string
	hasBareCells, usedDefaults bool
}

func (s *setting) addStatement(value string, source location) {
	if s.stated == "" {
		s.stated, s.statement = value, source
	} else if value != s.stated {
		s.conflict = cmp.Or(s.conflict, source)
	}
}

func (s *setting) addDoubt(source location) {
	s.doubt, s.doubtCount = cmp.Or(s.doubt, source), s.doubtCount+1
}

func (s *setting) addException(source location) {
	s.exception, s.doubtCount = cmp.Or(s.exception, source), s.doubtCount+1
}

func (s *setting) addMention(value string, source location) {
	if value == "" || slices.ContainsFunc(s.mentions, func(other mention) bool { return other.value == value }) {
		return
	}
	remedy := fmt.Sprint("ignore_lines=", source.Line)
	if s.column > 0 {
		remedy = fmt.Sprint("ignore_columns=", s.column)
	}
	s.mentions = append(s.mentions, mention{value, remedy, source})
}

// rejectChange makes the next row a rejection if the note at source may change the value.
func (s *setting) rejectChange(source location, mayChange bool) {
	if mayChange && s.hasBareCells && s.change == nil {
		s.change = source.Rejectf("may change the %s of the rows below it; split the log there, or set ignore_lines=%d if it does not", s.name, source.Line)
	}
}

// resolveValue returns the value for a cell whose own value is cellValue, which may be empty.
func (s *setting) resolveValue(cellValue string, cell location) string {
	value := cmp.Or(cellValue, s.parameter, s.stated, s.defaultValue)
	if cellValue == "" {
		s.hasBareCells, s.usedDefaults = true, s.usedDefaults || (s.parameter == "" && s.stated == "")
	} else if s.stated != "" {
		s.addStatement(value, cell)
	} else if value != s.defaultValue || s.name == "time_zone" { // Beside times in UTC, others are probably local.
		s.addDoubt(cell)
	}
	if s.used == "" {
		s.used = value
	} else if s.used != value {
		s.used = "mixed"
	}
	return value
}

func (s *setting) isAssumed() bool { return s.usedDefaults && s.stated == "" }

func (s *setting) check() error {
	value := cmp.Or(s.parameter, s.stated, s.defaultValue)
	var other mention
	for _, m := range s.mentions {
		if s.hasBareCells && m.value != value && (m.value != anyOtherZone || value == s.defaultValue) {
			other = cmp.Or(other, m)
		}
	}
	switch line := s.statement.Line; {
	case s.conflict.Line > 0:
		return s.conflict.Rejectf("contradicts the %s %s of line %d; set %s, and ignore_lines to the line that is wrong", s.name, s.stated, line, s.name)
	case s.stated != "" && s.parameter != "" && s.stated != s.parameter:
		return s.statement.Rejectf("contradicts the parameter %s=%s; correct the parameter, or set ignore_lines=%d", s.name, s.parameter, line)
	case s.stated != "" && s.used != "" && s.stated != s.used:
		return s.statement.Rejectf("gives the %s %s, which does not hold for the earlier rows; set %s, or ignore_lines=%d", s.name, s.stated, s.name, line)
	case other.value != "" && s.parameter != "":
		return other.source.Rejectf("contradicts the parameter %s=%s; correct the parameter, or set %s", s.name, value, other.remedy)
	case other.value != "" && s.stated != "":
		return other.source.Rejectf("contradicts the %s %s of line %d; if it is about something else, set %s", s.name, value, line, other.remedy)
	case other.value != "":
		return other.source.Rejectf("may give another %s than %s; set %s if it does, or else %s", s.name, value, s.name, other.remedy)
	case s.exception.Line > 0 && s.hasBareCells && s.parameter == "":
		return s.exception.Rejectf("may give or change the %s; set %s", s.name, s.name)
	case s.doubt.Line > 0 && s.isAssumed():
		return s.doubt.Rejectf("may give another %s than %s; set %s", s.name, s.defaultValue, s.name)
	default:
		return nil
	}
}

// isDenial reports whether a note switches its only unit or zone off, as "Celsius,No" does.
func isDenial(tokens phrase) bool {
	subject := slices.IndexFunc(tokens, func(t token) bool { return t.kind&(kindUnit|kindOffset|kindZoneName) != 0 })
	return subject >= 0 && subject == len(tokens)-2 && tokens[subject+1].kind&kindFalse != 0 && !isNonzeroOffset(tokens[subject].text)
}

// cutDeniedDaylight returns tokens without a part such as "Daylight saving: off". isDenied is false if they have none.
func cutDeniedDaylight(tokens phrase) (rest phrase, isDenied bool) {
	for start := range len(tokens) - 1 {
		if bounds := daylightPattern.FindStringIndex(tokens[start].text + " " + tokens[start+1].text); bounds == nil || bounds[0] > 0 {
			continue
		}
		end := start + 1 + slices.IndexFunc(tokens[start+1:], func(t token) bool { return t.kind&(kindsUnknown|kindTime|kindAdjustment) == 0 })
		return slices.Concat(tokens[:start], tokens[end+1:]), tokens[end].kind&kindFalse != 0
	}
	return tokens, false
}

// isUnitLetter reports whether t is a letter that would be another unit than the default in another position.
func isUnitLetter(t token) bool {
	return t.kind&kindsUnknown != 0 && len(t.text) == 1 && strings.ContainsAny(t.text, "FfKk")
}

// isMisspelledUnit reports whether t is the name of a unit that lacks letters, as "Fahr" is.
func isMisspelledUnit(t token) bool {
	const minLetterCount = 4
	return t.kind&kindsUnknown != 0 && len(t.text) >= minLetterCount && misspelledUnitPattern.MatchString(t.text)
}

// addLetterMention records the unit of a text that ends as "Temperatures in F" does.
func (p *parser) addLetterMention(source location, tokens phrase) {
	if last := len(tokens) - 1; last > 0 && isUnitLetter(tokens[last]) && tokens[last-1].kind == kindFiller && tokens.hasAny(kindTemperature|kindValue|kindUnitLabel) {
		p.unit.addMention(parseUnit(tokens[last].text), source)
	}
}

// readUnit applies the production of a note such as "Unit,°F". Any other mention of a unit may be about the readings too.
func (p *parser) readUnit(source location, fields []phrase, tokens phrase) (isStatement bool) {
	const kindsSubject = kindUnitLabel | kindTemperature | kindValue
	units, hasSubject := tokens.listTexts(kindUnit), tokens.hasAny(kindsSubject)
	if len(units) == 1 && !tokens.hasAny(kindsNumber|kindMeasure) && tokens.hasOnly(kindsSubject|kindVerb|kindAdjustment) &&
		(!tokens.hasAny(kindLetter) || (hasSubject && !tokens.hasAny(kindIdentifier|kindJoined))) {
		p.unit.addStatement(units[0], source)
		return true
	}
	p.addLetterMention(source, tokens)
	mayNameUnit, hasLabel, hasUnitLabel := false, tokens.hasAny(kindLabel), tokens.hasAny(kindUnitLabel)
	for index, field := range fields {
		for position, t := range field {
			isAfterLabel := position > 0 && field[position-1].kind&(kindLabel|kindDevice|kindSensor) != 0
			if t.kind&(kindUnit|kindJoined) == kindUnit && !isDenial(tokens) && !hasOwnNumber(fields, index, position) && (hasSubject || t.kind&kindLetter == 0) {
				p.unit.addMention(t.text, source)
			} else if (isUnitLetter(t) && hasSubject && !isAfterLabel) || isMisspelledUnit(t) {
				p.unit.addException(source)
			}
			// An unknown word may be a unit, as in "Logger units,Imperial" and "Temperatures in Rankine".
			mayNameUnit = mayNameUnit || (t.kind&kindsUnknown != 0 && !isAfterLabel && (hasUnitLabel || (hasSubject && !hasLabel && position > 0 && field[position-1].kind == kindFiller)))
		}
	}
	if slices.ContainsFunc(units, func(unit string) bool { return unit != "c" || tokens.hasAny(kindFalse) }) || (tokens[0].kind&kindUnitLabel != 0 && !tokens.hasAny(kindLabel)) ||
		(mayNameUnit && len(units) == 0) || (tokens.hasAny(kindQuantity) && p.rankTemperatureName(p.getFullName(p.temperatureColumn)) < 2) {
		p.unit.addDoubt(source)
	}
	return false
}

// hasOwnNumber reports whether the unit at position of a field belongs to a number of its note, as in "Limit,46 °F" and "Limit (°F),46".
func hasOwnNumber(fields []phrase, index, position int) bool {
	isAmount := func(other int) bool {
		return other > 0 && other < len(fields) && fields[other][0].kind&(kindsNumber|kindMeasure) != 0 && !strings.Contains(fields[other][0].text, ":")
	}
	field := fields[index]
	return (position > 0 && field[position-1].kind&(kindsNumber|kindMeasure) != 0 && (field[position].kind&kindBracketed == 0 || position == 1)) ||
		(position == len(field)-1 && (index == 0 || len(field) > 1) && isAmount(index+1)) || (len(field) == 1 && isAmount(index-1) && len(fields[index-1]) == 1)
}

// readZoneAndFormat applies the productions of "Time (UTC+1)", "Time zone,-05:00" and "Date (MM/DD/YYYY)", in a time column's name or a note.
func (p *parser) readZoneAndFormat(source location, tokens phrase, isName bool) (statesZone bool) {
	for order, pattern := range formatPatterns {
		if pattern.MatchString(source.Text) {
			p.dateOrder.addStatement(timestamp.Orders[order], source)
		}
	}
	if tokens.hasAny(kindTime) && hasMeridiemWord(tokens) {
		p.meridiemNote = cmp.Or(p.meridiemNote, source)
	}
	if daylightPattern.MatchString(source.Text) {
		var isDenied bool
		if tokens, isDenied = cutDeniedDaylight(tokens); !isDenied {
			p.zone.addException(source)
			return false
		}
	}
	if len(tokens) == 0 {
		return false
	}
	p.readUTCDenial(source, tokens)
	modifiers := kindZone | kindTime | kindVerb | kindAdjustment | kindDevice
	if isName {
		modifiers |= kindsTimeName
	}
	isAboutZone := tokens.hasAny(kindZone | kindOffset)
	switch zone := parseOffset(tokens); {
	case zone != "" && (isAboutZone || isName) && tokens.hasOnly(modifiers) && !tokens.hasAny(kindDate|kindIdentifier):
		p.zone.addStatement(zone, source)
		return true
	case !isName && (mayNameZone(source.Text, tokens) || mayGiveOffset(tokens)):
		p.zone.addException(source)
	case tokens.hasAny(kindZone), isAboutZone && (tokens.hasOnly(kindTime|kindFalse) || tokens.hasAny(kindAdjustment)) && !tokens.hasAny(kindDate),
		slices.ContainsFunc(tokens.listTexts(kindOffset), isNonzeroOffset), (isName || tokens.hasAny(kindDate)) && slices.ContainsFunc(tokens.listTexts(kindMeasure|kindDecimal), isNonzeroOffset),
		tokens.hasAny(kindTime) && tokens.hasAny(kindVerb), isName && tokens.hasAny(kindDecimal),
		len(tokens) > 1 && tokens[len(tokens)-2].kind&kindTime != 0 && isAbbreviation(tokens[len(tokens)-1]):
		p.zone.addDoubt(source)
	}
	if p.addZoneMentions(source, tokens); isName {
		p.zone.addMention(parseOffset(tokens), source)
	}
	return false
}

// readUTCDenial records a part such as "UTC,No" anywhere in tokens. A 0 may also be the offset, so it only rules out the default.
// In "Delayed start (UTC),Off", the denial is about the label before the parentheses.
func (p *parser) readUTCDenial(source location, tokens phrase) {
	isAfterUTC := false
	for _, t := range tokens {
		if isAfterUTC && t.kind&kindFalse != 0 {
			p.zone.addMention(anyOtherZone, source)
		} else if isAfterUTC && t.text == "0" {
			p.zone.addDoubt(source)
		}
		isAfterUTC = (t.kind&kindOffset != 0 && len(t.text) == len("UTC") && !strings.Contains(source.Text, "("+t.text+")")) ||
			(isAfterUTC && (t.kind == kindFiller || t.kind&kindTime != 0))
	}
}

// parseOffset returns the zone of tokens if their only numbers are one offset, which may stand apart from its UTC.
func parseOffset(tokens phrase) string {
	parts := tokens.listTexts(kindOffset | kindsNumber | kindMeasure)
	if len(parts) == 0 || len(parts) > 2 || (len(parts) == 2 && len(parts[0]) != len("UTC")) || (len(parts) == 2 && isDigit(parts[1][0])) {
		return ""
	}
	zone, _ := timestamp.ParseZone(strings.Join(parts, ""))
	return zone
}

// addZoneMentions records the zones that tokens name, unless they belong to a time of their own.
func (p *parser) addZoneMentions(source location, tokens phrase) {
	isTime := func(t token) bool { return t.kind&kindDate != 0 || isClockToken(t) }
	if len(tokens) == 0 || isDenial(tokens) {
		return
	} else if !tokens.hasAny(kindZone) && slices.ContainsFunc(tokens, isTime) {
		for index, t := range tokens {
			if t.kind&kindOffset != 0 && !slices.ContainsFunc(tokens[max(0, index-1):min(len(tokens), index+2)], isTime) {
				p.addZoneMentions(source, tokens[index:index+1])
			}
		}
		return
	}
	hasNumber := slices.ContainsFunc(tokens.listTexts(kindsNumber|kindMeasure), func(text string) bool { return strings.ContainsAny(text, "123456789") })
	isAboutOffset := mayGiveOffset(tokens) || (tokens.hasAny(kindOffset|kindZone) && tokens.hasAny(kindOffset|kindTime|kindAdjustment))
	if zone := parseOffset(tokens); zone != "" && isAboutOffset {
		p.zone.addMention(zone, source)
		return
	} else if hasNumber && isAboutOffset && tokens.hasOnly(kindZone|kindTime|kindAdjustment|kindSummary) {
		p.zone.addMention(anyOtherZone, source)
		return
	}
	for _, t := range tokens {
		if t.kind&kindOffset != 0 {
			zone, _ := timestamp.ParseZone(t.text)
			p.zone.addMention(cmp.Or(zone, anyOtherZone), source)
		} else if t.kind&kindZoneName != 0 && (t.kind&kindVerb == 0 || t.text[1] < 'a') {
			p.zone.addMention(anyOtherZone, source)
		}
	}
}

// mayGiveOffset reports whether a note has a number in the form of an offset, a signed one beside a word for time, or any beside UTC.
func mayGiveOffset(tokens phrase) bool {
	return !tokens.hasAny(kindDate|kindTemperature|kindUnit) && slices.ContainsFunc(tokens.listTexts(kindsNumber|kindMeasure), func(text string) bool {
		isSigned := !isDigit(text[0])
		return strings.ContainsAny(text, "123456789") && ((isSigned && (tokens.hasAny(kindTime) || (countDigits(text) > 2 && isNonzeroOffset(text) && !strings.ContainsAny(text, ".,")))) ||
			(tokens.hasAny(kindOffset) && !slices.ContainsFunc(tokens, isClockToken)))
	})
}

// mayNameZone reports whether an unknown word of a text may be a zone: it shares the text with a word for time, follows a time
// of day, or has the form of a zone's name. The label of a date or a duration, as in "Date shipped,2026-03-13", names none.
func mayNameZone(text string, tokens phrase) bool {
	if match := zoneNamePattern.FindStringSubmatch(text); match != nil && lookUpKeyword(match[1]) == 0 {
		return true
	}
	valueIndex := slices.IndexFunc(tokens, func(t token) bool { return t.kind&(kindDate|kindMeasure) != 0 })
	isAboutTime, hasClock := tokens.hasAny(kindZone) || tokens[valueIndex+1:].hasAny(kindTime), slices.ContainsFunc(tokens, isClockToken)
	isUppercase := len(tokens) > 2 && !strings.ContainsFunc(text, func(character rune) bool { return character >= 'a' && character <= 'z' })
	for index, t := range tokens {
		if t.kind&kindsUnknown == 0 {
			continue
		}
		previous := tokens[max(0, index-1):index]
		isAfterPreposition := index > 1 && previous[0].kind == kindFiller && tokens[index-2].kind&kindTime != 0 && (t.kind == kindName || strings.HasSuffix(tokens[index-2].text, "s"))
		isBesideClock := t.kind == kindName && index > 0 && hasClock && (isClockToken(previous[0]) || previous.hasAny(kindTime))
		isZoneAbbreviation := !isUppercase && abbreviationPattern.MatchString(t.text) && !tokens[index+1:min(len(tokens), index+2)].hasAny(kindName)
		if isAboutTime || isAfterPreposition || isBesideClock || isZoneAbbreviation || (valueIndex < 0 && endsWithTimeWord(t.text)) {
			return true
		}
	}
	return false
}

// isAbbreviation reports whether t is a short word in uppercase. It may then be a zone, even if it spells a filler or a label, as ET does.
func isAbbreviation(t token) bool {
	const maxLetterCount = 4
	return len(t.text) <= maxLetterCount && strings.Trim(t.text, "ABCDEFGHIJKLMNOPQRSTUVWXYZ") == "" && t.kind&(kindTime|kindOffset|kindGood) == 0 &&
		(t.kind == kindName || len(t.text) <= len("ET")) && !timestamp.IsMeridiem(t.text)
}

// endsWithTimeWord reports whether word is a compound such as "Ortszeit".
func endsWithTimeWord(word string) bool {
	const suffixBytes = 4
	suffix := lowerASCII(word[max(0, len(word)-suffixBytes):])
	return (keywords[suffix]|keywords[suffix+"*"])&(kindTime|kindZone) != 0
}

func isClockToken(t token) bool {
	return t.kind&kindMeasure != 0 && isDigit(t.text[0]) && strings.Contains(t.text, ":")
}

func isNonzeroOffset(text string) bool {
	_, offsetMs := timestamp.ParseZone(text)
	return offsetMs != 0
}
