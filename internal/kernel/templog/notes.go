package templog

import (
	"cmp"
	"regexp"
	"slices"
	"strings"

	"github.com/kaldmark-port/tallyport/internal/kernel/work"
)

// maxNoteBytes bounds the distinct event and footer rows, whose patterns cost more than their charge.
const maxNoteBytes = 16 << 10

const (
	numberExpression = `[-+−]?\d{1,3}([.,]\d{1,2})?\b`
	limitExpression  = numberExpression + `( ?[°\x{fffd}]? ?[CFK]\b)?`
)

var (
	datePattern = regexp.MustCompile(`\d{1,4}[-/.]\w{1,3}[-/.]\d{2,4}|\b\d\d?\.? [^\s\d]{3,9} 20\d\d`)
	// timePattern matches what may be a date, a time of day or Unix time, valid or not.
	timePattern = regexp.MustCompile(datePattern.String() + `|(^|[^-+\d:])\d\d?[:h]\d\d(:\d\d(\.\d+)?)?( ?[AaPp][Mm]|Z| UTC)?( 20\d\d[,;\t]*$)?|\b\d{10,14}\b`)
	// signedNumberPattern matches what may be an offset from UTC.
	signedNumberPattern = regexp.MustCompile(`(\+|(^|[ (])[-−]) ?\d`)
	fractionPattern     = regexp.MustCompile(`\d[.,]\d`)
	// thresholdPattern matches a comparison with a limit or a range, whose numbers are no readings.
	thresholdPattern = regexp.MustCompile(`(?i)(above|below|over|under|outside|within|between|range|über|unter|[a-z:] ?[<>]=?) \(?` + limitExpression + `( ?(-|–|to|and|\.\.) ?` + limitExpression + `)?`)
	numberPattern    = regexp.MustCompile(numberExpression)
	// settingValuePattern matches a tolerance, whose sign may be in another encoding, or the state of an option.
	settingValuePattern = regexp.MustCompile(`(?i)^((±|\x{fffd}|\+/-) ?\d|(en|dis)abled$)`)
	// decimalPattern matches a value in running text, in which ",@," stands for a time.
	decimalPattern = regexp.MustCompile(`(^|[ =:])[-+−]?\d{1,3}[.,]\d+($|[^.\d])|=-?\d|@, (20\d\d )?-?\d{1,3}$|\d ?°`)
)

// note is a row that is not a reading: a title, metadata, an event or a summary. It is split at every
// delimiter, because it may belong to another export in the same file.
type note struct {
	location
	words []string
	// label holds the words of the first cell that has any.
	label []string
	// hasValue is whether the row has a number that may be a temperature.
	hasTime, hasValue bool
	// hasUnlabeledValue is whether such a number does not follow a cell with a word.
	hasUnlabeledValue bool
	// startsWithLabel is whether a word precedes all times and numbers. A reading's status follows them.
	startsWithLabel bool
}

func parseNote(source location) note {
	text := source.text
	if _, value := splitKeyValue(text); value == "" || phonePattern.FindString(value) != value { // A telephone number can resemble a date.
		text = timePattern.ReplaceAllString(text, ",@,")
	}
	parsed := note{location: source, words: splitWords(text), hasTime: text != source.text}
	head, _, _ := strings.Cut(text, ",@,")
	parsed.startsWithLabel = len(splitWords(head[:strings.IndexAny(head+"0", digits)])) > 0
	if parsed.startsWithLabel {
		text = thresholdPattern.ReplaceAllString(text, "$1 limit")
	}
	followsLabel := false
	for cell := range strings.FieldsFuncSeq(text, func(character rune) bool { return strings.ContainsRune(delimiters+"\"\n", character) }) {
		if isQuantity(cell) {
			parsed.hasValue, parsed.hasUnlabeledValue = true, parsed.hasUnlabeledValue || !followsLabel
			continue
		}
		words := splitWords(cell)
		if followsLabel = len(words) > 0; len(parsed.label) == 0 {
			parsed.label = words
		}
	}
	parsed.hasValue = parsed.hasValue || (parsed.hasTime && decimalPattern.MatchString(text))
	return parsed
}

func (n note) isSummary() bool {
	isDuration := durationWords.matchAny(n.label) && (matchName(clockNamePattern, getCell(n.label, 0)) || getCell(n.label, 0) == "degree")
	return (statisticWords.matchAny(n.label) || isDuration) && summaryWords.matchAll(n.label) && (n.startsWithLabel || (!n.hasTime && !limitWords.matchAll(n.label)))
}

// isEndpoint reports whether the row claims to repeat the first or last reading.
func (n note) isEndpoint() bool {
	return endpointWords.matchAny(n.words) && readingWords.matchAny(n.words) && endpointLabelWords.matchAll(n.words)
}

// isDatedAlarm reports whether the row gives a temperature at which an alarm occurred.
func (n note) isDatedAlarm() bool {
	return n.startsWithLabel && directionWords.matchAny(n.words) && limitWords.matchAll(n.words) && datePattern.MatchString(n.text) && n.findNumber() != ""
}

// findNumber returns the last number that is no part of a time.
func (n note) findNumber() string {
	text := timePattern.ReplaceAllString(n.text, " ")
	numbers := numberPattern.FindAllString(text, -1)
	return getCell(numbers, len(numbers)-1)
}

// checkQuotedReadings rejects a row outside the table that quotes a temperature which the table does not bear out.
func (p *rowParser) checkQuotedReadings() error {
	if len(p.quotedReadings)+len(p.timedValues) == 0 {
		return nil
	}
	compare := func(a, b Reading) int { return cmp.Compare(a.Temperature, b.Temperature) }
	lowest, highest := slices.MinFunc(p.readings, compare).Temperature, slices.MaxFunc(p.readings, compare).Temperature
	for _, row := range p.quotedReadings {
		value, _ := ParseTemperature(row.findNumber(), p.unit.used)
		isAtEnd := value == p.readings[0].Temperature || value == p.readings[len(p.readings)-1].Temperature
		if value < lowest || value > highest || (row.isEndpoint() && !isAtEnd) {
			return rejectStrayReading(row.location)
		}
	}
	return p.checkTimedValues(lowest, highest)
}

// mayBeReading reports whether the row has a time and a value that its label does not explain.
func (n note) mayBeReading() bool {
	isMetadata := periodWords.matchAny(n.words) && metadataWords.matchAny(n.label) && !n.hasUnlabeledValue
	return n.hasTime && n.hasValue && !n.isSummary() && !isMetadata
}

// checkNote rejects a row outside the table that may be a reading, or that may invalidate readings.
func (t *table) checkNote(row note, options Options) error {
	key, value := splitKeyValue(row.text)
	isQuoted := (row.hasValue && row.hasTime && row.isEndpoint()) || row.isDatedAlarm()
	if isQuoted {
		t.quotedReadings = append(t.quotedReadings, row)
	}
	t.collectTimedValues(row)
	mayBeSeries := row.hasTime || (!row.isSummary() && !settingWords.matchAny(row.label) && fractionPattern.MatchString(value))
	if row.hasValue && mayBeSeries && !row.isExtremum() {
		// A summary has one row for each label, and a series has many.
		label := strings.Join(row.label, " ")
		if (row.mayBeReading() && !row.isEndpoint()) || cmp.Or(t.valueNotes[label], row.text) != row.text {
			return rejectStrayReading(row.location)
		}
		t.valueNotes[label] = row.text
	}
	if !isQuoted && t.describesOtherChannel(key, value) {
		return nil
	}
	isVerdict := verdictWords.matchAll(row.words)
	isSetting := settingValuePattern.MatchString(value) && (!isLetter(value[0]) || alarmWords.matchAny(row.label))
	isName := namesConsignment(splitWords(key)) && !namesChannel(key) && strings.Contains(value, " ") && isProperName(value) &&
		!measurementWords.matchAny(row.words) && !failureWords.matchAny(row.words)
	isCargo := nameWords.matchAll(splitWords(key)) && namesGoods(splitWords(value))
	if options.TemperatureColumn == "" && value != "0" && !isVerdict && !isSetting && !isName && !isCargo && reportsFault(row.words) {
		return rejectValidity(row.location)
	}
	if !isQuoted && t.unexplainedError == nil {
		t.unexplainedError = t.checkNoteNumbers(row, options)
		t.checkNoteText(row, options)
	}
	return nil
}

// namesConsignment reports whether key labels a party, a location or the goods, and no part of the logger.
func namesConsignment(key []string) bool {
	return nameWords.matchAll(key) && (consignmentWords.matchAny(key) || slices.Equal(key, []string{"name"})) && !channelWords.matchAny(key) && !sensorWords.matchAny(key)
}

func (t *table) checkNoteText(row note, options Options) {
	if t.unexplainedError == nil && options.TemperatureColumn == "" && !row.hasHarmlessText(options) {
		t.unexplainedError = rejectValidity(row.location)
	}
}

// readPreambleRow accounts for a row above the first reading. followsHeader is whether a copy of the header precedes it.
func (t *table) readPreambleRow(cells []string, source location, followsHeader bool, options Options) error {
	if isNeutralAdjustment(source.text) {
		return nil
	}
	row := parseNote(source)
	timeCell := getCell(cells, t.timeColumns[0])
	fitsTable := followsHeader || len(row.label) == 0 || isTimestamp(timeCell) || (timeCell != "" && isMissingTime(timeCell))
	if fitsTable && isQuantity(getCell(cells, t.temperatureColumn)) && !row.isSummary() {
		return rejectStrayReading(source)
	}
	t.readNote(source, rankDeclaration)
	t.readUnknownMetadata(row)
	return t.checkNote(row, options)
}

func isMissingTime(cell string) bool {
	return isMissingValue(cell) || slices.Contains([]string{"nat", "none", "not", "unknown", "unset"}, getCell(splitWords(cell), 0))
}

// parseNoteRow handles a row without a valid timestamp: an event such as "(Door opened)", a footer,
// or a reading whose time is not understood.
func (p *rowParser) parseNoteRow(cells []string, timeCell location) error {
	source := location{timeCell.line, strings.Join(cells, string(p.delimiter))}
	if p.notes[source.text] {
		return nil
	}
	if p.noteBytes += len(source.text); p.noteBytes > maxNoteBytes {
		return rejectTimestamp(timeCell)
	}
	if p.notes[source.text] = true; isNeutralAdjustment(source.text) {
		return nil
	}
	row, label := parseNote(source), cmp.Or(timeCell.text, cmp.Or(cells...))
	isMetadata := (!isQuantity(getCell(cells, p.temperatureColumn)) && metadataWords.matchAny(row.label)) || isAdjustment(row.label) || p.repeatsLimit(row)
	if isDigit(label[0]) || (row.hasValue && !row.isSummary() && !isMetadata) {
		return rejectTimestamp(timeCell)
	}
	mayChangeRows := strings.ContainsAny(row.text, digits) || len(findUnits(row.text))+len(findZones(row.text)) > 0 ||
		hasWordPrefix(row.text, "unit", "zone", "temp") || matchName(timeNamePattern, row.text)
	if mayChangeRows {
		p.footerError = cmp.Or(p.footerError, rejectTimestamp(location{row.line, label}))
	} else if p.options.TemperatureColumn == "" && classifyText(row.words) < textEvent {
		p.footerError = cmp.Or(p.footerError, rejectValidity(source))
	}
	p.readNote(source, rankConstraint)
	p.readUnknownMetadata(row)
	return p.checkNote(row, p.options)
}

// repeatsLimit reports whether row is a setting, such as "Alarm 1,8.0", whose value is one of the job's limits.
func (p *rowParser) repeatsLimit(row note) bool {
	_, text := splitKeyValue(row.text)
	value, isValid := ParseTemperature(text, p.unit.used)
	return isValid && settingWords.matchAny(row.label) && (value == p.options.Minimum || value == p.options.Maximum)
}

func (t *table) readNote(note location, maxRank rank) {
	t.readNoteUnit(note, maxRank)
	t.readNoteZone(note, maxRank)
}

// readUnknownMetadata rules out the default unit and zone if row may give them in words that are not understood.
func (t *table) readUnknownMetadata(row note) {
	key, value := splitKeyValue(row.text)
	keyWords := splitWords(key)
	isKnown := len(row.words) == 0 || metadataWords.matchAny(keyWords) || eventWords.matchAny(keyWords) || deniesFault(row.words) ||
		quantityWords.matchAny(keyWords) || isApplied(row.words) || (englishWords.matchAny(row.words) && !conventionWords.matchAny(row.words))
	if value == "" {
		isKnown = isKnown || isProperName(key)
	} else {
		isKnown = isKnown || !mayGiveUnitOrZone(keyWords, value)
	}
	namesUnit, namesZone := len(findUnits(row.text)) > 0, len(findZones(row.text)) > 0 || zoneRowPattern.MatchString(normalizeLabel(row.text))
	isAboutUnit := unitWords.matchAny(row.words)
	isAboutClock := zoneWords.matchAny(row.words) || (matchName(clockNamePattern, removeUnrelatedRTC(row.text)) && !durationWords.matchAny(row.words))
	isUnknown := !isKnown && !namesUnit && !namesZone && !isAboutUnit && !isAboutClock
	if isUnknown || (isAboutUnit && !namesUnit) {
		t.unit.addStatements(row.location, rankUnknown, "")
	}
	if isUnknown || (isAboutClock && !namesZone && !row.hasTime && !dateFormatPattern.MatchString(toLowerASCII(row.text))) {
		t.zone.addStatements(row.location, rankUnknown, "")
	}
}

// mayGiveUnitOrZone reports whether value, under a key that is not understood, may be a unit or a zone: an offset, or an unknown name.
func mayGiveUnitOrZone(key []string, value string) bool {
	if strings.ContainsAny(value, digits) {
		return !isDecimal(value) && rangePattern.FindString(value) != value && signedNumberPattern.MatchString(phonePattern.ReplaceAllString(value, ""))
	}
	words := splitWords(value)
	isState := isFlag(value) || stateWords.matchAll(words) || isLocationName(value)
	return !isState || (len(words) == 1 && len(words[0]) == 1 && !isFlag(value)) || conventionWords.matchAny(key) || conventionWords.matchAny(words)
}

// splitKeyValue splits a row such as "Model: X1". The value of a title is empty.
func splitKeyValue(text string) (key, value string) {
	const separators = delimiters + ":=："
	text = strings.Trim(text, separators+" ")
	if index := strings.IndexAny(text, separators); index >= 0 {
		return text[:index], strings.TrimLeft(text[index:], separators+" ")
	}
	return text, ""
}

// isProperName reports whether no word of text starts with a lowercase or non-Latin letter.
func isProperName(text string) bool {
	return !slices.ContainsFunc(strings.Fields(text), func(word string) bool {
		first := []rune(word)[0]
		return (first >= 'a' && first <= 'z') || (first > lastLatinLetter && isWordLetter(first))
	})
}

func rejectStrayReading(row location) error {
	return work.Rejectf(work.CodeAmbiguousInput, "line %d: %s may be a reading outside the table; put all readings below one header",
		row.line, work.QuoteExcerpt(row.text))
}

func rejectValidity(text location) error {
	return work.Rejectf(work.CodeAmbiguousInput, "line %d: %s may mark readings as invalid; set temperature_column if all readings are valid",
		text.line, work.QuoteExcerpt(text.text))
}
