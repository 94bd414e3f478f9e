package templog

import (
	"slices"
	"strings"

	"github.com/kaldmark-port/tallyport/internal/kernel/work"
)

const minUsualHumidity = 30

// fractionEvidence describes the integers that follow whole temperatures in a quantity or alarm column. One row
// cannot tell whether "8,75" is two cells, or one number in a row that omits its last cell; the series often can.
type fractionEvidence struct {
	column *extraColumn
	// example is the first such pair whose integer is not a flag.
	example location
	// isRefuted is whether a row fills the column in a way that no decimal comma explains.
	isRefuted bool
	// affectsExcursion is whether a fraction would move a reading across a limit.
	affectsExcursion bool
	// countByLength counts integers of one, two and more digits, and paddedByLength tells whether any ends in 0.
	countByLength         [3]int64
	paddedByLength        [3]bool
	emptyCount, zeroCount int64
	// lowCount counts integers below minUsualHumidity, and unroundedCount those that end in neither 0, 25 nor 75.
	lowCount, unroundedCount int64

	previousValue       int64
	previousTemperature Temperature
	// A step is the distance between consecutive integers, and a crossing a step at which the whole degrees change.
	stepSum, changeCount, riseCount int64
	crossingStepSum, crossingCount  int64
}

// checkDecimalComma rejects a row in which an unquoted decimal comma may have split or displaced the temperature.
func (p *rowParser) checkDecimalComma(cells []string, line int, temperature Temperature) error {
	if p.delimiter != ',' || p.options.HasDecimalPoint {
		return nil
	}
	next := getCell(cells, p.temperatureColumn+1)
	if next == "" {
		p.fractions.emptyCount++
	}
	if !isInteger(strings.TrimLeft(cells[p.temperatureColumn], "+-−")) {
		p.fractions.isRefuted = p.fractions.isRefuted || next != ""
		return nil
	}
	mayBeFraction := next != "" && isDigit(next[0]) && !isDecimal(next) && (isInteger(next) || isQuantity(next))
	isAmbiguous := len(cells) > max(len(p.names), p.columnCount) && (isQuantity(next) || mayBeFraction)
	for index := range p.listFilledColumns(cells) {
		column := &p.extraColumns[index]
		cell := getCell(cells, column.index)
		if column.index > p.temperatureColumn && column.role == roleRemark && !column.identifiesRow {
			isAmbiguous = isAmbiguous || isQuantity(cell) || isInteger(cell)
		} else if column.index == p.temperatureColumn+1 && mayBeFraction {
			isAmbiguous = isAmbiguous || !column.expectsInteger(cell, p.checkedRowCount)
			if column.role == roleQuantity || column.role == roleAlarm || column.identifiesRow || column.role == roleSeries || column.role == roleSerial {
				p.addFraction(column, cells, line, temperature)
			}
		}
	}
	if isAmbiguous {
		return rejectDecimalComma(location{line, cells[p.temperatureColumn] + "," + next})
	}
	return nil
}

// expectsInteger reports whether the column's role can explain cell, whatever the other rows hold.
func (c *extraColumn) expectsInteger(cell string, rowIndex int) bool {
	switch c.role {
	case roleUnknown:
		return c.allowsGaps || c.identifiesRow || len(cell) > len("000")
	case roleStatus:
		return slices.Contains(c.validCodes, cell)
	case roleAlarm:
		return cell == "0" || cell == "1" || (c.isLimit && (rowIndex == 0 || cell == c.previous))
	case roleQuantity:
		if len(cell) > 1 {
			return cell[0] != '0' || rowIndex == 0 || cell == c.previous
		}
		isContinuous := rowIndex == 0 || len(c.previous) == 1 || (len(c.previous) == 2 && c.previous[0] == '1')
		return cell == "0" || (!c.isHumidity && (cell == "1" || c.isIntermittent || isContinuous))
	default:
		return true
	}
}

func (p *rowParser) addFraction(column *extraColumn, cells []string, line int, temperature Temperature) {
	evidence, whole := &p.fractions, cells[p.temperatureColumn]
	value, digitCount := (&scanner{text: cells[column.index]}).readNumber()
	if evidence.example.line == 0 && value > 1 {
		evidence.example = location{line, whole + "," + cells[column.index]}
	}
	// After a decimal comma, the following cell would be this column's.
	following := getCell(cells, column.index+1)
	isNumeric := column.isHumidity || column.isIntermittent
	evidence.isRefuted = evidence.isRefuted || (isNumeric && following != "" && isLetter(following[0]) && !isMissingValue(following))
	withFraction := temperature + 50
	if !isDigit(whole[0]) && whole[0] != '+' {
		withFraction = temperature - 50
	}
	evidence.affectsExcursion = evidence.affectsExcursion || p.options.isAllowed(temperature) != p.options.isAllowed(withFraction)
	evidence.addValue(value, digitCount)
	if evidence.column != nil {
		evidence.addStep(value-evidence.previousValue, temperature != evidence.previousTemperature)
	}
	evidence.column, evidence.previousValue, evidence.previousTemperature = column, value, temperature
}

func (e *fractionEvidence) addValue(value int64, digitCount int) {
	lengthIndex := min(digitCount, len(e.countByLength)) - 1
	e.countByLength[lengthIndex]++
	e.paddedByLength[lengthIndex] = e.paddedByLength[lengthIndex] || value%10 == 0
	e.zeroCount += 1 - min(value, 1)
	if value < minUsualHumidity {
		e.lowCount++
	}
	if digitCount > 1 && value%10 != 0 && value%25 != 0 {
		e.unroundedCount++
	}
}

func (e *fractionEvidence) addStep(difference int64, isCrossing bool) {
	const maxStep = 1000
	step := min(max(difference, -difference), maxStep)
	e.stepSum, e.changeCount = e.stepSum+step, e.changeCount+min(step, 1)
	if difference > 0 {
		e.riseCount++
	}
	if isCrossing {
		e.crossingStepSum, e.crossingCount = e.crossingStepSum+step, e.crossingCount+1
	}
}

// checkFractions rejects a log in which the integers after the temperatures behave as their decimals would.
func (p *rowParser) checkFractions() error {
	if evidence := &p.fractions; evidence.example.line > 0 && !evidence.isRefuted && !evidence.isSeparateQuantity() {
		return rejectDecimalComma(evidence.example)
	}
	return nil
}

// isSeparateQuantity relies on two properties of decimals: they have a fixed length or no trailing
// zero, and they change by a third of their range or more, on average, when the whole degrees change.
func (e *fractionEvidence) isSeparateQuantity() bool {
	const minTrendCount = 6
	shortCount, mediumCount, longCount := e.countByLength[0], e.countByLength[1], e.countByLength[2]
	count := shortCount + mediumCount + longCount
	isMonotonic := e.riseCount == 0 || e.riseCount == e.changeCount
	switch {
	case e.changeCount == 0 && count > 1 && e.emptyCount == 0:
		return e.isSeparateConstant()
	case e.column.role == roleSerial && e.changeCount > 0, // A row counter.
		e.paddedByLength[2] && longCount < count,
		e.column.isIntermittent && ((e.paddedByLength[1] && mediumCount < count) || (longCount > 0 && 2*longCount <= shortCount)),
		e.column.isIntermittent && e.unroundedCount > 0 && 2*e.zeroCount >= count && count >= minTrendCount,
		e.column.isHumidity && e.unroundedCount > 0 && e.lowCount+longCount == 0 && e.crossingCount >= minTrendCount,
		e.column.identifiesRow && isMonotonic && (e.stepSum == count-1 || shortCount == 0),
		isMonotonic && count >= minTrendCount && e.crossingCount > 1 && e.changeCount > 0 && (e.stepSum == e.changeCount || e.changeCount == count-1):
		return true
	case e.emptyCount > 0 && (count < 3 || shortCount > 0), e.crossingCount == 0 && e.affectsExcursion,
		mediumCount == count && e.unroundedCount == 0 && !isMonotonic:
		return false
	case shortCount == count:
		return 3*e.changeCount <= e.crossingCount
	}
	maxMeanStep := int64(20)
	if longCount == count {
		maxMeanStep = 200
	} else if shortCount > 0 {
		maxMeanStep = 5
	}
	return e.crossingStepSum <= maxMeanStep*e.crossingCount && e.stepSum <= maxMeanStep*(count-1)
}

// isSeparateConstant judges an integer that never changes. A fraction would change along with the whole degrees.
func (e *fractionEvidence) isSeparateConstant() bool {
	const maxFraction, minCrossingCount = 999, 2
	value := e.previousValue
	isQuarter := value%25 == 0
	switch {
	case value == 100 || value > maxFraction:
		return true
	case e.affectsExcursion && e.crossingCount < minCrossingCount:
		return false
	case e.column.isConstantQuantity || e.column.isLimit:
		return !isQuarter || measureStep(Temperature(100*value), e.previousTemperature) <= limitMargin
	case value > 9 && !isQuarter && e.crossingCount >= minCrossingCount:
		return true
	default:
		return e.column.role == roleQuantity && !isQuarter && value != 5 && !e.affectsExcursion
	}
}

func rejectDecimalComma(pair location) error {
	return work.Rejectf(work.CodeAmbiguousInput, "line %d: %s may be one number with a decimal comma; quote such values, or set decimal_separator=point if they are two cells",
		pair.line, work.QuoteExcerpt(pair.text))
}
