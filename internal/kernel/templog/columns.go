package templog

import (
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/kaldmark-port/tallyport/internal/kernel/work"
)

// These patterns apply to the words of a column's name, joined by spaces.
var (
	timeNamePattern  = regexp.MustCompile(`\b(date|datum)|` + clockNamePattern.String())
	clockNamePattern = regexp.MustCompile(`\b(time|zeit|uhrzeit|clock|rtc\b|hour|heure|h?ora\b|tijd|tid(\b|s)|klokke)`)
	unitNamePattern  = regexp.MustCompile(`^((temp\w*|value|measurement|ch|channel|sensor|probe) )?(units?|uo ?m|scale|einheit)( of measure\w*)?$`)
	indexNamePattern = regexp.MustCompile(`^(|index|no|nr|number|id|row|record|sample|serial( no| number)?|(reading|measurement) (no|nr|number|id)|seconds|minutes)$`)
	// valuePartNamePattern matches a column that would change the number in the temperature column.
	valuePartNamePattern = regexp.MustCompile(`^(temp\w* )?(sign|vorzeichen|polarity|exponent|multiplier|divisor|scal\w+ factor)$`)
	// otherQuantityPattern matches a column that cannot hold a measured temperature.
	otherQuantityPattern = regexp.MustCompile(`\b(set|target|alarm|limit|threshold|status|dew|hum|rh\b|feucht|lux|volt|batt|pressure|door|lat|lon|id\b|serial|min\b|max\b)`)
	// plainTemperaturePattern matches a name that does not say which temperature it is.
	plainTemperaturePattern = regexp.MustCompile(`^((temp\w*|deg\w*|grad|in|o|c|f|k|celsius|fahrenheit|kelvin|value|reading)\b ?)+$`)
	// A column that matches cargoNamePattern holds a temperature without saying so. One that matches
	// outsideNamePattern is selected only if no other holds numbers.
	cargoNamePattern   = regexp.MustCompile(`\b(supply|return|cargo|pulp|usda)\b`)
	outsideNamePattern = regexp.MustCompile(`\b(ambient|outside|outdoor|batt|board|cpu|condenser|compressor|evaporator)`)
)

func matchName(pattern *regexp.Regexp, name string) bool {
	return pattern.MatchString(strings.Join(splitWords(name), " "))
}

// matchWholeName is matchName for a name whose other characters are digits or separators.
func matchWholeName(pattern *regexp.Regexp, name string) bool {
	return matchName(pattern, name) && !strings.ContainsFunc(name, func(character rune) bool { return foldLetter(character) > '~' || character == '%' || character == '?' })
}

func isValueName(name string) bool {
	return slices.Contains([]string{"value", "reading"}, toLowerASCII(name))
}

// findColumns returns the indexes of the cells that isMatch accepts.
func findColumns(cells []string, isMatch func(index int, cell string) bool) (columns []int) {
	for index, cell := range cells {
		if isMatch(index, cell) {
			columns = append(columns, index)
		}
	}
	return columns
}

// findNamedColumns returns the columns that selector denotes, by name or by number from 1.
func findNamedColumns(names []string, selector string) []int {
	return findColumns(names, func(index int, name string) bool {
		return toLowerASCII(name) == toLowerASCII(selector) || strconv.Itoa(index+1) == selector
	})
}

// findTemperatureColumns returns the columns whose name denotes a measured temperature. A column
// named "value" counts if all others hold times, units or row numbers.
func findTemperatureColumns(names []string, options Options) []int {
	if options.TemperatureColumn != "" {
		return findNamedColumns(names, options.TemperatureColumn)
	}
	columns := findColumns(names, func(_ int, name string) bool {
		return (hasWordPrefix(name, "temp") || (len(name) > 1 && len(findUnits(name)) > 0)) &&
			!unmeasuredWords.matchAny(splitWords(name)) && !matchName(unitNamePattern, name)
	})
	valueColumn := slices.IndexFunc(names, isValueName)
	if len(columns) > 0 || valueColumn < 0 {
		return columns
	}
	for index, name := range names {
		if index != valueColumn && !matchName(timeNamePattern, name) && !matchName(unitNamePattern, name) && !matchName(indexNamePattern, name) {
			return nil
		}
	}
	return []int{valueColumn}
}

func (t *table) selectColumns(firstRow []string, options Options) error {
	if err := t.selectTimeColumns(firstRow, options); err != nil {
		return err
	}
	if err := t.selectTemperatureColumn(firstRow, options); err != nil {
		return err
	}
	t.unitColumns = findColumns(t.names, func(index int, name string) bool {
		isIdentifier := options.Unit != "" && strings.ContainsAny(getCell(firstRow, index), digits)
		return matchName(unitNamePattern, name) && index != t.temperatureColumn && !isIdentifier
	})
	if slices.Contains(t.unitColumns, t.temperatureColumn+1) && t.unitColumns[0] > 0 && isNumber(getCell(firstRow, t.unitColumns[0]-1)) {
		t.unitColumns = []int{t.temperatureColumn + 1} // Each channel's unit follows its value.
	}
	if index := slices.IndexFunc(t.names, func(name string) bool { return matchName(valuePartNamePattern, name) }); strings.ContainsAny(getCell(firstRow, index), "+-−"+digits) {
		return work.Rejectf(work.CodeAmbiguousInput, "line %d: column %s may hold a part of the temperature; write each temperature in one cell",
			t.headerLine, work.QuoteExcerpt(t.names[index]))
	}
	const maxColumnCount = 16 // It bounds the work for each row.
	if count := len(t.timeColumns) + len(t.unitColumns); count > maxColumnCount {
		return work.Rejectf(work.CodeAmbiguousInput, "line %d: %d columns hold a time or a unit; the limit is %d", t.headerLine, count, maxColumnCount)
	}
	return nil
}

func (t *table) selectTemperatureColumn(firstRow []string, options Options) (err error) {
	columns := findTemperatureColumns(t.names, options)
	if options.TemperatureColumn == "" {
		// "Ambient temperature" may stand beside "Return air", which does not say that it is a temperature.
		selected, byUnitRow := columns[0], findTemperatureColumns(t.labels, options)
		isQualified := !matchName(plainTemperaturePattern, t.names[selected])
		isOutside := matchName(outsideNamePattern, t.names[selected])
		columns = append(columns, findColumns(t.labels, func(index int, label string) bool {
			isRowNumber := (index == 0 && firstRow[0] == "1") || matchName(indexNamePattern, t.names[index])
			mayCompete := isOutside || ((isQualified || matchName(cargoNamePattern, label)) && !matchName(otherQuantityPattern, label))
			rule := classifyColumn(t.names[index], label)
			if rule.isAdjustment {
				return false
			}
			role := rule.role
			// A column without a first value may get one later, or belong to a probe that has failed.
			cell, mayBeProbe := getCell(firstRow, index), role == roleUnknown || role == roleSeries
			lacksValue := mayBeProbe && (isOutside || matchName(cargoNamePattern, label)) && (isMissingValue(cell) || isQuantity(cell))
			isUnknown := mayCompete && ((isNumber(cell) && (mayBeProbe || isOutside)) || lacksValue) && !isRowNumber
			isUnknown = isUnknown || (role == roleSeries && isDecimal(cell))
			_, hasUnit := slices.BinarySearch(byUnitRow, index)
			return index != selected && (isUnknown || hasUnit)
		})...)
	}
	t.temperatureColumn, err = t.selectOnly(columns, "temperature_column")
	return err
}

func (t *table) selectOnly(columns []int, parameter string) (int, error) {
	switch len(columns) {
	case 0:
		return 0, work.Rejectf(work.CodeInvalidInput, "line %d: no column matches %s", t.headerLine, parameter)
	case 1:
		return columns[0], nil
	default:
		return 0, work.Rejectf(work.CodeAmbiguousInput, "line %d: columns %s and %s both match; set %s to a column's name or number",
			t.headerLine, work.QuoteExcerpt(getCell(t.names, columns[0])), work.QuoteExcerpt(getCell(t.names, columns[1])), parameter)
	}
}
