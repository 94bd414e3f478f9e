// Package templog parses the CSV exports of temperature loggers. Where a file has two plausible
// meanings, it returns a rejection that names the line and the option that resolves it.
package templog

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"math/bits"
	"slices"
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
	// Each cell of an extra column is checked.
	unitsPerExtraCell    = 40
	unitsPerQuote        = 6
	unitsPerNonASCIIByte = 15
)

// Options resolve what a file leaves open. The zero value infers all that is unambiguous.
type Options struct {
	// Unit is "c", "f" or "k". Empty selects the file's unit, or else Celsius.
	Unit string
	// TimeZone is a result of ParseZone. Empty selects the file's zone, or else UTC.
	TimeZone string
	// DateOrder is "dmy", "mdy", "ymd" or empty.
	DateOrder string
	// HasDecimalPoint declares that no unquoted comma is a decimal comma.
	HasDecimalPoint bool
	// SpliceClockSteps accepts a clock that steps back, by shifting the later readings.
	SpliceClockSteps bool
	// TimeColumn and TemperatureColumn select a column by name or by number from 1.
	TimeColumn, TemperatureColumn string
	// Minimum and Maximum are the allowed range. A reading near it is never taken for a fault code.
	Minimum, Maximum Temperature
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
	// TemperatureColumn is a number from 1. TemperatureName is empty for a file without a header.
	TemperatureColumn int
	TemperatureName   string
	// Unit and TimeZone are those of the file's readings, or "mixed".
	Unit, TimeZone string
	// Assumed lists "unit" and "time_zone" if readings got the default, because nothing gave another.
	Assumed []string
}

// CountParseUnits returns the work that Parse needs for input.
func CountParseUnits(input []byte) int64 {
	countByte := func(value byte) int64 { return int64(bytes.Count(input, []byte{value})) }
	lineCount, cellCount := max(countByte('\n'), countByte('\r')), int64(0)
	for _, delimiter := range []byte(delimiters) {
		cellCount += countByte(delimiter)
	}
	return work.CombineUnits(
		unitsPerFile+int64(len(input))*unitsPerKiB/1024+lineCount*unitsPerLine+cellCount*unitsPerCell+countByte(':')*unitsPerColon,
		max(0, cellCount-lineCount)*unitsPerExtraCell+countByte('"')*unitsPerQuote+countNonASCIIBytes(input)*unitsPerNonASCIIByte)
}

func countNonASCIIBytes(input []byte) (count int64) {
	for ; len(input) >= 8; input = input[8:] {
		count += int64(bits.OnesCount64(binary.LittleEndian.Uint64(input) & 0x8080808080808080))
	}
	return count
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
	parser := rowParser{
		table: found, options: options, extraColumns: found.listExtraColumns(),
		textClasses: map[string]textClass{}, cellMatches: map[cellMatchKey]bool{},
	}
	const minRowBytes = len("1772323200,4\n")
	maxRowCount := min(bytes.Count(found.body, []byte("\n")), len(found.body)/minRowBytes) + 1
	parser.readings = make([]Reading, 0, maxRowCount)
	parser.dates.unixMs = make([][interpretationCount]int64, 0, maxRowCount)
	if err := parser.parseRows(ctx); err != nil {
		return Log{}, err
	}
	return parser.buildLog(options)
}

func (p *rowParser) buildLog(options Options) (log Log, err error) {
	if len(p.readings) == 0 {
		return Log{}, work.Rejectf(work.CodeInvalidInput, "line %d: no row from here on has a temperature", p.firstLine)
	}
	if !p.hasCertainTime {
		return Log{}, work.Rejectf(work.CodeAmbiguousInput, "line %d: %s can be Unix time or a date without separators", p.dates.first.line, work.QuoteExcerpt(p.dates.first.text))
	}
	log = Log{
		MissingCount: p.missingCount, Unit: p.unit.used, TimeZone: p.zone.used,
		TemperatureColumn: p.temperatureColumn + 1, TemperatureName: getCell(p.names, p.temperatureColumn),
	}
	for _, applied := range []*usage{&p.unit, &p.zone} {
		// Later rows may have added statements.
		if err := applied.checkAgreement(applied.cellValues); err != nil {
			return Log{}, err
		}
		if _, isAssumed, err := applied.resolveValue(); applied.fallback != "" && err != nil {
			return Log{}, err
		} else if applied.fallback != "" && isAssumed {
			log.Assumed = append(log.Assumed, applied.parameter)
		}
	}
	if err := p.dates.resolveOrder(p.readings); err != nil {
		return Log{}, err
	}
	if err := cmp.Or(p.checkUnixTime(), p.checkInterleaving(), p.checkStates(), p.checkFractions(), p.checkQuotedReadings(), options.checkFaultCodes(p.readings),
		p.checkDropouts(), p.checkDivisor(), p.unexplainedError); err != nil {
		return Log{}, err
	}
	log.Readings, log.ClockStepCount, err = options.orderReadings(p.readings, slices.Contains(log.Assumed, p.zone.parameter))
	return log, err
}
