package templog

import (
	"cmp"

	"github.com/kaldmark-port/tallyport/internal/kernel/work"
)

// rank tells how directly a statement applies to the readings.
type rank int

const (
	// rankMention is any other text, such as "Alarm above 46 °F". It never sets a value.
	rankMention rank = iota
	// rankDeclaration is a metadata row such as "Time zone: UTC+1".
	rankDeclaration
	// rankColumn is the header of the column itself.
	rankColumn
)

// statement is text that names a unit or a time zone. value is empty if the text is not understood.
type statement struct {
	location
	rank  rank
	value string
}

// setting collects what a file says about its unit, or about its time zone.
type setting struct {
	parameter, choices   string
	option, defaultValue string
	statements           []statement
}

func (s *setting) addStatements(source location, level rank, values ...string) {
	for _, value := range values {
		s.statements = append(s.statements, statement{source, level, value})
	}
}

// resolveValue returns the value for cells that have none of their own. Without the option, the
// statements must be understood and agree. The option must not contradict a file that is clear.
func (s *setting) resolveValue() (value string, isAssumed bool, err error) {
	best := statement{value: s.defaultValue}
	for _, candidate := range s.statements {
		if candidate.rank > best.rank {
			best = candidate
		}
	}
	for _, other := range s.statements {
		isOverridden := best.rank == rankColumn && other.rank < rankColumn && (other.rank == rankMention || other.value == "")
		switch {
		case isOverridden || (other.value == best.value && other.value != ""):
		case s.option != "":
			return s.option, false, nil
		default:
			return "", false, work.Rejectf(work.CodeAmbiguousInput, "line %d: %s makes the %s ambiguous; set %[3]s to %s",
				other.line, work.QuoteExcerpt(other.text), s.parameter, s.choices)
		}
	}
	if best.rank > rankMention && s.option != "" && s.option != best.value {
		return "", false, work.Rejectf(work.CodeAmbiguousInput, "line %d: %s contradicts the parameter %s=%s",
			best.line, work.QuoteExcerpt(best.text), s.parameter, s.option)
	}
	return cmp.Or(s.option, best.value), s.option == "" && best.rank == rankMention, nil
}

// usage applies a setting to the rows, and records the values that they had.
type usage struct {
	setting
	// fallback caches resolveValue. It is empty until a cell lacks a value of its own.
	fallback string
	// used is the value of all rows so far, or "mixed".
	used string
}

// selectValue returns cellValue, or the file's value if cellValue is empty.
func (u *usage) selectValue(cellValue string) (value string, err error) {
	if cellValue == "" && u.fallback == "" {
		u.fallback, _, err = u.resolveValue()
	}
	value = cmp.Or(cellValue, u.fallback)
	if u.used = cmp.Or(u.used, value); u.used != value {
		u.used = "mixed"
	}
	return value, err
}
