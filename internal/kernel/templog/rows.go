package templog

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"strings"

	"github.com/kaldmark-port/tallyport/internal/kernel/csvrecord"
	"github.com/kaldmark-port/tallyport/internal/kernel/timestamp"
)

// rowState is what the parser knows about the rows so far.
type rowState struct {
	columns         []column
	lowest, highest Temperature
	// lastLine is the last line of the file that has content.
	lastLine int
	// strayReading is the rejection for a line that is a footer only if no row follows it.
	strayReading error
	// otherHeader is the rejection for a line that may name the columns of the rows below it.
	otherHeader error
	// faultReport is the rejection for a cell beside a missing reading, unless the next reading is within the limits.
	faultReport error
	// firstSplitRow is the first row that may be a decimal number which the delimiter split.
	firstSplitRow                                  location
	hasUnsplitRow, hasIrregularWidth, hasNoteAbove bool
	// widestSplitRow is the widest such row, with maxSplitCellCount cells. minCellCount is that of the narrowest row with a reading.
	widestSplitRow                  location
	maxSplitCellCount, minCellCount int
}

func (p *parser) readRecords(ctx context.Context, text []byte) error {
	const minRowBytes = len("1772323200,4\n")
	p.lastLine = bytes.Count(bytes.TrimRight(text, " \r\n"+Delimiters), []byte("\n")) + 1
	maxRowCount := min(p.lastLine, len(text)/minRowBytes) + 1
	p.log.Readings, p.times = make([]Reading, 0, maxRowCount), make([][timestamp.OrderCount]int64, 0, maxRowCount)
	p.lowest, p.highest = maxTemperature, -maxTemperature
	for reader := csvrecord.NewReader(ctx, text, p.delimiter); p.budget.Err() == nil; {
		current, err := reader.ReadRecord()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err == nil {
			p.line, err = current.Line, p.checkEnclosedRows(reader.MultilineCells, p.delimiter)
		}
		if err == nil {
			err = p.readRecord(current)
		}
		if err != nil {
			return err
		}
	}
	return p.budget.Err()
}

// checkEnclosedRows rejects a cell that has a line with a delimiter and a time or a number, as the rows between two ditto marks do.
func (p *parser) checkEnclosedRows(cells []location, delimiter rune) error {
	for _, cell := range cells {
		for index, line := range strings.Split(cell.Text, "\n") {
			fields := strings.Split(line, string(delimiter))
			if p.budget.Spend(unitsPerNoteLine*int64(len(fields))) == nil && len(fields) > 1 && !p.IgnoredLines.Contains(cell.Line+index) &&
				slices.ContainsFunc(fields, mayBeRowCell) {
				return location{Line: cell.Line, Text: strings.TrimSpace(cell.Text)}.Rejectf(
					"is quoted across lines and may enclose rows; remove stray quotation marks, or set ignore_lines=%d if that line is no row", cell.Line+index)
			}
		}
	}
	return nil
}

// mayBeRowCell reports whether field starts with a number, or has the digits of a date in any notation.
func mayBeRowCell(field string) bool {
	const minDateDigits = 5
	field = strings.TrimSpace(strings.ReplaceAll(field, `"`, ""))
	word, _, _ := strings.Cut(field, " ")
	return countDigits(field) >= minDateDigits || (countDigits(word) > 0 && (isNumeric(word) || isQuantity(word)))
}

func (p *parser) readRecord(current record) error {
	if p.IgnoredLines.Contains(current.Line) {
		p.log.IgnoredLines = append(p.log.IgnoredLines, current.Line)
		return nil
	}
	// Under row numbers, a label starts a note such as "Exported,2026-03-20 10:15".
	isNote := current.Line < p.firstRow.Line || (current.GetCell(p.temperatureColumn) == "" && isInteger(p.firstRow.Cells[0]) && !isInteger(current.Cells[0]))
	if !isNote {
		var parsed timestamp.Timestamp
		if timeCell, isValid, err := p.parseTime(current, &parsed); err != nil {
			return err
		} else if isValid && p.hasNoteAbove {
			return cmp.Or(p.strayReading, p.otherHeader, p.zone.change, p.unit.change, p.readRow(current, &parsed, timeCell))
		} else if isValid {
			return p.readRow(current, &parsed, timeCell)
		}
	}
	if p.lastLine-current.Line < p.FooterLineCount && p.mayBeFooter(current) {
		p.log.IgnoredLines = append(p.log.IgnoredLines, current.Line)
		return nil
	} else if err := p.budget.Spend(unitsPerNoteLine + unitsPerName*int64(len(current.Cells))); err != nil {
		return err
	}
	// A file that was appended to another one keeps its byte-order mark.
	isRepeated := func(other record) bool {
		return slices.EqualFunc(other.Cells, current.TrimCells(), func(a, b string) bool {
			trimmed := strings.Trim(b, "\ufeff\"") // Comparing the lengths first bounds the work by the bytes of current.
			return a == b || (len(a) == len(trimmed) && lowerASCII(a) == lowerASCII(trimmed))
		})
	}
	if isRepeated(p.header) {
		p.otherHeader = nil
		return nil
	} else if slices.ContainsFunc(p.unitRows, isRepeated) {
		return nil
	}
	p.hasNoteAbove = true
	return p.readNote(current)
}

// mayBeFooter reports whether note is below the first row, and is no row with a temperature and an invalid or empty time.
func (p *parser) mayBeFooter(note record) bool {
	label := cmp.Or(note.GetCell(p.timeColumns[0]), note.Cells[0])
	return note.Line > p.firstRow.Line && (!isQuantity(note.GetCell(p.temperatureColumn)) || (label != "" && !mayBeRowCell(label)))
}

func (p *parser) readRow(row record, parsed *timestamp.Timestamp, timeCell location) error {
	cell := row.LocateCell(p.temperatureColumn)
	if p.temperatureColumn >= len(row.Cells) {
		return row.Locate().Rejectf("ends before the temperature column; set ignore_lines=%d if it is no reading", row.Line)
	}
	value, unit, isNumber := parseQuantity(cell.Text)
	isMissing := (isNumber && p.MissingValues.numbers[value]) || (!isNumber && (isPlaceholder(cell.Text) || p.MissingValues.texts[lowerASCII(cell.Text)]))
	if unitCell := row.LocateCell(p.unitColumn); unitCell.Text != "" && isNumber && !isMissing {
		if columnUnit := parseUnit(unitCell.Text); columnUnit != "" && cmp.Or(unit, columnUnit) == columnUnit {
			unit = columnUnit
		} else if !p.isWaived(waiverWholeTable) {
			return unitCell.Rejectf("is not the unit of a temperature; set ignore_columns=%d if it is about something else", p.unitColumn+1)
		}
	}
	reading := Reading{Line: int32(row.Line)}
	if !isMissing {
		reading.Temperature = convertToCelsius(value, p.unit.resolveValue(unit, cell))
	}
	if isMissing || (isNumber && reading.Temperature < -maxTemperature) {
		p.log.MissingCount++
		p.readExtraCells(row, true)
		return cmp.Or(p.checkConversion(row), p.checkShiftedReading(row), p.checkCellsBeyondHeader(row))
	} else if !isNumber || reading.Temperature > maxTemperature {
		return cell.Rejectf("is not a temperature from -200 to 200 degrees Celsius; list it in missing_values if it stands for no reading, or set unit")
	} else if p.faultReport != nil && (reading.Temperature < p.Minimum || reading.Temperature > p.Maximum) {
		return p.faultReport
	}
	p.log.Readings, p.faultReport = append(p.log.Readings, reading), nil
	p.addTime(parsed, timeCell)
	p.lowest, p.highest = min(p.lowest, reading.Temperature), max(p.highest, reading.Temperature)
	p.readExtraCells(row, false)
	if err := cmp.Or(p.checkWidth(row), p.checkSingleSplitRow(row)); err != nil || len(row.Cells) <= min(len(p.header.Cells), len(p.firstRow.Cells)) {
		return err
	}
	return cmp.Or(p.checkAddedCell(row), p.checkCellsBeyondHeader(row))
}

// checkShiftedReading rejects a row whose empty temperature cell is followed by a number in a column that is not for numbers.
func (p *parser) checkShiftedReading(row record) error {
	index := p.temperatureColumn + 1
	if row.Cells[index-1] != "" || !isQuantity(row.GetCell(index)) {
		return nil
	}
	// The first row shows that a column holds numbers, unless that row may be shifted too.
	mayStartShifted := p.firstRow.GetCell(index-1) == "" && (p.getFullName(index) == "" || p.columns[index].nameHead == kindRemark)
	if (isQuantity(p.firstRow.GetCell(index)) && !mayStartShifted) || p.columns[index].cellHead&kindDecimal != 0 ||
		p.columns[index].isConversion || p.isScored(index) || p.IgnoredColumns.Contains(index+1) {
		return nil
	}
	return row.LocateCell(index).Rejectf("may be the reading that column %d lacks; if it is none, set ignore_columns=%d", index, index+1)
}

// checkCellsBeyondHeader rejects a number or a timestamp that follows the last name of the header and differs from the first row's.
// Such a cell is outside the table, so only ignore_columns waives it.
func (p *parser) checkCellsBeyondHeader(row record) error {
	namedCount := cmp.Or(len(p.header.Cells), len(p.firstRow.Cells))
	for _, unitRow := range p.unitRows {
		namedCount = max(namedCount, len(unitRow.Cells))
	}
	for index := namedCount; index < len(row.Cells); index++ {
		if text := row.Cells[index]; text != "" && text != p.firstRow.GetCell(index) && !p.isScored(index) && !p.IgnoredColumns.Contains(index+1) &&
			(isQuantity(text) || p.timestamps.IsTimestamp(text)) {
			return row.LocateCell(index).Rejectf("in column %d has no name, and may belong to a reading outside the table; if it does not, set ignore_columns=%[1]d", index+1)
		}
	}
	return nil
}

// checkSingleSplitRow looks for a decimal comma among rows with decimal points. It widens its row, or puts
// the fraction into a column of remarks or with an unknown name that is empty in the first row.
func (p *parser) checkSingleSplitRow(row record) error {
	p.minCellCount = min(cmp.Or(p.minCellCount, len(row.Cells)), len(row.Cells))
	index := p.temperatureColumn + 1
	if p.delimiter != ',' || p.HasDecimalPoint || index >= len(row.Cells) {
		return nil
	}
	isInEmptyColumn := p.columns[index].nameHead&^kindRemark == 0 && p.firstRow.GetCell(index) == "" && !p.IgnoredColumns.Contains(index+1)
	if (len(row.Cells) <= p.width && !isInEmptyColumn) || !isInteger(row.Cells[index]) ||
		strings.Trim(row.Cells[index], "0") == "" || !isInteger(strings.TrimLeft(row.Cells[index-1], "+-\u2212")) {
		return nil
	} else if isInEmptyColumn {
		return rejectSplitRow(row.Locate())
	} else if len(row.Cells) > p.maxSplitCellCount {
		p.widestSplitRow, p.maxSplitCellCount = row.Locate(), len(row.Cells)
	}
	return nil
}

// checkConversion rejects a row that has its reading only in the column with another unit.
func (p *parser) checkConversion(row record) error {
	index := p.temperatureColumn + 1
	if index >= len(row.Cells) || !p.columns[index].isConversion || p.columns[index].isExempt || isQuantity(row.GetCell(p.temperatureColumn)) || !isQuantity(row.Cells[index]) {
		return nil
	}
	return row.LocateCell(index).Rejectf("may be the reading that column %d lacks; if it is none, set ignore_columns=%d", index, index+1)
}

// checkAddedCell rejects a row that ends with a number beyond both the header and the first row.
func (p *parser) checkAddedCell(row record) error {
	if cells := row.TrimCells(); len(cells) > max(len(p.header.Cells), len(p.firstRow.Cells)) && isQuantity(cells[len(cells)-1]) && !p.IgnoredColumns.Contains(len(cells)) {
		return row.Locate().Rejectf("has more cells than the first row, so its values may be shifted; if they are not, set ignore_columns=%d", len(cells))
	}
	return nil
}

// checkWidth looks for the two causes of shifted cells: an omitted cell, and an unquoted decimal comma.
func (p *parser) checkWidth(row record) error {
	const maxFractionDigits, fullCharge = 4, "100" // No logger writes .100 in every row.
	width, next := cmp.Or(len(p.header.Cells), len(p.firstRow.Cells)), row.GetCell(p.temperatureColumn+1)
	if omitted := len(row.Cells); omitted < min(len(p.columns), width) && p.columns[omitted].nameHead == kindQuantity && p.columns[omitted].first.Text != "" {
		return row.Locate().Rejectf("has %d cells instead of %d, so its values may be shifted; add the missing cell, or set ignore_lines=%d", omitted, width, row.Line)
	} else if p.delimiter != ',' || p.HasDecimalPoint || (p.hasUnsplitRow && len(row.Cells) <= width) {
		return nil
	}
	p.hasIrregularWidth = p.hasIrregularWidth || len(row.Cells) != p.width
	switch count := len(row.TrimCells()); {
	case !isInteger(strings.TrimLeft(row.Cells[p.temperatureColumn], "+-\u2212")) || (next != "" && !isInteger(next)):
		p.hasUnsplitRow = true
	case next != "" && count > width:
		return rejectSplitRow(row.Locate())
	case next != "" && count == width && p.columns[count-2].nameHead == kindQuantity && !isNumeric(row.Cells[count-1]):
		p.hasUnsplitRow = true // In a split row, this text would belong to the quantity.
	case p.firstSplitRow.Line == 0 && strings.Trim(next, "0") != "" && next != fullCharge && (len(next) <= maxFractionDigits || next != p.firstRow.GetCell(p.temperatureColumn+1)):
		p.firstSplitRow = row.Locate()
	}
	return nil
}

func (p *parser) checkDecimalCommas() error {
	if p.maxSplitCellCount > max(p.width, p.minCellCount) {
		return rejectSplitRow(p.widestSplitRow)
	} else if p.firstSplitRow.Line == 0 || p.hasUnsplitRow || (p.isWaived(waiverWholeTable) && !p.hasIrregularWidth) {
		return nil
	}
	return rejectSplitRow(p.firstSplitRow)
}

func rejectSplitRow(row location) error {
	return row.Rejectf("may have an unquoted decimal comma; quote such values, or set decimal_separator=point if the comma separates two columns")
}
