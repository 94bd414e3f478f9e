package templog_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/kernel/templog"
)

// splitForms splits forms at " / " and at line breaks.
func splitForms(forms string) []string {
	return strings.Split(strings.ReplaceAll(strings.ReplaceAll(forms, "\t", ""), "\n", " / "), " / ")
}

// formatColumnLog returns a log with an extra column from a form "name|cell|cell".
func formatColumnLog(form, temperatures string) string {
	name, cells, _ := strings.Cut(form, "|")
	return formatLog(name, temperatures, cells)
}

func TestRowsAboutTheMeasurementAreRejected(t *testing.T) {
	t.Parallel()
	for _, row := range splitForms(`Channel 1,Open Circuit / Channel 1,Error 12 / Instrument,Hardware Failure / Kanal 1,Fehler E3 / Node 4,Link Failure
		Channel 1,open / Input 2,shorted / Channel 1,Wire Break / CH1,No Signal / Sensor status,E01 / Probe status,0x1F / Sensor,E1
		Probe,in ice bath 10 min / Probe,reads 2C low / Sensor,out of calibration since 2024 / Calibration,expired 2024 / Logger,kept in cab 2 days
		Clock offset,00:45:00 / RTC drift,00:12:30 / Offset to get applied,-2`) {
		_, err := parseLog(t, row+"\n"+formatLog("", excursionTemperatures, ""), templog.Options{})
		assert.ErrorContains(t, err, "line 1: ", row)
	}
}

func TestColumnsAboutTheMeasurementAreRejected(t *testing.T) {
	t.Parallel()
	for _, form := range splitForms(`Dock sensor fault|0|1 / USB probe connected|yes|no / USB data valid|1|0 / Host error code|0|17
		Trip status|Started|Stopped / Transport state|Recording|Paused`) {
		_, err := parseLog(t, formatColumnLog(form, excursionTemperatures), templog.Options{})
		assert.ErrorContains(t, err, "line 5: ", form)
	}
}

func TestConstantThatDecidesAnExcursionIsRejected(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"Setpoint", "Upper limit"} {
		input := formatLog(name, "8 8 8 8", "5")
		_, err := parseLog(t, input, templog.Options{})
		assert.ErrorContains(t, err, "set decimal_separator=point", name)
		_, err = parseLog(t, input, templog.Options{HasDecimalPoint: true})
		assert.NoError(t, err, name)
	}
}

func TestOutagesDoNotHideASkippedHour(t *testing.T) {
	t.Parallel()
	input := "Time,Temperature (°C)\n"
	for index := range 60 {
		isOutage := (index > 3 && index < 10) || (index > 45 && index < 52)
		if local := time.Date(2026, time.March, 29, 2+index/30, 10*(index-30), 0, 0, time.UTC); !isOutage {
			input += fmt.Sprintf("%s,4.2\n", local.Format(time.DateTime))
		}
	}
	_, err := parseLog(t, input, templog.Options{})
	require.ErrorContains(t, err, "line 26: the gap of 4200 s")
	_, err = parseLog(t, input, templog.Options{TimeZone: "UTC"})
	require.NoError(t, err)
}
