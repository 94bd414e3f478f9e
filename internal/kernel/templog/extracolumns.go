package templog

import (
	"cmp"
	"slices"
	"strings"

	"github.com/kaldmark-port/tallyport/internal/kernel/work"
)

// maxCycleLength is the largest number of interleaved series that a column's values can reveal.
const maxCycleLength = 16

const maxNameBytes = 256

const unknownColumnRemedy = "export one sensor, or set temperature_column if that column does not affect the readings"

// extraColumn is a column that holds neither the time, the temperature nor its unit.
type extraColumn struct {
	columnRule
	stateHistory
	index int
	// name is cut to maxNameBytes, which bounds the work for a row.
	name string
	// allowsGaps is whether the name says that the column may number the rows.
	allowsGaps bool

	// The other fields describe the cells beside the readings so far.
	previous, sampledKey                        string
	isConstant, isCounter, isAllValid, isUnique bool
	// previousName is the last cell of a quantity column that was neither a value nor a state.
	previousName string
	counterStep  int64
	// hasZero is whether a quantity was 0, and hasRemark whether a cell of a remark column was blank or could not be a name.
	hasZero, hasRemark bool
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
		name := getCell(t.names, index)
		column := extraColumn{
			columnRule: classifyColumn(name, getCell(t.labels, index)), index: index, name: name[:min(len(name), maxNameBytes)],
			isConstant: true, isCounter: true, isAllValid: true, isCyclic: true, isUnique: true,
		}
		if index == 0 && column.role == roleSeries && (column.hasDigits || !sensorNameWords.matchAll(splitWords(name))) {
			column.role = roleSerial // Some loggers write their own name above the row numbers.
		}
		column.allowsGaps = column.role == roleRowNumber || (matchName(indexNamePattern, name) && column.role != roleSerial)
		if len(t.unitColumns) > 0 && matchName(unitNamePattern, name) {
			column.columnRule = columnRule{role: roleQuantity, isOpaque: true} // The unit of another channel.
		}
		columns = append(columns, column)
	}
	return columns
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
		if p.unexplainedError == nil {
			p.unexplainedError = p.checkAdjustmentCell(column, cell)
		}
		if err := p.checkExtraCell(column, cell, minRemarkClass); err != nil {
			if p.options.isAllowed(temperature) || !p.mayNameExcursion(column, cell) {
				return err
			}
			column.deferredError = cmp.Or(column.deferredError, err)
		}
		if cell.text != column.previous && len(p.readings) > 0 {
			if err := p.trackState(column, cell.text, temperature); err != nil {
				return err
			}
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
	if column.identifiesRow && column.trackKey(cell.text, p.checkedRowCount, p.startsPage) {
		return nil
	}
	switch column.role {
	case roleQuantity:
		return p.checkQuantityCell(column, cell, minRemarkClass > textUnknown)
	case roleStatus:
		return p.checkStatusCell(column, cell)
	case roleAlarm:
		if !column.isLimit && cell.text != column.previous && hasFraction(cell.text) && hasFraction(column.previous) && p.options.TemperatureColumn == "" {
			return column.rejectChange(cell, unknownColumnRemedy)
		}
		if isQuantity(cell.text) || isFlag(cell.text) || (column.deferredError != nil && cell.text == column.previous) {
			return nil
		}
		return p.requireTextClass(cell, minRemarkClass)
	case roleRemark:
		class, err := p.readCellText(cell)
		column.trackCycle(cell.text, class, p.checkedRowCount)
		column.hasRemark = column.hasRemark || isMissingValue(cell.text) || (class >= textEvent && !endsWithIndex(cell.text))
		if err == nil && class < minRemarkClass && cell.text != column.previous && p.options.TemperatureColumn == "" &&
			(class != textUnknown || !column.isJourneyStatus || !p.namesStage(cell.text, column.previous)) {
			return rejectValidity(cell)
		}
		return err
	default:
		return p.checkSeriesCell(column, cell)
	}
}

// checkStatusCell rejects a status unless it means a valid reading under the column's name.
func (p *rowParser) checkStatusCell(column *extraColumn, cell location) error {
	isFirst := p.checkedRowCount == 0
	if (!isFirst && cell.text == column.previous) || (isFirst && (slices.Contains(column.validCodes, toLowerASCII(cell.text)) || isMissingValue(cell.text))) {
		return nil
	}
	class, err := p.readCellText(cell)
	if err != nil || p.options.TemperatureColumn != "" {
		return err
	}
	isValid, isBlank := class == textValid, isMissingValue(cell.text)
	switch {
	case slices.Contains(column.validCodes, toLowerASCII(column.previous)), column.requiresValue && !isFirst && isBlank != isMissingValue(column.previous):
		isValid = false
	case column.validWords == nil || isBlank:
	case isValid && strings.Trim(cell.text, checkMarks) == "":
		isValid = column.validWords.words["active"] // A check mark affirms the column's name, as this word does.
	default:
		isValid = class != textFault && !strings.ContainsAny(cell.text, digits) && p.matchCell(column.validWords, cell.text)
	}
	if !isValid {
		return rejectValidity(cell)
	}
	return nil
}

// checkSeriesCell rejects a cell that may set its reading apart from the earlier ones.
func (p *rowParser) checkSeriesCell(column *extraColumn, cell location) (err error) {
	if column.isConstant && p.checkedRowCount > 1 && cell.text == column.previous {
		return nil
	}
	class, isSelected := textUnknown, p.options.TemperatureColumn != ""
	_, isClock := parseClock(cell.text)
	switch {
	case isSelected && column.role == roleSeries && (column.hasDigits || isDecimal(cell.text)):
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
	// These affirm the column's name, whose meaning is unknown.
	isAffirmation := p.checkedRowCount > 0 && cell.text != column.previous && cell.text != "" && (strings.Contains(checkMarks, cell.text) || toLowerASCII(cell.text) == "active")
	column.isAllValid = column.isAllValid && class == textValid && !mayBePosition && !isAffirmation &&
		(column.validWords == nil || cell.text == "" || isDigit(cell.text[0]) || p.matchCell(column.validWords, cell.text))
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
		return column.rejectChange(cell, unknownColumnRemedy)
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
		isStatus := column.role == roleStatus
		holdsText := isStatus || column.role == roleAlarm || column.role == roleRemark || column.role == roleUnknown
		mayHoldReading := column.role != roleQuantity && !column.isLimit && p.options.TemperatureColumn == ""
		if mayHoldReading && p.checkedRowCount > 0 && cell.text != column.previous && isDecimal(cell.text) {
			return column.rejectChange(cell, "move it if it is the row's temperature, or set temperature_column")
		}
		if isMissingValue(cell.text) || cell.text == column.previous || slices.Contains(column.validCodes, toLowerASCII(cell.text)) ||
			(!isStatus && (isIdentifier(cell.text) || isQuantity(cell.text) || isTimestamp(cell.text))) || (!holdsText && !strings.ContainsAny(cell.text, " _")) {
			continue
		}
		class, err := p.readCellText(cell)
		switch {
		case err != nil:
			return err
		case p.options.TemperatureColumn != "" || p.matchCell(&absenceWords, cell.text):
		case class == textMeasurement && (holdsText || p.checkedRowCount > 0):
			return rejectValidity(cell)
		case class == textFault, isStatus && (class == textUnknown || (column.validWords != nil && !p.matchCell(column.validWords, cell.text))):
			p.fault, p.faultStatusIndex = cell, -1
			if isStatus {
				p.faultStatusIndex = column.index
			}
		}
	}
	return nil
}

// trackKey reports whether cell continues a series of distinct identifiers. Those of sensors would recur.
func (c *extraColumn) trackKey(cell string, rowIndex int, startsPage bool) bool {
	isRepeated := !startsPage && (cell == c.previous || cell == c.sampledKey)
	c.isUnique = c.isUnique && isIdentifier(cell) && !isDecimal(cell) && !isRepeated
	if startsPage || (rowIndex&(rowIndex-1) == 0 && rowIndex != 1) { // Brent's cycle detection.
		c.sampledKey = cell
	}
	if c.isUnique {
		c.isConstant, c.isCounter, c.isAllValid, c.isCyclic = rowIndex == 0, false, false, false
	} else if !c.isConstant && c.role == roleRemark && isRepeated {
		c.role = roleUnknown
	}
	return c.isUnique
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

// endsWithIndex reports whether text ends with a digit or a single letter, as "Pallet 2" and "Truck B" do.
func endsWithIndex(text string) bool {
	return len(text) > 1 && (isDigit(text[len(text)-1]) || text[len(text)-2] == ' ')
}

func (c *extraColumn) rejectChange(cell location, remedy string) error {
	return work.Rejectf(work.CodeAmbiguousInput, "line %d: %s follows %s in column %s; %s",
		cell.line, work.QuoteExcerpt(cell.text), work.QuoteExcerpt(c.previous), work.QuoteExcerpt(c.name), remedy)
}
