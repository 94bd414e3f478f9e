package cli

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode"

	"github.com/kaldmark-port/tallyport/internal/seat/operator"
	"github.com/kaldmark-port/tallyport/internal/signature"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	maxCSVBytes = 256 << 20
	// maxTitleRows limits the rows above the header.
	maxTitleRows  = 100
	csvDelimiters = ",;\t|"
)

// Column titles in order of preference, in lowercase and without spaces or punctuation.
var (
	nameTitles = []string{"name", "devicename", "readername", "workername", "device", "reader", "worker"}
	keyTitles  = []string{"publickey", "key"}
)

// csvColumns is the layout that a header row gives. keyIndex is -1 without a key column.
type csvColumns struct {
	delimiter           rune
	headerLine          int
	nameIndex, keyIndex int
	// lines holds all lines of the file.
	lines []string
}

func newCSVReader(text string, delimiter rune) *csv.Reader {
	reader := csv.NewReader(strings.NewReader(text))
	reader.Comma, reader.FieldsPerRecord, reader.ReuseRecord = delimiter, -1, true
	reader.TrimLeadingSpace = delimiter != '\t'
	return reader
}

func findColumn(row, titles []string) int {
	for _, title := range titles {
		index := slices.IndexFunc(row, func(cell string) bool {
			isSeparator := func(character rune) bool { return !unicode.IsLetter(character) && !unicode.IsDigit(character) }
			return strings.EqualFold(title, strings.Join(strings.FieldsFunc(cell, isSeparator), ""))
		})
		if index >= 0 {
			return index
		}
	}
	return -1
}

// findHeader returns the first row that names the needed columns under some delimiter.
func findHeader(text string, needsKeys bool) (csvColumns, error) {
	lineNumber := 0
	for line := range strings.Lines(text) {
		if lineNumber++; lineNumber > maxTitleRows {
			break
		}
		var best csvColumns
		bestCellCount := 0
		for _, delimiter := range csvDelimiters {
			row, _ := newCSVReader(line, delimiter).Read() // A line that does not parse is a title.
			columns := csvColumns{delimiter, lineNumber, findColumn(row, nameTitles), findColumn(row, keyTitles), nil}
			if columns.nameIndex >= 0 && (columns.keyIndex >= 0 || !needsKeys) && len(row) > bestCellCount {
				best, bestCellCount = columns, len(row)
			}
		}
		if bestCellCount > 0 {
			return best, nil
		}
	}
	if needsKeys {
		return csvColumns{}, errors.New(`no header row has the columns "name" and "public_key"; add one`)
	}
	return csvColumns{}, errors.New(`no header row has a column "name"; add one`)
}

// parseEnrollmentCSV returns the rows below the header, with their keys if needsKeys is set. It skips
// empty rows, repeated headers and exact duplicates, and ignores other columns.
func parseEnrollmentCSV(text string, role record.Role, needsKeys bool) ([]operator.Entry, error) {
	return visitEnrollmentCSV(text, role, needsKeys, func(string, []string, []string) error { return nil })
}

// rowVisitor reads the further columns of an entry's row.
type rowVisitor func(name string, header, row []string) error

// visitEnrollmentCSV is parseEnrollmentCSV that also calls visit for each entry's row, and each duplicate.
func visitEnrollmentCSV(text string, role record.Role, needsKeys bool, visit rowVisitor) ([]operator.Entry, error) {
	text = strings.NewReplacer("\r\r\n", "\n", "\r\n", "\n", "\r", "\n").Replace(text)
	columns, err := findHeader(text, needsKeys)
	if err != nil {
		return nil, err
	}
	columns.lines = strings.Split(text, "\n")
	if err := columns.checkTitleRows(needsKeys); err != nil {
		return nil, err
	}
	// Empty lines replace the title rows, so that the reader's line numbers stay right.
	body := strings.Repeat("\n", columns.headerLine-1) + strings.SplitN(text, "\n", columns.headerLine)[columns.headerLine-1]
	reader := newCSVReader(body, columns.delimiter)
	header, err := reader.Read()
	if err != nil {
		return nil, err
	}
	return columns.readEntries(reader, slices.Clone(header), role, needsKeys, visit)
}

// checkTitleRows rejects a row above the header that could be an entry, as in a file that was sorted with its header.
func (c csvColumns) checkTitleRows(needsKeys bool) error {
	for index, line := range c.lines[:c.headerLine-1] {
		reader := newCSVReader(line, c.delimiter)
		reader.LazyQuotes = true
		row, _ := reader.Read() // It fails only on an empty line.
		if entry, err := c.parseRow(row, needsKeys); err == nil {
			return fmt.Errorf("line %d: %s may be an entry or a title; move it below the header in line %d, or delete it", index+1, entry.Name, c.headerLine)
		}
	}
	return nil
}

// checkQuotedLines rejects a row whose quoted cell encloses the line of another entry. Such a line has a name
// and, if the file has keys, a key or a ditto mark.
func (c csvColumns) checkQuotedLines(row []string, firstLine int) error {
	own, _ := c.parseRow(row, false)
	breakCount := strings.Count(strings.Join(row, ""), "\n")
	if breakCount == 0 {
		return nil
	}
	for index, line := range c.lines[firstLine-1 : firstLine+breakCount] {
		cells := strings.Split(line, string(c.delimiter))
		hasDittoMark := slices.ContainsFunc(cells, func(cell string) bool { return strings.TrimSpace(cell) == `"` })
		if entry, err := c.parseRow(cells, c.keyIndex >= 0 && !hasDittoMark); err == nil && len(cells) > 1 && entry.Name != own.Name {
			return fmt.Errorf("line %d: %s may be an entry, but is inside a quoted cell; remove the quotation marks or the line break", firstLine+index, entry.Name)
		}
	}
	return nil
}

func (c csvColumns) readEntries(reader *csv.Reader, header []string, role record.Role, needsKeys bool, visit rowVisitor) ([]operator.Entry, error) {
	var entries []operator.Entry
	keys, names := map[string]record.PublicKey{}, map[record.PublicKey]string{}
	for {
		row, err := reader.Read()
		switch {
		case errors.Is(err, io.EOF) && len(entries) == 0:
			return nil, fmt.Errorf("no rows follow the header in line %d", c.headerLine)
		case errors.Is(err, io.EOF):
			return entries, nil
		case err != nil:
			return nil, err
		case strings.TrimSpace(strings.Join(row, "")) == "" || slices.Equal(row, header):
			continue
		}
		line, _ := reader.FieldPos(0)
		if err := c.checkQuotedLines(row, line); err != nil {
			return nil, err
		}
		entry, err := c.parseRow(row, needsKeys)
		earlierKey, repeated := keys[entry.Name]
		if err == nil && repeated && earlierKey != entry.Key {
			err = fmt.Errorf("name %s appears earlier with another key", entry.Name)
		} else if earlierName := names[entry.Key]; err == nil && needsKeys && role == record.RoleWorker && !repeated && earlierName != "" {
			err = fmt.Errorf("worker %s has the key of worker %s", entry.Name, earlierName)
		} else if err == nil {
			err = visit(entry.Name, header, row)
		}
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", line, err)
		}
		if !repeated {
			entries, keys[entry.Name], names[entry.Key] = append(entries, entry), entry.Key, entry.Name
		}
	}
}

func (c csvColumns) parseRow(row []string, needsKeys bool) (entry operator.Entry, err error) {
	getCell := func(index int) string {
		if index < 0 || index >= len(row) {
			return ""
		}
		return strings.TrimSpace(row[index])
	}
	entry.Name = getCell(c.nameIndex)
	if err = record.ValidateName(entry.Name); err == nil && needsKeys {
		entry.Key, err = parsePublicKey(getCell(c.keyIndex))
	}
	return entry, err
}

func parsePublicKey(text string) (key record.PublicKey, err error) {
	if key.UnmarshalText([]byte(strings.ToLower(text))) != nil {
		return key, fmt.Errorf("public key must be 64 hexadecimal digits, got %.140q", text)
	}
	if err := signature.ValidateKey(key); err != nil {
		return key, fmt.Errorf("public key %s: %w", key, err)
	}
	return key, nil
}
