package coldchain_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/kaldmark-port/tallyport/internal/knownbug"
)

func TestTimesOfDayBesideMidnightsAreNotIgnored(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"Reading time", "Local time", "UTC", "Zulu"} {
		for _, midnight := range []string{"", " 00:00:00"} {
			input := fmt.Sprintf("Date,Temp,%s\n2026-03-13%s,4.5,08:00\n2026-03-14%[2]s,9.5,16:10\n", name, midnight)
			if log, err := readLog(t, input, wholeTable); err == nil {
				assert.Equal(t, []int{1, 3}, log.TimeColumns, input)
			} else {
				assert.ErrorContains(t, err, "set time_column=3", input)
			}
			requireReadings(t, "Time,Temp\n2026-03-13 08:00,4.5\n2026-03-14 16:10,9.5\n", input, "time_column=3&time_zone=UTC")
		}
	}
}

func TestDurationsBesideMidnightsNeedAParameter(t *testing.T) {
	t.Parallel()
	const input = "Time,Temp,Run time\n2026-03-13 00:00,4.5,18:30\n2026-03-14 00:00,5.5,17:30\n"
	requireReadings(t, "Time,Temp\n2026-03-13,4.5\n2026-03-14,5.5\n", input, wholeTable+"&ignore_columns=3")
	_, err := readLog(t, input, wholeTable)
	knownbug.ExpectFailure(t, "TD7", err)
}

func TestReadingsOutsideTheirColumnAreRejected(t *testing.T) {
	t.Parallel()
	for input, column := range map[string]int{
		"Time,Temp\n2026-03-13 07:30,,9.5\n" + morningRows:                                                    3,
		"Time,Temp,Notes\n2026-03-13 07:30,,9.5\n" + morningRows:                                              3,
		morningLog + "2026-03-13 09:00,,9.5\n":                                                                3,
		"Time,Temp,Notes\n" + morningRows + "2026-03-13 09:00,,9.5\n":                                         3,
		"Time,Temp\n2026-03-13 08:00,4.5,,2026-03-14 08:00,9.5\n2026-03-13 08:30,5.5,,2026-03-14 08:30,9.5\n": 4,
	} {
		for _, parameters := range []string{"temperature_column=2", wholeTable} {
			_, err := readLog(t, input, parameters)
			assert.ErrorContains(t, err, fmt.Sprint("set ignore_columns=", column), input)
			requireReadings(t, morningLog, input, parameters+"&ignore_columns=3-5")
		}
	}
	// A row of units names its columns too.
	requireReadings(t, morningLog, "Time,Temp\n,°C,%RH\n2026-03-13 08:00,4.5,60\n2026-03-13 08:30,5.5,65\n", "")
}

func TestSingleDecimalCommaIsRejected(t *testing.T) {
	t.Parallel()
	for _, rows := range []string{
		"2026-03-13 08:00,4.5,\n2026-03-13 08:30,8,7,\n", "2026-03-13 08:00,8,7,\n2026-03-13 08:30,4.5,\n", "2026-03-13 08:00,4.5\n2026-03-13 08:30,8,7\n",
	} {
		for _, parameters := range []string{"temperature_column=2", wholeTable} {
			for _, name := range []string{"Notes", "Extra"} {
				_, err := readLog(t, "Time,Temp,"+name+"\n"+rows, parameters)
				assert.ErrorContains(t, err, "unquoted decimal comma", rows)
			}
		}
	}
	requireReadings(t, "Time,Temp\n2026-03-13 08:00,4.5\n2026-03-13 08:30,8\n", "Time,Temp,Humidity\n2026-03-13 08:00,4.5,70,\n2026-03-13 08:30,8,70,\n", "")
}

func TestDenialOfUTCRulesOutTheDefault(t *testing.T) {
	t.Parallel()
	for _, note := range []string{"UTC,No,Alarm,None", "Alarm,None,UTC,No", "UTC time,off,Alarm,None", "Use UTC,0"} {
		_, err := readLog(t, note+"\n"+morningLog, "")
		assert.ErrorContains(t, err, "set time_zone", note)
	}
	_, err := readLog(t, "UTC,No\n"+morningLog, "time_zone=UTC")
	assert.ErrorContains(t, err, "contradicts")
	requireReadings(t, "Time (UTC+2),Temp\n"+morningRows, "UTC,No\n"+morningLog, "time_zone=UTC%2B2")
}

func TestFooterCountDropsNoRowWithAnInvalidTime(t *testing.T) {
	t.Parallel()
	for _, time := range []string{"2026-03-13 24:00", "2026-03-13 09:00 CET", ""} {
		input := morningLog + time + ",9.5\nCycles,17\n"
		if _, err := readLog(t, input, "ignore_lines=-3"); assert.ErrorContains(t, err, "set ignore_lines=4", input) {
			assert.NotContains(t, err.Error(), "counted from the end")
		}
		requireReadings(t, morningLog, input, "ignore_lines=4,-3")
	}
}
