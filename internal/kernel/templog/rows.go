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
	"github.com/kaldmark-port/tallyport/internal/kernel/work"
)

// rowState is what the parser knows about the rows so far.
type rowState struct {
	columns         []column
	lowest, highest Temperature
	// strayReading is the rejection for a line that is a footer only if no row follows it.
	strayReading error
	// faultReport is the rejection for a cell beside a missing reading, unless the next reading is within the limits.
	faultReport error
	// firstSplitRow is the first row that may be a decimal number which the delimiter split.
	firstSplitRow                    location
	hasUnsplitRow, hasIrregularWidth bool
}

func (p *parser) readRecords(ctx context.Context, text []byte) error {
	const bytesPerYield, minRowBytes = 32 << 10, len("1772323200,4\n")
	maxRowCount := min(bytes.Count(text, []byte("\n")), len(text)/minRowBytes) + 1
	p.log.Readings, p.times = make([]Reading, 0, maxRowCount), make([][timestamp.OrderCount]int64, 0, maxRowCount)
	p.lowest, p.highest = maxTemperature, -maxTemperature
	for reader, yieldOffset := csvrecord.NewReader(text, p.delimiter), 0; ; {
		current, err := reader.ReadRecord()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err == nil && reader.GetOffset() >= yieldOffset {
			yieldOffset, err = reader.GetOffset()+bytesPerYield, work.Yield(ctx)
		}
		if err == nil {
			err = p.readRecord(current)
		}
		if err != nil {
			return err
		}
	}
}

func (p *parser) readRecord(current record) error {
	if p.IgnoredLines.Contains(current.Line) {
		p.log.IgnoredLines = append(p.log.IgnoredLines, current.Line)
		return nil
	}
	timeCell := current.LocateCell(p.timeColumns[0])
	if p.hasClockColumn {
		timeCell.Text = trimMidnight(timeCell.Text)
	}
	for _, index := range p.timeColumns[1:] {
		timeCell.Text += " " + current.GetCell(index)
	}
	// Under row numbers, a label starts a note such as "Exported,2026-03-20 10:15".
	isNote := current.Line < p.firstRow.Line || (current.GetCell(p.temperatureColumn) == "" && isInteger(p.firstRow.Cells[0]) && !isInteger(current.Cells[0]))
	if parsed, isValid := p.timestamps.Parse(timeCell.Text); isValid && !isNote {
		return cmp.Or(p.strayReading, p.readRow(current, parsed, timeCell))
	}
	isRepeated := func(other record) bool { return slices.Equal(other.Cells, current.TrimCells()) }
	if isRepeated(p.header) || slices.ContainsFunc(p.unitRows, isRepeated) {
		return nil
	}
	return p.readNote(current)
}

func (p *parser) readRow(row record, parsed timestamp.Timestamp, timeCell location) error {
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
		return nil
	} else if !isNumber || reading.Temperature > maxTemperature {
		return cell.Rejectf("is not a temperature from -200 to 200 degrees Celsius; list it in missing_values if it stands for no reading, or set unit")
	} else if p.faultReport != nil && (reading.Temperature < p.Minimum || reading.Temperature > p.Maximum) {
		return p.faultReport
	}
	p.log.Readings, p.faultReport = append(p.log.Readings, reading), nil
	p.addTime(parsed, timeCell)
	p.lowest, p.highest = min(p.lowest, reading.Temperature), max(p.highest, reading.Temperature)
	p.readExtraCells(row, false)
	return p.checkWidth(row)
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
	return row.Rejectf("may have an unquoted decimal comma; quote such values, or set decimal_separator=point")
}
