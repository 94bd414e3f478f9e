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
	// rangePattern matches two bounds, such as "+2°C to +8°C". An adjustment is one number.
	rangePattern = regexp.MustCompile(`([-+−]?\d+(?:\.\d+)?)(?: ?[°\x{fffd}]?[CF]| ?°)?(?: ?(?:to|bis|à|and|\.{2,3}|…|~) ?[-+−]?|/\+|-| - \+?)\d+(\.\d+)?`)
	// phonePattern matches an international telephone number, whose country code is no offset.
	phonePattern = regexp.MustCompile(`\+[1-9]([ ()-]{0,2}\d){7,}`)
	monthPattern = regexp.MustCompile(`^(\d\d?[-/]20\d\d|20\d\d[-/]\d\d?)\b`)
	// secondsPattern matches a duration below a minute at the end of a row.
	secondsPattern = regexp.MustCompile(`[^\d:]0?0:00:[0-5]\d\W*$`)
	// certificatePattern matches a number that is labeled as that of a certificate, such as "CERT-1042".
	certificatePattern = regexp.MustCompile(`(?i)^cert(ificate)?[-#/ ]?\d{3,}([-/]\d{3,})*$`)
	// programPattern matches a capitalized name and a version, such as "LogView Pro 3.2".
	programPattern = regexp.MustCompile(`^([A-Z][A-Za-z]* )+\d+\.\d+$`)
	// numberReplacer removes the punctuation that hides a number from suffixedNumberPattern.
	numberReplacer = strings.NewReplacer("–", "-", "-.", "-0.", "+.", "+0.", "'", " ", `"`, " ", "[", " ")
)

// isAdjustment reports whether label names an offset or a factor of the temperatures or the times.
func isAdjustment(label []string) bool {
	if isApplied(label) {
		return false
	}
	isCalibration := calibrationWords.matchAny(label) && calibrationLabelWords.matchAll(label) && !strings.HasPrefix(label[len(label)-1], "temp")
	return isCalibration || (hasAdjustmentTerm(label) && (!adjustedSubjectWords.matchAny(label) || readingWords.matchAny(label) || (probeWords.matchAny(label) && slices.Contains(label, "and"))))
}

// hasAdjustmentTerm reports whether label has such a term in that sense, which "Antenna gain" and "Beef trim" do not.
func hasAdjustmentTerm(label []string) bool {
	if !adjustmentWords.matchAny(label) {
		return false
	}
	otherWords := slices.DeleteFunc(slices.Clone(label), func(word string) bool { return polysemousWords.words[word] })
	hasOtherSubject := slices.ContainsFunc(otherWords, func(word string) bool {
		return !adjustmentLabelWords.matchAny([]string{word}) && !descriptiveWords.matchAny([]string{word})
	})
	return !hasOtherSubject || adjustmentWords.matchAny(otherWords) || isAboutMeasurement(label) || clockNamePattern.MatchString(strings.Join(label, " "))
}

func isAboutMeasurement(words []string) bool {
	return probeWords.matchAny(words) || recordingWords.matchAny(words) || calibrationWords.matchAny(words)
}

// isApplied reports whether words say, without an unknown qualifier such as "to be" or "if", that the readings include an adjustment.
func isApplied(words []string) bool {
	index := slices.Index(words, "applied")
	return index >= 0 && getCell(words, index-1) != "to" && !negationWords.matchAny(words) && !slices.Contains(words, "t") &&
		!slices.ContainsFunc(words, func(word string) bool {
			return !appliedPhraseWords.matchAny([]string{word}) && !areKnownWords([]string{word})
		})
}

// mayNameAdjustment reports whether label has a term that can name an adjustment, and no known other subject.
func mayNameAdjustment(label []string) bool {
	return possibleAdjustmentWords.matchAny(label) && !unadjustedSubjectWords.matchAny(label) && !isApplied(label)
}

// isDeviationSummary reports whether label and the unsigned number describe excursions, as "Max deviation,1.9" does.
func isDeviationSummary(label []string, number string) bool {
	qualifiers := slices.DeleteFunc(slices.Clone(label), func(word string) bool { return deviationWords.words[word] })
	return len(qualifiers) > 0 && deviationSummaryWords.matchAll(qualifiers) && isDigit(number[0])
}

// isClockOffset reports whether the row gives an error of the clock in the form of a time of day, as "Clock offset,00:45:00" does.
func (n note) isClockOffset() bool {
	key, value := splitKeyValue(n.removeTimes())
	label := splitWords(key)
	if value != "@" || !clockNamePattern.MatchString(strings.Join(label[:max(0, len(label)-1)], " ")) {
		return false
	}
	isInterval := slices.Contains(label, "delta") && hasWordPrefix(key, "sampl", "log", "record") && !hasWordPrefix(key, "logger", "recorder")
	isInstant := namesInstant(label) || datePattern.MatchString(n.text)
	isNegligible := slices.Contains(label, "drift") && secondsPattern.MatchString(n.text)
	return (isAdjustment(label) || differenceWords.matchAny(label)) && !isZoneLabel(label) && !isInterval && !isInstant && !isNegligible &&
		strings.ContainsAny(n.text, digits[1:])
}

// namesInstant reports whether label, which has at least two words, names the time of an event, as "Clock adjusted" and
// "Time of shift" do. "Clock measured offset" and "Time of day offset" name an amount.
func namesInstant(label []string) bool {
	if hasWordPrefix(label[len(label)-1], "offset", "drift", "skew") {
		return false
	}
	nouns := slices.DeleteFunc(slices.Clone(label), isParticiple)
	namesAmount := adjustmentWords.matchAny(nouns) || differenceWords.matchAny(nouns)
	isWorkShift := label[len(label)-2] == "shift" && hasWordPrefix(label[len(label)-1], "start", "end", "begin", "began")
	return periodWords.matchAny(label[:1]) || (label[0] == "time" && label[1] == "of" && getCell(label, 2) != "day") || isWorkShift ||
		(!namesAmount && (isParticiple(label[1]) || isParticiple(label[len(label)-1])))
}

func rejectAdjustment(source location) error {
	return work.Rejectf(work.CodeAmbiguousInput, "line %d: %s is an adjustment that the readings may lack; export them with it applied, and remove it",
		source.line, work.QuoteExcerpt(source.text))
}

func rejectPossibleAdjustment(source location) error {
	return work.Rejectf(work.CodeAmbiguousInput, "line %d: %s may be an adjustment of the readings; set temperature_column if they need none",
		source.line, work.QuoteExcerpt(source.text))
}

// checkDivisor rejects a count of decimals, or a power of ten under an unknown label, if the readings may need it: all are whole numbers.
func (p *rowParser) checkDivisor() error {
	if p.possibleDivisor.line == 0 || p.hasFractions || p.options.TemperatureColumn != "" {
		return nil
	}
	return rejectPossibleAdjustment(p.possibleDivisor)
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

// mayBeAdjustment reports whether number has the size of an offset or a factor. An unsigned integer is a count,
// unless label is about the measurement.
func mayBeAdjustment(label []string, number string) bool {
	const maxWholeOffset, maxOffset = 10 * quantityScale, 100 * quantityScale
	value, _, isValid := parseQuantity(number)
	if isInteger(number) {
		return isValid && (isAboutMeasurement(label) || adjustmentWords.matchAny(label[:min(1, len(label))])) && (value <= maxWholeOffset || isPowerOfTen(number))
	}
	return isValid && max(value, -value) <= maxOffset
}

func isPowerOfTen(number string) bool { return strings.TrimRight(number, "0") == "1" }

// explainsNumber reports whether label gives number another meaning than an adjustment, as "Upper limit" and "Room" do.
func explainsNumber(label []string, number string) bool {
	isRemark, lastWord := freeTextWords.matchAny(label[:min(1, len(label))]), label[max(0, len(label)-1):]
	return numericSubjectWords.matchAny(label) || (!isRemark && (statisticWords.matchAny(label) || thresholdWords.matchAny(label) || isOtherTemperature(label))) ||
		(calibrationWords.matchAny(label) && calibrationRecordWords.matchAny(label)) ||
		(isDigit(number[0]) && nameWords.matchAny(lastWord)) || (isInteger(number) && (areKnownWords(lastWord) || slices.ContainsFunc(label, isPlural)))
}

// isOtherTemperature reports whether label names the temperature of something, as "Ambient temperature" does.
func isOtherTemperature(label []string) bool {
	subject := slices.DeleteFunc(slices.Clone(label), func(word string) bool { return word == "temp" || word == "temperature" })
	if len(subject) == 0 || len(subject) == len(label) || isAboutMeasurement(subject) || differenceWords.matchAny(subject) {
		return false
	}
	return !slices.ContainsFunc(subject, func(word string) bool {
		single := []string{word}
		return word == "reference" || (!areKnownWords(single) && !stageWords.matchAny(single) && !temperatureSubjectWords.matchAny(single))
	})
}

// hasOnlyDescriptiveNumbers reports whether the numbers of a row are part of a name or a title, or are marked as applied.
func hasOnlyDescriptiveNumbers(key, value string) bool {
	keyWords, valueWords := splitWords(key), splitWords(value)
	switch {
	case value == "":
		return programPattern.MatchString(key) && !measurementWords.matchAny(keyWords) && !calibrationWords.matchAny(keyWords) &&
			(softwareWords.matchAny(keyWords) || startsWithBrand(key))
	case strings.ContainsAny(value, delimiters+":="):
		return false
	case isApplied(valueWords):
		return true
	case namesConsignment(keyWords) && !signedNumberPattern.MatchString(value) && !fractionPattern.MatchString(value):
		return true
	default:
		isName := len(keyWords) > 0 && nameWords.matchAll(keyWords) && !channelWords.matchAny(keyWords) &&
			(namesConsignment(keyWords) || (len(valueWords) > 0 && areKnownWords(valueWords)))
		return isName && !adjustmentWords.matchAny(keyWords) && !hasAdjustmentTerm(valueWords) && !isAboutMeasurement(valueWords) && !clauseWords.matchAny(valueWords)
	}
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
	case isNeutralValue(label, number), isZone, isDate && (calibrationWords.matchAny(label) || periodWords.matchAny(label)):
		return nil
	case isAdjustment(label):
		return rejectAdjustment(source)
	case o.TemperatureColumn == "" && ((mayNameAdjustment(label) && !isDeviationSummary(label, number)) || (mayBeAdjustment(label, number) && !explainsNumber(label, number))):
		return rejectPossibleAdjustment(source)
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
	key, value := splitKeyValue(text)
	if !adjustmentWords.matchAny(row.words) && !calibrationWords.matchAny(row.words) && !clauseWords.matchAny(row.words) {
		text = rangePattern.ReplaceAllString(phonePattern.ReplaceAllString(text, "phone 0"), "range $1")
	}
	text = strings.ReplaceAll(text, " -", " (-") // In "1 -2.0", the match of the first number consumes the space.
	cells, cellsAbove := strings.FieldsFunc(text, func(character rune) bool { return strings.ContainsRune(delimiters+":=", character) }), t.labelCells
	if t.labelCells = nil; !strings.ContainsAny(text, digits) {
		t.labelCells = cells
		return nil
	}
	if t.noteNumberCount += len(numberPattern.FindAllStringIndex(text, maxNoteNumberCount+1)); t.noteNumberCount > maxNoteNumberCount {
		return work.Rejectf(work.CodeInputTooLarge, "line %d: the rows outside the table have over %d numbers", row.line, maxNoteNumberCount)
	}
	if hasOnlyDescriptiveNumbers(key, value) {
		return nil
	}
	isDecimalCount := hasWordPrefix(key, "decimal") && isInteger(value) && value != "0"
	if isDecimalCount || (value != "1" && isPowerOfTen(value) && !explainsNumber(splitWords(key), value)) {
		t.possibleDivisor = row.location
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
		followsAdjustment := hasAdjustmentTerm(label) && !monthPattern.MatchString(match[1]+cell) && (startsCell || !isName || (cell == "" && strings.HasSuffix(source.text, match[0])))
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
	words := splitWords(text[max(0, len(text)-maxNameBytes):])
	if label = append(label, words...); hasAdjustmentTerm(words) && !hasAdjustmentTerm(label) {
		label = words // The earlier words belong to another value, as in "Model,TL-30,Trim".
	}
	return label[max(0, len(label)-maxWordCount):]
}

// isZoneLabel reports whether a number after label is an offset from UTC, for which the time_zone setting accounts.
func isZoneLabel(label []string) bool {
	return slices.Contains(label, "utc") || slices.Contains(label, "gmt") || zoneRowPattern.MatchString(strings.Join(label, " "))
}

// namesStandard reports whether text starts with a known standard or accreditation body, as "ISO17025" does.
func namesStandard(text string) bool {
	return text != "" && isLetter(text[0]) && standardWords.words[getCell(splitWords(text), 0)] && !fractionPattern.MatchString(text)
}

// checkAdjustmentCell applies checkLabeledNumber to the first cell of an unknown column, and to each number of an adjustment's
// column that is not neutral.
func (p *rowParser) checkAdjustmentCell(column *extraColumn, cell location) error {
	mayAdjust := false
	if p.checkedRowCount == 0 {
		mayAdjust = (column.isAdjustment && strings.ContainsAny(cell.text, digits[1:]) && !namesStandard(cell.text) && !certificatePattern.MatchString(cell.text)) ||
			(column.role == roleUnknown && isQuantity(cell.text) && (!isInteger(cell.text) || mayNameAdjustment(splitWords(column.name))))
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
