package coldchain_test

import (
	"os"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/kernel/templog"
)

var (
	corpusReadings     = []templog.Temperature{4_10, 4_60, 9_40, 5_20}
	placeholderPattern = regexp.MustCompile(`\{.*?\}`)
)

func getCorpusTime(rowIndex int) time.Time {
	return time.Date(2026, time.June, 15, 8, 10*rowIndex, 0, 0, time.UTC)
}

// expandRows replaces each template of testdata/ordinary-exports.txt with its rows.
func expandRows(template string) (file string) {
	for line := range strings.Lines(template + "\n") {
		row, isTemplate := strings.CutPrefix(line, "> ")
		if !isTemplate {
			file += line
			continue
		}
		for index, reading := range corpusReadings {
			values := map[string]string{
				"C": reading.String(), "C,": strings.Replace(reading.String(), ".", ",", 1), "F": (reading*9/5 + 32_00).String(), "N": strconv.Itoa(index + 1),
			}
			file += placeholderPattern.ReplaceAllStringFunc(row, func(placeholder string) string {
				name := strings.Trim(placeholder, "{}")
				if value, isValue := values[name]; isValue {
					return value
				} else if strings.Contains(name, "~") {
					return strings.Split(name, "~")[index]
				}
				return getCorpusTime(index).Format(name)
			})
		}
	}
	return file
}

func TestCorpusIsReadWithOnlyTheListedParameters(t *testing.T) {
	t.Parallel()
	corpus, err := os.ReadFile("testdata/ordinary-exports.txt")
	require.NoError(t, err)
	var expected []string
	for index, reading := range corpusReadings {
		expected = append(expected, formatReading(getCorpusTime(index).UnixMilli(), reading))
	}
	cases, rejectedCount := strings.Split(string(corpus), "\n== ")[1:], 0
	for _, text := range cases {
		name, template, _ := strings.Cut(text, "\n")
		_, parameters, needsParameters := strings.Cut(name, "?")
		if log, err := readLog(t, expandRows(template), parameters); assert.NoError(t, err, name) {
			assert.Equal(t, expected, formatReadings(log), name)
		}
		if needsParameters {
			_, err := readLog(t, expandRows(template), "")
			firstName, _, _ := strings.Cut(parameters, "=")
			assert.ErrorContains(t, err, "set "+firstName, name)
			rejectedCount++
		}
	}
	t.Logf("%d of %d need a parameter", rejectedCount, len(cases))
}
