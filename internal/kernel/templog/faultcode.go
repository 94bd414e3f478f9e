package templog

import "github.com/kaldmark-port/tallyport/internal/kernel/work"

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

// checkFaultCodes rejects a run of equal readings beyond the limits that a failed sensor explains as well as the cargo does.
func (o *Options) checkFaultCodes(readings []Reading) error {
	for start, end := 0, 0; start < len(readings); start = end {
		value := readings[start].Temperature
		for end < len(readings) && readings[end].Temperature == value {
			end++
		}
		if o.isAllowed(value) || (isAirTemperature(value) && !isRegisterLimit(value)) {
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
			return work.Rejectf(work.CodeAmbiguousInput, "line %d: %s degrees Celsius may be a fault code, since no gradual change leads to it; "+
				"empty the cell if it is one, or set min_c and max_c to include it", readings[start].line, value)
		}
	}
	return nil
}
