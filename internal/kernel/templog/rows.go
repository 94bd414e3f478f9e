package templog

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"strings"

	"github.com/kaldmark-port/tallyport/internal/kernel/work"
)

// rowParser collects the readings of a table in file order.
type rowParser struct {
	table
	options Options

	readings     []Reading
	dates        dateResolver
	missingCount int
	// runStart is the index from which all readings are equal.
	runStart int
	// excursionStart is the index from which all readings are beyond the limits.
	excursionStart int
	// hasFractions is whether any temperature is no whole number in its own unit.
	hasFractions bool
	// hasZone is whether the first reading has its own zone, and hasClock whether any so far has a time of day.
	hasZone, hasClock bool
	// hasCertainTime is whether a reading so far has a timestamp that cannot be a compact date.
	hasCertainTime bool
	// zoneOffsetMs is the offset of the previous reading.
	zoneOffsetMs int64

	// footerError is the rejection of a row without a timestamp, which applies only if a data row
	// follows. Otherwise the row is a footer, such as "Average;4,2".
	footerError error
	noteBytes   int
	// fault is a cell that reported one since the previous reading. It rejects the next if that is beyond
	// the limits, and has no status of its own in the column faultStatusIndex.
	fault            location
	faultStatusIndex int
	fractions        fractionEvidence

	extraColumns []extraColumn
	// previousCells is the last row that checkExtraCells saw, and checkedRowCount the number of such rows.
	previousCells   []string
	checkedRowCount int
	// startsPage is whether the header was repeated since that row.
	startsPage bool
	// textClasses caches readCellText, for cellTextBytes of text. textKey is its buffer.
	textClasses   map[string]textClass
	cellTextBytes int
	textKey       []byte
	// cellMatches caches matchCell.
	cellMatches map[cellMatchKey]bool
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
			p.startsPage = true
			continue
		}
		if err := p.parseRow(cells, reader.line); err != nil {
			return err
		}
	}
}

func (p *rowParser) parseRow(cells []string, line int) error {
	timeCell := location{line, joinCells(cells, p.timeColumns)}
	parsed, isValid := p.parseTimeCells(cells, timeCell.text)
	if !isValid {
		return p.parseNoteRow(cells, timeCell)
	}
	if err := cmp.Or(p.footerError, p.checkCellCount(cells, line)); err != nil {
		return err
	}
	temperature, isPresent, err := p.parseTemperatureCell(cells, line)
	if err != nil {
		return err
	}
	if !isPresent {
		p.missingCount++
		return p.checkEventCells(cells, line)
	}
	if p.fault.line > 0 && !p.options.isAllowed(temperature) && isMissingValue(getCell(cells, p.faultStatusIndex)) {
		return rejectValidity(p.fault)
	}
	p.fault = location{}
	p.hasCertainTime = p.hasCertainTime || !mayBeCompactDate(timeCell.text)
	p.hasClock = p.hasClock || p.dateHasClock || strings.Contains(timeCell.text, ":")
	if len(p.readings) == 0 {
		p.hasZone = parsed.hasZone
	}
	if len(cells)+len(p.extraColumns) > 2 && !slices.Equal(cells, p.previousCells) {
		if err := cmp.Or(p.checkDecimalComma(cells, line, temperature), p.checkExtraCells(cells, line, temperature)); err != nil {
			return err
		}
		p.previousCells = append(p.previousCells[:0], cells...)
	}
	if err := p.selectZone(parsed, timeCell); err != nil {
		return err
	}
	p.dates.addTimestamp(parsed, p.zoneOffsetMs, timeCell)
	if len(p.readings) > 0 && temperature != p.readings[p.runStart].Temperature {
		p.runStart = len(p.readings)
	}
	p.readings = append(p.readings, Reading{Temperature: temperature, line: int32(line)})
	if p.options.isAllowed(temperature) {
		p.excursionStart = len(p.readings)
	}
	return nil
}

// selectZone sets zoneOffsetMs for the next reading.
func (p *rowParser) selectZone(parsed timestamp, cell location) error {
	switch {
	case parsed.hasZone != p.hasZone:
		return work.Rejectf(work.CodeAmbiguousInput, "line %d: timestamp %s mixes times with and without a time zone", cell.line, work.QuoteExcerpt(cell.text))
	case parsed.hasZone && (len(p.readings) == 0 || parsed.offsetMs != p.zoneOffsetMs):
		p.zoneOffsetMs = parsed.offsetMs
		if !isUnixTime(cell.text) {
			p.zone.addCellValue(cell, formatZone(parsed.offsetMs))
		}
		_, err := p.zone.selectValue(formatZone(parsed.offsetMs))
		return err
	case len(p.readings) == 0:
		zone, err := p.zone.selectValue("")
		p.zoneOffsetMs, _ = readZone(&scanner{text: zone})
		return err
	}
	return nil
}

func rejectTimestamp(cell location) error {
	return work.Rejectf(work.CodeAmbiguousInput, "line %d: %s is not a valid timestamp; %s", cell.line, work.QuoteExcerpt(cell.text), timestampHint)
}

// checkCellCount allows remarks after the last column, unless an unquoted decimal comma can explain them.
func (p *rowParser) checkCellCount(cells []string, line int) error {
	if len(cells) <= p.temperatureColumn {
		return work.Rejectf(work.CodeInvalidInput, "line %d: row ends before the temperature column", line)
	}
	remark := cmp.Or(cells[min(len(cells), p.columnCount):]...)
	if remark == "" || (isLetter(remark[0]) && strings.Contains(cells[p.temperatureColumn], ".")) {
		return nil
	}
	return work.Rejectf(work.CodeInvalidInput, "line %d: row %s has %d cells, expected %d; "+
		"quote values that contain the delimiter, such as decimal commas",
		line, work.QuoteExcerpt(strings.Join(cells, string(p.delimiter))), len(cells), p.columnCount)
}

func (p *rowParser) parseTemperatureCell(cells []string, line int) (temperature Temperature, isPresent bool, err error) {
	text := cells[p.temperatureColumn]
	value, unit, isValid := parseQuantity(text)
	if !isValid {
		if isMissingValue(text) {
			return 0, false, nil
		}
		return 0, false, rejectTemperature(line, text)
	}
	for _, column := range p.unitColumns {
		if cell := getCell(cells, column); cell != "" {
			cellUnit := parseUnit(cell)
			if unit = cmp.Or(unit, cellUnit); cellUnit == "" || cellUnit != unit {
				return 0, false, work.Rejectf(work.CodeAmbiguousInput, "line %d: unit %s is not C, F or K, or contradicts the row", line, work.QuoteExcerpt(cell))
			}
		}
	}
	if unit != "" && unit != p.unit.used {
		p.unit.addCellValue(location{line, cmp.Or(joinCells(cells, p.unitColumns), text)}, unit)
	}
	if unit, err = p.unit.selectValue(unit); err != nil {
		return 0, false, err
	}
	p.hasFractions = p.hasFractions || value%quantityScale != 0
	hundredths := convertToCelsius(value, unit)
	if hundredths > maxTemperature {
		return 0, false, rejectTemperature(line, text)
	}
	if hundredths < -maxTemperature { // A fault code, such as -999.
		return 0, false, nil
	}
	if temperature = Temperature(hundredths); p.options.mayBeFaultCode(temperature) {
		return 0, false, work.Rejectf(work.CodeAmbiguousInput, "line %d: %s may be a fault code: it is outside %s to %s degrees Celsius, and over %s degrees beyond min_c or max_c",
			line, work.QuoteExcerpt(text), minCargoTemperature, maxCargoTemperature, limitMargin)
	}
	return temperature, true, nil
}

func rejectTemperature(line int, text string) error {
	return work.Rejectf(work.CodeAmbiguousInput, "line %d: %s is not a temperature from -200 to 200 degrees Celsius", line, work.QuoteExcerpt(text))
}
