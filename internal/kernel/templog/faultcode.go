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

// isRoundValue reports whether reading is a whole number of degrees Celsius or Fahrenheit, or ends in 9.9.
func isRoundValue(reading Temperature) bool {
	magnitude := max(reading, -reading)
	return magnitude%100 == 0 || magnitude%1000 >= 990 || (magnitude*9/5+1)%100 <= 2
}

// isOnRamp reports whether the steps to and from value have one direction and comparable sizes.
func isOnRamp(before, value, after Temperature) bool {
	const maxStepRatio = 8
	lowerStep, upperStep := value-min(before, after), max(before, after)-value
	return min(lowerStep, upperStep) > 0 && max(lowerStep, upperStep) <= maxStepRatio*min(lowerStep, upperStep)
}

// checkFaultCodes rejects a run of equal readings beyond the limits that a failed sensor explains as well as the cargo does.
func (o *Options) checkFaultCodes(readings []Reading) error {
	for start, end := 0, 0; start < len(readings); start = end {
		value := readings[start].Temperature
		for end < len(readings) && readings[end].Temperature == value {
			end++
		}
		if o.isAllowed(value) || (isAirTemperature(value) && value != 0) {
			continue
		}
		before, after := readings[max(start-1, 0)].Temperature, readings[min(end, len(readings)-1)].Temperature
		if end-start == 1 && isOnRamp(before, value, after) {
			continue
		}
		jumpCount := 0
		for _, neighbor := range [...]Temperature{before, after} {
			if isAirTemperature(neighbor) || o.isAllowed(neighbor) {
				jumpCount += min(1, int(max(neighbor-value, value-neighbor)/minJump))
			}
		}
		isStuck := (jumpCount == 1 && (isRoundValue(value) || end-start > 2)) || (end-start == len(readings) && isRoundValue(value))
		if jumpCount == 2 || (isStuck && value != 0) {
			return work.Rejectf(work.CodeAmbiguousInput, "line %d: %s degrees Celsius may be a fault code, since no gradual change leads to it; "+
				"empty the cell if it is one, or set min_c and max_c to include it", readings[start].line, value)
		}
	}
	return nil
}
