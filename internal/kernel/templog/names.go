package templog

import (
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// findTemperatureColumns returns the columns whose name denotes a measured temperature.
func findTemperatureColumns(names []string, options Options) []int {
	if options.TemperatureColumn != "" {
		return findNamedColumns(names, options.TemperatureColumn)
	}
	var byName, byUnit []int
	for index, name := range names {
		switch {
		case hasWordPrefix(name, "set", "alarm", "limit", "threshold", "unit", "status", "dew"):
		case hasWordPrefix(name, "temp"):
			byName = append(byName, index)
		case findUnit(name) != "" && len(splitWords(name)) > 1, hasWordPrefix(name, "celsius", "fahrenheit"):
			byUnit = append(byUnit, index)
		}
	}
	if len(byName) > 0 {
		return byName
	}
	return byUnit
}

// findNamedColumns returns the columns that selector denotes, by name or by number from 1.
func findNamedColumns(names []string, selector string) []int {
	var columns []int
	for index, name := range names {
		if strings.EqualFold(name, selector) || strconv.Itoa(index+1) == selector {
			columns = append(columns, index)
		}
	}
	return columns
}

// findUnit returns the temperature unit that label names, or "". A single letter counts only where
// it cannot be the name of a probe, as it is in "Probe F temperature".
func findUnit(label string) string {
	if match := unitSymbolPattern.FindStringSubmatch(label); match != nil {
		return strings.ToLower(match[1])
	}
	words := splitWords(label)
	for index, word := range words {
		isLastAfterKeyword := index == len(words)-1 && (index == 0 || hasWordPrefix(words[index-1], "temp", "deg", "unit", "scale", "in"))
		if unit, isUnit := unitNames[word]; isUnit && (len(word) > 1 || isLastAfterKeyword) {
			return unit
		}
	}
	return ""
}

// unitSymbolPattern matches a unit letter after a bracket, an underscore or a degree sign. A degree
// sign in a legacy encoding has become U+FFFD.
var unitSymbolPattern = regexp.MustCompile(`[(\[_°º*\x{fffd}] ?([CFKcfk])\b`)

func hasWordPrefix(label string, prefixes ...string) bool {
	return slices.ContainsFunc(splitWords(label), func(word string) bool {
		return slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(word, prefix) })
	})
}

// splitWords returns the lowercase ASCII words of label. It also splits camelCase.
func splitWords(label string) []string {
	var words []string
	label = unitSymbolReplacer.Replace(label)
	for start := 0; start < len(label); {
		end := start
		for ; end < len(label) && isLetter(label[end]); end++ {
			if end > start && label[end] < 'a' && label[end-1] >= 'a' {
				break
			}
		}
		if end > start {
			words = append(words, strings.ToLower(label[start:end]))
		}
		start = max(end, start+1)
	}
	return words
}

var unitSymbolReplacer = strings.NewReplacer("℃", " C", "℉", " F")

// getCell returns cells[index], or "" for an index that is out of range.
func getCell(cells []string, index int) string {
	if index < 0 || index >= len(cells) {
		return ""
	}
	return cells[index]
}
