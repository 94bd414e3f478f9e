package templog

import (
	"regexp"
	"slices"
	"strings"

	"github.com/kaldmark-port/tallyport/internal/kernel/timestamp"
	"github.com/kaldmark-port/tallyport/internal/kernel/work"
)

// scalePattern matches a factor or a foreign unit in the name of the temperature column.
var scalePattern = regexp.MustCompile(`(?i)\d[.,]\d+ ?(?:\W*[cfk]\b|deg)|(?:[*/×]|[\W_]x) ?10+\b|\b10+ ?(?:x|°|th)|%|\b(?:mv|m°?c)\b|(?:deci|centi|milli)[^g]`)

// selection holds the indexes of the scored columns. -1 means none.
type selection struct {
	// timeColumns has the date, and then any columns with the time of day and with AM or PM.
	timeColumns                   []int
	hasClockColumn, hasDatesOnly  bool
	temperatureColumn, unitColumn int
}

// rankTemperatureName returns 2 for the name of a temperature, 1 for a name such as "Value", and otherwise 0.
func (p *parser) rankTemperatureName(name string) int {
	switch tokens := p.lex(name); {
	case tokens.hasAny(kindQuantity | kindUnitLabel | kindStatus | kindFault):
		return 0
	case tokens.hasAny(kindTemperature | kindUnit):
		return 2
	case tokens.matches(kindValue, kindSensor):
		return 1
	default:
		return 0
	}
}

// isConversion reports whether a column has the name of the one before it, with another unit.
func (p *parser) isConversion(index int) bool {
	own, other := p.lex(p.getFullName(index)), p.lex(p.getFullName(index-1))
	return own.hasAny(kindUnit) && !slices.Equal(own, other) && slices.EqualFunc(own, other, func(a, b token) bool { return a == b || a.kind&b.kind&kindUnit != 0 })
}

// selectColumn returns the column that the parameter names, or else the only one with the highest positive rank.
func (p *parser) selectColumn(parameterName, parameter string, getRank func(index int) int) (int, error) {
	for rank := 2; rank > 0; rank-- {
		matches := p.listColumns(p.table, func(index int, name string) bool {
			return isSelected(parameter, index, name) || (parameter == "" && getRank(index) == rank)
		})
		if len(matches) > 1 {
			return 0, p.firstRow.Locate().Rejectf("has columns %d and %d that both match; set %s to a number", matches[0]+1, matches[1]+1, parameterName)
		} else if len(matches) == 1 {
			return matches[0], nil
		}
	}
	return 0, work.Rejectf(work.CodeInvalidInput, "line %d: no column matches; set %s to a column's name or number", max(p.header.Line, 1), parameterName)
}

func (p *parser) selectColumns() (err error) {
	if err := p.selectTimeColumns(); err != nil {
		return err
	}
	p.temperatureColumn, err = p.selectColumn("temperature_column", p.TemperatureColumn, func(index int) int {
		if slices.Contains(p.timeColumns, index) || p.isConversion(index) {
			return 0
		} else if p.header.Line == 0 && isQuantity(p.firstRow.GetCell(index)) {
			return 1
		}
		return p.rankTemperatureName(p.getFullName(index))
	})
	if err != nil {
		return err
	}
	// Of several unit columns, each belongs to the column before it.
	units := p.listColumns(p.table, func(_ int, name string) bool { return p.lex(name).matches(kindUnitLabel, kindTemperature|kindValue) })
	if p.unitColumn = -1; len(units) == 1 && units[0] != p.temperatureColumn {
		p.unitColumn = units[0]
	} else if slices.Contains(units, p.temperatureColumn+1) {
		p.unitColumn = p.temperatureColumn + 1
	}
	if p.header.Line == 0 || p.IgnoredLines.Contains(p.header.Line) {
		return nil
	}
	for _, index := range p.timeColumns {
		name := location{Line: p.header.Line, Text: p.getFullName(index)}
		if tokens := p.lex(name.Text); !p.readZoneAndFormat(name, tokens) && !tokens.hasOnly(kindTime|kindLabel|kindDevice|kindValue|kindSummary) {
			p.zone.addDoubt(name)
		}
	}
	return p.readTemperatureName(location{Line: p.header.Line, Text: p.getFullName(p.temperatureColumn)})
}

// selectTimeColumns finds the date by its cell, and prefers a column that is named as a time. Unix time needs such a name.
func (p *parser) selectTimeColumns() error {
	isClock := func(index int) bool {
		return timestamp.IsClock(p.firstRow.GetCell(index))
	}
	dateParameter := p.TimeColumn
	clocks := p.listColumns(p.table, func(index int, name string) bool { return isSelected(p.TimeColumn, index, name) && isClock(index) })
	if len(clocks) > 0 {
		dateParameter = ""
	}
	date, err := p.selectColumn("time_column", dateParameter, func(index int) int {
		parsed, isValid := p.timestamps.Parse(p.firstRow.GetCell(index))
		if name := p.lex(p.getFullName(index)); isValid && name.hasAny(kindTime) && (!parsed.IsUnix || name.hasOnly(kindTime)) {
			return 2
		} else if isValid && (!parsed.IsUnix || p.header.Line == 0) {
			return 1
		}
		return 0
	})
	if err != nil {
		return err
	}
	parsed, isValid := p.timestamps.Parse(trimMidnight(p.firstRow.GetCell(date)))
	if !isValid {
		return p.firstRow.LocateCell(date).Rejectf("is not a timestamp; set time_column to a column with times such as 2026-01-31 14:05:00")
	} else if len(clocks) == 0 && !parsed.HasClock {
		clocks = p.listColumns(p.table, func(index int, name string) bool {
			return isClock(index) && !p.lex(name).hasAny(kindQuantity|kindSummary)
		})
	}
	if len(clocks) > 1 {
		clocks = slices.DeleteFunc(clocks, func(index int) bool { return !p.isTimeName(index, p.getFullName(index)) })
	}
	if len(clocks) > 1 {
		return p.firstRow.Locate().Rejectf("has a time of day in columns %d and %d; set time_column to one of them", clocks[0]+1, clocks[1]+1)
	}
	meridiems := p.listColumns(p.table, func(index int, name string) bool {
		return timestamp.IsMeridiem(p.firstRow.GetCell(index)) && !p.lex(name).hasAny(kindPerson|kindLabel)
	})
	p.timeColumns = slices.Concat([]int{date}, clocks, meridiems[:min(len(meridiems), 1)])
	p.hasClockColumn, p.hasDatesOnly = len(clocks) == 1, len(clocks) == 0 && !parsed.HasClock
	p.mayBeCounter, p.mayBeCompactDates, p.hasOnlyDottedDates = parsed.IsUnix, parsed.IsUnix, true
	return nil
}

// trimMidnight removes the time of day that a spreadsheet adds to a date.
func trimMidnight(date string) string {
	for _, suffix := range [...]string{" 00:00:00", " 00:00", " 0:00", "T00:00:00"} {
		date = strings.TrimSuffix(date, suffix)
	}
	return date
}

// readTemperatureName takes the unit from a name with exactly one. The default unit needs: subject* temperature qualifier*
func (p *parser) readTemperatureName(name location) error {
	tokens := p.lex(name.Text)
	if (scalePattern.MatchString(name.Text) || tokens.hasAny(kindAdjustment)) && !p.isWaived(waiverWholeTable) {
		return name.Rejectf("may scale the values, or give another quantity; if they are degrees, set unit and ignore_lines=%d", name.Line)
	}
	head := slices.IndexFunc(tokens, func(t token) bool { return t.kind&(kindTemperature|kindValue) != 0 })
	if units := tokens.listTexts(kindUnit); len(units) == 1 {
		p.unit.addStatement(units[0], name)
	} else if len(units) > 1 || head < 0 || (tokens.hasAny(kindWord) && nonASCIIPattern.MatchString(name.Text)) || strings.Contains(name.Text, "?") ||
		!tokens[head:].hasOnly(kindTemperature|kindValue|kindSensor|kindLabel) || tokens[head+1:].hasAny(kindIdentifier) {
		p.unit.addDoubt(name)
	}
	return nil
}
