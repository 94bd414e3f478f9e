package templog

import (
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/kaldmark-port/tallyport/internal/kernel/work"
)

// maxNoteNumberCount bounds the numbers outside the table, whose labels cost more than their charge.
const maxNoteNumberCount = 2048

var (
	decimalCommaPattern = regexp.MustCompile(`(\d),(\d)`)
	// numberReplacer removes the punctuation that hides a number from suffixedNumberPattern.
	numberReplacer = strings.NewReplacer("–", "-", "-.", "-0.", "+.", "+0.", "'", " ", `"`, " ", "[", " ")
)

// isAdjustment reports whether label names an offset or a factor of the temperatures or the times.
func isAdjustment(label []string) bool {
	if isApplied(label) {
		return false
	}
	isCalibration := calibrationWords.matchAny(label) && calibrationLabelWords.matchAll(label) && !strings.HasPrefix(label[len(label)-1], "temp")
	return isCalibration || (adjustmentWords.matchAny(label) && (!sensedQuantityWords.matchAny(label) || readingWords.matchAny(label)))
}

// isApplied reports whether words say that the readings include an adjustment, which "to be applied" does not.
func isApplied(words []string) bool {
	index := slices.Index(words, "applied")
	return index >= 0 && !negationWords.matchAny(words) && !pendingWords.matchAny(words) && !slices.Contains(words[:index], "to")
}

// isClockOffset reports whether the row gives an error of the clock in the form of a time of day, as "Clock offset,00:45:00" does.
func (n note) isClockOffset() bool {
	key, value := splitKeyValue(n.removeTimes())
	label := splitWords(key)
	return value == "@" && matchName(clockNamePattern, key) && isAdjustment(label) && !isZoneLabel(label) &&
		!isParticiple(label[len(label)-1]) && !datePattern.MatchString(n.text) && strings.ContainsAny(n.text, digits[1:])
}

func rejectAdjustment(source location) error {
	return work.Rejectf(work.CodeAmbiguousInput, "line %d: %s is an adjustment that the readings may lack; export them with it applied, and remove it",
		source.line, work.QuoteExcerpt(source.text))
}

// getNeutralValue returns the value, in units of quantityScale, with which the adjustment with label changes nothing.
func getNeutralValue(label []string) int64 {
	if factorWords.matchAny(label) {
		return quantityScale
	}
	return 0
}

func isNeutralValue(label []string, text string) bool {
	value, _, isValid := parseQuantity(text)
	return isValid && value == getNeutralValue(label)
}

// isNeutralAdjustment reports whether text is a row such as "Offset,0.0" or "Scale factor,1", and says nothing else.
func isNeutralAdjustment(text string) bool {
	key, value := splitKeyValue(text)
	label := splitWords(key)
	return isAdjustment(label) && (isNeutralValue(label, value) || noAdjustmentWords.words[toLowerASCII(value)]) &&
		!zoneRowPattern.MatchString(normalizeLabel(key)) && !slices.Contains(findUnits(text), "f")
}

// joinEffectiveLabels returns a header row without the names of adjustments that are neutral in firstRow.
func (t *table) joinEffectiveLabels(labels, firstRow []string) string {
	labels = slices.Clone(labels)
	for index, label := range labels {
		if cell := getCell(firstRow, index); isQuantity(cell) && isNeutralAdjustment(label+"="+cell) {
			labels[index] = ""
		}
	}
	return strings.Join(labels, string(t.delimiter))
}

// mayBeAdjustment reports whether number has the size of an offset or a factor.
func mayBeAdjustment(number string) bool {
	const maxWholeOffset, maxOffset = 10 * quantityScale, 100 * quantityScale
	value, _, isValid := parseQuantity(number)
	if isInteger(number) {
		return isValid && (value <= maxWholeOffset || strings.TrimRight(number, "0") == "1")
	}
	return isValid && max(value, -value) <= maxOffset
}

// explainsNumber reports whether label gives number another meaning than an adjustment, as "Upper limit" and "Room" do.
func explainsNumber(label []string, number string) bool {
	isRemark, lastWord := freeTextWords.matchAny(label[:min(1, len(label))]), label[max(0, len(label)-1):]
	return numericSubjectWords.matchAny(label) || (!isRemark && (statisticWords.matchAny(label) || thresholdWords.matchAny(label))) ||
		(calibrationWords.matchAny(label) && calibrationRecordWords.matchAny(label)) ||
		(isDigit(number[0]) && nameWords.matchAny(lastWord)) || (isInteger(number) && (areKnownWords(lastWord) || slices.ContainsFunc(label, isPlural)))
}

// isPlural reports whether word has the form of an English plural, which labels a count.
func isPlural(word string) bool {
	stem, hasSuffix := strings.CutSuffix(word, "s")
	return hasSuffix && len(stem) > 2 && !strings.ContainsAny(stem[len(stem)-1:], "aiosu_") && !degreeWords.matchAny([]string{word})
}

// checkLabeledNumber rejects a number, other than a reading, that may have to be applied to the readings.
func (o *Options) checkLabeledNumber(source location, label []string, number string) error {
	isZone := slices.Equal(label, []string{"offset"}) && o.TimeZone != "" && ParseZone(number) == o.TimeZone
	isDate := isTimestamp(number) || (len(number) == len("2006") && strings.HasPrefix(number, "20") && isInteger(number))
	switch {
	case isNeutralValue(label, number), isZone, isDate && calibrationWords.matchAny(label):
		return nil
	case isAdjustment(label):
		return rejectAdjustment(source)
	case o.TemperatureColumn == "" && mayBeAdjustment(number) && !explainsNumber(label, number):
		return work.Rejectf(work.CodeAmbiguousInput, "line %d: %s may be an adjustment of the readings; set temperature_column if they need none",
			source.line, work.QuoteExcerpt(source.text))
	default:
		return nil
	}
}

// checkNoteNumbers applies checkLabeledNumber to each number of a row outside the table. A number's label is the text
// since the previous value, and the cell above it if the previous row has only labels.
func (t *table) checkNoteNumbers(row note, options Options) error {
	if row.isClockOffset() {
		return rejectAdjustment(row.location)
	}
	text := numberReplacer.Replace(row.removeTimes())
	if t.delimiter != ',' {
		text = decimalCommaPattern.ReplaceAllString(text, "$1.$2")
	}
	cells, cellsAbove := strings.FieldsFunc(text, func(character rune) bool { return strings.ContainsRune(delimiters+":=", character) }), t.labelCells
	if t.labelCells = nil; !strings.ContainsAny(text, digits) {
		t.labelCells = cells
		return nil
	}
	if t.noteNumberCount += len(numberPattern.FindAllStringIndex(text, maxNoteNumberCount+1)); t.noteNumberCount > maxNoteNumberCount {
		return work.Rejectf(work.CodeInputTooLarge, "line %d: the rows outside the table have over %d numbers", row.line, maxNoteNumberCount)
	}
	var label []string
	followsValue := false
	for index, cell := range cells {
		first, _ := utf8.DecodeRuneInString(strings.TrimSpace(cell))
		if followsValue && isWordLetter(first) {
			label = nil
		}
		if len(cellsAbove) == len(cells) && (len(cells) > 2 || !row.startsWithLabel) {
			label = appendLabel(label, cellsAbove[index])
		}
		var err error
		if label, err = options.checkCellNumbers(row.location, label, cell); err != nil {
			return err
		}
		followsValue = strings.ContainsRune(digits+"+-−", first)
	}
	return nil
}

// checkCellNumbers checks the numbers of a cell that follows label, and returns label with the cell's words.
func (o *Options) checkCellNumbers(source location, label []string, cell string) ([]string, error) {
	for _, match := range suffixedNumberPattern.FindAllStringSubmatch(cell, -1) {
		var prefix string
		prefix, cell, _ = strings.Cut(cell, match[0])
		label = appendLabel(label, prefix)
		number, suffix, startsCell := match[1], splitWords(match[5]), strings.TrimSpace(prefix) == ""
		if match[4] != "" || degreeWords.matchAny(suffix) || (startsCell && parseUnit(match[5]) != "") {
			number += " C"
		}
		// An integer within text, as in "Probe 2" or "3rd floor", is part of a name, and "1.4.2" is a version.
		isName := (isInteger(number) && (!startsCell || strings.TrimSpace(match[3]+cell) != "")) || strings.HasPrefix(match[3], ".")
		isOtherQuantity := (otherUnitWords.matchAny(suffix) && isDigit(number[0])) || match[5] == "%"
		followsAdjustment := adjustmentWords.matchAny(label) && (startsCell || !isName || (cell == "" && strings.HasSuffix(source.text, match[0])))
		if (followsAdjustment || (!isName && !isOtherQuantity)) && !isZoneLabel(label) {
			if err := o.checkLabeledNumber(source, label, number); err != nil {
				return nil, err
			}
		}
		if !startsCell {
			label = appendLabel(label, match[5])
		}
	}
	return appendLabel(label, cell), nil
}

// appendLabel appends the words of text to label, and keeps the last ones, which bounds the work for each number.
func appendLabel(label []string, text string) []string {
	const maxWordCount = 12
	label = append(label, splitWords(text[max(0, len(text)-maxNameBytes):])...)
	return label[max(0, len(label)-maxWordCount):]
}

// isZoneLabel reports whether a number after label is an offset from UTC, for which the time_zone setting accounts.
func isZoneLabel(label []string) bool {
	return slices.Contains(label, "utc") || slices.Contains(label, "gmt") || zoneRowPattern.MatchString(strings.Join(label, " "))
}

// checkAdjustmentCell applies checkLabeledNumber to the first cell of an unknown column, and to each number of an adjustment's
// column that is not neutral.
func (p *rowParser) checkAdjustmentCell(column *extraColumn, cell location) error {
	mayAdjust := false
	if p.checkedRowCount == 0 {
		mayAdjust = (column.isAdjustment && strings.ContainsAny(cell.text, digits[1:])) || (column.role == roleUnknown && isQuantity(cell.text) && !isInteger(cell.text))
	} else if column.isAdjustment && cell.text != column.previous {
		value, _, isValid := parseQuantity(cell.text)
		mayAdjust = isValid && value != column.neutralValue
		column.isAdjustment = !mayAdjust // The name is examined once, which bounds the work for a row.
	}
	if !mayAdjust {
		return nil
	}
	return p.options.checkLabeledNumber(location{cell.line, column.name + ": " + cell.text}, splitWords(column.name), cell.text)
}
