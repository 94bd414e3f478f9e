package templog

import "slices"

// minSeriesStep is the least difference between two sensors that the readings can show.
const minSeriesStep Temperature = 50

// minJumpRatio is the least ratio of a step between two sensors to a step within one sensor's readings.
const minJumpRatio = 3

// seriesEvidence tells whether the readings differ with the value of a quantity column, as those of several sensors do.
type seriesEvidence struct {
	// lastReadings holds, for at most maxCycleLength values, the reading at which each last gave way to another.
	lastReadings []labeledReading
	// resumptionCount is the number of changes at which the readings stepped back to the level of the new value.
	resumptionCount int
	// changeStepSum is the sum of the steps of the readings at the column's changes.
	changeStepSum int64
	// abruptChangeCount is the number of changes at a step of minAbruptStep or more, and smallestAbruptStep the least such step.
	abruptChangeCount  int
	smallestAbruptStep Temperature
}

type labeledReading struct {
	label       string
	temperature Temperature
}

// trackSeries records a change of the column to cell. temperature is not yet in p.readings.
func (p *rowParser) trackSeries(column *extraColumn, cell string, temperature Temperature) {
	last := p.readings[len(p.readings)-1].Temperature
	step := measureStep(last, temperature)
	column.changeStepSum += int64(step)
	if column.role != roleQuantity || step < minSeriesStep {
		return
	}
	if step >= minAbruptStep {
		if column.abruptChangeCount++; column.abruptChangeCount == 1 || step < column.smallestAbruptStep {
			column.smallestAbruptStep = step
		}
	}
	findLabel := func(label string) int {
		return slices.IndexFunc(column.lastReadings, func(reading labeledReading) bool { return reading.label == label })
	}
	// Another quantity may vary with small changes of the temperature.
	isSignificant := column.mayNameDevice || step >= minAbruptStep || (!column.isMachine && p.options.isAllowed(last) != p.options.isAllowed(temperature))
	if !isSignificant {
		return
	}
	if index := findLabel(cell); index >= 0 && step > 2*measureStep(column.lastReadings[index].temperature, temperature) {
		column.resumptionCount++
	}
	if index := findLabel(column.previous); index >= 0 {
		column.lastReadings[index].temperature = last
	} else if len(column.lastReadings) < maxCycleLength {
		column.lastReadings = append(column.lastReadings, labeledReading{column.previous, last})
	}
}

// hasSpotChecks reports whether the readings resume an earlier level at most changes of the column, and are steady elsewhere.
// A second sensor that gives only some of the rows causes this.
func (p *rowParser) hasSpotChecks(column *extraColumn) bool {
	const minResumptionCount = 3
	otherStepCount := len(p.readings) - 1 - column.changeCount
	if column.resumptionCount < minResumptionCount || 2*column.resumptionCount <= column.changeCount || otherStepCount <= 0 {
		return false
	}
	otherStepSum := -column.changeStepSum
	for index, reading := range p.readings[1:] {
		otherStepSum += int64(measureStep(p.readings[index].Temperature, reading.Temperature))
	}
	return column.changeStepSum/int64(column.changeCount) >= minJumpRatio*otherStepSum/int64(otherStepCount)
}

// checkSeries rejects a column whose values label interleaved series of readings. If the column may name devices, it also
// rejects one at each of whose changes the readings jump, while they are steady elsewhere.
func (p *rowParser) checkSeries(column *extraColumn) error {
	const minResumptionCount = 4
	if p.options.TemperatureColumn != "" {
		return nil
	}
	differs := column.resumptionCount >= minResumptionCount && 2*(column.resumptionCount+len(column.lastReadings)) > len(p.readings)
	differs = differs || (column.mayNameDevice && p.hasSpotChecks(column))
	// A change of staff can coincide with a true excursion, so steps alone do not reject capitalized names.
	if !differs && column.mayNameDevice && !isProperName(column.previous+" "+column.earlierState) && column.changeCount > 0 && column.abruptChangeCount == column.changeCount {
		largeStepCount := 0
		for index, reading := range p.readings[1:] {
			if minJumpRatio*measureStep(p.readings[index].Temperature, reading.Temperature) >= column.smallestAbruptStep {
				largeStepCount++
			}
		}
		differs = largeStepCount == column.changeCount && largeStepCount < len(p.readings)-1
	}
	if !differs {
		return nil
	}
	last := location{int(p.readings[column.stateStart].line), column.previous}
	column.previous = column.earlierState
	return column.rejectChange(last, "the readings differ with that column, so "+unknownColumnRemedy)
}
