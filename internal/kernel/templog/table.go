package templog

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/kaldmark-port/tallyport/internal/kernel/csvrecord"
	"github.com/kaldmark-port/tallyport/internal/kernel/work"
)

const (
	// Delimiters are those that a file may have.
	Delimiters = ",;\t|"
	// The first row starts within these bounds.
	maxPreambleLines, maxPreambleBytes = 200, 64 << 10
	maxNameBytes, maxUnitRowCount      = 200, 3
)

// table is the layout of a file. The header has no cells in a file without one.
type table struct {
	delimiter        rune
	header, firstRow record
	unitRows         []record
	// width counts the cells of a regular row. The header and unitRows lack its empty cells at the end.
	width int
	// hasNamedHeader is set if the header was found by its words, and not only by its position.
	hasNamedHeader bool
}

// findTable sets p.table. Among the delimiters, it prefers one that gives a named header, and then the most columns.
func (p *parser) findTable(ctx context.Context, text []byte) (firstError error) {
	for _, delimiter := range p.listDelimiters(ctx, text) {
		if !p.hasNamedHeader {
			found, err := p.matchTable(ctx, text, delimiter)
			if firstError = cmp.Or(firstError, err); found.hasNamedHeader || len(found.firstRow.Cells) > len(p.firstRow.Cells) {
				p.table = found
			}
		}
	}
	if p.firstRow.Line == 0 {
		return cmp.Or(firstError, work.Rejectf(work.CodeInvalidInput, "line 1: no row in the first %d lines has a timestamp and a number; "+
			"expected CSV with times such as 2026-01-31 14:05:00, or Unix time", maxPreambleLines))
	}
	p.width = cmp.Or(len(p.header.Cells), len(p.firstRow.Cells))
	p.header.Cells = p.header.TrimCells()
	for index, row := range p.unitRows {
		p.unitRows[index].Cells = row.TrimCells()
	}
	return p.selectColumns()
}

// listDelimiters returns those that make a timestamp a cell, so that no rows are lexed as names. If none does, it returns all that occur.
func (p *parser) listDelimiters(ctx context.Context, text []byte) []rune {
	present := slices.DeleteFunc([]rune(Delimiters), func(delimiter rune) bool {
		return !bytes.ContainsRune(text[:min(len(text), maxPreambleBytes)], delimiter)
	})
	matching := slices.DeleteFunc(slices.Clone(present), func(delimiter rune) bool {
		for reader := csvrecord.NewReader(ctx, text, delimiter); reader.GetOffset() < maxPreambleBytes; {
			if current, err := reader.ReadRecord(); err != nil || current.Line > maxPreambleLines {
				break
			} else if len(current.Cells) > 1 && slices.ContainsFunc(current.Cells, p.timestamps.IsTimestamp) {
				return false
			}
		}
		return true
	})
	if len(matching) == 0 {
		return present
	}
	return matching
}

// matchTable applies the production: note* header unitRow* row. Without a header that names a time and a temperature,
// the table starts at the first two adjacent rows, below the last record of names.
func (p *parser) matchTable(ctx context.Context, text []byte, delimiter rune) (found table, err error) {
	named, positional, isSettled := table{}, table{delimiter: delimiter}, false
	var belowHeader record
	for reader := csvrecord.NewReader(ctx, text, delimiter); reader.GetOffset() < maxPreambleBytes; {
		current, err := reader.ReadRecord()
		if errors.Is(err, io.EOF) || current.Line > maxPreambleLines {
			break
		} else if err = cmp.Or(err, p.checkEnclosedRows(reader.MultilineCells, delimiter)); err != nil {
			return found, err
		} else if p.line = current.Line; p.budget.Spend(unitsPerName*int64(len(current.Cells)+len(belowHeader.Cells))) != nil {
			return found, p.budget.Err()
		}
		if current.Cells = slices.Clone(current.Cells); named.header.Line >= belowHeader.Line || p.isUnitRow(belowHeader) {
			belowHeader = current
		}
		switch hasTime := slices.ContainsFunc(current.Cells, p.timestamps.IsTimestamp); {
		case len(current.Cells) < 2 || (hasTime && p.IgnoredLines.Contains(current.Line)):
		case hasTime:
			named.firstRow, positional.firstRow = current, current
			if named.hasNamedHeader && len(p.listColumns(named, func(index int, name string) bool {
				return p.timestamps.IsTimestamp(current.GetCell(index)) && p.isTimeName(index, name)
			})) > 0 {
				return named, nil
			}
			isSettled = isSettled || (found.header.Line == positional.header.Line && len(found.firstRow.Cells) == len(current.Cells))
			if !isSettled && slices.ContainsFunc(current.Cells, isQuantity) {
				found = positional
			}
		case positional.header.Line > 0 && len(positional.unitRows) < maxUnitRowCount && p.isUnitRow(current):
			if positional.unitRows = append(positional.unitRows, current); named.header.Line == positional.header.Line {
				named.unitRows = positional.unitRows
			}
		case p.isHeader(table{header: current}):
			named = table{delimiter: delimiter, header: current, hasNamedHeader: true}
			fallthrough
		case len(current.TrimCells()) >= 2 && (!slices.ContainsFunc(current.Cells, isQuantity) || (p.NamesWholeTable() && len(current.Cells) > max(3, len(positional.header.Cells)))):
			positional = table{delimiter: delimiter, header: current}
		}
	}
	if found.firstRow.Line > 0 || named.header.Line == 0 {
		return found, nil
	} else if belowHeader.Line <= named.header.Line {
		return found, work.Rejectf(work.CodeInvalidInput, "line %d: no readings follow the header", named.header.Line)
	}
	return found, belowHeader.Locate().Rejectf("has no timestamp such as 2026-01-31 14:05:00+01:00, or Unix time")
}

// isUnitRow reports whether current gives units or formats, as ",°C,%RH" does. Unlike a note, it has no label.
func (p *parser) isUnitRow(current record) bool {
	tokens := p.lex(truncateName(current.Locate().Text))
	return p.lex(truncateName(current.Cells[0])).hasOnly(0) && !tokens.hasAny(kindDecimal|kindsMeasurement|kindTemperature) && !slices.ContainsFunc(current.Cells, isQuantity) && (tokens.hasOnly(0) || tokens.hasAny(kindUnit))
}

func (p *parser) isHeader(candidate table) bool {
	times := p.listColumns(candidate, p.isTimeName)
	return len(times) > 0 && len(p.listColumns(candidate, func(index int, name string) bool {
		isNamed := isSelected(p.TemperatureColumn, index, name) && (!isInteger(p.TemperatureColumn) || !isInteger(p.TimeColumn)) // Two numbers fit any record.
		return (len(times) > 1 || index != times[0]) && (isNamed || p.rankTemperatureName(name) > 0)
	})) > 0
}

func (p *parser) isTimeName(index int, name string) bool {
	return isSelected(p.TimeColumn, index, name) || p.lex(name).hasAny(kindTime)
}

func isSelected(parameter string, index int, name string) bool {
	return parameter != "" && (parameter == strconv.Itoa(index+1) || lowerASCII(symbolFolder.Replace(parameter)) == lowerASCII(symbolFolder.Replace(name)))
}

// listColumns returns the indexes of the columns of t for which isMatch holds, except those of ignore_columns.
func (p *parser) listColumns(t table, isMatch func(index int, name string) bool) (indexes []int) {
	for index := range max(len(t.header.Cells), len(t.firstRow.Cells)) {
		if p.budget.Spend(unitsPerName) == nil && !p.IgnoredColumns.Contains(index+1) && isMatch(index, truncateName(t.header.GetCell(index))) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// truncateName marks the cut with the sign of a lost character, since the rest may give a unit.
func truncateName(name string) string {
	if len(name) > maxNameBytes {
		return name[:maxNameBytes] + "?"
	}
	return name
}

// getFullName returns the name of a column, followed by its cells in the rows of units.
func (t *table) getFullName(index int) string {
	name := truncateName(t.header.GetCell(index))
	for _, row := range t.unitRows {
		if cell := row.GetCell(index); cell != "" {
			name += " (" + strings.Trim(truncateName(cell), "()[]") + ")"
		}
	}
	return name
}
