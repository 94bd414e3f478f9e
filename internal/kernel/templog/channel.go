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
	// letteredKeyPattern matches a label of one word and a letter for an index. Later letters may be a unit or a thermocouple's type.
	letteredKeyPattern = regexp.MustCompile(`^[^\d ]+ [A-D]$`)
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

// parseChannelKey returns the words and the index of a label such as "Channel 2" or "Channel B". index is 0 for any other key.
func parseChannelKey(key string) (words []string, index int) {
	words = splitWords(key)
	if match := indexedKeyPattern.FindStringSubmatch(key); match != nil {
		index, _ = strconv.Atoi(match[1])
	} else if len(words) == 2 && letteredKeyPattern.MatchString(key) {
		words, index = words[:1], int(key[len(key)-1]-'A')+1
	}
	return words, index
}

// locateChannel tells whether the channel that key labels with index gave the selected readings. isNamedOther is whether their
// column names another channel. If it names none, isBeyond is whether index exceeds that column's position.
func (t *table) locateChannel(key string, index int) (isNamedOther, isBeyond bool) {
	name, number := getCell(t.names, t.temperatureColumn), strconv.Itoa(index)
	name = normalizeLabel(name[:min(len(name), maxNameBytes)])
	if channelNamePattern.MatchString(name) && channelNamePattern.MatchString(normalizeLabel(key)) {
		return !containsNumber(name, number), false
	}
	endsWithKeyLetter := func(word string) bool { return strings.HasSuffix(word, toLowerASCII(key[len(key)-1:])) }
	if letteredKeyPattern.MatchString(key) && slices.ContainsFunc(splitWords(name), endsWithKeyLetter) {
		return false, false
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
	return false, index > position && !strings.Contains(name, number)
}

// describesOtherChannel reports whether a row is about a channel that did not give the selected readings. Either their column
// names another channel, or the row says that the channel has no probe, and its index is beyond that column's position.
func (t *table) describesOtherChannel(key, value string) bool {
	keyWords, index := parseChannelKey(key)
	if index == 0 || value == "" || strings.ContainsAny(value, delimiters+":=") {
		return false
	}
	isNamedOther, isBeyond := t.locateChannel(key, index)
	words := splitWords(value)
	isUnused := (isNegated(words) && noProbeWords.matchAll(words)) || (len(words) == 1 && slices.Contains([]string{"disabled", "unused", "disconnected"}, words[0]))
	return isNamedOther || (isBeyond && isUnused && (namesChannel(key) || probeWords.matchAll(keyWords)) && !strings.ContainsAny(value, digits))
}

// mayReportChannelFault reports whether a row describes the channel of the selected readings without any known word.
// value may then be a name, or a fault in an unknown language.
func (t *table) mayReportChannelFault(key, value string) bool {
	_, index := parseChannelKey(key)
	if index == 0 || !namesChannel(key) || strings.ContainsAny(value, digits+"@") {
		return false
	}
	isNamedOther, isBeyond := t.locateChannel(key, index)
	words := splitWords(value)
	return !isNamedOther && !isBeyond && len(words) > 0 && !isHarmlessChannelState(splitWords(key), value) &&
		!slices.ContainsFunc(words, func(word string) bool { return len(word) > len("in") && describesProbe(word) })
}

// checkUnknownChannelNote rejects a row that mayReportChannelFault if the readings also suggest a fault: a discontinuity
// leads beyond the limits, or no reading is within them.
func (p *rowParser) checkUnknownChannelNote() error {
	if p.unknownChannelNote.line == 0 || p.options.TemperatureColumn != "" {
		return nil
	}
	crossingCount, largestStep, _ := p.measureExcursions()
	if largestStep >= minAbruptStep || (crossingCount == 0 && !p.options.isAllowed(p.readings[0].Temperature)) {
		return rejectValidity(p.unknownChannelNote)
	}
	return nil
}

// containsNumber reports whether text has number, with any leading zeros, other than as a part of a longer number.
func containsNumber(text, number string) bool {
	fields := strings.FieldsFunc(text, func(character rune) bool { return !strings.ContainsRune(digits, character) })
	return slices.ContainsFunc(fields, func(field string) bool { return strings.TrimLeft(field, "0") == number })
}
