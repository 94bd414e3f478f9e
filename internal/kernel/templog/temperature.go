package templog

import (
	"cmp"
	"fmt"
	"strings"
)

// Temperature is in hundredths of a degree Celsius.
type Temperature int32

// maxTemperature bounds the magnitude of a reading. It means that "4,125" cannot be a number with a
// thousands separator.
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
	value, unit, isValid := parseQuantity(text)
	hundredths := convertToCelsius(value, cmp.Or(unit, defaultUnit))
	return Temperature(hundredths), isValid && max(hundredths, -hundredths) <= maxTemperature
}

// quantityScale is the fixed-point scale of a value that is not yet converted.
const quantityScale = 1_000_000

// parseQuantity parses a number with an optional unit suffix.
func parseQuantity(text string) (value int64, unit string, isValid bool) {
	if len(text) > maxValueBytes {
		return 0, "", false
	}
	cursor := scanner{text: strings.TrimSpace(text)}
	isNegative := cursor.skipSign()
	whole, wholeDigits := cursor.readNumber()
	fraction, fractionDigits := cursor.readFraction(quantityScale)
	if wholeDigits+fractionDigits == 0 || wholeDigits > 4 {
		return 0, "", false
	}
	value, isValid = applyExponent(&cursor, whole*quantityScale+fraction)
	if isNegative {
		value = -value
	}
	if cursor.text != "" {
		unit = parseUnit(cursor.text)
		isValid = isValid && unit != ""
	}
	return value, unit, isValid
}

// convertToCelsius returns hundredths of a degree, rounded half away from zero.
func convertToCelsius(value int64, unit string) int64 {
	switch unit {
	case "f":
		value = (value - 32*quantityScale) * 5 / 9
	case "k":
		value -= 27315 * quantityScale / 100
	}
	hundredths := (max(value, -value) + quantityScale/200) / (quantityScale / 100)
	if value < 0 {
		return -hundredths
	}
	return hundredths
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

// isMissingValue reports whether text is a logger's placeholder for a reading that it did not take.
func isMissingValue(text string) bool {
	switch toLowerASCII(strings.Trim(text, "-")) {
	case "", "nan", "na", "n/a", "#n/a", "null":
		return true
	default:
		return false
	}
}

func isQuantity(text string) bool {
	_, _, isValid := parseQuantity(text)
	return isValid
}

// isDecimal reports whether text is a quantity with a fraction.
func isDecimal(text string) bool { return isQuantity(text) && strings.ContainsAny(text, ".,") }

// isInteger reports whether text consists of 1 to 18 digits.
func isInteger(text string) bool {
	_, digitCount := (&scanner{text: text[:min(len(text), 18)]}).readNumber()
	return digitCount > 0 && digitCount == len(text)
}

// hasFraction reports whether text is a quantity that is no whole number.
func hasFraction(text string) bool {
	value, _, isValid := parseQuantity(text)
	return isValid && value%quantityScale != 0
}
