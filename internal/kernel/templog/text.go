package templog

import (
	"bytes"
	"slices"
	"strings"

	"github.com/kaldmark-port/tallyport/internal/kernel/work"
)

// maxCellTextBytes bounds the distinct statuses and remarks, whose patterns cost more than their charge.
const maxCellTextBytes = 16 << 10

// maxCachedTextBytes is the size from which each occurrence of a text counts toward maxCellTextBytes.
const maxCachedTextBytes = 256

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
	case validStatusWords.matchAll(words), validDeviceWords.matchAll(words) && validStatusWords.matchAny(words), deniesFault(words),
		equipmentWords.matchAny(words) && equipmentStateWords.matchAll(words):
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
	if !bytes.ContainsAny(p.textKey, "+-") {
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
	if class == textValid && strings.Trim(cell.text, "-✓✔") != "" && (len(words) == 0 || strings.ContainsAny(cell.text, digits)) {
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

// isHexDump reports whether text is one word that starts with at least 16 hexadecimal digits.
func isHexDump(text string) bool {
	const minDigitCount = 16
	return len(text) >= minDigitCount && strings.Trim(text[:minDigitCount], digits+"abcdefABCDEF") == "" && !strings.Contains(text, " ")
}
