package templog

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
)

// Temperature is in hundredths of a degree Celsius.
type Temperature int32

const (
	// maxTemperature bounds the magnitude of a reading. It means that "4,125" cannot have a thousands separator.
	maxTemperature = 200_00
	// quantityScale is the fixed-point scale of a value that is not yet converted.
	quantityScale = 1_000_000
	// maxValueBytes bounds the text of a number, and so the work for one cell.
	maxValueBytes = 80
)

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

// ParseTemperature parses a number from -200 to 200 degrees Celsius, with a point or a comma and an optional unit.
func ParseTemperature(text string) (Temperature, bool) {
	value, unit, isValid := parseQuantity(strings.TrimSpace(text))
	temperature := convertToCelsius(value, unit)
	return temperature, isValid && abs(temperature) <= maxTemperature
}

// parseQuantity parses a number with an optional temperature unit. Parsing and the one multiplication are correctly
// rounded operations of IEEE 754, so value is the same on every CPU.
func parseQuantity(text string) (value int64, unit string, isValid bool) {
	end := len(text)
	for end > 0 && !isDigit(text[end-1]) && len(text) <= maxValueBytes {
		end--
	}
	number, suffix := text[:end], text[end:]
	if strings.HasPrefix(number, "\u2212") || strings.HasPrefix(number, "\u2013") {
		number = "-" + number[len("\u2212"):]
	}
	if end == 0 || len(text) > maxValueBytes || strings.IndexByte(number, '_') >= 0 {
		return 0, "", false
	}
	parsed, err := strconv.ParseFloat(strings.Replace(number, ",", ".", 1), 64)
	if suffix != "" && err == nil {
		unit = parseUnit(suffix)
	}
	const maxMagnitude = 1e6
	return int64(math.Round(min(max(parsed, -maxMagnitude), maxMagnitude) * quantityScale)), unit, err == nil && (suffix == "" || suffix == "°" || unit != "")
}

// parseUnit returns "c", "f" or "k" if text is nothing but that unit, and otherwise "".
func parseUnit(text string) string {
	text = strings.ToLower(strings.Trim(text, " \u00a0\u202f()[]°º˚Â?*\ufffd"))
	for _, prefix := range [...]string{"degrees", "degree", "deg", "grad", "o"} {
		text = strings.TrimPrefix(text, prefix)
	}
	return unitNames[strings.TrimLeft(text, " ._")]
}

var unitNames = map[string]string{"c": "c", "℃": "c", "celsius": "c", "centigrade": "c", "f": "f", "℉": "f", "fahrenheit": "f", "k": "k", "kelvin": "k"}

// convertToCelsius rounds half away from zero. An empty unit is Celsius.
func convertToCelsius(value int64, unit string) Temperature {
	switch unit {
	case "f":
		value = (value - 32*quantityScale) * 5 / 9
	case "k":
		value -= 27315 * quantityScale / 100
	}
	return Temperature(int64(cmp.Compare(value, 0)) * ((abs(value) + quantityScale/200) / (quantityScale / 100)))
}

// MissingValues holds the codes with which a logger marks a reading that it did not take. The zero value is undeclared.
type MissingValues struct {
	numbers map[int64]bool
	texts   map[string]bool
}

// ParseMissingValues reads comma-separated codes. A number matches in any notation, and a text in any case.
func ParseMissingValues(list string) MissingValues {
	codes := MissingValues{map[int64]bool{}, map[string]bool{}}
	for code := range strings.SplitSeq(list, ",") {
		if value, _, isNumber := parseQuantity(strings.TrimSpace(code)); isNumber {
			codes.numbers[value] = true
		} else if code != "none" {
			codes.texts[lowerASCII(strings.TrimSpace(code))] = true
		}
	}
	return codes
}

// IsDeclared reports whether m lists all codes, so that every other number is a reading.
func (m MissingValues) IsDeclared() bool { return m.numbers != nil }

// lowerASCII does not depend on the Unicode tables of the toolchain.
func lowerASCII(text string) string {
	return strings.Map(func(character rune) rune {
		if character >= 'A' && character <= 'Z' {
			return character - 'A' + 'a'
		}
		return character
	}, text)
}

// isPlaceholder reports whether text stands for a value that a logger did not take.
func isPlaceholder(text string) bool {
	return len(text) <= len("--------") && slices.Contains([]string{"", "nan", "na", "n/a", "#n/a", "null"}, strings.ToLower(strings.Trim(text, "-–—")))
}

func isQuantity(text string) bool {
	_, _, isValid := parseQuantity(text)
	return isValid
}

func isDigit(character byte) bool { return character-'0' <= 9 }

func countDigits(text string) (count int) {
	for index := range len(text) {
		if isDigit(text[index]) {
			count++
		}
	}
	return count
}

func isLetter(character byte) bool { return (character|0x20)-'a' <= 'z'-'a' }

func isInteger(text string) bool {
	return text != "" && len(text) <= maxValueBytes && strings.TrimLeft(text, "0123456789") == ""
}

func abs[Number ~int32 | ~int64](value Number) Number { return max(value, -value) }
