package templog

import (
	"bytes"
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

	// timeColumns holds the date, and then any columns with the time of day.
	timeColumns       []int
	temperatureColumn int
	// unitColumns hold each row's unit. sensorColumns tell whose reading a row is, and statusColumns whether it is valid.
	unitColumns, sensorColumns, statusColumns []int
	unit, zone                                usage
}

// row is a nonblank record of the preamble, split at one delimiter.
type row struct {
	cells        []string
	line, offset int
	isMalformed  bool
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
			found := table{delimiter: delimiter, body: text[data.offset:], firstLine: data.line, columnCount: len(data.cells)}
			found.unit.setting = setting{parameter: "unit", choices: "c, f or k", option: options.Unit, defaultValue: "c"}
			found.zone.setting = setting{parameter: "time_zone", choices: "UTC or an offset such as -05:00", option: options.TimeZone, defaultValue: "UTC"}
			if found.findHeader(rows[:index], options) {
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
			rows = append(rows, row{cells: cells, line: lineNumber, offset: offset, isMalformed: err != nil})
		}
		lineNumber += bytes.Count(text[offset:end], []byte("\n"))
		offset = end
	}
	return rows
}

func isTimestamp(cell string) bool {
	_, isValid := parseTimestamp(cell, "")
	return isValid
}

// findHeader looks for the row of column names among the last rows of preamble. A row between it
// and the data must not hold a number: that would be a data row with a malformed timestamp.
func (t *table) findHeader(preamble []row, options Options) bool {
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

// readHeader selects the columns, and collects what the rows up to firstRow say about the unit and the zone.
func (t *table) readHeader(preamble []row, firstRow row, options Options) error {
	t.labels = slices.Clone(t.names)
	for _, header := range preamble {
		maxRank := rankDeclaration
		if header.line == t.headerLine {
			maxRank = rankMention
		}
		t.readNote(location{header.line, strings.Join(header.cells, string(t.delimiter))}, maxRank)
		for index := range t.labels {
			if cell := getCell(header.cells, index); header.line > t.headerLine && len(header.cells) > 1 && cell != "" {
				t.labels[index] += " (" + cell + ")"
			}
		}
	}
	if err := t.selectColumns(firstRow.cells, options); err != nil {
		return err
	}
	t.readColumnUnit(location{t.headerLine, t.labels[t.temperatureColumn]}, preamble[0].line < t.headerLine)
	for _, column := range t.timeColumns {
		t.readColumnZone(location{t.headerLine, getCell(t.labels, column)})
	}
	// A column of any name may hold each row's unit or zone.
	const maxColumnCount, maxCellBytes = 256, 40
	for index, cell := range firstRow.cells[:min(len(firstRow.cells), maxColumnCount)] {
		if len(cell) <= maxCellBytes && !slices.Contains(t.timeColumns, index) {
			t.readNote(location{firstRow.line, cell}, rankMention)
		}
	}
	return nil
}

func (t *table) readNote(note location, maxRank rank) {
	t.readNoteUnit(note, maxRank)
	t.readNoteZone(note, maxRank)
}
