// Package iso6346 computes the check digit of freight container numbers.
package iso6346

import "regexp"

var numberPattern = regexp.MustCompile(`^[A-Z]{3}[UJZ][0-9]{7}$`)

// IsContainerNumber reports whether text has an owner code, a category letter, six digits and a
// check digit. It does not verify the check digit.
func IsContainerNumber(text string) bool { return numberPattern.MatchString(text) }

// ComputeCheckDigit returns the ASCII check digit for prefix, the first 10 characters of a
// container number.
func ComputeCheckDigit(prefix string) byte {
	sum := 0
	for index := range len(prefix) {
		value := int(prefix[index] - '0')
		if prefix[index] >= 'A' {
			// Letters count up from 10 and skip the multiples of 11.
			value = int(prefix[index]-'A') + 10
			value += (value - 1) / 10
		}
		sum += value << index
	}
	return '0' + byte(sum%11%10)
}
