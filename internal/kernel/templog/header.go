package templog

import (
	"bytes"
	"regexp"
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

// unitRowPattern matches a metadata row that gives the temperature unit, and not "Reefer unit F".
var unitRowPattern = regexp.MustCompile(`(?i)^\W*(temp\w*\W+|measurement\W+)?(units?|scale)\W+(deg\w*\W+)?\w+\W*$`)

// table locates the data rows and their columns.
type table struct {
	delimiter rune
	// body starts at the first data row, which is line firstLine of the file.
	body      []byte
	firstLine int
	// headerLine is 0 for a file without a header.
	headerLine  int
	names       []string
	columnCount int

	timeColumn int
	// clockColumn holds the time of day if timeColumn holds only the date, and is otherwise -1.
	clockColumn       int
	temperatureColumn int
	// unitColumn holds each row's unit, or is -1. unit applies to rows without one.
	unitColumn int
	unit       string
	// zoneOffsetMs applies to timestamps without a zone.
	zoneOffsetMs int64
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
			if found.findHeader(rows[:index], options) {
				return found, found.selectColumns(rows[:index], data.cells, options)
			}
			if index == 0 && len(data.cells) == 2 && isTimestamp(data.cells[0]) && isNumber(data.cells[1]) {
				headerless = &found
			}
		}
	}
	if headerless != nil {
		headerless.clockColumn, headerless.unitColumn = -1, -1
		headerless.temperatureColumn, headerless.unit = 1, options.Unit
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
			if len(header.cells) < 2 || len(findTemperatureColumns(header.cells, options)) == 0 {
				continue
			}
			if index+1 == len(rows) {
				return work.Rejectf(work.CodeInvalidInput, "line %d: no readings follow the header", header.line)
			}
			return work.Rejectf(work.CodeInvalidInput, "line %d: row %s has no timestamp; %s", rows[index+1].line,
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
		if len(cells) >= 2 && len(findTemperatureColumns(cells, options)) > 0 {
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

func isNumber(cell string) bool {
	_, isValid := ParseTemperature(cell, "c")
	return isValid
}

func (t *table) selectColumns(preamble []row, firstRow []string, options Options) (err error) {
	if t.temperatureColumn, err = t.selectOnly(findTemperatureColumns(t.names, options), "temperature_column"); err != nil {
		return err
	}
	if t.timeColumn, err = t.selectOnly(t.findTimeColumns(firstRow, options), "time_column"); err != nil {
		return err
	}
	t.clockColumn = -1
	if !strings.Contains(firstRow[t.timeColumn], ":") {
		t.clockColumn = slices.IndexFunc(firstRow, func(cell string) bool { return cell != "" && isTimestamp("2000-01-01 "+cell) })
	}
	t.unitColumn = slices.IndexFunc(t.names, func(name string) bool {
		return slices.Contains([]string{"unit", "units", "uom"}, strings.ToLower(name))
	})
	t.readAnnotations(preamble, options)
	return nil
}

// readAnnotations takes the unit and the time zone from the header rows, and the unit also from a
// metadata row such as "Unit;Fahrenheit".
func (t *table) readAnnotations(preamble []row, options Options) {
	for _, header := range preamble {
		label := strings.Join(header.cells, " ")
		if header.line >= t.headerLine {
			label = getCell(header.cells, t.temperatureColumn)
			timeLabel := getCell(header.cells, t.timeColumn) + " " + getCell(header.cells, t.clockColumn)
			if start := max(strings.Index(timeLabel, "GMT"), strings.Index(timeLabel, "UTC")); start >= 0 {
				t.zoneOffsetMs, _ = readZone(&scanner{text: timeLabel[start:]})
			}
		} else if !unitRowPattern.MatchString(label) {
			continue
		}
		if unit := findUnit(label); unit != "" {
			t.unit = unit
		}
	}
	if options.Unit != "" {
		t.unit = options.Unit
	}
}

func (t *table) selectOnly(columns []int, parameter string) (int, error) {
	switch len(columns) {
	case 0:
		return 0, work.Rejectf(work.CodeInvalidInput, "line %d: no column matches %s", t.headerLine, parameter)
	case 1:
		return columns[0], nil
	default:
		return 0, work.Rejectf(work.CodeAmbiguousInput, "line %d: columns %s and %s both match; set %s to a column's name or number",
			t.headerLine, work.QuoteExcerpt(getCell(t.names, columns[0])), work.QuoteExcerpt(getCell(t.names, columns[1])), parameter)
	}
}

// findTimeColumns returns the columns that hold a timestamp in firstRow. A 10-digit serial number
// also parses as Unix time, so columns with a time-like name take precedence.
func (t *table) findTimeColumns(firstRow []string, options Options) []int {
	if options.TimeColumn != "" {
		return findNamedColumns(t.names[:min(len(t.names), len(firstRow))], options.TimeColumn)
	}
	var all, named []int
	for index, cell := range firstRow {
		if isTimestamp(cell) {
			all = append(all, index)
			if hasWordPrefix(getCell(t.names, index), "time", "date", "datum", "zeit") {
				named = append(named, index)
			}
		}
	}
	if len(named) > 0 {
		return named
	}
	return all
}
