package templog

import (
	"regexp"
	"slices"
	"strings"

	"github.com/kaldmark-port/tallyport/internal/kernel/work"
)

const msPerDay = 24 * msPerHour

var (
	clockCellPattern    = regexp.MustCompile(`^\D{0,12}\d\d?([:h]\d|\.\d\d\.\d\d$|时|時| ?[AaPp]\.? ?[Mm]\b)`)
	meridiemCellPattern = regexp.MustCompile(`^([AaPp]\.? ?[Mm]\.?|(vor|nach)m\.?|[上下]午|午[前後]|오[전후])$`)
	meridiemNamePattern = regexp.MustCompile(`\b(a ?m ?p ?m|meridi)`)
	// dateFormatPattern matches a format such as "mm.dd.yyyy" or "hh:mm" in lowercase text.
	dateFormatPattern = regexp.MustCompile(`\b(mm?[-/.]dd?[-/.]yy)|\b(dd?[-/.]mm?[-/.]yy)|(yy[-/.]dd[-/.]mm)|yy[-/.]mm|hh:mm|\b(12|24)[- ]?h`)
	// unixNameWords are the words of a column name under which a long integer is Unix time.
	unixNameWords = newVocabulary(`unix* epoch* posix time timestamp stamp date datetime ts t utc gmt s sec secs seconds ms millis milliseconds since
		created recorded logged measured measurement sample reading event log at in zeit zeitstempel datum horodatage fecha hora tijd tid`)
)

// selectTimeColumns selects the date and the columns that complete it.
func (t *table) selectTimeColumns(firstRow []string, options Options) error {
	dateColumn, err := t.selectOnly(t.findDateColumns(firstRow, options), "time_column")
	if t.timeColumns = []int{dateColumn}; err != nil {
		return err
	}
	date, _ := parseTimestamp(firstRow[dateColumn], options.DateOrder)
	isMidnight := date.getClockMs() == 0
	t.dateHasClock = strings.Contains(firstRow[dateColumn], ":") || isUnixTime(firstRow[dateColumn])
	// A second or malformed clock cell makes the joined text invalid, so no time of day is dropped.
	t.timeColumns = append(t.timeColumns, findColumns(firstRow, func(index int, cell string) bool {
		name := getCell(t.names, index)
		switch {
		case index == dateColumn || isTimestamp(cell) ||
			hasWordPrefix(name, "elapsed", "duration", "interval", "zone", "timezone", "zeitzone", "offset", "alarm", "uptime", "run"):
			return false
		case meridiemCellPattern.MatchString(cell) || matchName(meridiemNamePattern, name):
			return true
		case !t.dateHasClock:
			return matchName(timeNamePattern, name) || clockCellPattern.MatchString(cell)
		default:
			_, isClock := parseClock(cell)
			return isClock && (isMidnight || (options.TimeColumn == "" && !date.hasZone)) || (isMidnight && matchName(clockNamePattern, name))
		}
	})...)
	return nil
}

// findDateColumns returns the columns that hold a timestamp in firstRow. A 10-digit serial number
// also parses as Unix time, so it counts only if its column, or none, has a time-like name.
func (t *table) findDateColumns(firstRow []string, options Options) []int {
	if options.TimeColumn != "" {
		return findNamedColumns(t.names[:min(len(t.names), len(firstRow))], options.TimeColumn)
	}
	isTimeName := func(name string) bool { return matchName(timeNamePattern, name) }
	if named := findColumns(firstRow, func(index int, cell string) bool { return isTimestamp(cell) && isTimeName(getCell(t.names, index)) }); len(named) > 0 {
		return named
	}
	timeNamed := slices.IndexFunc(t.names, isTimeName)
	others := findColumns(firstRow, func(_ int, cell string) bool { return isTimestamp(cell) && (timeNamed < 0 || !isUnixTime(cell)) })
	if len(others) == 0 && timeNamed < len(firstRow) {
		return []int{timeNamed} // Its first cell gets the rejection.
	}
	return others
}

// parseTimeCells parses the time of a row. joined is the text of its time columns. A date cell's own time
// of day must be midnight, which spreadsheets append, or agree with the clock column.
func (p *rowParser) parseTimeCells(cells []string, joined string) (timestamp, bool) {
	if slices.ContainsFunc(p.timeColumns, func(column int) bool { return getCell(cells, column) == "" }) {
		return timestamp{}, false
	}
	parsed, isValid := parseTimestamp(joined, p.options.DateOrder)
	if isValid || !p.dateHasClock || len(p.timeColumns) == 1 {
		return parsed, isValid
	}
	parsed, isValid = parseTimestamp(cells[p.timeColumns[0]], p.options.DateOrder)
	clockMs, isClock := parseClock(joinCells(cells, p.timeColumns[1:]))
	if ownClockMs := parsed.getClockMs(); ownClockMs != 0 {
		return parsed, isValid && isClock && ownClockMs/msPerMinute == clockMs/msPerMinute
	}
	isValid = isValid && isClock && parsed.addClock(clockMs)
	return parsed, isValid
}

func parseClock(text string) (clockMs int64, isValid bool) {
	cursor := scanner{text: text}
	clockMs, isValid = readClock(&cursor)
	return clockMs, isValid && text != "" && cursor.text == ""
}

// checkUnixTime rejects integers that may count something other than the time since 1970.
func (p *rowParser) checkUnixTime() error {
	first := p.dates.first
	if !isUnixTime(first.text) || p.options.TimeColumn != "" {
		return nil
	}
	const firstRecentMs = 1_577_836_800_000 // 2020-01-01
	words := splitWords(getCell(p.labels, p.timeColumns[0]))
	_, digitCount := (&scanner{text: first.text}).readNumber()
	contradictsName := digitCount == 10 && slices.ContainsFunc(words, func(word string) bool { return word == "ms" || strings.HasPrefix(word, "milli") })
	startMs, endMs := p.readings[0].UnixMs, p.readings[len(p.readings)-1].UnixMs
	countsRows := len(p.readings) > 1 && max(endMs-startMs, startMs-endMs) <= 1000*int64(len(p.readings)+p.missingCount)
	isNamed, isRecent := len(words) > 0, startMs >= firstRecentMs
	if unixNameWords.matchAll(words) && !contradictsName && ((isNamed && isRecent) || (!countsRows && (isNamed || isRecent))) {
		return nil
	}
	return work.Rejectf(work.CodeAmbiguousInput, "line %d: %s may be a counter; set time_column if it is Unix time", first.line, work.QuoteExcerpt(first.text))
}

// checkDateFormat rejects a date format in source that differs from the order in which date will be read.
func checkDateFormat(source location, date, dateOrder string) error {
	format := dateFormatPattern.FindStringSubmatch(toLowerASCII(source.text))
	if _, digitCount := (&scanner{text: date}).readNumber(); format == nil || (digitCount > 2 && format[3] == "") {
		return nil
	}
	if dateOrder == "" && strings.Count(date, ".") >= 2 {
		dateOrder = "dmy"
	}
	if format[3] != "" || (dateOrder != "" && ((format[1] != "" && dateOrder != "mdy") || (format[2] != "" && dateOrder != "dmy"))) {
		return work.Rejectf(work.CodeAmbiguousInput, "line %d: %s gives another order of day, month and year; set date_order to match it",
			source.line, work.QuoteExcerpt(source.text))
	}
	return nil
}
