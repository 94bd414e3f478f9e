package templog

import (
	"regexp"
	"slices"
	"strings"

	"github.com/kaldmark-port/tallyport/internal/kernel/timestamp"
	"github.com/kaldmark-port/tallyport/internal/kernel/work"
)

// scalePattern matches a factor or a foreign unit in the name of the temperature column.
var scalePattern = regexp.MustCompile(`(?i)\d[.,]\d+ ?(?:\W*[cfk]\b|deg)|(?:[*/×]|[\W_]x) ?10+\b|\b10+ ?(?:x|°|th)|%|\b(?:mv|m°?c)\b|(?:deci|centi|milli)[^g]`)

// selection holds the indexes of the scored columns. -1 means none.
type selection struct {
	// timeColumns has the date, and then any columns with the time of day and with AM or PM.
	timeColumns []int
	// isClockSelected is set if time_column names the column with the time of day.
	hasClockColumn, isClockSelected bool
	temperatureColumn, unitColumn   int
}

// rankTemperatureName returns 2 for the name of a temperature, 1 for a name such as "Value", and otherwise 0.
func (p *parser) rankTemperatureName(name string) int {
	switch tokens := p.lex(name); {
	case tokens.hasAny(kindQuantity | kindUnitLabel | kindStatus | kindFault):
		return 0
	case tokens.hasAny(kindTemperature | kindUnit):
		return 2
	case tokens.matches(kindValue, kindSensor):
		return 1
	default:
		return 0
	}
}

// isConversion reports whether a column has the name of the one before it, with another unit.
func (p *parser) isConversion(index int) bool {
	own, other := p.lex(p.getFullName(index)), p.lex(p.getFullName(index-1))
	return own.hasAny(kindUnit) && !slices.Equal(own, other) && slices.EqualFunc(own, other, func(a, b token) bool { return a == b || a.kind&b.kind&kindUnit != 0 })
}

// selectColumn returns the column that the parameter names, or else the only one with the highest positive rank.
func (p *parser) selectColumn(parameterName, parameter string, getRank func(index int) int) (int, error) {
	for rank := 2; rank > 0; rank-- {
		matches := p.listColumns(p.table, func(index int, name string) bool {
			return isSelected(parameter, index, name) || (parameter == "" && getRank(index) == rank)
		})
		if len(matches) > 1 {
			return 0, p.firstRow.Locate().Rejectf("has columns %d and %d that both match; set %s to a number", matches[0]+1, matches[1]+1, parameterName)
		} else if len(matches) == 1 {
			return matches[0], nil
		}
	}
	return 0, work.Rejectf(work.CodeInvalidInput, "line %d: no column matches; set %s to a column's name or number", max(p.header.Line, 1), parameterName)
}

func (p *parser) selectColumns() (err error) {
	if err := p.selectTimeColumns(); err != nil {
		return err
	}
	p.temperatureColumn, err = p.selectColumn("temperature_column", p.TemperatureColumn, func(index int) int {
		if slices.Contains(p.timeColumns, index) || p.isConversion(index) {
			return 0
		} else if p.header.Line == 0 && isQuantity(p.firstRow.GetCell(index)) {
			return 1
		}
		return p.rankTemperatureName(p.getFullName(index))
	})
	if err != nil {
		return err
	}
	// Of several unit columns, each belongs to the column before it.
	units := p.listColumns(p.table, func(_ int, name string) bool { return p.lex(name).matches(kindUnitLabel, kindTemperature|kindValue) })
	if p.unitColumn = -1; len(units) == 1 && units[0] != p.temperatureColumn {
		p.unitColumn = units[0]
	} else if slices.Contains(units, p.temperatureColumn+1) {
		p.unitColumn = p.temperatureColumn + 1
	}
	if p.header.Line == 0 || p.IgnoredLines.Contains(p.header.Line) {
		return nil
	}
	for _, index := range p.timeColumns {
		name := location{Line: p.header.Line, Text: p.getFullName(index)}
		if tokens := p.lex(name.Text); !p.readZoneAndFormat(name, tokens, true) && !tokens.hasOnly(kindsTimeName) {
			p.zone.addDoubt(name)
		}
	}
	name := location{Line: p.header.Line, Text: p.getFullName(p.temperatureColumn)}
	p.addZoneMentions(name, p.lex(name.Text))
	return p.readTemperatureName(name)
}

// selectTimeColumns finds the date by its cell, and prefers a column that is named as a time. Unix time needs such a name.
func (p *parser) selectTimeColumns() error {
	isClock := func(index int) bool {
		return timestamp.IsClock(p.firstRow.GetCell(index))
	}
	isMeridiem := func(index int) bool { return timestamp.IsMeridiem(p.firstRow.GetCell(index)) }
	dateParameter := p.TimeColumn
	clocks := p.listColumns(p.table, func(index int, name string) bool { return isSelected(p.TimeColumn, index, name) && isClock(index) })
	meridiems := p.listColumns(p.table, func(index int, name string) bool { return isSelected(p.TimeColumn, index, name) && isMeridiem(index) })
	if p.isClockSelected = len(clocks) > 0; len(clocks)+len(meridiems) > 0 {
		dateParameter = ""
	}
	date, err := p.selectColumn("time_column", dateParameter, func(index int) int {
		parsed, isValid := p.timestamps.Parse(p.firstRow.GetCell(index))
		if name := p.lex(p.getFullName(index)); isValid && name.hasAny(kindTime) && (!parsed.IsUnix || name.hasOnly(kindTime)) {
			return 2
		} else if isValid && (!parsed.IsUnix || p.header.Line == 0) {
			return 1
		}
		return 0
	})
	if err != nil {
		return err
	}
	parsed, isValid := p.timestamps.Parse(p.firstRow.GetCell(date))
	if !isValid {
		return p.firstRow.LocateCell(date).Rejectf("is not a timestamp; set time_column to a column with times such as 2026-01-31 14:05:00")
	} else if len(clocks) == 0 && !parsed.IsUnix {
		clocks = p.listColumns(p.table, func(index int, name string) bool {
			return isClock(index) && isClockName(p.lex(name), &parsed, dateParameter != "", index == date+1 || index == date-1)
		})
	}
	if len(clocks) > 1 {
		clocks = slices.DeleteFunc(clocks, func(index int) bool { return !p.isTimeName(index, p.getFullName(index)) })
	}
	if len(clocks) > 1 {
		return p.firstRow.Locate().Rejectf("has a time of day in columns %d and %d; set time_column to one of them", clocks[0]+1, clocks[1]+1)
	}
	// Under the name of a person or a label, AM and PM may be initials or a code. checkTimeColumn rejects them if that matters.
	clock := p.firstRow.GetCell(append(clocks, date)[0])
	if len(meridiems) == 0 && !strings.ContainsAny(clock[strings.LastIndexByte(clock, ':')+1:], "Mm") {
		meridiems = p.listColumns(p.table, func(index int, name string) bool {
			return isMeridiem(index) && (p.lex(name).hasAny(kindTime) || p.lex(name).hasOnly(0) ||
				(!p.lex(name).hasAny(kindPerson|kindLabel) && index == append(clocks, date)[0]+1))
		})
	}
	p.timeColumns = slices.Concat([]int{date}, clocks, meridiems[:min(len(meridiems), 1)])
	p.hasClockColumn = len(clocks) == 1
	p.mayBeCounter, p.mayBeCompactDates, p.hasOnlyDottedDates = parsed.IsUnix, parsed.IsUnix, true
	return nil
}

// isClockName reports whether a column of times such as 18:30 completes or repeats date. Under any other name, it may hold durations.
func isClockName(name phrase, date *timestamp.Timestamp, isDateSelected, isAdjacent bool) bool {
	switch {
	case name.hasAny(kindQuantity | kindSummary), slices.ContainsFunc(name, isPlural):
		return false
	case !date.HasClock:
		return name.matches(kindTime, kindZone) || (isAdjacent && (!name.hasAny(kindTime) || name.hasOnly(kindsTimeName|kindZone)))
	case date.GetTimeOfDayMs() == 0:
		return name.matches(kindTime, 0)
	default:
		return !isDateSelected && name.matches(kindTime, kindLabel)
	}
}

// readTemperatureName takes the unit from a name with exactly one. The default unit needs: subject* temperature qualifier*
func (p *parser) readTemperatureName(name location) error {
	tokens := p.lex(name.Text)
	if (scalePattern.MatchString(name.Text) || tokens.hasAny(kindAdjustment)) && !p.isWaived(waiverWholeTable) {
		return name.Rejectf("may scale the values, or give another quantity; if they are degrees, set unit and ignore_lines=%d", name.Line)
	}
	if slices.ContainsFunc(tokens, func(t token) bool { return t.kind&(kindUnit|kindLetter|kindBracketed) == kindUnit|kindBracketed }) { // "Temp F-12 (°C)"
		tokens = slices.DeleteFunc(slices.Clone(tokens), func(t token) bool { return t.kind&kindJoined != 0 })
	}
	head := slices.IndexFunc(tokens, func(t token) bool { return t.kind&(kindTemperature|kindValue) != 0 })
	units, position := tokens.listTexts(kindUnit), slices.IndexFunc(tokens, func(t token) bool { return t.kind&kindUnit != 0 })
	switch {
	case len(units) == 1 && p.isCertainUnit(tokens, head, position):
		p.unit.addStatement(units[0], name)
	case len(units) == 1:
		if units[0] != p.unit.defaultValue || slices.ContainsFunc(tokens, isUnitLetter) {
			p.unit.addException(name)
		}
		if tokens[position].kind&kindJoined == 0 {
			p.unit.addMention(units[0], name)
		}
	case len(units) > 1 || head < 0 || (tokens.hasAny(kindWord) && nonASCIIPattern.MatchString(name.Text)) || strings.Contains(name.Text, "?") ||
		!tokens[head:].hasOnly(kindTemperature|kindValue|kindSensor|kindLabel) || tokens[head+1:].hasAny(kindIdentifier) ||
		(head == 1 && isUnitLetter(tokens[0])) || slices.ContainsFunc(tokens, isMisspelledUnit):
		p.unit.addDoubt(name)
		p.addLetterMention(name, tokens)
	}
	return nil
}

// checkDifferences rejects an inferred column whose name has an unknown word and whose values are mostly near zero, as differences are.
func (p *parser) checkDifferences() error {
	const maxDifference, maxNounBytes = 1_00, len("températures")
	name := location{Line: p.header.Line, Text: p.getFullName(p.temperatureColumn)}
	if p.TemperatureColumn != "" || !slices.ContainsFunc(p.lex(name.Text), func(t token) bool {
		return t.kind&kindsUnknown != 0 || (t.kind&kindTemperature != 0 && len(t.text) > maxNounBytes)
	}) {
		return nil
	}
	zero, nearZeroCount := convertToCelsius(0, p.unit.used), 0
	for _, reading := range p.log.Readings {
		if abs(reading.Temperature-zero) <= maxDifference {
			nearZeroCount++
		}
	}
	if 2*nearZeroCount <= len(p.log.Readings) {
		return nil
	}
	return name.Rejectf("may hold differences, since most values are near 0; if they are temperatures, set temperature_column=%d", p.temperatureColumn+1)
}

// isCertainUnit reports whether the unit at position of the temperature column's name, whose noun is at head, can only be that
// of the values. A letter must end the name directly after the noun, and must not continue a series such as "Temp E", "Temp F".
func (p *parser) isCertainUnit(tokens phrase, head, position int) bool {
	unit, between := tokens[position], tokens[min(head+1, position):position]
	isOtherLetter := func(t token) bool { return t.kind&kindsUnknown != 0 && len(t.text) == 1 && parseUnit(t.text) != "" }
	if unit.kind&kindJoined != 0 || (unit.kind&kindBracketed == 0 && slices.ContainsFunc(tokens[position:], isOtherLetter)) {
		return false
	} else if unit.kind&kindLetter == 0 || slices.ContainsFunc(tokens, func(t token) bool { return t.kind&(kindUnit|kindLetter) == kindUnit }) {
		// The unit in "Temp (below 46 °F)" is that of its number, and the one in "Temp converted from °F" is no longer in use.
		hasAmount := position > 0 && tokens[position-1].kind&(kindsNumber|kindMeasure) != 0 && len(tokens[position-1].text) > 1
		isQualified := hasAmount || tokens.hasAny(kindFalse|kindReserved) || (head >= 0 && between.hasAny(kindWord|kindVerb))
		return unit.kind&kindBracketed != 0 || unit.text == p.unit.defaultValue || !isQualified
	} else if position > 0 && (head < 0 || position < head || (head > 0 && len(tokens[head].text) == 1)) {
		return false
	}
	isQualifier := func(t token) bool {
		return t.kind&(kindStatistic|kindValue|kindUnit) != 0 || (t.kind&kindTemperature != 0 && len(t.text) > 1)
	}
	if slices.ContainsFunc(slices.Concat(between, tokens[position+1:]), func(t token) bool { return !isQualifier(t) }) {
		return false
	}
	return len(p.listColumns(p.table, func(index int, _ string) bool {
		other := p.lex(p.getFullName(index))
		return len(other) == len(tokens) && slices.Equal(other[:position], tokens[:position]) && len(other[position].text) == 1 &&
			other[position].kind&(kindUnit|kindsNumber) == 0
	})) == 0
}
