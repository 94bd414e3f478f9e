package coldchain

import (
	"cmp"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/kaldmark-port/tallyport/internal/kernel/ranges"
	"github.com/kaldmark-port/tallyport/internal/kernel/templog"
	"github.com/kaldmark-port/tallyport/internal/kernel/timestamp"
	"github.com/kaldmark-port/tallyport/internal/kernel/work"
)

// ParameterNames lists the parameters of cold-chain.
var ParameterNames = []string{
	"min_c", "max_c", "unit", "time_zone", "date_order", "clock_steps", "decimal_separator", "time_column", "temperature_column",
	"missing_values", "ignore_columns", "ignore_lines",
}

// Options are the parsed parameters of a job.
type Options struct {
	templog.Options
	// SpliceClockSteps accepts a clock that steps back, by shifting the later readings.
	SpliceClockSteps bool
}

// ParseOptions validates parameters and applies the defaults. Errors are rejections.
func ParseOptions(parameters url.Values) (Options, error) {
	for _, enumeration := range [][]string{
		{"unit", "c", "f", "k"}, {"date_order", "dmy", "mdy", "ymd"}, {"clock_steps", "reject", "splice"}, {"decimal_separator", "point"},
	} {
		name, choices := enumeration[0], enumeration[1:]
		if parameters.Has(name) && !slices.Contains(choices, parameters.Get(name)) {
			return Options{}, work.Rejectf(work.CodeInvalidParameters, "parameter %s is %s; expected one of %s",
				name, work.QuoteExcerpt(parameters.Get(name)), strings.Join(choices, ", "))
		}
	}
	minimum, err := parseLimit(parameters, "min_c", 200)
	if err != nil {
		return Options{}, err
	}
	maximum, err := parseLimit(parameters, "max_c", 800)
	if err != nil {
		return Options{}, err
	}
	if minimum > maximum {
		return Options{}, work.Rejectf(work.CodeInvalidParameters, "min_c (%s) exceeds max_c (%s)", minimum, maximum)
	}
	// URL query text turns an unescaped plus sign into a space.
	zone, _ := timestamp.ParseZone(strings.ReplaceAll(parameters.Get("time_zone"), " ", "+"))
	if parameters.Has("time_zone") && zone == "" {
		return Options{}, work.Rejectf(work.CodeInvalidParameters, "parameter time_zone is %s; expected UTC or an offset such as -05:00",
			work.QuoteExcerpt(parameters.Get("time_zone")))
	}
	ignoredColumns, columnsError := parseRanges(parameters, "ignore_columns")
	ignoredLines, footerLineCount, linesError := parseIgnoredLines(parameters)
	if err := cmp.Or(columnsError, linesError); err != nil {
		return Options{}, err
	}
	var missingValues templog.MissingValues
	if list := parameters.Get("missing_values"); list != "" {
		missingValues = templog.ParseMissingValues(list)
	}
	return Options{SpliceClockSteps: parameters.Get("clock_steps") == "splice", Options: templog.Options{
		MissingValues:     missingValues,
		IgnoredColumns:    ignoredColumns,
		IgnoredLines:      ignoredLines,
		FooterLineCount:   footerLineCount,
		Minimum:           minimum,
		Maximum:           maximum,
		Unit:              parameters.Get("unit"),
		TimeZone:          zone,
		DateOrder:         parameters.Get("date_order"),
		HasDecimalPoint:   parameters.Has("decimal_separator"),
		TimeColumn:        parameters.Get("time_column"),
		TemperatureColumn: parameters.Get("temperature_column"),
	}}, nil
}

func parseRanges(parameters url.Values, name string) (ranges.Set, error) {
	set, isValid := ranges.Parse(parameters.Get(name))
	if parameters.Has(name) && !isValid {
		return nil, work.Rejectf(work.CodeInvalidParameters, "parameter %s is %s; expected numbers from 1 and ranges, such as 1-3,7",
			name, work.QuoteExcerpt(parameters.Get(name)))
	}
	return set, nil
}

// parseIgnoredLines reads ignore_lines, in which a negative number counts the lines of a footer.
func parseIgnoredLines(parameters url.Values) (lines ranges.Set, footerLineCount int, err error) {
	const name = "ignore_lines"
	var items []string
	for item := range strings.SplitSeq(parameters.Get(name), ",") {
		if number, err := strconv.ParseInt(strings.TrimSpace(item), 10, 16); err == nil && number < 0 {
			footerLineCount = max(footerLineCount, -int(number))
		} else {
			items = append(items, item)
		}
	}
	if !parameters.Has(name) || len(items) == 0 {
		return nil, footerLineCount, nil
	}
	lines, err = parseRanges(url.Values{name: {strings.Join(items, ",")}}, name)
	return lines, footerLineCount, err
}

func parseLimit(parameters url.Values, name string, defaultValue templog.Temperature) (templog.Temperature, error) {
	if !parameters.Has(name) {
		return defaultValue, nil
	}
	limit, isValid := templog.ParseTemperature(parameters.Get(name))
	if !isValid {
		return 0, work.Rejectf(work.CodeInvalidParameters, "parameter %s is %s; expected a temperature from -200 to 200",
			name, work.QuoteExcerpt(parameters.Get(name)))
	}
	return limit, nil
}
