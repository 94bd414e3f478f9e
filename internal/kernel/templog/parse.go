// Package templog parses the CSV exports of temperature loggers. Where a file has two plausible
// meanings, it returns a rejection that names the line and the option that resolves it.
package templog

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"strings"
	"sync"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/kaldmark-port/tallyport/internal/kernel/work"
)

const timestampHint = "expected a form such as 2026-01-31 14:05:00, or Unix time"

// Work units of parsing.
const (
	unitsPerFile = 600_000
	unitsPerLine = 230
	unitsPerCell = 25
	unitsPerKiB  = 2700
	// A timestamp with a time of day costs more than Unix time.
	unitsPerColon = 80
)

// Options resolve what a file leaves open. The zero value infers all that is unambiguous.
type Options struct {
	// Unit is "c", "f" or "k". Empty selects the header's unit, or else Celsius.
	Unit string
	// DateOrder is "dmy", "mdy", "ymd" or empty.
	DateOrder string
	// SpliceClockSteps accepts a clock that steps back, by shifting the later readings.
	SpliceClockSteps bool
	// TimeColumn and TemperatureColumn select a column by name or by number from 1.
	TimeColumn, TemperatureColumn string
}

// Reading is one measurement.
type Reading struct {
	UnixMs      int64
	Temperature Temperature
	line        int32
}

// Log is a parsed file.
type Log struct {
	// Readings is not empty, and strictly ascending in time.
	Readings []Reading
	// MissingCount is the number of rows with a timestamp and no temperature.
	MissingCount   int
	ClockStepCount int
}

// CountParseUnits returns the work that Parse needs for input.
func CountParseUnits(input []byte) int64 {
	countByte := func(value byte) int64 { return int64(bytes.Count(input, []byte{value})) }
	units := unitsPerFile + int64(len(input))*unitsPerKiB/1024 + max(countByte('\n'), countByte('\r'))*unitsPerLine
	for _, delimiter := range []byte(delimiters) {
		units += countByte(delimiter) * unitsPerCell
	}
	return units + countByte(':')*unitsPerColon
}

// textBuffers holds decoded text between runs. A Log keeps no reference to it.
var textBuffers = sync.Pool{New: func() any { return new([]byte) }}

// Parse reads a log in UTF-8, or in UTF-16 with a byte-order mark. Errors are rejections or the
// error of ctx.
func Parse(ctx context.Context, input []byte, options Options) (Log, error) {
	buffer := textBuffers.Get().(*[]byte)
	defer textBuffers.Put(buffer)
	text, _, err := transform.Append(unicode.BOMOverride(unicode.UTF8.NewDecoder()), (*buffer)[:0], input)
	*buffer = text
	if err != nil {
		return Log{}, work.Rejectf(work.CodeInvalidInput, "input is not UTF-8 or UTF-16 text")
	}
	replaceBareCRs(text)
	found, err := findTable(text, options)
	if err != nil {
		return Log{}, err
	}
	parser := rowParser{table: found, dateOrder: options.DateOrder}
	const minRowBytes = len("1772323200,4\n")
	maxRowCount := min(bytes.Count(found.body, []byte("\n")), len(found.body)/minRowBytes) + 1
	parser.readings = make([]Reading, 0, maxRowCount)
	parser.dates.monthFirstMs = make([]int64, 0, maxRowCount)
	if err := parser.parseRows(ctx); err != nil {
		return Log{}, err
	}
	if len(parser.readings) == 0 {
		return Log{}, work.Rejectf(work.CodeInvalidInput, "line %d: no row from here on has a temperature", found.firstLine)
	}
	if err := parser.dates.resolveOrder(parser.readings); err != nil {
		return Log{}, err
	}
	readings, clockStepCount, err := orderReadings(parser.readings, options.SpliceClockSteps)
	return Log{Readings: readings, MissingCount: parser.missingCount, ClockStepCount: clockStepCount}, err
}

// rowParser collects the readings of a table in file order.
type rowParser struct {
	table
	dateOrder string

	readings     []Reading
	dates        dateResolver
	missingCount int
	// hasZone tells whether the first reading's timestamp had a zone.
	hasZone bool
	// footerError is the rejection of a row without a timestamp, which applies only if a data row
	// follows. Otherwise the row is a footer, such as "Average;4,2".
	footerError error
}

func (p *rowParser) parseRows(ctx context.Context) error {
	reader := newRecordReader(p.body, p.delimiter, p.firstLine)
	for {
		if err := work.Yield(ctx); err != nil {
			return err
		}
		cells, err := reader.readRecord()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return err
		}
		if slices.Equal(cells, p.names) { // Paginated exports repeat the header.
			continue
		}
		if err := p.parseRow(cells, reader.line); err != nil {
			return err
		}
	}
}

func (p *rowParser) parseRow(cells []string, line int) error {
	timeText := getCell(cells, p.timeColumn)
	if clock := getCell(cells, p.clockColumn); clock != "" {
		timeText += " " + clock
	}
	parsed, isValid := parseTimestamp(timeText, p.dateOrder)
	if !isValid {
		return p.handleInvalidTimestamp(cells, timeText, line)
	}
	if p.footerError != nil {
		return p.footerError
	}
	if parsed.needsDateOrder {
		return work.Rejectf(work.CodeAmbiguousInput, "line %d: date %s has a two-digit year; set date_order to dmy, mdy or ymd",
			line, work.QuoteExcerpt(timeText))
	}
	temperature, isPresent, err := p.parseTemperatureCell(cells, line)
	if err != nil {
		return err
	}
	if !isPresent {
		p.missingCount++
		return nil
	}
	if len(p.readings) > 0 && parsed.hasZone != p.hasZone {
		return work.Rejectf(work.CodeInvalidInput, "line %d: timestamp %s mixes times with and without a time zone",
			line, work.QuoteExcerpt(timeText))
	}
	p.hasZone = parsed.hasZone
	for index, unixMs := range parsed.unixMs {
		if !parsed.hasZone && unixMs != invalidTime {
			parsed.unixMs[index] -= p.zoneOffsetMs
		}
	}
	p.dates.addTimestamp(parsed, timeText, line)
	p.readings = append(p.readings, Reading{UnixMs: parsed.unixMs[dayFirst], Temperature: temperature, line: int32(line)})
	return nil
}

// handleInvalidTimestamp defers the rejection of a row that starts with a label, as footers do.
func (p *rowParser) handleInvalidTimestamp(cells []string, timeText string, line int) error {
	label := cmp.Or(timeText, cmp.Or(cells...))
	isLabeled := !isDigit(label[0]) && !isNumber(label)
	if isLabeled && p.footerError != nil {
		return nil
	}
	err := work.Rejectf(work.CodeInvalidInput, "line %d: %s is not a valid timestamp; %s", line, work.QuoteExcerpt(timeText), timestampHint)
	if !isLabeled {
		return err
	}
	p.footerError = err
	return nil
}

func (p *rowParser) parseTemperatureCell(cells []string, line int) (temperature Temperature, isPresent bool, err error) {
	if len(cells) <= p.temperatureColumn {
		return 0, false, work.Rejectf(work.CodeInvalidInput, "line %d: row ends before the temperature column", line)
	}
	if len(cells) > p.columnCount && cmp.Or(cells[p.columnCount:]...) != "" {
		return 0, false, work.Rejectf(work.CodeInvalidInput, "line %d: row %s has %d cells, expected %d; "+
			"quote values that contain the delimiter, such as decimal commas",
			line, work.QuoteExcerpt(strings.Join(cells, string(p.delimiter))), len(cells), p.columnCount)
	}
	text := cells[p.temperatureColumn]
	unit := cmp.Or(parseUnit(getCell(cells, p.unitColumn)), p.unit, "c")
	temperature, isPresent = ParseTemperature(text, unit)
	if !isPresent && !isMissingValue(text) {
		return 0, false, work.Rejectf(work.CodeInvalidInput, "line %d: %s is not a temperature from -200 to 200 degrees Celsius",
			line, work.QuoteExcerpt(text))
	}
	return temperature, isPresent, nil
}
