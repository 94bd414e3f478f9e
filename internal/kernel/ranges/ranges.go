// Package ranges reads and writes sets of line or column numbers, such as "1-3,7".
package ranges

import (
	"slices"
	"strconv"
	"strings"
)

// Range holds the numbers from First to Last, inclusive.
type Range struct{ First, Last int }

// Set is a union of ranges. The zero value is empty.
type Set []Range

// Parse reads comma-separated positive numbers and ascending ranges.
func Parse(text string) (set Set, isValid bool) {
	for part := range strings.SplitSeq(text, ",") {
		firstText, lastText, isRange := strings.Cut(part, "-")
		if !isRange {
			lastText = firstText
		}
		first, firstError := strconv.ParseInt(firstText, 10, 32)
		last, lastError := strconv.ParseInt(lastText, 10, 32)
		if firstError != nil || lastError != nil || first < 1 || last < first {
			return nil, false
		}
		set = append(set, Range{int(first), int(last)})
	}
	return set, true
}

// FromNumbers returns the set of numbers in ascending, disjoint ranges. It sorts numbers.
func FromNumbers(numbers []int) (set Set) {
	slices.Sort(numbers)
	for _, number := range numbers {
		if last := len(set) - 1; last >= 0 && number <= set[last].Last+1 {
			set[last].Last = number
		} else {
			set = append(set, Range{number, number})
		}
	}
	return set
}

// Contains reports whether number is in the set.
func (s Set) Contains(number int) bool {
	return slices.ContainsFunc(s, func(r Range) bool { return number >= r.First && number <= r.Last })
}

// MinFormatBytes suffices for Format to state the size of any set of 8-digit numbers.
const MinFormatBytes = len(",+16777216")

// Format returns a set of disjoint ranges in at most maxBytes, which is at least MinFormatBytes. If they do not all
// fit, the text ends with "+" and the count of the remaining numbers, as in "1-3,7,+120".
func (s Set) Format(maxBytes int) string {
	var parts []string
	usedBytes, remainingCount := 0, 0
	for index, r := range s {
		if remainingCount == 0 {
			part := strconv.Itoa(r.First)
			if r.Last > r.First {
				part += "-" + strconv.Itoa(r.Last)
			}
			if usedBytes+len(part)+min(len(s)-1-index, 1)*MinFormatBytes <= maxBytes {
				parts, usedBytes = append(parts, part), usedBytes+len(part)+len(",")
				continue
			}
		}
		remainingCount += r.Last - r.First + 1
	}
	if remainingCount > 0 {
		parts = append(parts, "+"+strconv.Itoa(remainingCount))
	}
	return strings.Join(parts, ",")
}
