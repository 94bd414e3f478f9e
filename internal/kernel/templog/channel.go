package templog

import (
	"regexp"
	"slices"
	"strconv"
	"strings"
)

var (
	// indexedKeyPattern matches a label of one word and an index, such as "Channel 2".
	indexedKeyPattern = regexp.MustCompile(`^[^\d ]+ ?0?([1-9]\d?)$`)
	// channelNamePattern matches the index of a channel in the normalized name of a column.
	channelNamePattern = regexp.MustCompile(`\b(?:ch|channel|kanal|canal) ?0?(\d+)\b`)
	// rowNumberNamePattern matches the name of a column that numbers the rows.
	rowNumberNamePattern = regexp.MustCompile(`(?i)^(#|(no|nr)\.?|number|index|row|record|sample)$`)
)

// namesChannel reports whether key labels a connection to a probe, as "Channel" and "Port 1" do. A port without an index is a harbor.
func namesChannel(key string) bool {
	words := splitWords(key)
	return (channelWords.matchAny(words) && (len(words) == 1 || strings.ContainsAny(key, digits) || endsWithIndex(key))) ||
		(connectorWords.matchAny(words) && endsWithIndex(key))
}

// isHarmlessChannelState reports whether value, which has the form of a condition, is a known name or the state of a switch.
func isHarmlessChannelState(key []string, value string) bool {
	words := splitWords(value)
	isSwitch := (slices.Contains(key, "digital") && !probeWords.matchAny(key) && !readingWords.matchAny(key)) || slices.Contains(words, "door")
	return unusedWords.matchAll(words) || describesProbe(value) || (isSwitch && switchStateWords.matchAll(words))
}

// describesOtherChannel reports whether a row is about a channel that did not give the selected readings. Either their column
// names another channel, or the row says that the channel has no probe, and its index is beyond that column's position.
func (t *table) describesOtherChannel(key, value string) bool {
	match, keyWords := indexedKeyPattern.FindStringSubmatch(key), splitWords(key)
	if match == nil || value == "" || strings.ContainsAny(value, delimiters+":=") {
		return false
	}
	name := getCell(t.names, t.temperatureColumn)
	name = normalizeLabel(name[:min(len(name), maxNameBytes)])
	if selected := channelNamePattern.FindStringSubmatch(name); selected != nil && channelNamePattern.MatchString(normalizeLabel(key)) {
		return !containsNumber(name, match[1])
	}
	position := t.temperatureColumn + 1
	if t.temperatureColumn > 0 && !slices.Contains(t.timeColumns, 0) && rowNumberNamePattern.MatchString(getCell(t.names, 0)) {
		position--
	}
	for _, column := range t.timeColumns {
		if column < t.temperatureColumn {
			position--
		}
	}
	index, _ := strconv.Atoi(match[1])
	words := splitWords(value)
	isUnused := (isNegated(words) && noProbeWords.matchAll(words)) || slices.Equal(words, []string{"disabled"}) || slices.Equal(words, []string{"unused"})
	return (namesChannel(key) || probeWords.matchAll(keyWords)) && index > position && !strings.Contains(name, match[1]) &&
		isUnused && !strings.ContainsAny(value, digits)
}

// containsNumber reports whether text has number, with any leading zeros, other than as a part of a longer number.
func containsNumber(text, number string) bool {
	fields := strings.FieldsFunc(text, func(character rune) bool { return !strings.ContainsRune(digits, character) })
	return slices.ContainsFunc(fields, func(field string) bool { return strings.TrimLeft(field, "0") == number })
}
