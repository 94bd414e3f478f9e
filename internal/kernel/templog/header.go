package templog

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	"github.com/kaldmark-port/tallyport/internal/kernel/work"
)

// The first data row must start within these limits.
const (
	maxPreambleLines = 200
	maxPreambleBytes = 64 << 10
	// maxHeaderRows covers a group row, a row of names and a row of units.
	maxHeaderRows = 3
)

// delimiters has the comma after those that files with decimal commas use.
const delimiters = ";\t|,"

// table locates the data rows and their columns.
type table struct {
	delimiter rune
	// body starts at the first data row, which is line firstLine of the file.
	body      []byte
	firstLine int
	// headerLine is 0 for a file without a header.
	headerLine int
	// names is the header row. labels also has the text of the rows between it and the data, such as units.
	names, labels []string
	columnCount   int
	// quotedReadings are the rows outside the table that claim to repeat one of its temperatures.
	quotedReadings []note
	// timedValues are the possible readings in other rows, and sectionIndex counts the headings so far.
	timedValues  []timedValue
	sectionIndex int

	// timeColumns holds the date, and then any columns with the time of day.
	timeColumns       []int
	temperatureColumn int
	// dateHasClock is whether the first date cell has a time of day.
	dateHasClock bool
	// unitColumns hold each row's unit.
	unitColumns []int
	// valueNotes holds, by label, the rows outside the table that have a decimal number, or a time and a value.
	valueNotes map[string]string
	// notes holds the rows without a reading that are accounted for, and may repeat.
	notes      map[string]bool
	unit, zone usage
	// labelCells is the previous row outside the table if it may name the cells of the next.
	labelCells      []string
	noteNumberCount int
	// possibleDivisor is the last row that gives a power of ten under a label that does not explain it.
	possibleDivisor location
	// unexplainedError rejects the first row or cell that no rule explains. Rejections with a more specific cause precede it.
	unexplainedError error
}

// row is a nonblank record of the preamble, split at one delimiter.
type row struct {
	cells        []string
	line, offset int
	isMalformed  bool
	// isEvent is whether the row is only a text such as "Door closed".
	isEvent bool
}

// findTable looks for the first row with a timestamp that directly follows a header naming a
// temperature column. Title and metadata rows have no such header, even if they hold a date.
func findTable(text []byte, options Options) (table, error) {
	var headerless *table
	for _, delimiter := range delimiters {
		rows := splitPreamble(text, delimiter)
		for index, data := range rows {
			if len(data.cells) < 2 || !slices.ContainsFunc(data.cells, isTimestamp) {
				continue
			}
			found := table{delimiter: delimiter, body: text[data.offset:], firstLine: data.line, columnCount: len(data.cells), notes: map[string]bool{}, valueNotes: map[string]string{}}
			found.unit.setting = setting{parameter: "unit", choices: "c, f or k", option: options.Unit, defaultValue: "c"}
			found.zone.setting = setting{parameter: "time_zone", choices: "UTC or an offset such as -05:00", option: options.TimeZone, defaultValue: "UTC"}
			if found.findHeader(rows[:index], options) {
				if isDatedMetadata(found.names, data.cells) {
					continue
				}
				err := found.readHeader(rows[:index], data, options)
				return found, err
			}
			isSelected := slices.Contains([]string{"", "1"}, options.TimeColumn) && slices.Contains([]string{"", "2"}, options.TemperatureColumn)
			if index == 0 && isSelected && len(data.cells) == 2 && isTimestamp(data.cells[0]) && isNumber(data.cells[1]) {
				headerless = &found
			}
		}
	}
	if headerless != nil {
		headerless.timeColumns, headerless.temperatureColumn = []int{0}, 1
		return *headerless, nil
	}
	return table{}, explainMissingTable(text, options)
}

// isDatedMetadata reports whether names and cells are two rows of metadata, such as "Storage temperature,2-8" and
// "Shipped,2026-03-01", and not a header and a reading.
func isDatedMetadata(names, cells []string) bool {
	const keyValueCount = 2
	isKeyValue := cmp.Or(cells[keyValueCount:]...) == "" && isTimestamp(cells[1]) && !isQuantity(cells[0]) && !isMissingValue(cells[0])
	return isKeyValue && !hasTimeName(names[1:]) && (strings.ContainsAny(names[1], digits) || metadataWords.matchAny(splitWords(cells[0])))
}

// explainMissingTable names the row at which a header's data should have started, if there is one.
func explainMissingTable(text []byte, options Options) error {
	if bytes.IndexByte(text, 0) >= 0 {
		return work.Rejectf(work.CodeInvalidInput, "input is binary data; expected CSV in UTF-8, or in UTF-16 with a byte-order mark")
	}
	for _, delimiter := range delimiters {
		rows := splitPreamble(text, delimiter)
		for index, header := range rows {
			hasTimestamp := slices.ContainsFunc(rows[min(index+1, len(rows)-1)].cells, isTimestamp)
			if hasTimestamp || len(header.cells) < 2 || len(findTemperatureColumns(header.cells, options)) == 0 {
				continue
			}
			if index+1 == len(rows) {
				return work.Rejectf(work.CodeInvalidInput, "line %d: no readings follow the header", header.line)
			}
			return work.Rejectf(work.CodeAmbiguousInput, "line %d: row %s has no timestamp; %s", rows[index+1].line,
				work.QuoteExcerpt(strings.Join(rows[index+1].cells, string(delimiter))), timestampHint)
		}
	}
	return work.Rejectf(work.CodeInvalidInput, "input is not CSV with a timestamp and a temperature column in its first %d lines; "+
		"if the temperature column has another name, set temperature_column", maxPreambleLines)
}

// splitPreamble parses the leading records. It resumes at the next line after a malformed one, so
// that a stray quotation mark in a title does not affect the table.
func splitPreamble(text []byte, delimiter rune) []row {
	var rows []row
	text = text[:min(len(text), maxPreambleBytes)]
	for lineNumber, offset := 1, 0; offset < len(text) && lineNumber <= maxPreambleLines; {
		line, _, _ := bytes.Cut(text[offset:], []byte("\n"))
		end := min(len(text), offset+len(line)+1)
		if len(bytes.Trim(bytes.TrimSpace(line), ` "`+string(delimiter))) > 0 {
			reader := newRecordReader(text[offset:], delimiter, lineNumber)
			cells, err := reader.readRecord()
			if err == nil {
				end = offset + int(reader.csv.InputOffset())
			} else {
				cells = []string{string(line)}
			}
			rows = append(rows, row{cells: cells, line: lineNumber, offset: offset, isMalformed: err != nil, isEvent: isEventRow(cells)})
		}
		lineNumber += bytes.Count(text[offset:end], []byte("\n"))
		offset = end
	}
	return rows
}

func isEventRow(cells []string) bool {
	const maxEventBytes = 80
	return cmp.Or(cells[1:]...) == "" && len(cells[0]) <= maxEventBytes && !strings.ContainsAny(cells[0], digits+delimiters) &&
		classifyText(splitWords(cells[0])) >= textEvent
}

func isTimestamp(cell string) bool {
	_, isValid := parseTimestamp(cell, "")
	return isValid
}

// findHeader looks for the row of column names among the last rows of preamble. A row between it
// and the data must not hold a number: that would be a data row with a malformed timestamp.
func (t *table) findHeader(preamble []row, options Options) bool {
	preamble = slices.DeleteFunc(slices.Clone(preamble), func(other row) bool { return other.isEvent })
	for index := len(preamble) - 1; index >= max(0, len(preamble)-maxHeaderRows); index-- {
		cells := preamble[index].cells
		if preamble[index].isMalformed || slices.ContainsFunc(cells, func(cell string) bool { return isTimestamp(cell) || isNumber(cell) }) {
			return false
		}
		isUnitRow := index > 0 && hasTimeName(preamble[index-1].cells) && !hasTimeName(cells) &&
			slices.ContainsFunc(cells, func(cell string) bool { return parseUnit(strings.Trim(cell, "()[]")) != "" })
		if len(cells) >= 2 && !isUnitRow && len(findTemperatureColumns(cells, options)) > 0 {
			// A trailing delimiter adds no column. Counting it would hide an unquoted decimal comma.
			t.names, t.headerLine, t.columnCount = cells, preamble[index].line, len(cells)
			for cells[t.columnCount-1] == "" && t.columnCount > 2 {
				t.columnCount--
			}
			return true
		}
		if slices.ContainsFunc(cells, func(cell string) bool { return cell != "" && isDigit(cell[0]) }) {
			return false
		}
	}
	return false
}

func hasTimeName(cells []string) bool { return matchName(timeNamePattern, strings.Join(cells, " ")) }

func isNumber(cell string) bool {
	_, isValid := ParseTemperature(cell, "c")
	return isValid
}

// readHeader selects the columns, and accounts for the rows before firstRow.
func (t *table) readHeader(preamble []row, firstRow row, options Options) error {
	t.labels = slices.Clone(t.names)
	for _, header := range preamble {
		for index, cell := range header.cells[:min(len(header.cells), len(t.labels))] {
			if t.isLabelRow(header) && cell != "" {
				t.labels[index] += " (" + cell + ")"
			}
		}
	}
	if err := t.selectColumns(firstRow.cells, options); err != nil {
		return err
	}
	if err := t.readPreamble(preamble, firstRow, options); err != nil {
		return err
	}
	t.readColumnUnit(location{t.headerLine, t.labels[t.temperatureColumn]}, preamble[0].line < t.headerLine)
	for _, column := range t.timeColumns {
		t.readColumnZone(location{t.headerLine, getCell(t.labels, column)})
	}
	return nil
}

// isLabelRow reports whether a row of the preamble continues the header, as a row of units does.
func (t *table) isLabelRow(other row) bool {
	return other.line > t.headerLine && len(other.cells) > 1 && !other.isEvent
}

func (t *table) readPreamble(preamble []row, firstRow row, options Options) error {
	followsHeader := false
	for _, current := range preamble {
		source := location{current.line, strings.Join(current.cells, string(t.delimiter))}
		if slices.Equal(current.cells, t.names) || t.isLabelRow(current) {
			followsHeader, t.notes[source.text] = true, true
			t.readNote(location{source.line, t.joinEffectiveLabels(current.cells, firstRow.cells)}, rankMention)
			if strings.Contains(source.text, "\n") && parseNote(source).mayBeReading() {
				return rejectStrayReading(source)
			}
			if row := parseNote(source); t.isLabelRow(current) && (cmp.Or(current.cells[1:]...) == "" || classifyText(row.words) <= textMeasurement) {
				t.checkNoteText(row, options)
			}
			if current.line > t.headerLine && zoneRowPattern.MatchString(normalizeLabel(current.cells[0])) {
				t.readNote(source, rankConstraint)
			}
		} else if err := t.readPreambleRow(current.cells, source, followsHeader, options); err != nil {
			return err
		}
		if err := checkDateFormat(source, getCell(firstRow.cells, t.timeColumns[0]), options.DateOrder); err != nil {
			return err
		}
	}
	return nil
}
