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
	clockNamePattern = regexp.MustCompile(`\b(time|zeit|uhrzeit|clock|hour|heure|h?ora\b|tijd|tid(\b|s)|klokke)`)
	unitNamePattern  = regexp.MustCompile(`^((temp\w*|value|measurement|ch|channel|sensor|probe) )?(units?|uo ?m|scale|einheit)( of measure\w*)?$`)
	indexNamePattern = regexp.MustCompile(`^(|index|no|nr|number|id|row|record|sample|serial( no| number)?)$`)
	// otherQuantityPattern matches a column that cannot hold a measured temperature.
	otherQuantityPattern = regexp.MustCompile(`\b(set|target|alarm|limit|threshold|status|dew|hum|rh\b|feucht|lux|volt|batt|pressure|door|lat|lon|id\b|serial)`)
	// plainTemperaturePattern matches a name that does not say which temperature it is.
	plainTemperaturePattern = regexp.MustCompile(`^((temp\w*|deg\w*|grad|in|o|c|f|k|celsius|fahrenheit|kelvin|value|reading)\b ?)+$`)
	// A column that matches cargoNamePattern holds a temperature without saying so. One that matches
	// outsideNamePattern is selected only if no other holds numbers.
	cargoNamePattern   = regexp.MustCompile(`\b(supply|return|cargo|pulp|usda)\b`)
	outsideNamePattern = regexp.MustCompile(`\b(ambient|outside|outdoor|batt|board|cpu|condenser|compressor|evaporator)`)
	sensorNamePattern  = regexp.MustCompile(`^(sensor|probe|channel|device|logger|container)( id| name| no| number)?$`)
)

var (
	clockCellPattern    = regexp.MustCompile(`^\D{0,12}\d\d?([:h]\d|\.\d\d\.\d\d$|时|時| ?[AaPp]\.? ?[Mm]\b)`)
	meridiemCellPattern = regexp.MustCompile(`^[AaPp]\.? ?[Mm]\.?$`)
)

func matchName(pattern *regexp.Regexp, name string) bool {
	return pattern.MatchString(strings.Join(splitWords(name), " "))
}

// matchWholeName is matchName for a name whose other characters are digits or separators.
func matchWholeName(pattern *regexp.Regexp, name string) bool {
	return matchName(pattern, name) && !strings.ContainsFunc(name, func(character rune) bool { return character > '~' || character == '%' || character == '?' })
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
		return name != "" && !hasWordPrefix(name, "set", "target", "alarm", "limit", "threshold", "status", "dew") && !matchName(unitNamePattern, name) &&
			(hasWordPrefix(name, "temp") || (len(name) > 1 && len(findUnits(name)) > 0))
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
	const maxColumnCount = 16 // It bounds the work for each row.
	if count := len(t.timeColumns) + len(t.unitColumns) + len(t.sensorColumns) + len(t.statusColumns); count > maxColumnCount {
		return work.Rejectf(work.CodeAmbiguousInput, "line %d: %d columns hold a time, a unit, a sensor or a status; the limit is %d", t.headerLine, count, maxColumnCount)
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
			isUnknown := mayCompete && isNumber(getCell(firstRow, index)) && !isRowNumber
			_, hasUnit := slices.BinarySearch(byUnitRow, index)
			return index != selected && (isUnknown || hasUnit)
		})...)
		t.sensorColumns = findColumns(t.names, func(index int, name string) bool { return index != selected && matchName(sensorNamePattern, name) })
		t.statusColumns = findColumns(t.names, func(_ int, name string) bool { return hasWordPrefix(name, "status", "quality") })
	}
	t.temperatureColumn, err = t.selectOnly(columns, "temperature_column")
	return err
}

// selectTimeColumns selects the date and, if that has no time of day, the columns that complete it.
func (t *table) selectTimeColumns(firstRow []string, options Options) error {
	dateColumn, err := t.selectOnly(t.findDateColumns(firstRow, options), "time_column")
	if t.timeColumns = []int{dateColumn}; err != nil || strings.Contains(firstRow[dateColumn], ":") || isUnixTime(firstRow[dateColumn]) {
		return err
	}
	// A second or malformed clock cell makes the joined text invalid, so no time of day is dropped.
	t.timeColumns = append(t.timeColumns, findColumns(firstRow, func(index int, cell string) bool {
		name := getCell(t.names, index)
		return !isTimestamp(cell) && !hasWordPrefix(name, "elapsed", "duration", "interval", "zone", "timezone", "zeitzone", "offset", "alarm") &&
			(matchName(timeNamePattern, name) || clockCellPattern.MatchString(cell) || meridiemCellPattern.MatchString(cell))
	})...)
	return nil
}

// findDateColumns returns the columns that hold a timestamp in firstRow. A 10-digit serial number
// also parses as Unix time, so it counts only if its column, or none, has a time-like name.
func (t *table) findDateColumns(firstRow []string, options Options) []int {
	if options.TimeColumn != "" {
		return findNamedColumns(t.names[:min(len(t.names), len(firstRow))], options.TimeColumn)
	}
	isTimeName := func(name string) bool { return matchName(timeNamePattern, name) }
	if named := findColumns(firstRow, func(index int, cell string) bool { return isTimestamp(cell) && isTimeName(getCell(t.names, index)) }); len(named) > 0 {
		return named
	}
	timeNamed := slices.IndexFunc(t.names, isTimeName)
	others := findColumns(firstRow, func(_ int, cell string) bool { return isTimestamp(cell) && (timeNamed < 0 || !isUnixTime(cell)) })
	if len(others) == 0 && timeNamed < len(firstRow) {
		return []int{timeNamed} // Its first cell gets the rejection.
	}
	return others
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
