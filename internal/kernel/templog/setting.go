package templog

import (
	"cmp"
	"regexp"
	"slices"
	"strings"

	"github.com/kaldmark-port/tallyport/internal/kernel/timestamp"
)

var (
	daylightPattern = regexp.MustCompile(`(?i)daylight|\bdst\b|summer ?time|sommerzeit`)
	// formatPatterns match the format of a date in each of timestamp.Orders.
	formatPatterns = [timestamp.OrderCount]*regexp.Regexp{
		regexp.MustCompile(`(?i)\b(?:dd?|tt)\Wmm?\W(?:yy|jj|aa)`), regexp.MustCompile(`(?i)\bmm?\Wdd?\Wyy`), regexp.MustCompile(`(?i)\byy\Wmm?\Wdd?`),
	}
)

// setting resolves the unit, the zone or the date order. A cell's own value comes first, then the parameter, then what
// the file states, and then the default.
type setting struct {
	name, parameter, defaultValue string
	// stated is the first value that the header or a note gives, at statement. conflict gives another one.
	stated              string
	statement, conflict location
	// doubt rules out the default. exception also rules out the stated value, as daylight-saving time does.
	doubt, exception location
	// used is the value of all readings so far, or "mixed".
	used                       string
	hasBareCells, usedDefaults bool
}

func (s *setting) addStatement(value string, source location) {
	if s.stated == "" {
		s.stated, s.statement = value, source
	} else if value != s.stated {
		s.conflict = cmp.Or(s.conflict, source)
	}
}

func (s *setting) addDoubt(source location) { s.doubt = cmp.Or(s.doubt, source) }

// resolveValue returns the value for a cell whose own value is cellValue, which may be empty.
func (s *setting) resolveValue(cellValue string, cell location) string {
	value := cmp.Or(cellValue, s.parameter, s.stated, s.defaultValue)
	if cellValue == "" {
		s.hasBareCells, s.usedDefaults = true, s.usedDefaults || (s.parameter == "" && s.stated == "")
	} else if s.stated != "" {
		s.addStatement(value, cell)
	} else if value != s.defaultValue || s.name == "time_zone" { // Beside times in UTC, others are probably local.
		s.addDoubt(cell)
	}
	if s.used == "" {
		s.used = value
	} else if s.used != value {
		s.used = "mixed"
	}
	return value
}

func (s *setting) isAssumed() bool { return s.usedDefaults && s.stated == "" }

func (s *setting) check() error {
	switch line := s.statement.Line; {
	case s.conflict.Line > 0:
		return s.conflict.Rejectf("contradicts the %s %s of line %d; set %s, and ignore_lines to the line that is wrong", s.name, s.stated, line, s.name)
	case s.stated != "" && s.parameter != "" && s.stated != s.parameter:
		return s.statement.Rejectf("contradicts the parameter %s=%s; correct the parameter, or set ignore_lines=%d", s.name, s.parameter, line)
	case s.stated != "" && s.used != "" && s.stated != s.used:
		return s.statement.Rejectf("gives the %s %s, which does not hold for the earlier rows; set %s, or ignore_lines=%d", s.name, s.stated, s.name, line)
	case s.exception.Line > 0 && s.hasBareCells && s.parameter == "":
		return s.exception.Rejectf("may change the %s; set %s", s.name, s.name)
	case s.doubt.Line > 0 && s.isAssumed():
		return s.doubt.Rejectf("may give another %s than %s; set %s", s.name, s.defaultValue, s.name)
	default:
		return nil
	}
}

// readUnit applies the production of a note such as "Unit,°F". Any other mention of a unit may be about the readings too.
func (p *parser) readUnit(source location, tokens phrase) (isStatement bool) {
	units := tokens.listTexts(kindUnit)
	if len(units) == 1 && !tokens.hasAny(kindsNumber|kindMeasure) && tokens.hasOnly(kindUnitLabel|kindTemperature|kindValue|kindVerb|kindAdjustment) {
		p.unit.addStatement(units[0], source)
		return true
	} else if len(units) == 1 && units[0] != "c" && !tokens.hasAny(kindsNumber|kindMeasure) && tokens.matches(kindUnitLabel|kindTemperature|kindValue, kindVerb|kindsUnknown) {
		p.unit.exception = cmp.Or(p.unit.exception, source) // It may give the unit, or say "converted from".
	}
	if slices.ContainsFunc(units, func(unit string) bool { return unit != "c" || tokens.hasAny(kindFalse) }) || (tokens[0].kind&kindUnitLabel != 0 && !tokens.hasAny(kindLabel)) ||
		(tokens.hasAny(kindQuantity) && p.rankTemperatureName(p.getFullName(p.temperatureColumn)) < 2) {
		p.unit.addDoubt(source)
	}
	return false
}

// readZoneAndFormat applies the productions of "Time (UTC+1)", "Time zone,-05:00" and "Date (MM/DD/YYYY)", in a name or a note.
func (p *parser) readZoneAndFormat(source location, tokens phrase) (statesZone bool) {
	for order, pattern := range formatPatterns {
		if pattern.MatchString(source.Text) {
			p.dateOrder.addStatement(timestamp.Orders[order], source)
		}
	}
	zone, _ := timestamp.ParseZone(strings.Join(tokens.listTexts(kindOffset|kindsNumber|kindMeasure), ""))
	switch isAboutZone := tokens.hasAny(kindZone | kindOffset); {
	case daylightPattern.MatchString(source.Text):
		if !tokens.hasAny(kindFalse) {
			p.zone.exception = cmp.Or(p.zone.exception, source)
		}
	case zone != "" && (isAboutZone || source.Line == p.header.Line) && tokens.hasOnly(kindZone|kindTime|kindVerb|kindAdjustment|kindDevice):
		p.zone.addStatement(zone, source)
		return true
	case tokens.hasAny(kindZone), isAboutZone && ((tokens.hasOnly(kindTime|kindFalse) || tokens.hasAny(kindAdjustment)) && !tokens.hasAny(kindDate) || slices.ContainsFunc(tokens.listTexts(kindOffset), isNonzeroOffset)),
		tokens.hasAny(kindDate) && slices.ContainsFunc(tokens.listTexts(kindMeasure), isNonzeroOffset), tokens.hasAny(kindTime) && tokens.hasAny(kindVerb):
		p.zone.addDoubt(source)
	}
	return false
}

func isNonzeroOffset(text string) bool {
	_, offsetMs := timestamp.ParseZone(text)
	return offsetMs != 0
}
