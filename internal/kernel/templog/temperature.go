package templog

import (
	"fmt"
	"strings"
)

// Temperature is in hundredths of a degree Celsius.
type Temperature int32

// maxTemperature bounds the magnitude of a reading. It excludes sensor fault codes such as -999,
// and it means that "4,125" cannot be a number with a thousands separator.
const maxTemperature = 200_00

// String returns the temperature in degrees Celsius, without trailing zeros.
func (t Temperature) String() string {
	sign := ""
	if t < 0 {
		sign, t = "-", -t
	}
	return sign + strings.TrimSuffix(strings.TrimRight(fmt.Sprintf("%d.%02d", t/100, t%100), "0"), ".")
}

// MarshalJSON encodes the temperature as a decimal number, without floating-point arithmetic.
func (t Temperature) MarshalJSON() ([]byte, error) { return []byte(t.String()), nil }

// ParseTemperature parses a decimal number with a point or a comma and an optional unit suffix.
// defaultUnit ("c", "f" or "k") applies without a suffix. The result is false for any other text
// and for a temperature beyond 200 degrees Celsius in either direction.
func ParseTemperature(text, defaultUnit string) (Temperature, bool) {
	const scale = 1_000_000
	cursor := scanner{text: strings.TrimSpace(text)}
	isNegative := cursor.skipSign()
	whole, wholeDigits := cursor.readNumber()
	fraction, fractionDigits := cursor.readFraction(scale)
	if wholeDigits+fractionDigits == 0 || wholeDigits > 4 {
		return 0, false
	}
	value, isValid := applyExponent(&cursor, whole*scale+fraction)
	if !isValid {
		return 0, false
	}
	if isNegative {
		value = -value
	}
	unit := defaultUnit
	if cursor.text != "" {
		unit = parseUnit(cursor.text)
	}
	switch unit {
	case "c":
	case "f":
		value = (value - 32*scale) * 5 / 9
	case "k":
		value -= 27315 * scale / 100
	default:
		return 0, false
	}
	// Round half away from zero.
	hundredths := (max(value, -value) + scale/200) / (scale / 100)
	if hundredths > maxTemperature {
		return 0, false
	}
	if value < 0 {
		hundredths = -hundredths
	}
	return Temperature(hundredths), true
}

// applyExponent consumes an exponent such as "E+01", if present, and scales value by it.
func applyExponent(cursor *scanner, value int64) (int64, bool) {
	if !cursor.skipPrefix("E") && !cursor.skipPrefix("e") {
		return value, true
	}
	isNegative := cursor.skipSign()
	exponent, digitCount := cursor.readNumber()
	if digitCount == 0 || digitCount > 3 || (!isNegative && exponent > 3) {
		return 0, false
	}
	for ; exponent > 0 && value > 0; exponent-- {
		if isNegative {
			value /= 10
		} else {
			value *= 10
		}
	}
	return value, true
}

// parseUnit returns the unit that text, such as "°F", denotes, or "".
func parseUnit(text string) string {
	if text == "" {
		return ""
	}
	return unitNames[strings.ToLower(strings.TrimLeft(text, " \u00a0°º\ufffd"))]
}

var unitNames = map[string]string{
	"c": "c", "℃": "c", "degc": "c", "celsius": "c", "tempc": "c",
	"f": "f", "℉": "f", "degf": "f", "fahrenheit": "f", "tempf": "f",
	"k": "k", "kelvin": "k",
}

// isMissingValue reports whether text is a logger's placeholder for a reading that it did not take.
func isMissingValue(text string) bool {
	switch strings.ToLower(strings.Trim(text, "-")) {
	case "", "nan", "na", "n/a", "#n/a", "null":
		return true
	default:
		return false
	}
}
