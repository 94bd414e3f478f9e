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
	if p.lastLine-current.Line < p.FooterLineCount && current.Line > p.firstRow.Line {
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
		return p.checkConversion(row)
	} else if !isNumber || reading.Temperature > maxTemperature {
		return cell.Rejectf("is not a temperature from -200 to 200 degrees Celsius; list it in missing_values if it stands for no reading, or set unit")
	} else if p.faultReport != nil && (reading.Temperature < p.Minimum || reading.Temperature > p.Maximum) {
		return p.faultReport
	}
	p.log.Readings, p.faultReport = append(p.log.Readings, reading), nil
	p.addTime(parsed, timeCell)
	p.lowest, p.highest = min(p.lowest, reading.Temperature), max(p.highest, reading.Temperature)
	p.readExtraCells(row, false)
	if err := p.checkWidth(row); err != nil || len(row.Cells) <= len(p.firstRow.Cells) {
		return err
	}
	return p.checkAddedCell(row)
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
	if p.firstSplitRow.Line == 0 || p.hasUnsplitRow || (p.isWaived(waiverWholeTable) && !p.hasIrregularWidth) {
		return nil
	}
	return rejectSplitRow(p.firstSplitRow)
}

func rejectSplitRow(row location) error {
	return row.Rejectf("may have an unquoted decimal comma; quote such values, or set decimal_separator=point if the comma separates two columns")
}
