package templog

import (
	"cmp"
	"regexp"
	"slices"
	"strings"
)

// maxTextBytes bounds the distinct notes, and the distinct cells of words, whose lexing costs more than their charge.
const maxTextBytes = 64 << 10

var (
	// labelEndPattern matches the end of a label within a cell, as in "Model: TL-30".
	labelEndPattern = regexp.MustCompile(`(\D):|[:?] `)
	factorPattern   = regexp.MustCompile(`(?i)gain|scal|fa[ck]tor|multiplier|slope|divisor`)
)

// verdict is the result for a note. isStatement is set if it gives the unit or the zone, and so is not ignored.
// isFreeText is set if it has no keyword of an event or a description, which is allowed only above and below the rows.
type verdict struct {
	required                waiver
	cause                   string
	isStatement, isFreeText bool
}

type noteState struct {
	verdicts             map[string]verdict
	phrases              map[string]phrase
	noteBytes, cellBytes int
	// labelCounts counts the notes of each label that have a number in the temperature column.
	labelCounts map[string]int
	// quotedReadings are the temperatures that notes give together with a date.
	quotedReadings []location
}

// lex is splitTokens with a cache, since the search for the table tries each name many times.
func (p *parser) lex(text string) phrase {
	tokens, isCached := p.phrases[text]
	if !isCached {
		tokens = splitTokens(text)
		p.phrases[text] = tokens
	}
	return tokens
}

// lexCell returns no tokens beyond maxTextBytes, so that the cell matches no production.
func (p *parser) lexCell(text string) phrase {
	if _, isCached := p.phrases[text]; !isCached {
		if p.cellBytes += len(text); p.cellBytes > maxTextBytes {
			return nil
		}
	}
	return p.lex(text)
}

// readNote checks a record that is no row and no header.
func (p *parser) readNote(note record) error {
	source := note.Locate()
	result, isCached := p.verdicts[source.Text]
	if !isCached {
		result = verdict{required: waiverByNumber, cause: "exceeds the limit of distinct text outside the table"}
		if p.noteBytes += len(source.Text); p.noteBytes <= maxTextBytes {
			result = p.checkNote(note.Cells, source)
		}
		p.verdicts[source.Text] = result
	}
	// A number in the temperature column is a summary only below all rows, and under a label that is not repeated.
	if label := note.GetCell(p.timeColumns[0]); note.Line > cmp.Or(p.header.Line, p.firstRow.Line) && isQuantity(note.GetCell(p.temperatureColumn)) {
		p.strayReading = cmp.Or(p.strayReading, source.Rejectf("has a temperature and no valid timestamp in the file's date_order; if it is no reading, set ignore_lines=%d", note.Line))
		if p.labelCounts[note.Cells[0]]++; p.labelCounts[note.Cells[0]] > 2 || (label != "" && isDigit(label[0])) || p.lex(note.Cells[0]+label).hasOnly(0) && result.required > waiverNotNeeded {
			return p.strayReading
		} else if result.required == waiverTemperatureColumn {
			result.required = waiverWholeTable
		}
	}
	if result.isFreeText && note.Line > p.firstRow.Line && p.TemperatureColumn == "" {
		p.strayReading = cmp.Or(p.strayReading, source.Rejectf("is an unknown event; if it does not affect the readings, set ignore_lines=%d%s", note.Line, p.formatAlternative(waiverTemperatureColumn)))
	}
	if !p.isWaived(result.required) {
		return source.Rejectf("%s; if it does not affect the readings, set ignore_lines=%d%s", result.cause, note.Line, p.formatAlternative(result.required))
	} else if !result.isStatement {
		p.log.IgnoredLines = append(p.log.IgnoredLines, note.Line)
	}
	return nil
}

// checkNote applies the productions of a note, whose fields are a label and its values.
func (p *parser) checkNote(cells []string, source location) verdict {
	var fields []phrase
	for _, cell := range cells {
		for _, text := range strings.FieldsFunc(labelEndPattern.ReplaceAllString(cell, "$1;"), func(r rune) bool { return strings.ContainsRune(";|\t=", r) }) {
			if tokens := p.lex(strings.TrimSpace(text)); len(tokens) > 0 {
				fields = append(fields, tokens)
			}
		}
	}
	if len(fields) == 0 {
		return verdict{}
	}
	all, label, text := slices.Concat(fields...), fields[0], location{Line: source.Line, Text: strings.Join(cells, ",")}
	if p.readUnit(text, all) || (p.readZoneAndFormat(text, all) && all.hasOnly(kindZone|kindTime|kindVerb|kindAdjustment|kindDevice)) {
		return verdict{isStatement: true}
	} else if label.matches(kindZone|kindOffset, kindTime|kindVerb|kindAdjustment|kindSummary|kindsUnknown) && !all.hasAny(kindDate) {
		return verdict{}
	} else if isAdjustment(text.Text, all, fields[len(fields)-1]) {
		return verdict{required: waiverByNumber, cause: "may be an adjustment that the readings lack"}
	}
	if isForeign := nonASCIIPattern.MatchString(strings.Join(label.listTexts(kindsUnknown), "")); len(fields) > 1 && (isForeign || label.hasAny(kindTemperature|kindValue)) &&
		label.hasOnly(kindsUnknown|kindTemperature|kindValue) && !all.hasAny(kindsNumber|kindIdentifier|kindDate|kindMeasure) {
		p.unit.addDoubt(text) // It may give either in an unknown language.
		p.zone.addDoubt(text)
	}
	result := p.checkNumbers(fields, all.hasAny(kindDate), source.Line)
	if result.required == waiverNotNeeded && !isDescription(all, label, all[len(label):]) {
		return verdict{required: waiverTemperatureColumn, cause: "is not a title, a description or a summary, and may report a fault"}
	}
	result.isFreeText = all.hasAny(kindsUnknown) && !all.hasAny(kindLabel|kindEvent|kindEquipment)
	return result
}

// isAdjustment reports whether a note gives an offset or a factor that is neither neutral nor applied.
func isAdjustment(text string, all, value phrase) bool {
	if !all.hasAny(kindAdjustment) || (strings.Contains(strings.ToLower(text), "applied") && all.hasOnly(kindAdjustment|kindSensor|kindTemperature)) {
		return false
	}
	neutral := "0"
	if factorPattern.MatchString(text) {
		neutral = "1"
	}
	return slices.ContainsFunc(append(value.listTexts(kindInteger|kindMeasure), all.listTexts(kindDecimal)...), func(number string) bool {
		temperature, isValid := ParseTemperature(number)
		return !isValid || temperature.String() != neutral
	}) || (all.hasAny(kindValue) && all.hasOnly(kindValue|kindAdjustment|kindVerb))
}

// checkNumbers requires a label for each number. A count needs one keyword in it, and any other number nothing but keywords.
func (p *parser) checkNumbers(fields []phrase, hasDate bool, line int) verdict {
	const explaining = kindLabel | kindSummary | kindQuantity
	var label phrase
	for index, field := range fields {
		isName := index == 1 && label.matches(kindLabel, kindDevice|kindSensor) && field.hasAny(kindsUnknown|kindLabel)
		for position, t := range field {
			if t.kind&(kindFiller|kindSummary|kindQuantity) != kindFiller && t.kind&kindsNumber == 0 {
				label = field[:position+1]
			}
			hasDate = hasDate || (t.kind&kindMeasure != 0 && strings.Count(t.text, ":") == 1) // A time of day dates what follows it.
			isCount := t.kind&kindInteger != 0 && !field[position:].hasAny(kindUnit)
			isVersion := position > 0 && field[position-1].kind == kindName && label.hasAny(kindLabel) && isDigit(t.text[0]) && !field.hasAny(kindUnit)
			switch {
			case t.kind&kindsNumber == 0 || isName || isVersion:
			case hasDate && !isCount && label.matches(kindSummary, ^kindsUnknown):
				p.quotedReadings = append(p.quotedReadings, location{Line: line, Text: t.text + strings.Join(field[position:].listTexts(kindUnit), "")})
			case hasDate && (!isCount || len(label) == 0):
				return verdict{required: waiverByNumber, cause: "may be a reading outside the table"}
			case isCount && position > 0 && (index > 0 || len(field) > 3), isCount && (field.hasAny(explaining|kindValue) || label.hasAny(explaining|kindFault|kindValue) || label.matches(kindDevice|kindSensor, kindTemperature) || (position > 0 && label.hasAny(kindDevice))):
			case !label.matches(explaining|kindAdjustment, ^kindsUnknown):
				return verdict{required: waiverTemperatureColumn, cause: "has a number that no known label explains"}
			}
		}
	}
	return verdict{}
}

// isDescription reports whether the words of a note match a production that cannot qualify the readings.
func isDescription(all, label, value phrase) bool {
	const kindsPlain = kindSensor | kindAdjustment | kindTemperature | kindLabel | kindDevice | kindTime | kindStatus | kindGood | kindQuantity | kindValue
	isZero := len(value) == 1 && value[0].text == "0"
	switch {
	case all.hasAny(kindReserved) || value.hasAny(kindFault):
		return false
	case label.hasAny(kindFault): // "Errors,0"
		return isZero || value.matches(kindFalse|kindGood, 0)
	case label.hasAny(kindStatus) && !label.hasAny(kindSummary) && len(value) > 0: // "Logger status,Stopped"
		return isZero || (value.matches(kindGood|kindSummary|kindLabel|kindEquipment, kindEvent) && !value.hasAny(kindIdentifier))
	case all.hasAny(kindSensor|kindAdjustment) && (len(value) == 0 || !label.hasAny(kindLabel) || value.matches(kindEvent, 0)): // "Probe,Internal", but any "Probe type"
		return (all.hasOnly(kindsPlain) && !value.hasAny(kindFalse)) || (len(value) == 0 && all.matches(kindLabel, kindsPlain|kindName))
	case label.matches(kindRemark, 0): // "Note,Loaded at gate 4"
		return !value.hasAny(kindsUnknown) || (value.hasAny(kindLabel|kindEvent) && !value.hasAny(kindVerb|kindValue))
	case len(value) > 0 || !all.hasAny(kindsUnknown):
		return true
	case all.hasAny(kindVerb) || (all.hasAny(kindValue) && all.hasAny(kindWord) && !all.hasAny(kindLabel)): // A sentence is about something else.
		return !all.hasAny(kindValue | kindTemperature | kindDevice | kindTime)
	default: // A title in other letters is a name, or has a keyword.
		return !nonASCIIPattern.MatchString(strings.Join(all.listTexts(kindWord), "")) || all.hasAny(kindLabel|kindTemperature)
	}
}

// checkQuotedReadings rejects a note whose dated temperature lies outside those of the table, which then lacks rows.
func (p *parser) checkQuotedReadings() error {
	const tolerance = 10
	for _, quoted := range p.quotedReadings {
		value, unit, _ := parseQuantity(quoted.Text)
		if temperature := convertToCelsius(value, cmp.Or(unit, p.unit.used)); temperature < p.lowest-tolerance || temperature > p.highest+tolerance {
			return quoted.Rejectf("may be a reading that the table lacks; if it is none, set ignore_lines=%d", quoted.Line)
		}
	}
	return nil
}
