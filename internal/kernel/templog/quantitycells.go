package templog

import (
	"cmp"
	"slices"
	"strings"

	"github.com/kaldmark-port/tallyport/internal/kernel/work"
)

// checkQuantityCell rejects a cell that the column's other subject does not explain.
func (p *rowParser) checkQuantityCell(column *extraColumn, cell location, isExcursion bool) error {
	if cell.text != column.previous && p.mayNameSensor(column, cell) {
		if column.previousName = cmp.Or(column.previousName, cell.text); cell.text != column.previousName {
			column.previous = column.previousName
			return column.rejectChange(cell, unknownColumnRemedy)
		}
	}
	isText := cell.text != "" && (isLetter(cell.text[0]) || strings.HasPrefix(cell.text, "°"))
	isName := isText && isIdentifier(cell.text)
	if column.isCyclic = column.isCyclic && isName; isName {
		column.trackCycle(cell.text, textUnknown, p.checkedRowCount)
	}
	switch {
	case !isText, column.mayDescribeSensor && isFlag(cell.text):
		return p.checkQuantityValue(column, cell, isExcursion)
	case cell.text == column.previous && !isExcursion:
		return nil
	case column.mayDescribeSensor:
		return p.checkSensorText(column, cell, isExcursion)
	case !column.isHumidity && p.isStateText(cell.text):
		return nil
	case strings.Contains(cell.text, " "), isExcursion && !isName && (!column.isMachine || strings.Contains(cell.text, "_")):
		return p.requireTextClass(cell, textUnknown)
	default:
		return nil
	}
}

// mayNameSensor reports whether cell is no value or state of the column's quantity, and no person.
func (p *rowParser) mayNameSensor(column *extraColumn, cell location) bool {
	if column.isOpaque || p.options.TemperatureColumn != "" {
		return false
	}
	if column.namesPerson && !isMissingValue(cell.text) {
		return (column.mayNameDevice && p.mayNameDevice(cell.text)) || p.matchCell(&sensorWords, strings.TrimRight(cell.text, digits))
	}
	if isInteger(cell.text) { // A state counts from 0 or is a percentage, and sensors count from 1.
		column.hasZero = column.hasZero || cell.text == "0"
		return (column.mayBeProbe || column.mayNameDevice) && len(cell.text) != 2 && cell.text != "100" && !column.hasZero
	}
	if isAmount(cell.text) || isMissingValue(cell.text) || isFlag(cell.text) {
		return false
	}
	if column.namesState && !strings.ContainsAny(cell.text, digits) && len(cell.text) > 1 && !endsWithIndex(cell.text) {
		return p.matchCell(&descriptiveWords, cell.text) && !p.isStateText(cell.text) // A position, such as "front".
	}
	return !p.isStateText(cell.text) && !p.matchCell(&faultWords, cell.text)
}

// mayNameDevice reports whether text is an index, a position or has a word for a sensor. For other names, checkSeries decides.
func (p *rowParser) mayNameDevice(text string) bool {
	return len(text) == 1 || strings.ContainsAny(text, digits) || p.matchWords(&probeWords, text, sensorWords.matchAny) ||
		p.matchWords(&instrumentWords, text, instrumentWords.matchAny) || (len(text) > len("AB") && p.matchCell(&descriptiveWords, text))
}

// isStateText reports whether text consists of known states and of participles such as "latched". A sensor is named by a noun or a position.
func (p *rowParser) isStateText(text string) bool {
	return p.matchWords(&stateWords, text, func(words []string) bool {
		return !slices.ContainsFunc(words, func(word string) bool {
			single := []string{word}
			isLocation := strings.HasSuffix(word, "ing") && stageWords.matchAny(single) // As in "loading door".
			return !stateWords.matchAny(single) && (!isParticiple(word) || isLocation || faultWords.matchAny(single) || conditionWords.matchAny(single) || measurementWords.matchAny(single))
		})
	})
}

// isAmount reports whether text is a number of any size, with a comparison sign or a unit of any kind.
func isAmount(text string) bool {
	cursor := scanner{text: text}
	cursor.skipSeparators("<>~")
	cursor.skipSign()
	_, wholeDigitCount := cursor.readNumber()
	_, fractionDigitCount := cursor.readFraction(1)
	unit := strings.TrimLeft(cursor.text, digits+".,:")
	if unit != "" && (unit[0]|0x20) == 'e' {
		unit = strings.TrimLeft(unit[1:], digits+"+-")
	}
	return wholeDigitCount+fractionDigitCount > 0 && (unit == "" || unit[0] == ' ' || !strings.ContainsAny(unit, digits))
}

// checkQuantityValue rejects a number or a flag that may be another probe's reading, the hour, or the loss of the sensor.
func (p *rowParser) checkQuantityValue(column *extraColumn, cell location, isExcursion bool) error {
	if p.options.TemperatureColumn != "" {
		return nil
	}
	if p.mayBeReading(column, cell.text) || (column.mayBeHour && !p.hasClock && isInteger(cell.text)) {
		return work.Rejectf(work.CodeAmbiguousInput, "line %d: %s in column %s may be a temperature or a time; set temperature_column if that column does not affect the readings",
			cell.line, work.QuoteExcerpt(cell.text), work.QuoteExcerpt(column.name))
	}
	if isExcursion && column.mayDescribeSensor && !column.isMachine && !column.isIntermittent &&
		p.checkedRowCount > 0 && cell.text != column.previous && isFalseFlag(cell.text) {
		return rejectValidity(cell)
	}
	return nil
}

// mayBeReading reports whether text may be the temperature of a probe at the position that the column names.
func (p *rowParser) mayBeReading(column *extraColumn, text string) bool {
	if !column.mayBeProbe || isFlag(strings.TrimSuffix(strings.TrimSuffix(text, ".00"), ".0")) || (isInteger(text) && (column.index == 0 || column.allowsCodes)) {
		return false
	}
	value, isValid := ParseTemperature(text, p.unit.used)
	isPlausible := isAirTemperature(value) || (value >= p.options.Minimum-limitMargin && value <= p.options.Maximum+limitMargin)
	return (isValid && isPlausible) || (isQuantity(text) && (column.namesSeries || column.isMachine))
}

// checkSensorText allows a state such as "open" or "weak", or one name throughout, in a quantity column that may describe the sensor.
func (p *rowParser) checkSensorText(column *extraColumn, cell location, isExcursion bool) error {
	class, err := p.readCellText(cell)
	if err != nil || class == textValid || isMissingValue(cell.text) || p.matchCell(&levelWords, cell.text) {
		return err
	}
	isSelected, previousName := p.options.TemperatureColumn != "", cmp.Or(column.previousName, cell.text)
	column.previousName = cell.text
	switch {
	case column.namesSeries && cell.text != previousName && (!isSelected || len(cell.text) == 1 || isIdentifier(cell.text)):
		return column.rejectChange(cell, "export one sensor")
	case !isSelected && (class == textFault || (isExcursion && p.checkedRowCount > 0 && cell.text != column.previous)):
		return rejectValidity(cell)
	default:
		return nil
	}
}
