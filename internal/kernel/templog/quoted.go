package templog

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/kaldmark-port/tallyport/internal/kernel/timestamp"
)

// quotedValue is a number of a note that may be a reading, whatever its label. The note is ignored only if the table accounts for it.
type quotedValue struct {
	source location
	text   string
	label  phrase
	// times are the times of the note. isRow is set if the note has the form of a row, and so cannot be a summary.
	times              []string
	isRow, mayBeFooter bool
}

// collectQuotedValues records the numbers of a note that stand beside a time, below the header, or in the form of a row.
func (p *parser) collectQuotedValues(note record, fields []phrase) {
	all, source := slices.Concat(fields...), note.Locate()
	times, isInTable, hasRowCell := p.listTimes(all), note.Line > cmp.Or(p.header.Line, p.firstRow.Line), p.hasRowCell(note, fields)
	hasClock := slices.ContainsFunc(all, isClockToken)
	// The cells beside a summary's temperature summarize their own columns.
	if cell := note.GetCell(p.temperatureColumn); isInTable && isQuantity(cell) && len(times) == 0 && len(note.TrimCells()) <= p.width {
		if hasRowCell || !p.isDeclaredSetting(all) {
			p.quotedValues = append(p.quotedValues, quotedValue{source, cell, all, nil, hasRowCell, p.mayBeFooter(note)})
		}
		return
	}
	var label phrase
	for index, field := range fields {
		for position, t := range field {
			if isLabelToken(t) {
				label = field[:position+1]
			}
			if t.kind&kindsNumber == 0 {
				continue
			}
			value := quotedValue{source, t.text + strings.Join(field[position+1:min(len(field), position+2)].listTexts(kindUnit), ""), label, times, hasRowCell, p.mayBeFooter(note)}
			isCell, isInteger := isNumberField(field), t.kind&kindInteger != 0 && value.text == t.text
			switch {
			case isCell && hasRowCell, len(times) == 0 && isBesideUnknownTime(fields, index, position):
				value.isRow = true
			case isInteger && isPartOfName(field, position, hasClock),
				isNameOrVersion(fields, index, position, label) && (len(times) == 0 || (position > 1 && field[position-1].kind == kindName && field[position-2].kind&(kindDate|kindMeasure) == 0)):
				continue
			case len(times) > 0 && !all.hasAny(kindDate) && index == 0 && label.hasAny(kindTime|kindCount) && label.hasAny(kindSummary) && !slices.ContainsFunc(field, isClockToken):
				continue // "Time above 8 °C,00:30:00"
			case isCell && index > 0 && slices.Equal(fields[index-1], label) && p.isDeclaredSetting(label):
				continue
			case len(times) > 0:
			case isInTable && isInteger && isCell && label.matches(kindLabel|kindDevice, 0) && (label.hasAny(kindProperty|kindDevice) || slices.ContainsFunc(label, isPlural)) &&
				!strings.ContainsAny(source.Text, Delimiters):
				continue // "Page: 1"
			case !isInTable && isCell && index == 1 && label.matches(kindStatistic, kindTemperature) && !label.hasAny(kindBound): // "Highest,15.5"
			case !isInTable && ((isInteger && !label.hasAny(kindSummary)) || !label.hasAny(kindValue) || label.hasAny(kindQuantity|kindAdjustment)):
				continue // Above the table, a number without a time is a setting.
			}
			p.quotedValues = append(p.quotedValues, value)
		}
	}
}

// isDeclaredSetting reports whether the parameters name the whole table, and label names a limit, a property or another quantity.
func (p *parser) isDeclaredSetting(label phrase) bool {
	if !p.NamesWholeTable() {
		return false
	} else if label.hasAny(kindSummary) {
		return label.matches(kindProperty, kindBound|kindTemperature)
	}
	return label.matches(kindProperty, kindLabel) || (label.matches(kindQuantity, 0) && !p.lex(p.getFullName(p.temperatureColumn)).hasAny(kindQuantity))
}

// listTimes returns the dates and times of day among tokens. A time of day joins the last date before it, or else the first one.
func (p *parser) listTimes(tokens phrase) (times []string) {
	dates := tokens.listTexts(kindDate)
	date := strings.Join(dates[:min(len(dates), 1)], "")
	for _, t := range tokens {
		switch {
		case t.kind&kindDate != 0:
			date = t.text
		case isClockToken(t):
			times = append(times, strings.TrimSpace(strings.TrimSuffix(date, "T")+" "+t.text))
		case t.kind&kindIdentifier != 0 && isDigit(t.text[0]) && p.timestamps.IsTimestamp(t.text):
			times = append(times, t.text)
		}
	}
	if len(times) == 0 {
		return dates
	}
	return times
}

// hasRowCell reports whether a note starts as a row does: with a text of the first row, or with a state of that column.
func (p *parser) hasRowCell(note record, fields []phrase) bool {
	if len(p.columns) > 0 && p.columns[0].nameHead&(kindStatus|kindAlarm|kindSummary) != 0 && len(fields) > 0 && note.Cells[0] != "" && fields[0].matches(p.columns[0].cellHead&^kindsNumber, 0) && !fields[0].hasAny(kindStatistic) {
		return true
	}
	return len(p.listColumns(table{header: p.firstRow}, func(index int, cell string) bool {
		return !p.isScored(index) && cell != "" && !isQuantity(cell) && len(fields) > 0 && slices.Equal(fields[0], p.lex(cell))
	})) > 0
}

// isNumberField reports whether field has only numbers and units.
func isNumberField(field phrase) bool {
	return !slices.ContainsFunc(field, func(t token) bool { return t.kind&(kindsNumber|kindUnit) == 0 })
}

// isBesideUnknownTime reports whether the number at position of a field adjoins a time in an unknown notation, such as 20260313 or 46094.3.
func isBesideUnknownTime(fields []phrase, index, position int) bool {
	const minFieldDigits, minTokenDigits = 6, 8 // A container's number has six digits before its check digit.
	countFieldDigits := func(field phrase) int { return countDigits(strings.Join(field.listTexts(kindsAny), "")) }
	if field := fields[index]; !isNumberField(field) {
		return position > 0 && isInteger(field[position-1].text) && len(field[position-1].text) >= minTokenDigits
	}
	minPreviousDigits := 1 // Only a setting or a summary has several numbers.
	if fields[0].hasAny(kindSummary | kindQuantity | kindAdjustment) {
		minPreviousDigits = minFieldDigits
	}
	return (index > 1 && countFieldDigits(fields[index-1]) >= minPreviousDigits) || (index+1 < len(fields) && countFieldDigits(fields[index+1]) >= minFieldDigits)
}

// isPartOfName reports whether the integer at position belongs to the word before it, as in "Reefer 1", "Page 1 of 2" and "Jun 15".
// Beside a time of day, that word must be known.
func isPartOfName(field phrase, position int, hasClock bool) bool {
	if position >= 2 && field[position-1].kind == kindFiller && isInteger(field[position-2].text) && (!hasClock || position > 2) {
		return position == 2 || isPartOfName(field, position-2, hasClock)
	} else if position == 0 { // "4 rows" and "4 of 4"
		return !hasClock && (field[1:].hasAny(kindLabel|kindValue) || (len(field) > 2 && field[1].kind == kindFiller && field[2].kind&kindInteger != 0))
	}
	word := field[position-1]
	_, monthError := time.Parse("Jan", word.text[:min(len(word.text), len("Jan"))])
	return word.kind&(kindSummary|kindTemperature|kindValue|kindFiller|kindVerb) == 0 && (!hasClock || monthError == nil || word.kind&(kindLabel|kindDevice|kindSensor|kindEquipment) != 0)
}

// checkQuotedValues rejects a note with a number that may be a reading which the table lacks.
func (p *parser) checkQuotedValues() error {
	for _, quoted := range p.quotedValues {
		if !p.isAccountedFor(quoted) {
			return quoted.source.Rejectf("may be a reading outside the table; if it is none, set %s", p.formatIgnoredLine(quoted.source.Line, quoted.mayBeFooter))
		}
	}
	return nil
}

// isAccountedFor reports whether quoted is no temperature, repeats a reading, or is a summary that the readings or the limits explain.
func (p *parser) isAccountedFor(quoted quotedValue) bool {
	value, unit, isValid := parseQuantity(quoted.text)
	temperature, tolerance := convertToCelsius(value, cmp.Or(unit, p.unit.used)), Temperature(10)
	if !strings.ContainsAny(quoted.text, ".,") {
		tolerance = 50
	}
	isNear := func(other Temperature) bool { return abs(temperature-other) <= tolerance }
	readings, isSummary := p.log.Readings, quoted.label.hasAny(kindSummary)
	switch {
	case isValid && (abs(temperature) > maxTemperature || p.MissingValues.numbers[value]):
		return true
	case quoted.isRow || !isValid:
		return false
	case len(quoted.times) > 0:
		return isSummary && slices.ContainsFunc(quoted.times, func(text string) bool { return p.hasReadingAt(text, isNear) })
	case quoted.label.matches(kindCount, 0) && !quoted.label.hasAny(kindProperty): // A number of rows, or a spread.
		return value >= 0 && ((isInteger(quoted.text) && value <= int64(len(readings)+p.log.MissingCount)*quantityScale) ||
			temperature-convertToCelsius(0, cmp.Or(unit, p.unit.used)) <= p.highest-p.lowest+tolerance)
	case quoted.label.hasAny(kindCount), isSummary && quoted.label.hasAny(kindTime) && !quoted.label.hasAny(kindStatistic): // "Minutes above,67"
		return true
	case isInteger(quoted.text) && value <= int64(len(readings)+p.log.MissingCount)*quantityScale && slices.ContainsFunc(quoted.label, isPlural):
		return true // "Samples,4" and "Alarms,0"
	case quoted.label.hasAny(kindStatistic) && temperature >= p.lowest-tolerance && temperature <= p.highest+tolerance:
		return true
	default:
		return isSummary && (temperature == p.Minimum || temperature == p.Maximum ||
			(!quoted.label.hasAny(kindAlarm) && slices.Contains([]Temperature{p.lowest, p.highest, readings[0].Temperature, readings[len(readings)-1].Temperature}, temperature)))
	}
}

func isPlural(t token) bool {
	singular, hasSuffix := strings.CutSuffix(lowerASCII(t.text), "s")
	return hasSuffix && t.kind&kindFiller == 0 && lookUpKeyword(singular) != 0
}

// hasReadingAt reports whether a reading at the time in text matches. text may omit the date, the time of day or the seconds.
func (p *parser) hasReadingAt(text string, isMatch func(Temperature) bool) bool {
	const unitsPerReading = 5
	isClock := timestamp.IsClock(text)
	if isClock {
		text = "1970-01-02 " + text
	}
	parsed, isValid := p.timestamps.Parse(text)
	if !isValid || p.budget.Spend(unitsPerNoteLine+unitsPerReading*int64(len(p.times))) != nil {
		return false
	}
	spanMs, offsetMs := int64(msPerMinute), p.offsetMs
	if !parsed.HasClock {
		spanMs = timestamp.MsPerDay
	}
	if parsed.Zone != "" {
		_, offsetMs = timestamp.ParseZone(parsed.Zone)
	}
	return slices.ContainsFunc(p.log.Readings, func(reading Reading) bool {
		return isMatch(reading.Temperature) && slices.ContainsFunc(parsed.LocalMs[:], func(localMs int64) bool {
			elapsedMs := reading.UnixMs + offsetMs - localMs
			if isClock {
				elapsedMs %= timestamp.MsPerDay
			}
			return localMs != timestamp.Invalid && elapsedMs >= 0 && elapsedMs < spanMs
		})
	})
}
