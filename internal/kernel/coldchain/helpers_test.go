package coldchain_test

import (
	"net/url"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/kernel/coldchain"
	"github.com/kaldmark-port/tallyport/internal/kernel/templog"
)

// formatLog returns a log of the space-separated temperatures. Unless columnName is empty, it has an extra
// column in which each of the cells, separated by "|", fills an equal share of the rows.
func formatLog(columnName, temperatures, cells string) string {
	lines := []string{strings.TrimSuffix("Time,Temperature (°C),"+columnName, ",")}
	values, states := strings.Fields(temperatures), strings.Split(cells, "|")
	for index, value := range values {
		line := time.Date(2026, time.June, 15, 8, 10*index, 0, 0, time.UTC).Format(time.DateTime) + "," + value
		if columnName != "" {
			line += "," + states[index*len(states)/len(values)]
		}
		lines = append(lines, line)
	}
	return strings.Join(lines, "\n") + "\n"
}

// splitForms splits forms at " / " and at line breaks.
func splitForms(forms string) []string {
	return strings.Split(strings.ReplaceAll(strings.ReplaceAll(forms, "\t", ""), "\n", " / "), " / ")
}

func parseOptions(t testing.TB, parameters string) coldchain.Options {
	values, err := url.ParseQuery(parameters)
	require.NoError(t, err)
	options, err := coldchain.ParseOptions(values)
	require.NoError(t, err)
	return options
}

func readLog(t testing.TB, input, parameters string) (templog.Log, error) {
	log, _, err := coldchain.ReadLog(t.Context(), parseOptions(t, parameters), []byte(input))
	return log, err
}

func formatReadings(log templog.Log) (texts []string) {
	for _, reading := range log.Readings {
		texts = append(texts, formatReading(reading.UnixMs, reading.Temperature))
	}
	return texts
}

var remedyPattern = regexp.MustCompile(`set (ignore_lines|ignore_columns|decimal_separator|missing_values|unit|time_zone)(?:=(\w+))?`)

// readWithRemedies sets the parameter that each rejection names, as the owner of a valid log in °C and UTC would.
func readWithRemedies(t testing.TB, input string) (log templog.Log, parameters url.Values, err error) {
	const maxAttemptCount = 6
	parameters = url.Values{}
	for range maxAttemptCount {
		if log, err = readLog(t, input, parameters.Encode()); err == nil {
			break
		}
		remedy := remedyPattern.FindStringSubmatch(err.Error())
		if remedy == nil {
			break
		}
		value := remedy[2] + map[string]string{"missing_values": "none", "unit": "c", "time_zone": "UTC"}[remedy[1]]
		parameters.Set(remedy[1], strings.TrimPrefix(parameters.Get(remedy[1])+","+value, ","))
	}
	return log, parameters, err
}
