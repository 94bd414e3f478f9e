package templog

import (
	"cmp"
	"slices"
	"strings"

	"github.com/kaldmark-port/tallyport/internal/kernel/work"
)

// checkQuantityCell rejects a cell that the column's other subject does not explain.
func (p *rowParser) checkQuantityCell(column *extraColumn, cell location, isExcursion bool) error {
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
	case strings.Contains(cell.text, " "), isExcursion && !isName && (!column.isMachine || strings.Contains(cell.text, "_")):
		return p.requireTextClass(cell, textUnknown)
	default:
		return nil
	}
}

// checkQuantityValue rejects a number or a flag that may be another probe's reading, the hour, or the loss of the sensor.
func (p *rowParser) checkQuantityValue(column *extraColumn, cell location, isExcursion bool) error {
	if p.options.TemperatureColumn != "" {
		return nil
	}
	mayBeReading := column.mayBeProbe && isQuantity(cell.text) && !isFlag(strings.TrimSuffix(strings.TrimSuffix(cell.text, ".00"), ".0")) &&
		(!isInteger(cell.text) || (column.index > 0 && !column.allowsCodes))
	if mayBeReading || (column.mayBeHour && !p.hasClock && isInteger(cell.text)) {
		return work.Rejectf(work.CodeAmbiguousInput, "line %d: %s in column %s may be a temperature or a time; set temperature_column if that column does not affect the readings",
			cell.line, work.QuoteExcerpt(cell.text), work.QuoteExcerpt(column.name))
	}
	if isExcursion && column.mayDescribeSensor && !column.isMachine && !column.isIntermittent &&
		p.checkedRowCount > 0 && cell.text != column.previous && slices.Contains(falseFlags, toLowerASCII(cell.text)) {
		return rejectValidity(cell)
	}
	return nil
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
