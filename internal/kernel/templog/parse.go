// Package templog parses the CSV exports of temperature loggers by a closed grammar. A file is a table between notes.
// Each column and each note matches a production or is settled by a parameter. Anything else is a rejection that names
// the line and that parameter, so a word that the grammar lacks costs a rejection and not a wrong reading.
package templog

import (
	"cmp"
	"context"
	"fmt"
	"sync"

	"github.com/kaldmark-port/tallyport/internal/kernel/csvrecord"
	"github.com/kaldmark-port/tallyport/internal/kernel/ranges"
	"github.com/kaldmark-port/tallyport/internal/kernel/work"
)

// Options are the signed parameters of a job. An empty field leaves its subject to the grammar.
type Options struct {
	// Unit is "c", "f" or "k". TimeZone is a name from timestamp.ParseZone. DateOrder is "dmy", "mdy" or "ymd".
	Unit, TimeZone, DateOrder string
	// HasDecimalPoint declares that no unquoted comma is a decimal comma.
	HasDecimalPoint bool
	// TimeColumn and TemperatureColumn select a column by name or by number from 1.
	TimeColumn, TemperatureColumn string
	MissingValues                 MissingValues
	IgnoredColumns, IgnoredLines  ranges.Set
	// FooterLineCount is the number of lines at the end of a file in which everything but rows is ignored.
	FooterLineCount int
	// Minimum and Maximum are the allowed range.
	Minimum, Maximum Temperature
}

// Reading is one measurement.
type Reading struct {
	UnixMs      int64
	Temperature Temperature
	Line        int32
}

// Log is a parsed file. Columns and lines are numbered from 1.
type Log struct {
	// Readings is not empty, and in the order of the file. MissingCount counts the rows with a timestamp and no temperature.
	Readings     []Reading
	MissingCount int
	// TemperatureName is empty for a file without a header. Unit and TimeZone are those of the readings, or "mixed".
	TemperatureName, Unit, TimeZone string
	// Assumed lists "unit" and "time_zone" if readings got the default, because nothing gave another.
	Assumed           []string
	TemperatureColumn int
	// IgnoredColumns and IgnoredLines have content that did not enter the log.
	TimeColumns, IgnoredColumns, IgnoredLines []int
}

// waiver is the least declaration that settles a part of a file which matches no production.
type waiver int

const (
	waiverNotNeeded waiver = iota
	// waiverTemperatureColumn is temperature_column, which declares that column's readings valid.
	waiverTemperatureColumn
	waiverWholeTable
	// waiverByNumber is the part's own number in ignore_columns or ignore_lines.
	waiverByNumber
)

// NamesWholeTable reports whether both columns, the unit and the zone are set.
func (o *Options) NamesWholeTable() bool {
	return o.TemperatureColumn != "" && o.TimeColumn != "" && o.Unit != "" && o.TimeZone != ""
}

func (o *Options) isWaived(required waiver) bool {
	return required == waiverNotNeeded || (required == waiverTemperatureColumn && o.TemperatureColumn != "") || (required == waiverWholeTable && o.NamesWholeTable())
}

func (p *parser) formatAlternative(required waiver) string {
	if required != waiverTemperatureColumn {
		return ""
	}
	return fmt.Sprintf(", or set temperature_column=%d to declare all its readings valid", p.temperatureColumn+1)
}

// formatIgnoredLine returns the parameter that ignores line, and for a footer also its form for any number of rows.
func (p *parser) formatIgnoredLine(line int, mayBeFooter bool) string {
	const maxFooterLineCount = 30
	if count := p.lastLine - line + 1; mayBeFooter && count <= maxFooterLineCount {
		return fmt.Sprintf("ignore_lines=%d (or -%d, counted from the end)", line, count)
	}
	return fmt.Sprint("ignore_lines=", line)
}

// Work units of text, besides those of the lexer.
const (
	unitsPerToken, unitsPerTokenPair, unitsPerName, unitsPerColumn = 40, 10, 40, 1000
	unitsPerNoteLine, unitsPerDistinctNote, unitsPerNoteByte       = 200, 5000, 600
)

type location = work.Location
type record = csvrecord.Record

// parser holds the state of one call of Parse.
type parser struct {
	Options
	table
	selection
	rowState
	timeState
	noteState
	// budget counts the work on text, which the charge for the file's bytes and rows does not cover. line is the one in progress.
	budget                *work.Budget
	line                  int
	log                   Log
	unit, zone, dateOrder setting
}

// textBuffers holds decoded text between runs. A Log keeps no reference to it.
var textBuffers = sync.Pool{New: func() any { return new([]byte) }}

// Parse reads a log in UTF-8, or in UTF-16 with a byte-order mark. Other bytes, as in Windows-1252, count as
// unknown letters. Errors are rejections or the error of ctx, which must be that of budget.
func Parse(ctx context.Context, budget *work.Budget, input []byte, options Options) (Log, error) {
	buffer := textBuffers.Get().(*[]byte)
	defer textBuffers.Put(buffer)
	text, err := csvrecord.DecodeText(ctx, *buffer, input)
	if *buffer = text; err != nil {
		return Log{}, err
	}
	p := parser{
		Options: options, budget: budget, noteState: noteState{verdicts: map[string]verdict{}, phrases: map[string]phrase{}, labelCounts: map[string]int{}},
		unit:      setting{name: "unit", parameter: options.Unit, defaultValue: "c"},
		zone:      setting{name: "time_zone", parameter: options.TimeZone, defaultValue: "UTC"},
		dateOrder: setting{name: "date_order", parameter: options.DateOrder},
	}
	// After an error of the budget, text has no tokens, and any other result is void.
	switch err = p.readLog(ctx, text); {
	case ctx.Err() != nil:
		return Log{}, ctx.Err()
	case budget.Err() != nil, p.timestamps.IsFull():
		return Log{}, work.Rejectf(work.CodeInputTooLarge, "line %d: the notes, names and remarks up to here exceed the limit of text; "+
			"set ignore_lines or ignore_columns to those that do not affect the readings", max(p.line, 1))
	default:
		return p.log, err
	}
}

func (p *parser) readLog(ctx context.Context, text []byte) error {
	if err := p.findTable(ctx, text); err != nil {
		return err
	} else if err := p.readRecords(ctx, text); err != nil {
		return err
	} else if len(p.log.Readings) == 0 {
		return work.Rejectf(work.CodeInvalidInput, "line %d: no row from here on has a temperature", p.firstRow.Line)
	}
	for _, index := range p.timeColumns {
		p.log.TimeColumns = append(p.log.TimeColumns, index+1)
	}
	p.log.TemperatureColumn, p.log.TemperatureName = p.temperatureColumn+1, p.header.GetCell(p.temperatureColumn)
	// A constant column can state the unit or the zone.
	err := cmp.Or(p.checkDecimalCommas(), p.checkColumns(), p.checkRanges(), p.unit.check(), p.zone.check(), p.dateOrder.check(), p.resolveTimes(), p.checkQuotedValues(), p.checkDifferences())
	for _, applied := range []*setting{&p.unit, &p.zone} {
		if applied.isAssumed() {
			p.log.Assumed = append(p.log.Assumed, applied.name)
		}
	}
	p.log.Unit, p.log.TimeZone = p.unit.used, p.zone.used
	return err
}
