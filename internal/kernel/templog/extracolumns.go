package templog

import (
	"regexp"
	"slices"
	"strings"

	"github.com/kaldmark-port/tallyport/internal/kernel/work"
)

// columnRole tells which cells of an extra column leave the answer unchanged.
type columnRole int

const (
	// roleUnknown allows a constant, a row counter, timestamps, or statuses of valid readings.
	roleUnknown columnRole = iota
	// roleQuantity allows any cell but a phrase about the measurement, because the column is about something else, such as humidity.
	roleQuantity
	// roleRowNumber allows the same as roleUnknown, and gaps in the counter.
	roleRowNumber
	// roleSeries allows a constant. roleSerial also allows a row counter.
	roleSeries
	roleSerial
	// roleStatus allows statuses of valid readings.
	roleStatus
	// roleRemark allows text that is not about the measurement. roleAlarm also allows numbers and flags.
	roleRemark
	roleAlarm
)

// maxCycleLength is the largest number of interleaved series that a column's values can reveal.
const maxCycleLength = 16

var (
	// otherUnitPattern matches the unit of a quantity other than temperature in a column's label.
	otherUnitPattern = regexp.MustCompile(`%|^O2\b|[(\[](m?[VA]|k?Wh?|dBm?|g|lx|Pa|bar|psi|k?m|km/h|m/s|Hz)[)\]]`)
	falseFlags       = []string{"0", "false", "no", "n", "off", "nein", "non", "falsch"}
	trueFlags        = []string{"1", "true", "yes", "y", "on", "ja", "oui", "wahr"}
	// successCodes are the numbers that common protocols use for a good value.
	successCodes = []string{"0", "00", "0x00", "1", "100", "192", "200"}
)

// extraColumn is a column that holds neither the time, the temperature nor its unit.
type extraColumn struct {
	index int
	name  string
	role  columnRole
	// validCodes are the codes that mean a valid reading in a status column, if they never change.
	validCodes []string
	// allowsGaps is whether the name says that the column may number the rows.
	allowsGaps bool

	// The other fields describe the cells beside the readings so far.
	previous                          string
	isConstant, isCounter, isAllValid bool
	counterStep                       int64
	// cycle holds the leading distinct cells, and isCyclic is whether all later ones repeat them in order.
	cycle    []string
	isCyclic bool
}

// listExtraColumns returns the columns that selectColumns left over.
func (t *table) listExtraColumns() (columns []extraColumn) {
	for index := range t.columnCount {
		if index == t.temperatureColumn || slices.Contains(t.timeColumns, index) || slices.Contains(t.unitColumns, index) {
			continue
		}
		column := extraColumn{index: index, name: getCell(t.names, index), isConstant: true, isCounter: true, isAllValid: true, isCyclic: true}
		column.role, column.validCodes = classifyColumn(column.name, getCell(t.labels, index))
		if index == 0 && column.role == roleSeries && (strings.ContainsAny(column.name, digits) || !sensorNameWords.matchAll(splitWords(column.name))) {
			column.role = roleSerial // Some loggers write their own name above the row numbers.
		}
		column.allowsGaps = column.role == roleRowNumber || (matchName(indexNamePattern, column.name) && column.role != roleSerial)
		if len(t.unitColumns) > 0 && matchName(unitNamePattern, column.name) {
			column.role = roleQuantity // The unit of another channel.
		}
		columns = append(columns, column)
	}
	return columns
}

func classifyColumn(name, label string) (role columnRole, validCodes []string) {
	name, _, _ = strings.Cut(name, "S/N:") // Some loggers append their serial number to every name.
	switch words := splitWords(name); {
	case slices.Contains(words, "power") && measurementWords.matchAny(words):
		return roleUnknown, nil
	case quantityWords.matchAny(words) && !remarkWords.matchAny(words):
		return roleQuantity, nil
	case faultWords.matchAny(words), alarmWords.matchAny(words) && measurementWords.matchAny(words):
		return roleStatus, falseFlags
	case validityWords.matchAny(words):
		return roleStatus, trueFlags
	case alarmWords.matchAny(words):
		return roleAlarm, nil
	case statusWords.matchAny(words):
		return roleStatus, successCodes
	case otherUnitPattern.MatchString(label), len(label) > 1 && len(findUnits(label)) > 0:
		return roleQuantity, nil
	case seriesWords.matchAny(words) && !hasWordPrefix(getCell(words, len(words)-1), "temp", "time"):
		return roleSeries, nil
	case remarkWords.matchAny(words):
		return roleRemark, nil
	case serialWords.matchAny(words):
		return roleSerial, nil
	case rowNumberWords.matchAny(words), name == "#":
		return roleRowNumber, nil
	default:
		return roleUnknown, nil
	}
}

// listFilledColumns leaves out columns that are absent from both cells and the previous row, so that
// the work for a row follows from its own length.
func (p *rowParser) listFilledColumns(cells []string) []extraColumn {
	if p.checkedRowCount == 0 {
		return p.extraColumns
	}
	return p.extraColumns[:min(len(p.extraColumns), max(len(cells), len(p.previousCells)))]
}

// checkExtraCells accounts for the cells beside a reading.
func (p *rowParser) checkExtraCells(cells []string, line int, temperature Temperature) error {
	// A remark that is not understood may explain an excursion away.
	minRemarkClass := textUnknown
	if !p.options.isAllowed(temperature) {
		minRemarkClass = textEvent
	}
	for index := range p.listFilledColumns(cells) {
		column := &p.extraColumns[index]
		cell := location{line, getCell(cells, column.index)}
		if column.index >= len(cells) && column.role == roleQuantity && isQuantity(column.previous) && !p.options.isAllowed(temperature) {
			return work.Rejectf(work.CodeAmbiguousInput, "line %d: row ends before column %s, so the temperature may be the missing cell; add the delimiter",
				line, work.QuoteExcerpt(column.name))
		}
		if err := p.checkExtraCell(column, cell, minRemarkClass); err != nil {
			return err
		}
		column.previous = cell.text
	}
	for _, cell := range cells[min(len(cells), p.columnCount):] {
		if err := p.requireTextClass(location{line, cell}, minRemarkClass); err != nil {
			return err
		}
	}
	p.checkedRowCount++
	p.startsPage = false
	return nil
}

func (p *rowParser) checkExtraCell(column *extraColumn, cell location, minRemarkClass textClass) error {
	switch column.role {
	case roleQuantity:
		if cell.text == column.previous || cell.text == "" || !isLetter(cell.text[0]) || !strings.Contains(cell.text, " ") {
			return nil
		}
		return p.requireTextClass(cell, textUnknown)
	case roleStatus:
		if slices.Contains(column.validCodes, toLowerASCII(cell.text)) && (p.checkedRowCount == 0 || cell.text == column.previous) {
			return nil
		}
		if p.options.TemperatureColumn == "" && slices.Contains(column.validCodes, toLowerASCII(column.previous)) {
			return rejectValidity(cell)
		}
		return p.requireTextClass(cell, textValid)
	case roleAlarm:
		if flag := toLowerASCII(cell.text); isQuantity(flag) || slices.Contains(falseFlags, flag) || slices.Contains(trueFlags, flag) {
			return nil
		}
		return p.requireTextClass(cell, minRemarkClass)
	case roleRemark:
		class, err := p.readCellText(cell)
		column.trackCycle(cell.text, class, p.checkedRowCount)
		if err == nil && class < minRemarkClass && cell.text != column.previous && p.options.TemperatureColumn == "" {
			return rejectValidity(cell)
		}
		return err
	default:
		return p.checkSeriesCell(column, cell)
	}
}

// checkSeriesCell rejects a cell that may set its reading apart from the earlier ones.
func (p *rowParser) checkSeriesCell(column *extraColumn, cell location) (err error) {
	if column.isConstant && p.checkedRowCount > 1 && cell.text == column.previous {
		return nil
	}
	class, isSelected := textUnknown, p.options.TemperatureColumn != ""
	_, isClock := parseClock(cell.text)
	switch {
	case isSelected && column.role == roleSeries && (strings.ContainsAny(column.name, digits) || isDecimal(cell.text)):
		column.role = roleQuantity // Another probe's readings.
		return nil
	case isInteger(cell.text) || (isQuantity(cell.text) && cell.text[0] != '+'):
	case p.hasClock && (isTimestamp(cell.text) || (isClock && (p.hasZone || p.options.TimeColumn != ""))):
		class = textValid
	default:
		if class, err = p.readCellText(cell); err != nil {
			return err
		}
	}
	// Words such as "high" and "door" can also tell where a sensor is.
	mayBePosition := p.checkedRowCount == 0 && cell.text != "" && isLetter(cell.text[0]) && positionWords.matchAll(splitWords(cell.text))
	column.isAllValid = column.isAllValid && class == textValid && !mayBePosition
	column.trackChange(cell.text, p.checkedRowCount, p.startsPage)
	column.trackCycle(cell.text, class, p.checkedRowCount)
	isCounter := column.isCounter && column.role != roleSeries && (p.hasClock || column.index == 0)
	switch {
	case class == textFault && !isSelected:
		return rejectValidity(cell)
	case column.isConstant || column.isAllValid || isCounter:
		return nil
	case column.role == roleSeries || column.role == roleSerial:
		return column.rejectChange(cell, "export one sensor")
	case isSelected:
		return nil
	default:
		return column.rejectChange(cell, "export one sensor, or set temperature_column if that column does not affect the readings")
	}
}

func (p *rowParser) requireTextClass(cell location, minClass textClass) error {
	class, err := p.readCellText(cell)
	if err == nil && class < minClass && p.options.TemperatureColumn == "" {
		return rejectValidity(cell)
	}
	return err
}

// checkEventCells accounts for a row with a time and no temperature, which may announce a change of the later readings.
func (p *rowParser) checkEventCells(cells []string, line int) error {
	for _, column := range p.extraColumns[:min(len(p.extraColumns), len(cells))] {
		cell := location{line, getCell(cells, column.index)}
		if cell.text == "" || cell.text == column.previous || (column.role != roleRemark && column.role != roleUnknown) || isDigit(cell.text[0]) {
			continue
		}
		class, err := p.readCellText(cell)
		if err != nil {
			return err
		}
		if class == textMeasurement && p.options.TemperatureColumn == "" {
			return rejectValidity(cell)
		}
		if class == textFault && p.options.TemperatureColumn == "" {
			p.faultError = rejectValidity(cell)
		}
	}
	return nil
}

func (c *extraColumn) trackChange(cell string, rowIndex int, startsPage bool) {
	c.isCounter = c.isCounter && isInteger(cell)
	if rowIndex == 0 {
		c.allowsGaps = c.allowsGaps || (isUnixTime(cell) && c.role != roleSerial)
		c.isCounter = c.isCounter && (c.allowsGaps || c.index == 0 || cell == "0" || cell == "1")
		return
	}
	// Some loggers write their serial number in the first row only.
	c.isConstant = c.isConstant && (cell == c.previous || (cell == "" && rowIndex == 1 && c.role != roleUnknown))
	if !c.isCounter || startsPage {
		c.isCyclic = c.isCyclic && !c.isCounter
		return
	}
	current, _ := (&scanner{text: cell}).readNumber()
	previous, _ := (&scanner{text: c.previous}).readNumber()
	step := current - previous
	if c.allowsGaps {
		step = min(max(step, -1), 1)
	}
	c.isCounter = (step == 1 || step == -1) && step != -c.counterStep
	c.counterStep = step
}

func (c *extraColumn) trackCycle(cell string, class textClass, rowIndex int) {
	switch {
	case !c.isCyclic:
	case class >= textEvent || isDecimal(cell):
		c.isCyclic = false
	case rowIndex == len(c.cycle) && rowIndex < maxCycleLength && !slices.Contains(c.cycle, cell):
		c.cycle = append(c.cycle, cell)
	default:
		c.isCyclic = len(c.cycle) > 0 && cell == c.cycle[rowIndex%len(c.cycle)]
	}
}

// checkInterleaving rejects a column, of any name, whose values take turns as the names of sensors do.
func (p *rowParser) checkInterleaving() error {
	for _, column := range p.extraColumns {
		if column.isCyclic && len(column.cycle) > 1 && p.checkedRowCount >= 2*len(column.cycle) {
			column.previous = column.cycle[0]
			return column.rejectChange(location{int(p.readings[1].line), column.cycle[1]}, "the values take turns, so export one sensor or remove that column")
		}
	}
	return nil
}

func (c *extraColumn) rejectChange(cell location, remedy string) error {
	return work.Rejectf(work.CodeAmbiguousInput, "line %d: %s follows %s in column %s; %s",
		cell.line, work.QuoteExcerpt(cell.text), work.QuoteExcerpt(c.previous), work.QuoteExcerpt(c.name), remedy)
}

// checkDecimalComma rejects a row in which an unquoted decimal comma may have split or displaced the temperature.
func (p *rowParser) checkDecimalComma(cells []string, line int) error {
	if p.delimiter != ',' || !isInteger(strings.TrimLeft(cells[p.temperatureColumn], "+-−")) {
		return nil
	}
	next := getCell(cells, p.temperatureColumn+1)
	mayBeFraction := next != "" && isDigit(next[0]) && !isDecimal(next) && (isInteger(next) || isQuantity(next))
	isAmbiguous := len(cells) > max(len(p.names), p.columnCount) && (isQuantity(next) || mayBeFraction)
	for _, column := range p.listFilledColumns(cells) {
		cell := getCell(cells, column.index)
		if column.index > p.temperatureColumn && column.role == roleRemark {
			isAmbiguous = isAmbiguous || isQuantity(cell) || isInteger(cell)
		} else if column.index == p.temperatureColumn+1 && mayBeFraction {
			isAmbiguous = isAmbiguous || !column.expectsInteger(cell, p.checkedRowCount)
		}
	}
	if !isAmbiguous {
		return nil
	}
	return work.Rejectf(work.CodeAmbiguousInput, "line %d: %s may be one number with a decimal comma; quote such values, or write the temperature with a decimal point",
		line, work.QuoteExcerpt(cells[p.temperatureColumn]+","+next))
}

// expectsInteger reports whether the column's role explains cell better than the decimals of the preceding column do.
func (c *extraColumn) expectsInteger(cell string, rowIndex int) bool {
	isFlag := cell == "0" || cell == "1"
	switch c.role {
	case roleUnknown:
		return c.allowsGaps || len(cell) > len("000")
	case roleStatus:
		return slices.Contains(c.validCodes, cell)
	case roleQuantity, roleAlarm:
		return isFlag || rowIndex == 0 || cell == c.previous || (len(cell) > 1 && c.role == roleQuantity && cell[0] != '0')
	default:
		return true
	}
}
