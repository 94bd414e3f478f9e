package templog

import (
	"iter"
	"slices"

	"github.com/kaldmark-port/tallyport/internal/kernel/work"
)

// A reading is plausible within the range of ordinary cargo, or within limitMargin of the job's limits.
const (
	minCargoTemperature Temperature = -90_00
	maxCargoTemperature Temperature = 80_00
	limitMargin         Temperature = 15_00
)

// An open door or a compressor takes a probe anywhere within the air's range between two readings. A change
// of minJump that leaves this range needs another explanation.
const (
	minAirTemperature Temperature = -35_00
	maxAirTemperature Temperature = 49_99
	minJump           Temperature = 10_00
)

func (o *Options) isAllowed(reading Temperature) bool {
	return reading >= o.Minimum && reading <= o.Maximum
}

func (o *Options) mayBeFaultCode(reading Temperature) bool {
	return reading < min(minCargoTemperature, o.Minimum-limitMargin) || reading > max(maxCargoTemperature, o.Maximum+limitMargin)
}

func isAirTemperature(reading Temperature) bool {
	return reading >= minAirTemperature && reading <= maxAirTemperature
}

// isRegisterLimit reports whether reading is 0, or a limit of a 16-bit integer in thousandths of a degree.
func isRegisterLimit(reading Temperature) bool {
	return reading == 0 || max(reading, -reading) == 32_77
}

// isRoundValue reports whether reading is a whole number of degrees Celsius or Fahrenheit, or ends in 9.9.
func isRoundValue(reading Temperature) bool {
	magnitude := max(reading, -reading)
	return magnitude%100 == 0 || magnitude%1000 >= 990 || (magnitude*9/5+1)%100 <= 2
}

// isOnRamp reports whether the steps to and from value have one direction, and either comparable sizes
// or a gradual end within the limits.
func (o *Options) isOnRamp(before, value, after Temperature) bool {
	const maxStepRatio = 8
	lowerStep, upperStep := value-min(before, after), max(before, after)-value
	isSettling := (o.isAllowed(after) && measureStep(value, after) < minJump) || (o.isAllowed(before) && measureStep(value, before) < minJump)
	return min(lowerStep, upperStep) > 0 && (isSettling || max(lowerStep, upperStep) <= maxStepRatio*min(lowerStep, upperStep))
}

// endsRampAbruptly reports whether the run readings[start:end] is an extremum at which a ramp stops with a large
// step. A probe approaches a temperature in decreasing steps, so the ramp may consist of fault codes.
func (o *Options) endsRampAbruptly(readings []Reading, start, end int) bool {
	value := readings[start].Temperature
	hasRamp := func(neighborIndex, outerIndex int, minStep Temperature) bool {
		if outerIndex < 0 || outerIndex >= len(readings) {
			return false
		}
		neighbor := readings[neighborIndex].Temperature
		return !isAirTemperature(neighbor) && measureStep(neighbor, value) >= minStep && o.isOnRamp(readings[outerIndex].Temperature, neighbor, value)
	}
	return hasRamp(start-1, start-2, 3*minJump) || (end-start > 2 && (hasRamp(start-1, start-2, minJump) || hasRamp(end, end+1, 3*minJump)))
}

// listRunsBeyondLimits yields the bounds of each run of equal readings beyond the limits.
func (o *Options) listRunsBeyondLimits(readings []Reading) iter.Seq2[int, int] {
	return func(yield func(start, end int) bool) {
		for start, end := 0, 0; start < len(readings); start = end {
			for end < len(readings) && readings[end].Temperature == readings[start].Temperature {
				end++
			}
			if !o.isAllowed(readings[start].Temperature) && !yield(start, end) {
				return
			}
		}
	}
}

// checkFaultCodes rejects a run of equal readings beyond the limits that a failed sensor explains as well as the cargo does.
func (o *Options) checkFaultCodes(readings []Reading) error {
	for start, end := range o.listRunsBeyondLimits(readings) {
		value := readings[start].Temperature
		if isAirTemperature(value) && !isRegisterLimit(value) {
			continue
		}
		before, after := readings[max(start-1, 0)].Temperature, readings[min(end, len(readings)-1)].Temperature
		if end-start == 1 && o.isOnRamp(before, value, after) {
			continue
		}
		jumpCount := 0
		for _, neighbor := range [...]Temperature{before, after} {
			if isAirTemperature(neighbor) || o.isAllowed(neighbor) {
				jumpCount += min(1, int(measureStep(neighbor, value)/minJump))
			}
		}
		isStuck := (jumpCount == 1 && (isRoundValue(value) || end-start > 2)) || (end-start == len(readings) && isRoundValue(value))
		if jumpCount == 2 || ((isStuck || o.endsRampAbruptly(readings, start, end)) && value != 0) {
			return rejectFaultCode(readings[start], "set min_c and max_c to include it")
		}
	}
	return nil
}

// checkDropouts rejects a fault code within the air's range, which only its shape reveals.
func (p *rowParser) checkDropouts() error {
	for start, end := range p.options.listRunsBeyondLimits(p.readings) {
		if p.options.TemperatureColumn == "" && p.isDropout(start, end) {
			return rejectFaultCode(p.readings[start], "set temperature_column if all readings are valid")
		}
	}
	return nil
}

// isDropout reports whether the readings leave the limits in one step, keep the value of readings[start:end] exactly,
// and return in one step or end. A working probe has a lag and noise.
func (p *rowParser) isDropout(start, end int) bool {
	const maxAmbientTemperature, minStuckCount, noiseRadius = 35_00, 3, 8
	value, step, neighborCount := p.readings[start].Temperature, Temperature(2*maxTemperature), 0
	for _, index := range [...]int{start - 1, end} {
		if index < 0 || index == len(p.readings) {
			continue
		}
		if !p.options.isAllowed(p.readings[index].Temperature) {
			return false
		}
		step, neighborCount = min(step, measureStep(p.readings[index].Temperature, value)), neighborCount+1
	}
	isStuck := end-start >= minStuckCount
	switch {
	case neighborCount == 0:
		return isStuck && p.isZero(value)
	case p.isZero(value) && p.hasFractions:
		return step >= minAbruptStep
	case value > p.options.Maximum && value <= maxAmbientTemperature: // An open door gives a sudden rise, but keeps the noise.
		return isStuck && step >= limitMargin && p.hasFractions && (hasVariation(p.readings[max(0, start-noiseRadius):start]) ||
			hasVariation(p.readings[end:min(len(p.readings), end+noiseRadius)]))
	case neighborCount == 2:
		return step >= 2*minJump || (step >= minJump && (end-start > 1 || isRoundValue(value)))
	default:
		return (step >= minJump && isStuck) || (step >= 2*minJump && isRoundValue(value))
	}
}

func hasVariation(readings []Reading) bool {
	return slices.ContainsFunc(readings, func(reading Reading) bool { return reading.Temperature != readings[0].Temperature })
}

func rejectFaultCode(reading Reading, remedy string) error {
	return work.Rejectf(work.CodeAmbiguousInput, "line %d: %s degrees Celsius may be a fault code, since no gradual change leads to it; "+
		"empty the cell if it is one, or %s", reading.line, reading.Temperature, remedy)
}
