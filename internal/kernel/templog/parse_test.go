package templog

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/kaldmark-port/tallyport/internal/kernel/work"
)

const cleanLog = "timestamp,temperature\n2026-03-12 23:30:00,4.5\n2026-03-13 00:00:00,-10\n"

type parseCase struct {
	file    string
	options Options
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
	"two-digit year":       {"time,temp\n03/12/26 23:30,4.5\n03/13/26 00:00,-10\n", Options{DateOrder: "mdy"}},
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
	"selected column":      {"time,a,b\n2026-03-12 23:30,1,40.1\n2026-03-13 00:00,2,14\n", Options{TemperatureColumn: "B", Unit: "f"}},
	"newest first":         {file: "time,temp\n2026-03-13 00:00,-10\n2026-03-12 23:30,4.5\n"},
	"repeated rows":        {file: cleanLog + "timestamp,temperature\n2026-03-13 00:00:00,-10\n"},
	"missing readings":     {file: cleanLog + "2026-03-13 00:30:00,NaN\n2026-03-13 01:00:00,--\n2026-03-14,-999\n"},
}

func TestEquivalentLogs(t *testing.T) {
	startMs := time.Date(2026, time.March, 12, 23, 30, 0, 0, time.UTC).UnixMilli()
	expected := []Reading{{UnixMs: startMs, Temperature: 450}, {UnixMs: startMs + 30*msPerMinute, Temperature: -1000}}
	for name, testCase := range equivalentLogs {
		t.Run(name, func(t *testing.T) {
			log, err := Parse(t.Context(), []byte(testCase.file), testCase.options)
			require.NoError(t, err)
			for index := range log.Readings {
				log.Readings[index].line = 0
			}
			require.Equal(t, expected, log.Readings)
		})
	}
}

// rejectedLogs maps a part of the expected message to a file.
var rejectedLogs = map[string]string{
	`line 2: date "01/02/2026 10:00" can be day-first or month-first; set date_order`: "time,temp\n01/02/2026 10:00,4\n",
	`line 2: date "13/02/26 10:00" has a two-digit year; set date_order`:              "time,temp\n13/02/26 10:00,4\n",
	`line 3: date "02/14/2026" is month-first, but "13/02/2026" on line 2`:            "time,temp\n13/02/2026,4\n02/14/2026,4\n",
	`line 1: columns "supply temp" and "return temp" both match; set temperature_column`: "time,supply temp,return temp\n" +
		"2026-03-12 23:30,4,5\n",
	`line 1: columns "start time" and "end time" both match; set time_column`: "start time,end time,temp\n2026-03-12,2026-03-13,5\n",
	`line 4: the clock steps back or repeats: 2026-03-12 23:45:00`:            cleanLog + "2026-03-12 23:45:00,4\n",
	`line 4: the clock steps back or repeats: 2026-03-13 00:00:00`:            cleanLog + "2026-03-13 00:00:00,4\n",
	`line 4: row "2026-03-14,4,5" has 3 cells, expected 2`:                    cleanLog + "2026-03-14,4,5\n",
	`line 2: row "2026-03-14,4,5," has 4 cells, expected 2`:                   "time,temp,\n2026-03-14,4,5,\n",
	`line 4: "999" is not a temperature`:                                      cleanLog + "2026-03-14,999\n",
	`line 4: "1.234,5" is not a temperature`:                                  cleanLog + "2026-03-14,\"1.234,5\"\n",
	`line 4: "2026-02-30 10:00" is not a valid timestamp`:                     cleanLog + "2026-02-30 10:00,4\n",
	`line 4: "ERR" is not a valid timestamp`:                                  cleanLog + "ERR,30\n2026-03-14,4\n",
	`line 4: "" is not a valid timestamp`:                                     cleanLog + ",30\n",
	`line 4: row ends before the temperature column`:                          cleanLog + "2026-03-13 00:30",
	`line 4: timestamp "2026-03-14T00:00Z" mixes`:                             cleanLog + "2026-03-14T00:00Z,4\n",
	`line 4: unbalanced or misplaced quotation mark`:                          cleanLog + "2026-03-14,\"4\n2026-03-15,4\n",
	`line 4: row is longer than`:                                              cleanLog + strings.Repeat(",", 1<<20),
	`line 2: row "ERR,30" has no timestamp`:                                   "time,temp\nERR,30\n2026-03-14,4\n",
	`line 2: row "ERR,999" has no timestamp`:                                  "time,temp\nERR,999\n2026-03-14,4\n",
	`line 2: row "2026-02-30,n/a" has no timestamp`:                           "time,temp\n2026-02-30,n/a\n2026-03-14,4\n",
	`line 2: row "46093.5,4" has no timestamp`:                                "time,temp\n46093.5,4\n",
	`line 2: row "a\"b,2026-03-13,30" has`:                                    "note,time,temp\na\"b,2026-03-13,30\nc,2026-03-14,4\n",
	`line 1: no readings follow the header`:                                   "time,temp\n",
	`set temperature_column`:                                                  "time,humidity\n2026-03-14,40\n",
}

func TestRejectionsNameTheLineAndCause(t *testing.T) {
	for messagePart, file := range rejectedLogs {
		_, err := Parse(t.Context(), []byte(file), Options{})
		assert.IsType(t, &work.Rejection{}, err, messagePart)
		assert.ErrorContains(t, err, messagePart)
	}
}

func TestSplicedClockStepKeepsOrderAndInterval(t *testing.T) {
	const file = "time,temp\n2026-10-25 02:00,1\n2026-10-25 02:30,2\n2026-10-25 02:00,3\n2026-10-25 02:30,4\n"
	log, err := Parse(t.Context(), []byte(file), Options{SpliceClockSteps: true})
	require.NoError(t, err)
	require.Equal(t, 1, log.ClockStepCount)
	require.Len(t, log.Readings, 4)
	for index, reading := range log.Readings {
		require.Equal(t, Temperature(100*(index+1)), reading.Temperature)
		require.Equal(t, log.Readings[0].UnixMs+int64(index)*30*msPerMinute, reading.UnixMs)
	}
}

func FuzzParse(f *testing.F) {
	for _, testCase := range equivalentLogs {
		f.Add([]byte(testCase.file), testCase.options.TemperatureColumn, "", false)
	}
	f.Add([]byte(cleanLog+"2026-03-12 23:45:00,4\n"), "2", "1", true)
	f.Fuzz(func(t *testing.T, input []byte, temperatureColumn, timeColumn string, splice bool) {
		log, err := Parse(t.Context(), input, Options{TemperatureColumn: temperatureColumn, TimeColumn: timeColumn, SpliceClockSteps: splice})
		if err != nil {
			require.IsType(t, &work.Rejection{}, err)
			return
		}
		previousMs := int64(invalidTime)
		for _, reading := range log.Readings {
			require.Greater(t, reading.UnixMs, previousMs)
			require.LessOrEqual(t, max(reading.Temperature, -reading.Temperature), Temperature(maxTemperature))
			previousMs = reading.UnixMs
		}
	})
}
