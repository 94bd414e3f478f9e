package coldchain

import (
	"cmp"
	"slices"

	"github.com/kaldmark-port/tallyport/internal/kernel/templog"
	"github.com/kaldmark-port/tallyport/internal/kernel/work"
)

const (
	// An open door or a compressor takes a probe anywhere within the air's range between two readings. Only a gradual
	// change leads beyond it, and none beyond the cargo's range. limitMargin around the job's limits extends both.
	minAirTemperature, maxAirTemperature     = -35_00, 50_00
	minCargoTemperature, maxCargoTemperature = -90_00, 80_00
	limitMargin                              = 15_00
	maxAmbientTemperature                    = 35_00

	smallStep, largeStep = 3_00, 10_00
	// registerLimit is the largest 16-bit integer in thousandths of a degree.
	registerLimit = 32_77
)

// plateau is a run of equal readings beyond the limits.
type plateau struct {
	value templog.Temperature
	count int
	// minStep and maxStep are the steps to and from it, and 0 if it is the whole log.
	minStep, maxStep templog.Temperature
	// isIsolated is set if the readings leave and regain the limits in one step each, which the lag of a probe makes unlikely.
	isIsolated bool
	// isAtEnd is set if the log starts or ends with it.
	isAtEnd bool
	// hasNoisyNeighbors is set if the readings around it vary.
	hasNoisyNeighbors bool
}

// checkFaultCodes rejects a plateau that has the form of a fault code, unless missing_values lists all codes.
func (o *Options) checkFaultCodes(log templog.Log) error {
	readings := log.Readings
	isWhole := func(value templog.Temperature) bool {
		return value%100 == 0 || (log.Unit == "f" && (abs(value)*9/5+1)%100 <= 2)
	}
	hasFractions := slices.ContainsFunc(readings, func(reading templog.Reading) bool { return !isWhole(reading.Temperature) })
	for start, end := 0, 0; start < len(readings) && !o.MissingValues.IsDeclared(); start = end {
		value := readings[start].Temperature
		for end < len(readings) && readings[end].Temperature == value {
			end++
		}
		if o.findViolatedLimit(value) == "" {
			continue
		}
		run, isZero := o.measurePlateau(readings, start, end), value == 0 || (log.Unit == "f" && value == -17_78)
		if o.isOutside(value, minCargoTemperature, maxCargoTemperature) || (!o.NamesWholeTable() && o.isRegisterValue(run, isZero)) ||
			(o.TemperatureColumn == "" && o.isDropout(run, isZero, isWhole(value), hasFractions)) {
			return work.Location{Line: int(readings[start].Line), Text: value.String()}.Rejectf(
				"degrees Celsius may be a fault code; set missing_values to the logger's codes as the file has them, or to none")
		}
	}
	return nil
}

func (o *Options) measurePlateau(readings []templog.Reading, start, end int) plateau {
	const noiseRadius = 8
	value, before, after := readings[start].Temperature, readings[max(start-1, 0)].Temperature, readings[min(end, len(readings)-1)].Temperature
	stepIn, stepOut := cmp.Or(abs(value-before), abs(value-after)), cmp.Or(abs(value-after), abs(value-before))
	return plateau{
		value: value, count: end - start, isAtEnd: start == 0 || end == len(readings), minStep: min(stepIn, stepOut), maxStep: max(stepIn, stepOut),
		isIsolated:        min(stepIn, stepOut) >= smallStep && (start == 0 || o.findViolatedLimit(before) == "") && (end == len(readings) || o.findViolatedLimit(after) == ""),
		hasNoisyNeighbors: hasVariation(readings[max(0, start-noiseRadius):start]) || hasVariation(readings[end:min(len(readings), end+noiseRadius)]),
	}
}

func hasVariation(readings []templog.Reading) bool {
	return slices.ContainsFunc(readings, func(reading templog.Reading) bool { return reading.Temperature != readings[0].Temperature })
}

func (o *Options) isOutside(value, low, high templog.Temperature) bool {
	return value < min(low, o.Minimum-limitMargin) || value > max(high, o.Maximum+limitMargin)
}

// isRegisterValue reports whether run is a jump out of the air's range, to 0, or to the limit of a register.
func (o *Options) isRegisterValue(run plateau, isZero bool) bool {
	if o.isOutside(run.value, minAirTemperature, maxAirTemperature) {
		return run.maxStep >= largeStep || run.maxStep == 0
	}
	return run.minStep >= largeStep && (abs(run.value) == registerLimit || (isZero && run.isIsolated))
}

// isDropout reports whether run has the form of a code within the air's range.
func (o *Options) isDropout(run plateau, isZero, isWhole, hasFractions bool) bool {
	const minStuckCount = 3
	isBelow := run.value < o.Minimum
	switch {
	case !run.isIsolated:
		return isZero && run.maxStep == 0 && run.count >= minStuckCount
	case run.value == -1_00 || isZero:
		return hasFractions || run.value != 0
	case isBelow && run.value < 0 && (isWhole || run.value%1000 <= -990) && (!run.isAtEnd || run.count >= minStuckCount):
		return run.minStep >= largeStep || (hasFractions && run.value > -10_00)
	case isBelow || run.value > maxAmbientTemperature:
		return run.minStep >= 2*largeStep
	default:
		return run.minStep >= limitMargin && run.count >= minStuckCount && run.hasNoisyNeighbors && hasFractions
	}
}

func abs(value templog.Temperature) templog.Temperature { return max(value, -value) }
