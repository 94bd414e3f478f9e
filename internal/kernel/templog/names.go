package templog

import (
	"slices"
	"strings"
)

const digits = "0123456789"

// toLowerASCII leaves other letters unchanged, because Unicode's case tables differ between Go releases.
func toLowerASCII(text string) string {
	return strings.Map(func(character rune) rune {
		if character >= 'A' && character <= 'Z' {
			return character | 0x20
		}
		return character
	}, text)
}

// normalizeLabel returns label in lowercase, with spaces for underscores.
func normalizeLabel(label string) string { return strings.ReplaceAll(toLowerASCII(label), "_", " ") }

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
			words = append(words, toLowerASCII(label[start:end]))
		}
		start = max(end, start+1)
	}
	return words
}

var unitSymbolReplacer = strings.NewReplacer("℃", "°C", "℉", "°F")

// joinCells returns the cells of columns, separated by spaces.
func joinCells(cells []string, columns []int) string {
	if len(columns) == 1 {
		return getCell(cells, columns[0])
	}
	selected := make([]string, 0, 4)
	for _, column := range columns {
		selected = append(selected, getCell(cells, column))
	}
	return strings.TrimSpace(strings.Join(selected, " "))
}

// getCell returns cells[index], or "" for an index that is out of range.
func getCell(cells []string, index int) string {
	if index < 0 || index >= len(cells) {
		return ""
	}
	return cells[index]
}
