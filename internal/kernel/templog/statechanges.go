package templog

import (
	"cmp"
	"regexp"
	"strings"
)

// minAbruptStep is the least change between two readings that counts as a discontinuity.
const minAbruptStep Temperature = 3_00

// alarmLevelPattern matches the name of a high or low alarm level, such as "H1".
var alarmLevelPattern = regexp.MustCompile(`^A?[HL]\d$`)

// stateHistory relates the changes of an extra column to the readings, whatever its cells say.
type stateHistory struct {
	// stateStart is the index of the first reading beside the column's current cell.
	stateStart int
	// crossingCount is the number of the changeCount changes at which the readings crossed a limit.
	changeCount, crossingCount int
	// returnCount is the number of changes, each at a jump of the readings, back to earlierState.
	returnCount  int
	earlierState string
	// hasReturned is whether any change led back to earlierState.
	hasReturned bool
	seriesEvidence
	// deferredError rejects an unknown state, unless the readings explain it.
	deferredError error
}

func measureStep(a, b Temperature) Temperature { return max(a-b, b-a) }

// isZero reports whether reading is 0 in the file's unit or in degrees Celsius.
func (p *rowParser) isZero(reading Temperature) bool {
	const zeroFahrenheit = -17_78
	return reading == 0 || (reading == zeroFahrenheit && p.unit.used == "f")
}

// trackState records that cell differs from the column's previous one. temperature is not yet in p.readings.
func (p *rowParser) trackState(column *extraColumn, cell string, temperature Temperature) error {
	last := p.readings[len(p.readings)-1].Temperature
	err := p.checkStuckState(column, temperature)
	if err == nil && p.options.isAllowed(temperature) {
		err = p.checkExcursionState(column, temperature)
	}
	column.changeCount++
	p.trackSeries(column, cell, temperature)
	if p.options.isAllowed(last) != p.options.isAllowed(temperature) {
		column.crossingCount++
	}
	column.hasReturned = column.hasReturned || cell == column.earlierState
	if cell == column.earlierState && measureStep(last, temperature) >= minJump {
		column.returnCount++
	}
	column.stateStart, column.earlierState = len(p.readings), column.previous
	return err
}

// checkStuckState rejects the state that ends with the last reading if the readings were zero or constant for exactly
// its duration, with a discontinuity at an end. Loggers write such values while they do not measure.
func (p *rowParser) checkStuckState(column *extraColumn, next Temperature) error {
	const minStuckCount = 2
	if column.stateStart != p.runStart || p.options.TemperatureColumn != "" {
		return nil
	}
	first, before := p.readings[p.runStart], p.readings[max(0, p.runStart-1)]
	isZero := p.isZero(first.Temperature)
	isStuck := isZero || (len(p.readings)-p.runStart >= minStuckCount && !p.options.isAllowed(first.Temperature))
	minStep := minAbruptStep
	if p.options.isAllowed(first.Temperature) { // The state may only say that there is no excursion.
		isStuck = isStuck && p.options.isAllowed(before.Temperature) && p.options.isAllowed(next)
	} else if isZero {
		minStep /= 2
	}
	if !isStuck || max(measureStep(first.Temperature, before.Temperature), measureStep(first.Temperature, next)) < minStep ||
		strings.ContainsAny(column.previous, digits) || p.explainsStep(column, isZero) {
		return nil
	}
	return rejectValidity(location{int(first.line), column.name + ": " + column.previous})
}

// checkExcursionState rejects the status that ends with the last reading if it lasted exactly as long as an excursion with a
// discontinuity at an end, and does not explain it. A logger that is stopped and taken out gives such readings.
func (p *rowParser) checkExcursionState(column *extraColumn, next Temperature) error {
	isStatus := column.role == roleStatus || column.role == roleSeries || column.role == roleUnknown || column.isJourneyStatus
	if !isStatus || column.stateStart != p.excursionStart || p.options.TemperatureColumn != "" || strings.ContainsAny(column.previous, digits) {
		return nil
	}
	first, before, last := p.readings[p.excursionStart], p.readings[max(0, p.excursionStart-1)], p.readings[len(p.readings)-1]
	if max(measureStep(first.Temperature, before.Temperature), measureStep(last.Temperature, next)) < minAbruptStep ||
		p.explainsStep(column, false) || p.matchCell(&startWords, column.previous) {
		return nil
	}
	return rejectValidity(location{int(first.line), column.name + ": " + column.previous})
}

// explainsStep reports whether the column's state is a cause or an effect of a true change of temperature,
// confirms the reading, or is unrelated to the sensor.
func (p *rowParser) explainsStep(column *extraColumn, isZero bool) bool {
	if column.role == roleQuantity && (column.isMachine || !column.mayDescribeSensor) {
		return true
	}
	if p.matchCell(&equipmentWords, column.previous) || (!strings.Contains(column.previous, " ") && p.matchCell(&healthyWords, column.previous)) {
		return true
	}
	if column.isJourneyStatus {
		return isMissingValue(column.previous) || p.namesExcursion(column.previous) || (!isZero && p.namesStage(column.previous, column.earlierState))
	}
	switch column.role {
	case roleQuantity:
		return p.matchCell(&levelWords, column.previous)
	case roleRemark, roleAlarm:
		return (!isZero && column.deferredError == nil) || isMissingValue(column.previous) || isFlag(column.previous) || p.namesExcursion(column.previous)
	default:
		return (column.role == roleStatus || !isZero) && p.namesExcursion(column.previous)
	}
}

// namesStage reports whether state is a stage of the shipment. "Idle" may be the logger's state, unless earlierState is a motion.
// So may a delay, unless earlierState is a stage, or it names the handling that the shipment waits for.
func (p *rowParser) namesStage(state, earlierState string) bool {
	if toLowerASCII(state) == "idle" {
		return p.matchCell(&motionWords, earlierState)
	}
	mayBeStartDelay := func(words []string) bool { return waitWords.matchAny(words) && !handlingWords.matchAny(words) }
	isStage := func(words []string) bool { return journeyStageWords.matchAll(words) && !sensorWords.matchAny(words) }
	return p.matchWords(&journeyStageWords, state, isStage) &&
		(!p.matchWords(&waitWords, state, mayBeStartDelay) || p.matchWords(&journeyStageWords, earlierState, isStage))
}

// namesExcursion reports whether text is a known cause or effect of an excursion, such as "In alarm" or "Defrost on".
func (p *rowParser) namesExcursion(text string) bool {
	return p.matchWords(&excursionPhraseWords, text, func(words []string) bool {
		return (excursionWords.matchAll(words) || (excursionPhraseWords.matchAll(words) && !phaseWords.matchAll(words))) && !reportsCessation(words)
	})
}

// mayNameExcursion reports whether cell, which is not understood, may be the logger's term for a reading beyond a limit.
func (p *rowParser) mayNameExcursion(column *extraColumn, cell location) bool {
	isWord := len(cell.text) > 1 && isLetter(cell.text[0]) && (!strings.ContainsAny(cell.text, digits) || alarmLevelPattern.MatchString(cell.text))
	if !isWord || (column.role != roleAlarm && (column.role != roleStatus || column.validWords != nil)) {
		return false
	}
	class, err := p.readCellText(cell)
	return err == nil && class >= textUnknown
}

// checkStates rejects a column whose changes set readings apart, or that has an unknown state that does not follow from them.
func (p *rowParser) checkStates() error {
	const minReturnCount = 6
	crossingCount, largestStep, hasStuckExcursion := p.measureExcursions()
	for index := range p.extraColumns {
		column := &p.extraColumns[index]
		isExplained := crossingCount > 0 && column.changeCount == crossingCount && column.crossingCount == crossingCount && largestStep < minAbruptStep
		if column.role == roleAlarm { // An alarm may have a delay, or other limits than the job.
			isExplained = column.changeCount > 0 && largestStep < minJump
		}
		if column.deferredError != nil && (hasStuckExcursion || !isExplained) {
			return column.deferredError
		}
		if column.returnCount >= max(minReturnCount, len(p.readings)-2) {
			last := location{int(p.readings[len(p.readings)-1].line), column.previous}
			column.previous = column.earlierState
			return column.rejectChange(last, "the readings alternate with that column, so export one sensor or remove the column")
		}
		if err := p.checkSeries(column); err != nil {
			return err
		}
		// Remarks are occasional, or all different. Names fill every row, and repeat.
		if column.role == roleRemark && !column.hasRemark && column.changeCount > 0 && (column.changeCount < p.checkedRowCount-1 || column.hasReturned) &&
			p.options.TemperatureColumn == "" {
			last := location{int(p.readings[column.stateStart].line), column.previous}
			column.previous = column.earlierState
			return column.rejectChange(last, unknownColumnRemedy)
		}
		last := p.readings[len(p.readings)-1].Temperature
		if err := cmp.Or(p.checkStuckState(column, last), p.checkExcursionState(column, last)); err != nil {
			return err
		}
	}
	return nil
}

// measureExcursions returns how often the readings cross a limit, the largest step to or from a reading beyond
// one, and whether an excursion consists of a zero or of one repeated value.
func (p *rowParser) measureExcursions() (crossingCount int, largestStep Temperature, hasStuckExcursion bool) {
	previous, isConstant := p.readings[0].Temperature, true
	for index, reading := range p.readings {
		wasAllowed, isAllowed := p.options.isAllowed(previous), p.options.isAllowed(reading.Temperature)
		if wasAllowed != isAllowed {
			crossingCount++
		}
		if !wasAllowed || !isAllowed {
			largestStep = max(largestStep, measureStep(previous, reading.Temperature))
		}
		isConstant = wasAllowed || (isConstant && reading.Temperature == previous)
		if !isAllowed && isConstant && (index == len(p.readings)-1 || p.options.isAllowed(p.readings[index+1].Temperature)) {
			hasStuckExcursion = hasStuckExcursion || (index > 0 && !wasAllowed) || p.isZero(reading.Temperature)
		}
		previous = reading.Temperature
	}
	return crossingCount, largestStep, hasStuckExcursion
}
