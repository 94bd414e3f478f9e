package coldchain_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/knownbug"
)

const (
	wholeTable = "temperature_column=2&time_column=1&unit=c&time_zone=UTC"
	// morningRows could also be the times of an afternoon.
	morningRows = "2026-03-13 08:00,4.5\n2026-03-13 08:30,5.5\n"
	morningLog  = "Time,Temp\n" + morningRows
)

// requireReadings compares the readings of input with those of expectedInput, which needs no parameter.
func requireReadings(t *testing.T, expectedInput, input, parameters string) {
	t.Helper()
	expected, err := readLog(t, expectedInput, "")
	require.NoError(t, err)
	actual, err := readLog(t, input, parameters)
	require.NoError(t, err, input)
	require.Equal(t, formatReadings(expected), formatReadings(actual), input)
}

func TestQuotationMarkEnclosesNoRows(t *testing.T) {
	t.Parallel()
	for _, time := range []string{"\t2026-03-13 08:30", "2026-03-13 08:30\u00a0", "", "46094.35", "Mar 13 2026"} {
		for _, closing := range []string{"", `"`} {
			input := "Time,Temp,Remark\n2026-03-13 08:00,4.5,\"door open\n" + time + ",12.5," + closing + "\n"
			_, err := readLog(t, input, wholeTable)
			assert.ErrorContains(t, err, "may enclose rows", input)
		}
	}
}

// This test is not parallel, since it counts allocations.
func TestNotesDoNotCopyTheHeader(t *testing.T) {
	const noteCount = 1000
	countAllocations := func(name string) float64 {
		input := name + ",Time,Temp\n,2026-03-13 08:00,4.5\n" + strings.Repeat("End,,of\n", noteCount)
		return testing.AllocsPerRun(1, func() {
			_, err := readLog(t, input, "")
			require.NoError(t, err)
		})
	}
	// Only a name in uppercase is copied when it is converted to lowercase.
	assert.Less(t, countAllocations(strings.Repeat("X", 10_000)), countAllocations(strings.Repeat("x", 10_000))+noteCount/2)
}

func TestExhaustedFormatCacheIsARejection(t *testing.T) {
	t.Parallel()
	var cells []string
	for index := range 5000 {
		cells = append(cells, "1"+strings.Map(func(digit rune) rune { return digit - '0' + 'a' }, fmt.Sprint(index)))
	}
	_, err := readLog(t, strings.Join(cells, ",")+"\n"+morningLog, "ignore_lines=1")
	assert.ErrorContains(t, err, "exceed the limit of text")
}

func TestDurationIsNoTimeOfDay(t *testing.T) {
	t.Parallel()
	for _, dates := range [][2]string{{"2026-03-13T00:00:00Z", "2026-03-14T00:00:00Z"}, {"2026-03-13 00:00", "2026-03-14 00:00"}, {"2026-03-13", "2026-03-14"}} {
		for _, name := range []string{"Run time", "Compressor time", "Uptime", "Trip time", "Hours"} {
			input := fmt.Sprintf("Time,Temp,%s\n%s,4.5,18:30\n%s,5.5,17:30\n", name, dates[0], dates[1])
			_, err := readLog(t, input, "time_zone=UTC")
			require.ErrorContains(t, err, "set ignore_columns=3", input)
			requireReadings(t, "Time,Temp\n2026-03-13,4.5\n2026-03-14,5.5\n", input, "ignore_columns=3")
		}
	}
	requireReadings(t, "Time,Temp\n2026-03-13 00:00,4.5\n2026-03-13 01:00,5.5\n",
		"Time,Temp,Run time\n2026-03-13T00:00:00Z,4.5,00:10\n2026-03-13T01:00:00Z,5.5,00:20\n", wholeTable)
}

func TestIgnoredPartsHoldNoZoneUnitTimeOrReading(t *testing.T) {
	t.Parallel()
	formatColumnLog := func(name, cell string) string {
		return fmt.Sprintf("Date,Time,%s,Temp\n2026-03-13,08:00,%s,4.5\n2026-03-13,09:00,%[2]s,5.5\n", name, cell)
	}
	type rejection struct{ input, parameters, expected string }
	cases := []rejection{
		{"Time zone,UTC+2,Alarm,None\n" + morningLog, "time_zone=UTC", "contradicts"},
		{"Time zone,UTC+2,DST,off\n" + morningLog, "time_zone=UTC", "contradicts"},
		{"DST,on,Alarm,no\n" + morningLog, "", "set time_zone"},
		{"Unit,°F,Alarm,No\n" + morningLog, "unit=c", "contradicts"},
		{"\"Created 2026-03-17\nTimes in UTC+2\"\n" + morningLog, "time_zone=UTC", "contradicts"},
		{"Strefa czasowa: -05:00\n" + morningLog, "time_zone=UTC", "contradicts"},
		{"Time (ET),Temp\n" + morningRows, "", "set time_zone"},
		{"System: Imperial\n" + morningLog, "", "set unit"},
		{"Time (PM),Temp\n" + morningRows, "", "AM or PM"},
		{"All times PM\n" + morningLog, "", "AM or PM"},
		{formatColumnLog("", "-05:00"), "", "set time_zone"},
		{formatColumnLog("", "-5"), "temperature_column=4", "set time_zone"},
		{formatColumnLog("AM/PM", "P"), "temperature_column=4", "AM or PM"},
		{formatColumnLog("", "nachm."), "", "AM or PM"},
		{formatColumnLog("Period", "Afternoon"), "", "AM or PM"},
		{formatColumnLog("Minute", "30"), "", "may be the minutes"},
		{"Time,Deviation (°C)\n2026-03-13 08:00,-0.2\n2026-03-13 08:30,0.4\n2026-03-13 09:00,4.4\n", "", "may hold differences"},
		{"Highest,15.5\n" + morningLog, "", "may be a reading"},
		{morningLog + "Total,15.5\n", "", "may be a reading"},
		{morningLog + "Stop: 13\n", "", "may be a reading"},
		{"Add 2 to all values\n" + morningLog, "", "set ignore_lines=1"},
		{"All times are Oslo time\n" + morningLog, "", "also set unit or time_zone"},
	}
	for _, note := range splitForms("Location: Miami (-05:00) / Saat dilimi: -05:00 / Times: ET / Pacific / Port time / Waktu: WIB / Horário de Brasília / 北京时间") {
		cases = append(cases, rejection{note + "\nTime,Temp (°C)\n" + morningRows, "temperature_column=2", "set time_zone"})
	}
	for _, testCase := range cases {
		_, err := readLog(t, testCase.input, testCase.parameters)
		assert.ErrorContains(t, err, testCase.expected, testCase.input)
	}
}

func TestUnambiguousNotesAndMarkersAreRead(t *testing.T) {
	t.Parallel()
	const localRows = "Time,Temp\n2026-03-13 10:00,4.5\n2026-03-13 10:30,5.5\n"
	for _, input := range []string{
		"Time zone,UTC+2,DST,off\n" + localRows, "Time zone: UTC+2; Daylight saving: no\n" + localRows,
		"Customer: CAT Logistics\n" + morningLog, "Highest,5.5\n" + morningLog + "Total,2\nStd dev,0.7\n", morningLog + "Page 1100 of 9\n",
	} {
		requireReadings(t, morningLog, input, "")
	}
	const afternoonLog = "Time,Temp\n2026-03-13 14:00,4.5\n"
	requireReadings(t, afternoonLog, "Date,Time,AM/PM,Temp\n2026-03-13,02:00,p. m.,4.5\n", "")
	requireReadings(t, afternoonLog, "Time,Temp,Shift\n2026-03-13 14:00,4.5,PM\n", "")
}

func TestWholeTableAllowsSettingsBelowIt(t *testing.T) {
	t.Parallel()
	for _, footer := range splitForms("Setpoint,4 / High limit,10 / Page,1 / Interval,30 / Battery,85 / Firmware,1.2 / Start,2026-03-13 08:00:00,Interval,10") {
		requireReadings(t, morningLog, morningLog+footer+"\n", wholeTable)
	}
}

func TestFooterIsIgnoredWhateverTheRowCount(t *testing.T) {
	t.Parallel()
	const footer = "\nCycles,17\nStop,13\n,\n"
	for _, table := range []string{morningLog, morningLog + "2026-03-13 09:00,6.5\n"} {
		_, err := readLog(t, table+footer, "")
		require.ErrorContains(t, err, "(or -2, counted from the end)")
		requireReadings(t, table, table+footer, "ignore_lines=-2")
		requireReadings(t, table, "Cycles,17\n"+table, "ignore_lines=1,-2") // Rows are read even in the last lines.
		_, err = readLog(t, table+",12.5\n"+footer, "ignore_lines=-2")
		require.Error(t, err)
	}
}

func TestCoordinatesAboveTheTableNeedAParameter(t *testing.T) {
	t.Parallel()
	const input = "Position,59.91,10.75\n" + morningLog
	requireReadings(t, morningLog, input, "ignore_lines=1")
	_, err := readLog(t, input, wholeTable)
	knownbug.ExpectFailure(t, "TD7", err)
}

func TestAbbreviationOfNumberIsNoDenialOfUTC(t *testing.T) {
	t.Parallel()
	const input = "Time zone,UTC,No. of readings,2\n" + morningLog
	requireReadings(t, morningLog, strings.Replace(input, "No.", "Number", 1), "time_zone=UTC")
	requireReadings(t, morningLog, input, "time_zone=UTC&ignore_lines=1")
	for _, parameters := range []string{"time_zone=UTC", wholeTable} {
		_, err := readLog(t, input, parameters)
		knownbug.ExpectFailure(t, "TN4", err)
	}
}

// Each of these logs has the form of a valid one, and is certified with wrong values.
func TestLogsThatAreReadAtFaceValue(t *testing.T) {
	t.Parallel()
	parametersByName := map[string]string{"reading shifted by two cells": "temperature_column=2", "reading in the ignored footer": "ignore_lines=-3"}
	for name, input := range map[string]string{
		"differences far from zero":     "Time,Deviation (°C)\n" + morningRows,
		"warning in known words":        "Probe,On dock\n" + morningLog,
		"unit as a label's value":       "Format: English\n" + morningLog,
		"zone of two names":             "Pacific Standard\n" + morningLog,
		"zone as a label's value":       "Region,US Central\n" + morningLog,
		"zone as a column's label":      "Port time,Temp\n" + morningRows,
		"maximum that may be a limit":   "Max,15.5\n" + morningLog,
		"PM apart from the time":        "Time,Temp,Period\n2026-03-13 02:00,4.5,Afternoon\n",
		"unmarked change of unit":       "Time,Temp\n2026-03-13 08:00,-30\n2026-03-13 08:30,-22\n",
		"UTC denied after a noun":       "UTC mode,Off\n" + morningLog,
		"reading shifted by two cells":  "Time,Temp,Notes,Extra\n" + morningRows + "2026-03-13 09:00,,,9.5\n2026-03-13 09:30,4.5\n",
		"reading in the ignored footer": morningLog + "Mar 13 24h,9.5\nCycles,17\n",
	} {
		var violation error
		if _, err := readLog(t, input, parametersByName[name]); err == nil {
			violation = fmt.Errorf("%s is not rejected", name)
		}
		knownbug.ExpectFailure(t, "TD9", violation)
	}
}
