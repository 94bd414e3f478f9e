package templog

import (
	"cmp"
	"context"
	"errors"
	"io"
	"regexp"
	"slices"
	"strings"

	"github.com/kaldmark-port/tallyport/internal/kernel/work"
)

// maxNoteBytes bounds the distinct event and footer rows, whose patterns cost more than their charge.
const maxNoteBytes = 16 << 10

// summaryLabelPattern matches the label of a footer row that may have a number in the temperature column.
var summaryLabelPattern = regexp.MustCompile(
	`\b(min|max|av|mean|median|mittel|durchschnitt|total|sum|count|samples|readings|records|rows|points|std|standard|mkt|high|low|limit|serial|interval)`)

// rowParser collects the readings of a table in file order.
type rowParser struct {
	table
	options Options

	readings     []Reading
	dates        dateResolver
	missingCount int
	// hasZone, sensor and status are those of the previous reading.
	hasZone        bool
	sensor, status string
	// hasCertainTime is whether a reading so far has a timestamp that cannot be a compact date.
	hasCertainTime bool
	// zoneOffsetMs is the offset of the previous reading.
	zoneOffsetMs int64

	// footerError is the rejection of a row without a timestamp, which applies only if a data row
	// follows. Otherwise the row is a footer, such as "Average;4,2".
	footerError error
	notes       map[string]bool
	noteBytes   int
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
	timeCell := location{line, joinCells(cells, p.timeColumns)}
	parsed, isValid := parseTimestamp(timeCell.text, p.options.DateOrder)
	if !isValid || slices.ContainsFunc(p.timeColumns, func(column int) bool { return getCell(cells, column) == "" }) {
		return p.parseNoteRow(cells, timeCell)
	}
	if err := cmp.Or(p.footerError, p.checkCellCount(cells, line)); err != nil {
		return err
	}
	temperature, isPresent, err := p.parseTemperatureCell(cells, line)
	if err != nil || !isPresent {
		p.missingCount++
		return err
	}
	p.hasCertainTime = p.hasCertainTime || !mayBeCompactDate(timeCell.text)
	sensor, status := joinCells(cells, p.sensorColumns), joinCells(cells, p.statusColumns)
	if len(p.readings) == 0 {
		p.hasZone, p.sensor, p.status = parsed.hasZone, sensor, status
	}
	if status != p.status && hasWordPrefix(status+" "+p.status, "fault", "err", "fail", "invalid", "bad") {
		return work.Rejectf(work.CodeAmbiguousInput, "line %d: status %s follows status %s; set temperature_column if all readings are valid",
			line, work.QuoteExcerpt(status), work.QuoteExcerpt(p.status))
	}
	p.status = status
	if sensor != p.sensor {
		return work.Rejectf(work.CodeAmbiguousInput, "line %d: sensor %s follows sensor %s; export one sensor, or set temperature_column to read all rows as one series",
			line, work.QuoteExcerpt(sensor), work.QuoteExcerpt(p.sensor))
	}
	if err := p.selectZone(parsed, timeCell); err != nil {
		return err
	}
	p.dates.addTimestamp(parsed, p.zoneOffsetMs, timeCell)
	p.readings = append(p.readings, Reading{Temperature: temperature, line: int32(line)})
	return nil
}

// selectZone sets zoneOffsetMs for the next reading.
func (p *rowParser) selectZone(parsed timestamp, cell location) error {
	switch {
	case parsed.hasZone != p.hasZone:
		return work.Rejectf(work.CodeAmbiguousInput, "line %d: timestamp %s mixes times with and without a time zone", cell.line, work.QuoteExcerpt(cell.text))
	case parsed.hasZone && (len(p.readings) == 0 || parsed.offsetMs != p.zoneOffsetMs):
		p.zoneOffsetMs = parsed.offsetMs
		_, err := p.zone.selectValue(formatZone(parsed.offsetMs))
		return err
	case len(p.readings) == 0:
		zone, err := p.zone.selectValue("")
		p.zoneOffsetMs, _ = readZone(&scanner{text: zone})
		return err
	}
	return nil
}

// parseNoteRow handles a row without a valid timestamp: an event such as "(Door opened)", a footer,
// or a reading whose time is not understood.
func (p *rowParser) parseNoteRow(cells []string, timeCell location) error {
	note := location{timeCell.line, strings.Join(cells, string(p.delimiter))}
	if p.notes[note.text] {
		return nil
	}
	if p.noteBytes += len(note.text); p.noteBytes > maxNoteBytes {
		return rejectTimestamp(timeCell)
	}
	p.notes[note.text] = true
	label := cmp.Or(timeCell.text, cmp.Or(cells...))
	hasReading := isNumber(getCell(cells, p.temperatureColumn))
	if isDigit(label[0]) || (hasReading && !matchName(summaryLabelPattern, label)) {
		return rejectTimestamp(timeCell)
	}
	mayChangeRows := strings.ContainsAny(note.text, digits) || len(findUnits(note.text))+len(findZones(note.text)) > 0 ||
		hasWordPrefix(note.text, "unit", "zone", "temp") || matchName(timeNamePattern, note.text)
	if mayChangeRows && p.footerError == nil {
		p.footerError = rejectTimestamp(location{note.line, label})
	}
	p.readNote(note, rankMention)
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
	if unit != "" && unit != p.unit.used && p.unit.used != "mixed" {
		p.unit.addStatements(location{line, text + " " + joinCells(cells, p.unitColumns)}, rankMention, unit)
	}
	if unit, err = p.unit.selectValue(unit); err != nil {
		return 0, false, err
	}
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
