package templog

import (
	"slices"
	"strings"

	"github.com/kaldmark-port/tallyport/internal/kernel/work"
)

// maxCellTextBytes bounds the distinct statuses and remarks, whose patterns cost more than their charge.
const maxCellTextBytes = 16 << 10

// maxCachedTextBytes is the size from which each occurrence of a text counts toward maxCellTextBytes.
const maxCachedTextBytes = 256

// maxCellMatchCount bounds the distinct cells that matchCell looks up. Further ones match nothing.
const maxCellMatchCount = 4096

const checkMarks = "✓✔"

// textClass tells what a status, a remark or an event says about the readings, in order of increasing certainty.
type textClass int

const (
	// textFault reports a fault.
	textFault textClass = iota
	// textMeasurement is about the sensor, the reading, the unit or the clock.
	textMeasurement
	textUnknown
	// textEvent names an ordinary event of a shipment.
	textEvent
	// textValid consists of words that describe a valid reading.
	textValid
)

func classifyText(words []string) textClass {
	switch {
	case reportsFault(words):
		return textFault
	case len(words) == 1 && len(words[0]) == 1:
		return textUnknown
	case validStatusWords.matchAll(words), validDeviceWords.matchAll(words) && validStatusWords.matchAny(words), deniesFault(words), isRangeVerdict(words),
		directionWords.matchAll(words) && limitWords.matchAny(words),
		(equipmentWords.matchAny(words) || alarmWords.matchAny(words)) && equipmentStateWords.matchAll(words) &&
			(alarmWords.matchAny(words) || !reportsCessation(words)):
		return textValid
	case measurementWords.matchAny(words), unitWords.matchAny(words), zoneWords.matchAny(words), slices.Contains(words, "unit"), slices.Contains(words, "units"):
		return textMeasurement
	case eventWords.matchAny(words):
		return textEvent
	default:
		return textUnknown
	}
}

// readCellText classifies a cell beside a reading, and adds what it says about the unit and the zone.
func (p *rowParser) readCellText(cell location) (textClass, error) {
	if cell.text == "" {
		return textValid, nil
	}
	if isHexDump(cell.text) {
		return textEvent, nil
	}
	// Texts that differ only in their numbers share an entry, unless a number may be an offset.
	p.textKey = append(p.textKey[:0], cell.text[:min(len(cell.text), maxCachedTextBytes)]...)
	if !mayHoldOffset(p.textKey) {
		for index, character := range p.textKey {
			if isDigit(character) {
				p.textKey[index] = '0'
			}
		}
	}
	if class, isCached := p.textClasses[string(p.textKey)]; isCached && len(cell.text) < maxCachedTextBytes {
		return class, nil
	}
	if p.cellTextBytes += len(cell.text); p.cellTextBytes > maxCellTextBytes {
		if p.options.TemperatureColumn != "" {
			return textUnknown, nil
		}
		return 0, work.Rejectf(work.CodeAmbiguousInput, "line %d: distinct remarks exceed %d bytes; set temperature_column if all readings are valid", cell.line, maxCellTextBytes)
	}
	words := splitWords(cell.text)
	class := classifyText(words)
	if class == textValid && strings.Trim(cell.text, "-"+checkMarks) != "" && (len(words) == 0 || strings.ContainsAny(cell.text, digits)) {
		class = textUnknown // A code, or a symbol such as "*".
		if len(words) > 0 {
			class = textEvent
		}
	}
	p.textClasses[string(p.textKey)] = class
	if len(cell.text) == 1 { // A single letter may name a deck or a probe.
		p.readNote(cell, rankMention)
	} else {
		p.readNote(cell, rankConstraint)
	}
	return class, nil
}

// mayHoldOffset reports whether text has a sign, other than a hyphen between the digits of a date or an identifier.
func mayHoldOffset(text []byte) bool {
	followsClock := false
	for index, character := range text {
		followsClock = followsClock || character == ':'
		if character == '+' || (character == '-' && (followsClock || index == 0 || !isDigit(text[index-1]))) {
			return true
		}
	}
	return false
}

type cellMatchKey struct {
	terms *vocabulary
	text  string
}

// matchCell reports whether text consists of terms. A denied fault, as in "no error",
// matches any terms, and an alarm with a direction matches those that include the direction.
func (p *rowParser) matchCell(terms *vocabulary, text string) bool {
	return p.matchWords(terms, text, terms.matchAll)
}

// matchWords is matchCell with another predicate. The result is cached by terms, so all callers must use one predicate for them.
func (p *rowParser) matchWords(terms *vocabulary, text string, matchAll func([]string) bool) bool {
	isMatch, isCached := p.cellMatches[cellMatchKey{terms, text}]
	if !isCached && len(p.cellMatches) < maxCellMatchCount && len(text) <= maxValueBytes && !strings.ContainsAny(text, digits) && !isHexDump(text) {
		words := splitWords(text)
		if directionWords.matchAny(words) {
			words = slices.DeleteFunc(words, func(word string) bool { return limitWords.words[word] && !directionWords.words[word] })
		}
		isMatch = len(words) > 0 && (matchAll(words) || deniesFault(words))
		p.cellMatches[cellMatchKey{terms, text}] = isMatch
	}
	return isMatch
}

// isHexDump reports whether text is one word that starts with at least 16 hexadecimal digits.
func isHexDump(text string) bool {
	const minDigitCount = 16
	return len(text) >= minDigitCount && strings.Trim(text[:minDigitCount], digits+"abcdefABCDEF") == "" && !strings.Contains(text, " ")
}
