package templog

import (
	"cmp"
	"regexp"
	"slices"
	"strings"
)

// maxCellBytes bounds the distinct cells of words, so that a column of identifiers leaves the budget to the notes.
const maxCellBytes = 64 << 10

// settingAdvice ends a rejection whose parameter alone would discard a unit or a zone.
const settingAdvice = "; if it gives the unit or the zone, also set unit or time_zone"

var (
	// labelEndPattern matches the end of a label within a cell, as in "Model: TL-30".
	labelEndPattern = regexp.MustCompile(`(\D):|[:?] `)
	// timeCommaPattern matches a comma before or after a time, which is a delimiter and no decimal comma.
	timeCommaPattern = regexp.MustCompile(`(\d:\d\d|\d[-/.]\d+[-/.]\d+|\d{5}),|,(\d+:\d\d|\d+[-/.]\d+[-/.]\d|\d{5})`)
	factorPattern    = regexp.MustCompile(`(?i)gain|scal|fa[ck]tor|multiplier|slope|divisor`)
)

// verdict is the result for a note. isStatement is set if it gives the unit or the zone, and so is not ignored.
// isFreeText is set if it has no keyword of an event or a description, which is allowed only above and below the rows.
type verdict struct {
	required                waiver
	cause, advice           string
	isStatement, isFreeText bool
	// isBelowHeader is set if the note first appears directly below the header, and so belongs to it.
	isBelowHeader bool
}

type noteState struct {
	verdicts  map[string]verdict
	phrases   map[string]phrase
	cellBytes int
	// labelCounts counts the notes of each label that have a number in the temperature column.
	labelCounts  map[string]int
	quotedValues []quotedValue
}

// lex is splitTokens with a cache, since the search for the table tries each name many times.
func (p *parser) lex(text string) phrase {
	tokens, isCached := p.phrases[text]
	if !isCached {
		tokens = splitTokens(text, p.budget)
		p.phrases[text] = tokens
	}
	if p.budget.Spend(unitsPerToken*int64(len(tokens))) != nil {
		return nil
	}
	return tokens
}

// lexCell reports false beyond maxCellBytes.
func (p *parser) lexCell(text string) (phrase, bool) {
	if _, isCached := p.phrases[text]; !isCached {
		if p.cellBytes += len(text); p.cellBytes > maxCellBytes {
			return nil, false
		}
	}
	return p.lex(text), true
}

// readNote checks a record that is no row and no header.
func (p *parser) readNote(note record) error {
	source := note.Locate()
	result, isCached := p.verdicts[source.Text]
	if !isCached {
		result = p.readDistinctNote(note, source)
		p.verdicts[source.Text] = result
	}
	cell, isInTable := note.GetCell(p.temperatureColumn), note.Line > cmp.Or(p.header.Line, p.firstRow.Line)
	// A number in the temperature column is a summary only below all rows, and under a label that is not repeated.
	if label := note.GetCell(p.timeColumns[0]); isInTable && isQuantity(cell) {
		if p.strayReading == nil {
			p.strayReading = source.Rejectf("has a temperature and no valid timestamp in the file's date_order; if it is no reading, set %s", p.formatIgnoredLine(note.Line, p.mayBeFooter(note)))
		}
		if p.labelCounts[note.Cells[0]]++; p.labelCounts[note.Cells[0]] > 2 || (label != "" && isDigit(label[0])) || (result.required > waiverNotNeeded && p.lex(note.Cells[0]).hasOnly(0) && p.lex(label).hasOnly(0)) {
			return p.strayReading
		} else if result.required == waiverTemperatureColumn {
			result.required = waiverWholeTable
		}
	} else if isInTable && p.otherHeader == nil && !isPlaceholder(cell) && len(note.TrimCells()) > 1 && !result.isBelowHeader {
		p.otherHeader = source.Rejectf("may be a header with other columns, another unit or another zone; split the log there, or set ignore_lines=%d if it changes none", note.Line)
	}
	if result.isFreeText && note.Line > p.firstRow.Line && p.TemperatureColumn == "" && p.strayReading == nil {
		p.strayReading = source.Rejectf("is an unknown event; if it does not affect the readings, set ignore_lines=%d%s", note.Line, p.formatAlternative(waiverTemperatureColumn))
	}
	if !p.isWaived(result.required) {
		return source.Rejectf("%s; if it does not affect the readings, set %s%s%s", result.cause, p.formatIgnoredLine(note.Line, p.mayBeFooter(note)), p.formatAlternative(result.required), result.advice)
	} else if !result.isStatement {
		p.log.IgnoredLines = append(p.log.IgnoredLines, note.Line)
	}
	return nil
}

// readDistinctNote checks the first occurrence of a note. Between the rows, no statement and no parameter settles its doubts.
func (p *parser) readDistinctNote(note record, source location) verdict {
	fields, unitDoubtCount, zoneDoubtCount := p.splitFields(note.Cells), p.unit.doubtCount, p.zone.doubtCount
	result := p.checkNote(fields, location{Line: note.Line, Text: strings.Join(note.Cells, ",")})
	if all := slices.Concat(fields...); all.hasAny(kindsUnknown|kindsMeasurement|kindTime|kindZone|kindOffset|kindUnit) && (p.Unit == "" || p.TimeZone == "") {
		result.advice = settingAdvice
	}
	result.isBelowHeader = result.isStatement && note.Line > p.header.Line && note.Line < p.firstRow.Line
	if result.required != waiverByNumber && p.budget.Err() == nil {
		p.collectQuotedValues(note, fields)
	}
	if all := slices.Concat(fields...); note.Line > p.firstRow.Line && !result.isStatement {
		p.unit.rejectChange(source, p.unit.doubtCount > unitDoubtCount || (all.hasAny(kindUnitLabel) && all.hasAny(kindsUnknown)))
		p.zone.rejectChange(source, p.zone.doubtCount > zoneDoubtCount)
	}
	return result
}

// splitFields returns the label and the values of a note, whatever its delimiter.
func (p *parser) splitFields(cells []string) (fields []phrase) {
	for _, cell := range cells {
		if cell == "" || p.budget.Spend(unitsPerDistinctNote+unitsPerNoteByte*int64(len(cell))) != nil {
			continue
		}
		for range 2 { // The commas around one time overlap.
			cell = timeCommaPattern.ReplaceAllString(cell, "$1;$2")
		}
		for _, text := range strings.FieldsFunc(labelEndPattern.ReplaceAllString(cell, "$1;"), func(r rune) bool { return strings.ContainsRune(";|\t=", r) }) {
			if tokens := p.lex(strings.TrimSpace(text)); len(tokens) > 0 {
				fields = append(fields, tokens)
			}
		}
	}
	return fields
}

// checkNote applies the productions of a note, whose fields are a label and its values.
func (p *parser) checkNote(fields []phrase, text location) verdict {
	const maxTokenCount = 200 // Some productions compare each token with all others.
	all := slices.Concat(fields...)
	if len(all) > maxTokenCount {
		return verdict{required: waiverByNumber, cause: "is too long for a note"}
	} else if len(all) == 0 || p.budget.Spend(unitsPerTokenPair*int64(len(all))*int64(len(all))) != nil {
		return verdict{}
	}
	label := fields[0]
	if statesUnit, statesZone := p.readUnit(text, fields, all), p.readZoneAndFormat(text, all, false); statesUnit || statesZone {
		return verdict{isStatement: true}
	} else if label.matches(kindZone|kindOffset, kindTime|kindVerb|kindAdjustment|kindSummary|kindsUnknown) && !all.hasAny(kindDate) {
		return verdict{}
	} else if isAdjustment(text.Text, all, fields[len(fields)-1]) {
		return verdict{required: waiverByNumber, cause: "may be an adjustment that the readings lack"}
	}
	if isInUnknownLanguage(fields, all) {
		p.unit.addDoubt(text)
		p.zone.addDoubt(text)
	}
	p.addSettingDoubts(fields, text)
	result := checkNumbers(fields)
	if result.required == waiverNotNeeded && !isDescription(all, label, all[len(label):]) {
		return verdict{required: waiverTemperatureColumn, cause: "is not a title, a description or a summary, and may report a fault"}
	}
	result.isFreeText = all.hasAny(kindsUnknown) && !all.hasAny(kindLabel|kindEvent|kindEquipment)
	return result
}

// isInUnknownLanguage reports whether a note may give the unit or the zone in words that the grammar lacks. Unlike a name,
// such a text has words in lowercase or in other letters.
func isInUnknownLanguage(fields []phrase, all phrase) bool {
	const minSentenceWords = 3
	label := fields[0]
	if all.hasAny(kindsNumber | kindIdentifier | kindDate | kindMeasure) {
		return false
	} else if len(all) >= minSentenceWords && label.hasAny(kindWord) && !label.hasAny(^kindsUnknown) {
		return true
	}
	isForeign := nonASCIIPattern.MatchString(strings.Join(label.listTexts(kindsUnknown), ""))
	return len(fields) > 1 && (isForeign || label.hasAny(kindTemperature|kindValue)) && label.hasOnly(kindsUnknown|kindTemperature|kindValue)
}

// addSettingDoubts rules out the defaults for a note that has the form of a unit or a zone, whatever its words are:
// "Pacific", "Port time", or an unknown label with a value of one word or an offset.
func (p *parser) addSettingDoubts(fields []phrase, text location) {
	label, last := fields[0], fields[len(fields)-1]
	isUnknown := func(t token) bool { return t.kind&kindsUnknown != 0 || isAbbreviation(t) }
	hasNoKeyword := !slices.ContainsFunc(label, func(t token) bool { return !isUnknown(t) && t.kind != kindFiller }) && slices.ContainsFunc(label, isUnknown)
	isProperName := len(label) > 1 && !label.hasAny(^kindName)
	switch {
	case len(fields) == 1 && hasNoKeyword && !isProperName, len(fields) == 2 && hasNoKeyword && len(last) == 1 && len(last[0].text) > 1 && isAbbreviation(last[0]):
		p.unit.addDoubt(text)
		p.zone.addDoubt(text)
	case len(fields) == 2 && hasNoKeyword && len(last) == 1 && last.hasAny(kindsUnknown|kindFalse|kindSummary):
		p.unit.addDoubt(text)
	case (hasNoKeyword || len(fields) == 1) && len(last) == 1 && isNonzeroOffset(last[0].text),
		len(last) == 2 && last[0].kind&(kindLabel|kindDevice) != 0 && last[1].kind&kindTime != 0 && len(fields) <= 2 && !strings.HasSuffix(strings.TrimRight(text.Text, ", _"), ":"):
		p.zone.addDoubt(text)
	}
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
func checkNumbers(fields []phrase) verdict {
	const explaining = kindLabel | kindSummary | kindQuantity
	var label phrase
	for index, field := range fields {
		for position, t := range field {
			if isLabelToken(t) {
				label = field[:position+1]
			}
			if t.kind&kindsNumber == 0 || isNameOrVersion(fields, index, position, label) {
				continue
			}
			switch isCount := t.kind&kindInteger != 0 && !field[position:].hasAny(kindUnit); {
			case isCount && position > 0 && (index > 0 || len(field) > 3), isCount && (field.hasAny(explaining|kindValue) || label.hasAny(explaining|kindFault|kindValue) || label.matches(kindDevice|kindSensor, kindTemperature) || (position > 0 && label.hasAny(kindDevice))):
			case !label.matches(explaining|kindAdjustment, ^kindsUnknown):
				return verdict{required: waiverTemperatureColumn, cause: "has a number that no known label explains, and may be a reading outside the table"}
			}
		}
	}
	return verdict{}
}

// isLabelToken reports whether t can end the label of a number.
func isLabelToken(t token) bool {
	return t.kind&(kindFiller|kindSummary|kindQuantity) != kindFiller && t.kind&kindsNumber == 0
}

// isNameOrVersion reports whether the number at position of a field is one as in "Name,Freezer -20" or "Exported by LogView 3.2".
func isNameOrVersion(fields []phrase, index, position int, label phrase) bool {
	field := fields[index]
	return (index == 1 && fields[0].matches(kindLabel, kindDevice|kindSensor) && field.hasAny(kindsUnknown|kindLabel)) ||
		(position > 0 && field[position-1].kind == kindName && label.hasAny(kindLabel) && isDigit(field[position].text[0]) && !field.hasAny(kindUnit))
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
	case all.hasAny(kindVerb) || (all.hasAny(kindValue) && all.hasAny(kindWord|kindsNumber) && !all.hasAny(kindLabel)): // A sentence is about something else.
		return !all.hasAny(kindValue | kindTemperature | kindDevice | kindTime)
	default: // A title in other letters is a name, or has a keyword.
		return !nonASCIIPattern.MatchString(strings.Join(all.listTexts(kindWord), "")) || all.hasAny(kindLabel|kindTemperature)
	}
}
