package templog

import (
	"cmp"
	"slices"

	"github.com/kaldmark-port/tallyport/internal/kernel/work"
)

// rank tells how directly a statement applies to the readings.
type rank int

const (
	// rankUnknown is a row that is not understood. It only rules out the default.
	rankUnknown rank = iota
	// rankMention is text about something else, such as "Alarm above 46 °F". It never sets a value.
	rankMention
	// rankConstraint is text that may be about the readings, such as a footer "All values in °F". It sets
	// no value, and nothing may contradict it.
	rankConstraint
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

// scaledUnit is the value of a statement such as "0.1 °C", which no parameter can match.
const scaledUnit = "scaled"

// checkAgreement rejects understood statements about the readings that contradict each other, the
// option, or one of cellValues.
func (s *setting) checkAgreement(cellValues []statement) error {
	binding := slices.DeleteFunc(slices.Clone(s.statements), func(other statement) bool { return other.rank < rankConstraint || other.value == "" })
	if len(binding) == 0 {
		return nil
	}
	first := binding[0]
	for _, other := range append(binding, cellValues...) {
		if other.value == scaledUnit {
			return work.Rejectf(work.CodeAmbiguousInput, "line %d: %s scales the values; export them in degrees without that text, and set unit",
				other.line, work.QuoteExcerpt(other.text))
		}
		if other.value != first.value {
			return work.Rejectf(work.CodeAmbiguousInput, "line %d: %s gives the %s %s, but line %d gives %s; remove the wrong one, or remove both and set %[3]s",
				other.line, work.QuoteExcerpt(other.text), s.parameter, other.value, first.line, first.value)
		}
	}
	if s.option != "" && s.option != first.value {
		return work.Rejectf(work.CodeAmbiguousInput, "line %d: %s contradicts the parameter %s=%s",
			first.line, work.QuoteExcerpt(first.text), s.parameter, s.option)
	}
	return nil
}

// resolveValue returns the value for cells that have none of their own. Without the option, the
// statements must be understood and agree.
func (s *setting) resolveValue() (value string, isAssumed bool, err error) {
	if err := s.checkAgreement(nil); err != nil || s.option != "" {
		return s.option, false, err
	}
	best := statement{rank: rankConstraint, value: s.defaultValue}
	for _, candidate := range s.statements {
		if candidate.rank > best.rank {
			best = candidate
		}
	}
	isAssumed = best.rank == rankConstraint
	for _, other := range s.statements {
		isOverridden := (other.rank == rankUnknown && !isAssumed) || (best.rank == rankColumn && other.rank < rankColumn)
		if !isOverridden && (other.value != best.value || other.value == "") {
			return "", false, work.Rejectf(work.CodeAmbiguousInput, "line %d: %s makes the %s ambiguous; set %[3]s to %s",
				other.line, work.QuoteExcerpt(other.text), s.parameter, s.choices)
		}
	}
	return best.value, isAssumed, nil
}

// usage applies a setting to the rows, and records the values that they had.
type usage struct {
	setting
	// fallback caches resolveValue. It is empty until a cell lacks a value of its own.
	fallback string
	// used is the value of all rows so far, or "mixed".
	used string
	// cellValues holds the first cell with each value of its own.
	cellValues []statement
}

// addCellValue records that a reading's cell has value.
func (u *usage) addCellValue(cell location, value string) {
	if !slices.ContainsFunc(u.cellValues, func(other statement) bool { return other.value == value }) {
		u.cellValues = append(u.cellValues, statement{cell, rankMention, value})
		u.addStatements(cell, rankMention, value)
	}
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
