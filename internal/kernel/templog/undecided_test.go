package templog_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/kaldmark-port/tallyport/internal/kernel/templog"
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

func TestExportsWithPlausibleFalseReadingsAreRejected(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct{ bugID, name, input string }{
		{"K11", "sensor offset", "Sensor offset,-5.0\n" + formatLog("", excursionTemperatures, "")},
		{"K11", "bias", "Bias,60\n" + formatLog("", excursionTemperatures, "")},
		{"K11", "offset column", formatLog("GPS offset", excursionTemperatures, "+02:00")},
		{"W5", "sensors under a person's label", formatLog("Measured by", excursionTemperatures, "A|B")},
		{"W5", "sensors under an operator's device", formatLog("Operator device", excursionTemperatures, "A|B")},
		{"W5", "sensors under a door's label", formatLog("Door", excursionTemperatures, "front|rear")},
		{"W5", "probe named after a light", formatLog("Light side probe", excursionTemperatures, "13.1|13.4")},
		{"N10-6", "flag beside varying readings", formatLog("Flag", excursionTemperatures, "|Marked")},
		{"N10-8", "fault code in the air's range", formatLog("", "4.1 4.3 -30 -30 4.2 4.4", "")},
		{"N6-3", "constant decimals before a serial number", formatLog("Serial", "4 4 5 8 8 4", "75")},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			t.Parallel()
			var violation error
			if log, err := templog.Parse(t.Context(), []byte(testCase.input), templog.Options{Minimum: 2_00, Maximum: 8_00}); err == nil {
				violation = fmt.Errorf("got %d readings, expected a rejection", len(log.Readings))
			}
			knownbug.ExpectFailure(t, testCase.bugID, violation)
		})
	}
}

func TestValidExportsWithUnknownPartsAreRead(t *testing.T) {
	t.Parallel()
	datedRemarks := make([]string, 1000)
	for index := range datedRemarks {
		datedRemarks[index] = "checked " + time.Date(2023, time.January, 1+index, 0, 0, 0, 0, time.UTC).Format(time.DateOnly)
	}
	for _, testCase := range []struct{ bugID, name, input string }{
		{"N10-7", "changing location", formatLog("Location", excursionTemperatures, "Oslo|Drammen")},
		{"N10-7", "changing mode", formatLog("Operating Mode", excursionTemperatures, "Continuous|Start-Stop")},
		{"N10-7", "unknown status beside a step", formatLog("Trip status", excursionTemperatures, "In transit|At port")},
		{"N10-7", "constant unknown status", formatLog("State", excursionTemperatures, "Texas")},
		{"N10-7", "many dated remarks", formatLog("Remark", strings.Repeat("4.1 ", len(datedRemarks)), strings.Join(datedRemarks, "|"))},
		{"N10-4", "setting in a footer", formatLog("", excursionTemperatures, "") + "Alarm 1,8.0 °C\n"},
		{"N10-4", "unknown summary", formatLog("", excursionTemperatures, "") + "Degree minutes above,67.0\n"},
		{"N10-4", "name with a word for a fault", "Customer: Bad Homburg Pharma\n" + formatLog("", excursionTemperatures, "")},
		{"N10-7", "pass or fail", formatLog("Result", excursionTemperatures, "Pass|Fail")},
		{"N10-7", "derived column", formatLog("MKT", excursionTemperatures, "4.3|6.1")},
		{"K11", "unknown metadata", "Country,Norway\n" + formatLog("", excursionTemperatures, "")},
		{"K11", "unknown column names", "Device Time,Vaccine temp\n2026-06-15 08:00,4.1\n2026-06-15 08:10,4.3\n"},
		{"N6-8", "whole degrees before erratic integers", formatLog("Signal", "4 4 5 9 11 4", "3|5|2|4|1|5")},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			t.Parallel()
			_, err := templog.Parse(t.Context(), []byte(testCase.input), templog.Options{Minimum: 2_00, Maximum: 8_00})
			knownbug.ExpectFailure(t, testCase.bugID, err)
		})
	}
}
