package coldchain_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/kaldmark-port/tallyport/internal/kernel/coldchain"
	"github.com/kaldmark-port/tallyport/internal/kernel/work"
)

const cleanLog = "timestamp,temperature\n2026-03-12 23:30:00,4.5\n2026-03-13 00:00:00,-10\n"

type parseCase struct {
	file, parameters string
}

func encodeUTF16(text string) string {
	encoded, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)
	if err != nil {
		panic(err)
	}
	return encoded
}

// equivalentLogs all hold the readings of cleanLog.
var equivalentLogs = map[string]parseCase{
	"clean":           {file: cleanLog},
	"BOM and CRLF":    {file: "\ufeff" + strings.ReplaceAll(cleanLog, "\n", "\r\n")},
	"CR":              {file: strings.ReplaceAll(cleanLog, "\n", "\r")},
	"UTF-16 and tabs": {file: encodeUTF16(strings.ReplaceAll(cleanLog, ",", "\t"))},
	"no header":       {file: "2026-03-12T23:30Z,4.5\n2026-03-13T00:00Z,-10"},
	"decimal commas":  {file: "sep=;\nZeit;Temperatur [\xb0C];\n12.03.2026 23:30;4,500;\n;;\n13.03.2026 00:00;\u221210,0;\n"},
	"quoted":          {file: `"time", "temp"` + "\n" + `"Mar 12, 2026 11:30 PM", "4,5 °C"` + "\n" + `"13-Mar-2026 12:00 AM", "-1.0E+01"`},
	"metadata and footer": {file: "Logger 3\" probe\nStarted;2026-03-01 10:00\nMax temperature;8\nStopped;2026-03-14 10:00\n\n" +
		"No;Date;Time;Set temp;Temp;RH\n1;3/12/2026;23:30;5;4,5;80\n2;3/13/2026;0:00;5;-10;81\nAverage;;;5;-2,75;80\nEnd of report\n"},
	"line breaks in cells": {file: "note,time,\"temp\n(C)\"\n\"door\nopen\",2026-03-12 23:30,4.5\n,2026-03-13 00:00,-10\n"},
	"day first":            {file: "time,temp\n12/03/2026 23:30,4.5\n13/03/2026,-10\n"},
	"two-digit year":       {"time,temp\n03/12/26 23:30,4.5\n03/13/26 00:00,-10\n", "date_order=mdy"},
	"Unix time":            {file: "temp,ts\n4.5,1773358200\n-10,1773360000000\n"},
	"serial number":        {file: "serial,time,temp\n1234567890,2026-03-12 23:30,4.5\n1234567890,2026-03-13 00:00,-10\n"},
	"offsets":              {file: "time,temp\n2026-03-13T05:00:00+05:30,4.5\n2026-03-12 20:00:00.000 -0400,-10\n"},
	"zone in header":       {file: "\"Date Time, GMT+02:00\",\"Temp, °F (S/N: 1)\"\n2026-03-13 01:30,40.1\n2026-03-13 02:00,14\n"},
	"units row":            {file: "time,temp\n,°F\n2026-03-12 23:30,40.1\n2026-03-13 00:00,14\n"},
	"unit in metadata":     {file: "Temperature unit,Fahrenheit\ntime,temp\n2026-03-12 23:30,40.1\n2026-03-13 00:00,14\n"},
	"unit in a title":      {file: "Unit: °F\ntime,temp\n2026-03-12 23:30,40.1\n2026-03-13 00:00,14\n"},
	"reefer unit label":    {file: "Reefer unit,Bay F\n" + cleanLog},
	"probe letter":         {file: strings.Replace(cleanLog, "temperature", "Type K probe temperature", 1)},
	"unit column":          {file: "time,temp,unit\n2026-03-12 23:30,40.1,F\n2026-03-13 00:00,263.15,K\n"},
	"selected column":      {"time,a,b\n2026-03-12 23:30,1,40.1\n2026-03-13 00:00,2,14\n", "temperature_column=B&unit=f"},
	"newest first":         {file: "time,temp\n2026-03-13 00:00,-10\n2026-03-12 23:30,4.5\n"},
	"repeated rows":        {file: cleanLog + "timestamp,temperature\n2026-03-13 00:00:00,-10\n"},
	"missing readings":     {file: cleanLog + "2026-03-13 00:30:00,NaN\n2026-03-13 01:00:00,--\n2026-03-14,-999\n"},
}

func TestEquivalentLogs(t *testing.T) {
	startMs := time.Date(2026, time.March, 12, 23, 30, 0, 0, time.UTC).UnixMilli()
	for name, testCase := range equivalentLogs {
		log, err := readLog(t, testCase.file, testCase.parameters)
		if assert.NoError(t, err, name) {
			assert.Equal(t, []string{formatReading(startMs, 4_50), formatReading(startMs+30*60_000, -10_00)}, formatReadings(log), name)
		}
	}
}

// rejectedLogs maps a part of the expected message to a file.
var rejectedLogs = map[string]string{
	`line 2: "01/02/2026 10:00" fits several orders of day, month and year; set date_order`:    "time,temp\n01/02/2026 10:00,4\n",
	`line 2: "13/02/26 10:00" fits several orders`:                                             "time,temp\n13/02/26 10:00,4\n",
	`line 3: "02/14/2026,4" has a temperature and no valid timestamp in the file's date_order`: "time,temp\n13/02/2026,4\n02/14/2026,4\n",
	`has columns 2 and 3 that both match; set temperature_column`:                              "time,supply temp,return temp\n2026-03-12 23:30,4,5\n",
	`has columns 1 and 2 that both match; set time_column`:                                     "start time,end time,temp\n2026-03-12,2026-03-13,5\n",
	`line 4: the clock steps back or repeats: 2026-03-12T23:45:00Z`:                            cleanLog + "2026-03-12 23:45:00,-9.5\n",
	`line 4: the clock steps back or repeats: 2026-03-13T00:00:00Z`:                            cleanLog + "2026-03-13 00:00:00,-9.5\n",
	`line 4: "2026-03-14,4,5" may have an unquoted decimal comma`:                              cleanLog + "2026-03-14,4,5\n",
	`line 2: "2026-03-14,4,5" may have an unquoted decimal comma`:                              "time,temp,\n2026-03-14,4,5,\n",
	`line 4: "999" is not a temperature`:                                                       cleanLog + "2026-03-14,999\n",
	`line 4: "1.234,5" is not a temperature`:                                                   cleanLog + "2026-03-14,\"1.234,5\"\n",
	`line 4: "2026-02-30 10:00,4" has a temperature and no valid timestamp`:                    cleanLog + "2026-02-30 10:00,4\n",
	`line 4: "ERR,30"`: cleanLog + "ERR,30\n2026-03-14,4\n",
	`line 4: ",30" has a temperature and no valid timestamp`:        cleanLog + ",30\n",
	`line 4: "2026-03-13 00:30" ends before the temperature column`: cleanLog + "2026-03-13 00:30",
	`line 4: "2026-03-14T00:00Z" may give another time_zone`:        cleanLog + "2026-03-14T00:00Z,4\n",
	`line 4: "4\n2026-03-15,4" is quoted across lines`:              cleanLog + "2026-03-14,\"4\n2026-03-15,4\n",
	`line 4: row is longer than`:                                    cleanLog + strings.Repeat(",", 1<<20),
	`line 2: "ERR,30"`:                                              "time,temp\nERR,30\n2026-03-14,4\n",
	`line 2: "ERR,999"`:                                             "time,temp\nERR,999\n2026-03-14,4\n",
	`line 2: "46093.5,4" has no timestamp`:                          "time,temp\n46093.5,4\n",
	`line 1: no readings follow the header`:                         "time,temp\n",
	`line 1: no column matches; set temperature_column`:             "time,humidity\n2026-03-14,40\n",
}

func TestRejectionsNameTheLineAndCause(t *testing.T) {
	for messagePart, file := range rejectedLogs {
		_, err := readLog(t, file, "")
		assert.IsType(t, &work.Rejection{}, err, messagePart)
		assert.ErrorContains(t, err, messagePart)
	}
}

func TestSplicedClockStepKeepsOrderAndInterval(t *testing.T) {
	const file = "time,temp\n2026-10-25 02:00,1\n2026-10-25 02:30,2\n2026-10-25 02:00,3\n2026-10-25 02:30,4\n"
	log, clockStepCount, err := coldchain.ReadLog(t.Context(), parseOptions(t, "clock_steps=splice"), []byte(file))
	require.NoError(t, err)
	require.Equal(t, 1, clockStepCount)
	require.Len(t, log.Readings, 4)
	for index, reading := range log.Readings {
		require.EqualValues(t, 100*(index+1), reading.Temperature)
		require.Equal(t, log.Readings[0].UnixMs+int64(index)*30*60_000, reading.UnixMs)
	}
}
