package templog

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/kaldmark-port/tallyport/internal/kernel/timestamp"
	"github.com/kaldmark-port/tallyport/internal/kernel/work"
)

// production describes a harmless extra column. Its name and each of its cells have a token of a head kind, and otherwise modifiers.
type production struct{ nameHead, nameModifiers, cellHead, cellModifiers kind }

const (
	kindsAny   = ^kind(0)
	kindsState = kindGood | kindSummary | kindEvent | kindFalse | kindEquipment
)

var quantityProduction = production{kindQuantity, kindTemperature | kindSummary | kindStatus | kindTime | kindValue | kindDevice, kindsNumber | kindGood | kindSummary, kindTemperature}

var productions = []production{
	{kindAlarm, kindTemperature | kindSummary | kindStatus, kindsNumber | kindGood | kindSummary | kindFalse, kindTemperature},
	quantityProduction,
	{kindStatus, kindTemperature, kindGood | kindSummary | kindEquipment, kindTemperature},
	{kindSummary, 0, kindSummary | kindGood | kindFalse, 0},
	// A door that is 0 or 1 may be the number of a probe, unless the name says that it is a state.
	{kindEquipment, 0, kindsState, 0},
	{kindEquipment, kindStatus | kindEvent, kindsState | kindInteger, 0},
	{kindRemark, 0, kindEvent | kindEquipment | kindGood, ^(kindVerb | kindValue)},
	{kindPerson, 0, kindsUnknown | kindFiller, 0},
	{kindKey, kindLabel, kindIdentifier, 0},
	{kindTime, kindLabel, kindsAny, 0},
}

var (
	// The unit of a known quantity need not be known, and a known unit makes any name that of a quantity.
	anyUnitPattern   = regexp.MustCompile(`[(\[][^)\]]{1,6}[)\]]`)
	otherUnitPattern = regexp.MustCompile(`%|[(\[](?:m?V|k?W|[hk]Pa|m?bar|lux|dBm?|ppm|km|kg|km/h|m/s)[)\]]`)
)

// column is the state of an extra column. Without a production, it must be constant, and is then a note, or count the rows.
type column struct {
	production
	// These tell what the name is about: the readings' unit or zone or an adjustment, or the identity of the sensor.
	isSetting, isIdentity, isExempt bool
	// isConversion is set for the readings in another unit. hasOtherThanMeridiem is set once a cell is not AM or PM.
	isConversion, hasOtherThanMeridiem bool
	// first is the cell of the first row, and change the first other one. refused needs the highest waiver, required.
	first, change, refused       location
	required                     waiver
	previous                     string
	number, step, count          int64
	isCounter, isUsed, isVarying bool
	// isConfirmed is set once a status calls a reading valid. A reading without a status, at empty, may then be invalid.
	isConfirmed bool
	empty       location
}

func (p *parser) newColumn(index int) column {
	name := p.lex(anyUnitPattern.ReplaceAllString(truncateName(p.header.GetCell(index)), " "))
	c := column{
		first: p.firstRow.LocateCell(index), isCounter: true, isSetting: name.hasAny(kindAdjustment | kindZone),
		isIdentity: name.matches(kindDevice|kindSensor, kindLabel) && !name.hasAny(kindsNumber|kindIdentifier),
		isExempt:   p.isScored(index) || p.IgnoredColumns.Contains(index+1) || p.isWaived(waiverWholeTable), isConversion: p.isConversion(index),
	}
	if match := slices.IndexFunc(productions, func(rule production) bool { return name.matches(rule.nameHead, rule.nameModifiers) }); match >= 0 {
		c.production = productions[match]
	} else if (otherUnitPattern.MatchString(p.getFullName(index)) && !name.hasAny(kindAdjustment|kindFault)) || c.isConversion {
		c.production = quantityProduction
	}
	return c
}

func (p *parser) isScored(index int) bool {
	return index == p.temperatureColumn || index == p.unitColumn || slices.Contains(p.timeColumns, index)
}

func (p *parser) readExtraCells(row record, isMissing bool) {
	for index := len(p.columns); index < len(row.Cells); index++ {
		var c column
		if p.budget.Spend(unitsPerColumn) == nil {
			c = p.newColumn(index)
		}
		p.columns = append(p.columns, c)
	}
	for index, text := range row.Cells {
		c, cell := &p.columns[index], location{Line: row.Line, Text: text}
		c.hasOtherThanMeridiem = c.hasOtherThanMeridiem || (text != "" && !timestamp.IsMeridiem(text))
		c.isVarying = c.isVarying || text != c.first.Text
		if c.isUsed = c.isUsed || text != ""; c.isExempt || (text == c.previous && !c.isCounter && c.nameHead != kindKey) {
			continue
		}
		if c.isCounter {
			number, err := strconv.ParseInt(text, 10, 64)
			c.isCounter = err == nil && (c.count == 0 || (abs(number-c.number) == 1 && (c.count == 1 || number-c.number == c.step)))
			c.number, c.step, c.count = number, number-c.number, c.count+1
		}
		required := p.checkCell(c, text)
		if isMissing && required == waiverTemperatureColumn && text != c.first.Text && !isQuantity(text) {
			if p.faultReport == nil {
				p.faultReport = p.rejectCell(index, cell, required)
			}
			continue
		}
		if text == "" && !isMissing {
			c.empty = cmp.Or(c.empty, cell)
		}
		// Some loggers write their serial number in the first row only.
		if c.change.Line == 0 && text != c.first.Text && (text != "" || !c.isIdentity) {
			c.change = cell
		}
		if c.previous = text; required > c.required {
			c.refused, c.required = cell, required
		}
	}
}

// checkCell returns the waiver that a cell needs unless its column is constant or a counter.
func (p *parser) checkCell(c *column, text string) waiver {
	switch {
	case c.nameHead == kindTime && len(text) > 1 && strings.ContainsAny(text[:1], "+-") && isDigit(text[1]): // It may be an offset.
		return waiverWholeTable
	case text == "", c.cellHead&kindDecimal != 0 && isNumeric(text), c.nameHead != 0 && isPlaceholder(text),
		c.nameHead == kindTime && ((isDigit(text[0]) && (isDigit(text[len(text)-1]) || isNumeric(text))) || isWeekday(text) || p.timestamps.IsTimestamp(text)),
		c.nameHead == kindKey && text != c.previous && strings.IndexByte(text, ' ') < 0 && strings.ContainsAny(text, "0123456789"):
		return waiverNotNeeded
	case c.nameHead == 0 && (c.isSetting || (c.isIdentity && !strings.ContainsAny(text, ".,"))):
		return waiverWholeTable
	case c.nameHead == 0 && isNumeric(text):
		return waiverTemperatureColumn
	}
	tokens, isLexed := p.lexCell(text)
	if !isLexed {
		return waiverWholeTable
	}
	c.isConfirmed = c.isConfirmed || (c.nameHead == kindStatus && tokens.hasAny(kindGood))
	if tokens.hasAny(kindEquipment) && tokens.hasOnly(kindsState) && !tokens.hasAny(kindDecimal|kindUnit|kindOffset) && c.nameHead != 0 {
		return waiverNotNeeded
	} else if slices.ContainsFunc(tokens.listTexts(kindUnit), func(unit string) bool { return unit != p.unit.used }) || tokens.hasAny(kindAdjustment|kindOffset|kindZoneName) ||
		(tokens.hasAny(kindZone) && (c.nameHead == kindTime || tokens.hasAny(kindTime))) || (c.nameHead == kindTime && !tokens.hasOnly(kindTime|kindLabel|kindEvent)) ||
		(tokens.hasAny(kindTime|kindUnitLabel) && tokens.hasAny(kindsUnknown) && !tokens.hasAny(kindDate|kindMeasure)) {
		return waiverWholeTable
	} else if !tokens.matches(c.cellHead, c.cellModifiers) || tokens.hasAny(kindsMeasurement|kindIdentifier|kindDecimal|kindUnit) || (len(text) == 1 && !isDigit(text[0])) {
		return waiverTemperatureColumn
	}
	return waiverNotNeeded
}

// isNumeric reports whether text is a number with any unit, such as "3.6 V".
func isNumeric(text string) bool {
	unit := strings.TrimLeft(text, "0123456789+-.,:E \u2212")
	return len(unit) < len(text) && len(unit) <= len("km/h") && !strings.ContainsAny(unit, "0123456789")
}

// checkColumns rejects an extra column that matches no production, and lists the others.
func (p *parser) checkColumns() error {
	p.readUnusedNames()
	for index, c := range p.columns {
		if p.isScored(index) || !c.isUsed {
			continue
		} else if err := cmp.Or(p.budget.Spend(unitsPerColumn), p.checkTimeColumn(index, c)); err != nil {
			return err
		}
		name := location{Line: p.header.Line, Text: p.getFullName(index)}
		if p.log.IgnoredColumns = append(p.log.IgnoredColumns, index+1); !c.isExempt && slices.Contains(p.lex(name.Text).listTexts(kindUnit), "f") {
			p.unit.addDoubt(name)
		}
		switch {
		case c.required == waiverNotNeeded && c.isConfirmed && c.empty.Line > 0:
			c.refused, c.required = c.empty, waiverTemperatureColumn
		case c.required == waiverNotNeeded, c.isCounter && (index == 0 || (c.count > 2 && c.required == waiverTemperatureColumn)):
			continue
		case c.change.Line == 0:
			p.unit.column, p.zone.column = index+1, index+1
			c.required = p.checkNote(p.splitFields([]string{name.Text, c.first.Text}), location{Line: c.first.Line, Text: name.Text + "," + c.first.Text}).required
		case c.nameHead == 0:
			c.refused = c.change
		}
		if err := p.rejectCell(index, c.refused, c.required); err != nil {
			return err
		}
	}
	return nil
}

// readUnusedNames reads the names above no cells, which may be notes beside the header.
func (p *parser) readUnusedNames() {
	for _, index := range p.listColumns(table{header: p.header}, func(index int, name string) bool {
		return name != "" && !p.isScored(index) && (index >= len(p.columns) || !p.columns[index].isUsed) && !p.IgnoredLines.Contains(p.header.Line)
	}) {
		name := location{Line: p.header.Line, Text: p.getFullName(index)}
		fields := p.splitFields([]string{name.Text})
		if all := slices.Concat(fields...); all.hasAny(kindUnit) && !all.hasAny(kindUnitLabel|kindVerb) && !all.hasOnly(0) {
			if !slices.Equal(all.listTexts(kindUnit), []string{"c"}) { // The name of an unused channel.
				p.unit.addDoubt(name)
			}
		} else if all.hasAny(kindUnit|kindOffset) || (len(all) > 1 && all.hasAny(kindTime) && all.hasAny(kindZone|kindName)) {
			p.unit.column, p.zone.column = index+1, index+1
			p.checkNote(fields, name)
		}
	}
}

// checkTimeColumn rejects an extra column that may hold a part of the time which the scored times lack: AM or PM, or the time of day.
func (p *parser) checkTimeColumn(index int, c column) error {
	if p.IgnoredColumns.Contains(index + 1) {
		return nil
	}
	cell, name := c.first, p.lex(p.getFullName(index))
	if !c.hasOtherThanMeridiem && !p.hasFullClock {
		return cell.Rejectf("in column %d may be the AM or PM of the time; set time_column=%[1]d if it is, or else ignore_columns=%[1]d", index+1)
	}
	if !p.hasFullClock && (hasMeridiemWord(name) || p.mayBeUnknownMeridiem(index, c)) {
		return cell.Rejectf("in column %d may be the AM or PM of the time; set ignore_columns=%[1]d if it is not, or else write AM or PM and set time_column=%[1]d", index+1)
	}
	parsed, isTimestamp := p.timestamps.Parse(cell.Text)
	hasClock := timestamp.IsClock(cell.Text) || (isTimestamp && parsed.HasClock && !parsed.IsUnix && c.change.Line > 0)
	isUnknownForm := name.hasAny(kindTime) && !isTimestamp && !isWeekday(cell.Text) && (!c.isCounter || cell.Text != "1")
	// The parameters vouch for a timestamp's time of day, except for the midnight that spreadsheets add to a date.
	mayCompleteDate := hasClock && !p.hasClockColumn && p.firstTimeOfDayMs == 0 && (!p.hasFirstClock || !name.hasAny(kindEquipment))
	// Beside timestamps with their own zone, a constant time under the name of a zone is their conversion.
	isConverted := name.hasAny(kindZone) && !p.zone.hasBareCells && !c.isVarying
	isExempt := isConverted || ((c.isExempt || name.hasAny(kindZone)) && !mayCompleteDate)
	if !p.hasVaryingClock && !isExempt && (hasClock || isUnknownForm) && !name.hasAny(kindQuantity|kindSummary) && (len(p.times) > 1 || p.firstTimeOfDayMs == 0) {
		return cell.Rejectf("in column %d may be the time of day; set ignore_columns=%[1]d if it is not, or else write it as 14:05 and set time_column=%[1]d", index+1)
	} else if !p.hasMinutes && !c.isExempt && name.matches(kindTime, 0) && !name.hasAny(kindQuantity) && p.mayBeMissingMinutes(cell.Text) {
		return cell.Rejectf("in column %d may be the minutes that the times lack; set ignore_columns=%[1]d if it is not, or else write them in the times", index+1)
	}
	return nil
}

// mayBeMissingMinutes reports whether text is a number from 2 to 59 that is no part of the first row's time. 0 and 1 start a counter.
func (p *parser) mayBeMissingMinutes(text string) bool {
	minutes, _ := strconv.Atoi(text)
	return minutes > 1 && minutes < 60 && !slices.ContainsFunc(p.timeColumns, func(index int) bool { return strings.Contains(p.firstRow.GetCell(index), text) })
}

// mayBeUnknownMeridiem reports whether a column of unknown words stands where AM and PM would, directly after the time of day.
func (p *parser) mayBeUnknownMeridiem(index int, c column) bool {
	return !c.isExempt && !c.isIdentity && c.nameHead == 0 && index == p.timeColumns[len(p.timeColumns)-1]+1 && (p.hasClockColumn || p.header.GetCell(index) == "") &&
		c.first.Text != "" && countDigits(c.first.Text) == 0 && p.lex(truncateName(c.first.Text)).hasOnly(kindsUnknown)
}

// hasMeridiemWord reports whether tokens have PM without a time of day, with or without periods.
func hasMeridiemWord(tokens phrase) bool {
	words := " " + lowerASCII(strings.Join(tokens.listTexts(kindsAny), " ")) + " "
	return strings.Contains(words, " pm ") || strings.Contains(words, " p m ")
}

// isWeekday reports whether text is the English name of a day, or its start.
func isWeekday(text string) bool {
	for day := time.Sunday; day <= time.Saturday; day++ {
		if name := day.String(); len(text) >= 2 && len(text) <= len(name) && lowerASCII(text) == lowerASCII(name[:len(text)]) {
			return true
		}
	}
	return false
}

// rejectCell returns nil if the parameters waive the cell.
func (p *parser) rejectCell(index int, cell location, required waiver) error {
	if p.isWaived(required) {
		return nil
	}
	advice := ""
	if p.timestamps.IsTimestamp(p.firstRow.GetCell(index)) {
		advice = fmt.Sprintf("; if it has the times, set time_column=%d instead", index+1)
	} else if c := p.columns[index]; isQuantity(c.first.Text) && !isNonzeroOffset(c.first.Text) && !c.isSetting {
		advice = fmt.Sprintf("; if it has the readings, set temperature_column=%d instead", index+1)
	} else if c.change.Line == 0 && (p.Unit == "" || p.TimeZone == "") {
		advice = settingAdvice
	}
	return cell.Rejectf("in column %d, %s, may name a second sensor, a fault or an adjustment; if it does not, set ignore_columns=%d%s%s",
		index+1, work.QuoteExcerpt(p.header.GetCell(index)), index+1, p.formatAlternative(required), advice)
}
