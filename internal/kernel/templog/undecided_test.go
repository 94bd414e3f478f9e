package templog_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/kernel/templog"
	"github.com/kaldmark-port/tallyport/internal/kernel/work"
	"github.com/kaldmark-port/tallyport/internal/knownbug"
)

const excursionTemperatures = "4.1 4.3 4.6 9.4 11.2 10.1"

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

func parseLog(t *testing.T, input string, options templog.Options) (templog.Log, error) {
	options.Minimum, options.Maximum = 2_00, 8_00
	return templog.Parse(t.Context(), []byte(input), options)
}

func TestExportsWithPlausibleFalseReadingsAreRejected(t *testing.T) {
	t.Parallel()
	for name, input := range map[string]string{
		"sensor offset":                            "Sensor offset,-5.0\n" + formatLog("", excursionTemperatures, ""),
		"bias":                                     "Bias,60\n" + formatLog("", excursionTemperatures, ""),
		"offset column":                            formatLog("GPS offset", excursionTemperatures, "+02:00"),
		"note below the header":                    strings.Replace(formatLog("", excursionTemperatures, ""), "\n", "\n,not connected\n", 1),
		"sensors under a person's label":           formatLog("Measured by", excursionTemperatures, "A|B"),
		"sensors under an operator's device":       formatLog("Operator device", excursionTemperatures, "A|B"),
		"sensors under a door's label":             formatLog("Door", excursionTemperatures, "front|rear"),
		"probe named after a light":                formatLog("Light side probe", excursionTemperatures, "13.1|13.4"),
		"flag beside varying readings":             formatLog("Flag", excursionTemperatures, "|Marked"),
		"fault code in the air's range":            formatLog("", "4.1 4.3 -30 -30 4.2 4.4", ""),
		"only zeros":                               formatLog("", "0.0 0.0 0.0 0.0", ""),
		"constant decimals before a serial number": formatLog("Serial", "4 4 5 8 8 4", "75"),
	} {
		_, err := parseLog(t, input, templog.Options{})
		if rejection, isRejection := errors.AsType[*work.Rejection](err); assert.True(t, isRejection, name) {
			assert.Equal(t, work.CodeAmbiguousInput, rejection.Code, name)
		}
	}
}

func TestSelectedColumnDoesNotHideAnAdjustment(t *testing.T) {
	t.Parallel()
	for _, input := range []string{"Sensor offset,-5.0\n" + formatLog("", excursionTemperatures, ""), formatLog("Correction", excursionTemperatures, "0|-2")} {
		_, err := parseLog(t, input, templog.Options{TemperatureColumn: "2"})
		assert.ErrorContains(t, err, "is an adjustment", input)
	}
}

// Each case formats two different histories, which give the same file. No rule on its bytes can be right for both.
func TestDifferentHistoriesWithEqualFilesAreRejected(t *testing.T) {
	t.Parallel()
	writeFaultCodes := strings.NewReplacer("NaN", "-1.0").Replace
	for bugID, files := range map[string][2]string{
		"N10-8": {formatLog("", "4.1 4.3 -1.0 4.2", ""), writeFaultCodes(formatLog("", "4.1 4.3 NaN 4.2", ""))},
		"N6-3": {
			formatLog("Humidity", "4 4 4 4", "61|63|62|64"),
			strings.Replace(strings.ReplaceAll(formatLog("", "4.61 4.63 4.62 4.64", ""), ".", ","), "\n", ",Humidity\n", 1),
		},
	} {
		require.Equal(t, files[0], files[1])
		var violation error
		if log, err := parseLog(t, files[1], templog.Options{}); err == nil {
			violation = fmt.Errorf("got %d readings, of which some are false", len(log.Readings))
		}
		knownbug.ExpectFailure(t, bugID, violation)
	}
}

func TestDefectsInHarmlessWordsAreRejected(t *testing.T) {
	t.Parallel()
	for bugID, input := range map[string]string{
		"W5":    formatLog("Door", excursionTemperatures, "0|1"),               // The probes at doors 0 and 1.
		"N26-2": "Korjaus,2\n" + formatLog("", excursionTemperatures, ""),      // Finnish for "correction", in the form of a count.
		"N26-3": formatLog("Measured by", excursionTemperatures, "Testo|Ebro"), // One change of thermometer, in the form of a change of staff.
		"K11":   "Channel 1,Irti\n" + formatLog("", excursionTemperatures, ""), // Finnish for "detached", in the form of a name.
	} {
		var violation error
		if log, err := parseLog(t, input, templog.Options{}); err == nil {
			violation = fmt.Errorf("got %d readings, expected a rejection", len(log.Readings))
		}
		knownbug.ExpectFailure(t, bugID, violation)
	}
}

func TestValidExportsWithUnknownPartsAreRead(t *testing.T) {
	t.Parallel()
	datedRemarks := make([]string, 1000)
	for index := range datedRemarks {
		datedRemarks[index] = "checked " + time.Date(2023, time.January, 1+index, 0, 0, 0, 0, time.UTC).Format(time.DateOnly)
	}
	for name, input := range map[string]string{
		"status of the trip":           formatLog("Trip status", excursionTemperatures, "In transit|At port"),
		"many dated remarks":           formatLog("Remark", strings.Repeat("4.1 ", len(datedRemarks)), strings.Join(datedRemarks, "|")),
		"setting in a footer":          formatLog("", excursionTemperatures, "") + "Alarm 1,8.0 °C\n",
		"unknown summary":              formatLog("", excursionTemperatures, "") + "Degree minutes above,67.0\n",
		"name with a word for a fault": "Customer: Bad Homburg Pharma\n" + formatLog("", excursionTemperatures, ""),
		"derived column":               formatLog("MKT", excursionTemperatures, "4.3|6.1"),
		"unknown metadata":             "Country,Norway\n" + formatLog("", excursionTemperatures, ""),
		"unknown column names":         "Device Time,Vaccine temp\n2026-06-15 08:00,4.1\n2026-06-15 08:10,4.3\n",
	} {
		_, err := parseLog(t, input, templog.Options{})
		assert.NoError(t, err, name)
	}
}

// Two sensors, a fault in an unknown language, or decimal commas give files of the same form.
func TestValidExportsThatNeedAParameterAreRead(t *testing.T) {
	t.Parallel()
	selected := templog.Options{TemperatureColumn: "2"}
	for _, testCase := range []struct {
		bugID, name, input string
		options            templog.Options
	}{
		{"N10-7", "changing location", formatLog("Location", excursionTemperatures, "Oslo|Drammen"), selected},
		{"N10-7", "changing mode", formatLog("Operating Mode", excursionTemperatures, "Continuous|Start-Stop"), selected},
		{"N10-7", "constant unknown status", formatLog("State", excursionTemperatures, "Texas"), selected},
		{"N10-7", "pass or fail", formatLog("Result", excursionTemperatures, "Pass|Fail"), selected},
		{"N10-7", "fraction under an unknown label", "Ice,4.5\n" + formatLog("", excursionTemperatures, ""), selected},
		{"N6-8", "whole degrees before a usual fraction", formatLog("Battery (%)", "4 4 5 9 11 4", "75"), templog.Options{HasDecimalPoint: true}},
		{"N6-8", "whole degrees before erratic integers", formatLog("Signal", "4 4 5 9 11 4", "3|5|2|4|1|5"), templog.Options{HasDecimalPoint: true}},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			t.Parallel()
			log, err := parseLog(t, testCase.input, testCase.options)
			require.NoError(t, err)
			require.Len(t, log.Readings, 6)
			_, err = parseLog(t, testCase.input, templog.Options{})
			knownbug.ExpectFailure(t, testCase.bugID, err)
		})
	}
}
