package templog

import (
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"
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

const lastLatinLetter = 0x24f

// isWordLetter uses fixed ranges, because Unicode's tables differ between Go releases.
func isWordLetter(character rune) bool {
	if character < utf8.RuneSelf {
		return isLetter(byte(character))
	}
	return (character >= 'À' && character <= lastLatinLetter && character != '×' && character != '÷') ||
		(character >= 0x300 && character < 0x2000) || (character >= 0x3040 && character < 0xd800)
}

// foldLetter returns ASCII and Cyrillic letters in lowercase. An accented Latin letter becomes an
// underscore, and so does U+FFFD, which stands for one in a file with a legacy encoding.
func foldLetter(character rune) rune {
	switch {
	case (character >= 'A' && character <= 'Z') || (character >= 'А' && character <= 'Я'):
		return character + 0x20
	case (character >= 'À' && character <= lastLatinLetter) || character == utf8.RuneError:
		return '_'
	default:
		return character
	}
}

// splitWords returns the words of label, folded by foldLetter. It also splits camelCase.
func splitWords(label string) []string {
	var words []string
	var word []byte
	previous := ' '
	for _, character := range normalizeDegreeSigns(label) + " " {
		isInWord := isWordLetter(character) || character == utf8.RuneError
		if len(word) > 0 && (!isInWord || (character >= 'A' && character <= 'Z' && previous >= 'a' && previous <= 'z')) {
			words, word = append(words, string(word)), word[:0]
		}
		if previous = character; isInWord {
			word = utf8.AppendRune(word, foldLetter(character))
		}
	}
	return words
}

// legacyDegreePattern matches U+FFFD where it stands for a degree sign, and not for a letter as in "Prüf".
var legacyDegreePattern = regexp.MustCompile(`(^|[^A-Za-z]|\b[Tt]|(?i:temp[a-z]*))\x{fffd}( ?[CFKcfk]\b)|([a-z])\x{fffd}([CFK]\b)`)

func normalizeDegreeSigns(label string) string {
	if strings.Contains(label, "\ufffd") {
		label = legacyDegreePattern.ReplaceAllString(label, "${1}${3}°${2}${4}")
	}
	return unitSymbolReplacer.Replace(label)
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
