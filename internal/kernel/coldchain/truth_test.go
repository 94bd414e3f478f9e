package coldchain_test

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/kernel/templog"
)

func (l *generatedLog) getTime(rowIndex int) time.Time {
	return l.start.Add(time.Duration(rowIndex) * 10 * time.Minute)
}

func (l *generatedLog) chooseText(forms string) string { return choose(l.Rand, splitForms(forms)...) }

// addTitleOrFooter adds one of the forms above or below the table.
func (l *generatedLog) addTitleOrFooter(forms string) {
	*choose(l.Rand, &l.preamble, &l.preamble, &l.footer) = []string{l.chooseText(forms)}
}

// shiftTimes makes the rows from firstIndex on local times of a zone that is offset ahead of UTC.
func (l *generatedLog) shiftTimes(firstIndex int, offset time.Duration) {
	for index := firstIndex; index < len(l.rows); index++ {
		l.rows[index][0] = l.getTime(index).Add(offset).Format(l.layout)
	}
}

// convertToFahrenheit rewrites the values from firstIndex on.
func (l *generatedLog) convertToFahrenheit(firstIndex int) {
	for _, row := range l.rows[firstIndex:] {
		temperature, _ := templog.ParseTemperature(row[l.temperatureIndex])
		row[l.temperatureIndex] = (temperature*9/5 + 32_00).String()
	}
}

// addCargoColumn rewrites the readings, often in whole degrees, and adds a first column whose cells have known words.
// The two readings from warmIndex may be an excursion.
func (l *generatedLog) addCargoColumn(warmIndex int) {
	fraction, warmDegrees := choose(l.Rand, 0, 0, 50), choose(l.Rand, 3, 12, 12)
	for index := range l.rows {
		degrees := 3 + l.IntN(3)
		if index == warmIndex || index == warmIndex+1 {
			degrees = warmDegrees + l.IntN(2)
		}
		l.setReading(index, templog.Temperature(100*degrees+fraction))
	}
	cell := l.chooseText("Reefer 1 / Logger 7 / Fridge A / Truck 12 / Upper hold / Total / Max / Probe 1 / Cold room / CSQU3054383")
	l.insertColumn(0, l.chooseText("Container / Name / Location"), func(int) string { return cell })
}

// moveToDailyRows gives the rows one day each, at irregular times of day, and writes them in one column for each of layouts.
func (l *generatedLog) moveToDailyRows(names, layouts []string) {
	l.header, l.temperatureIndex, l.rows = append(names, l.header[1]), len(names), l.rows[:8]
	l.expected = l.expected[:len(l.rows)]
	for index, row := range l.rows {
		instant := time.Date(2026, time.June, 13+index, 7+index*5%12, 5*l.IntN(12), 0, 0, time.UTC)
		temperature, _ := templog.ParseTemperature(row[1])
		l.rows[index], l.expected[index] = nil, formatReading(instant.UnixMilli(), temperature)
		for _, layout := range layouts {
			date, literal, _ := strings.Cut(layout, "+")
			l.rows[index] = append(l.rows[index], instant.Format(date)+literal)
		}
		l.rows[index] = append(l.rows[index], row[1])
	}
}

// misreading changes how a log is written and keeps its true readings. isExplicit is set if the file contradicts
// the parameters unit=c and time_zone=UTC or leaves them true, so that they excuse no wrong result.
type misreading struct {
	isExplicit bool
	apply      func(*generatedLog)
}

var misreadings = map[string]misreading{
	"KE1 second header with another unit": {true, func(l *generatedLog) {
		l.convertToFahrenheit(4)
		l.header[1] = "Temp (°C)"
		l.rows = slices.Insert(l.rows, 4, strings.Split(l.chooseText(`Time|Temp (°F) / Sample time|Logger temp F / Time|Temp / Aika|Arvo / |°F
			Logger unit|°F / Logger unit changed / Logger set to Fahrenheit`), "|"))
	}},
	"KE1 second header with another zone": {true, func(l *generatedLog) {
		l.shiftTimes(4, time.Hour)
		l.header[0] = "Time (UTC)"
		l.rows = slices.Insert(l.rows, 4, strings.Split(l.chooseText(`Time (UTC+1)|Temp / Sample time (GMT+1)|Temp / Local time|Temp
			Logger set to Oslo time / Logger time zone changed / Port of Oslo (UTC+1)`), "|"))
	}},
	"KE1 second header with another order": {true, func(l *generatedLog) {
		l.appendColumn(l.chooseText("Setpoint (°C) / Ambient temp / Dew point"), func(int) string { return "5.0" })
		l.rows = slices.Insert(l.rows, 4, slices.Clone(l.header))
		for _, row := range l.rows[4:] {
			row[1], row[2] = row[2], row[1]
		}
	}},
	"RG1 rows outside the table": {true, func(l *generatedLog) {
		isAbove, separator, layout := l.IntN(2) == 0, choose(l.Rand, ",", ";", "\t", " "), choose(l.Rand, l.layout, l.layout, "15:04", "15:04:05", "20060102150405")
		first, count := map[bool]int{false: len(l.rows) - 2}[isAbove], 2
		l.addCargoColumn(first)
		var lines []string
		for index, row := range l.rows[first:][:count] {
			lines = append(lines, strings.Join([]string{row[0], l.getTime(first + index).Format(layout), row[2]}, separator))
		}
		*map[bool]*[]string{true: &l.preamble, false: &l.footer}[isAbove], l.rows = lines, slices.Delete(l.rows, first, first+count)
		if l.IntN(2) == 0 { // The table lacks the first column.
			l.header, l.temperatureIndex = l.header[1:], 1
			for index := range l.rows {
				l.rows[index] = l.rows[index][1:]
			}
		}
	}},
	"RG1 dated reading in a note": {true, func(l *generatedLog) {
		degrees, instant := choose(l.Rand, 4, 15), l.getTime(len(l.rows))
		l.expected = append(l.expected, formatReading(instant.UnixMilli(), templog.Temperature(100*degrees)))
		l.addTitleOrFooter(strings.NewReplacer("TIME", instant.Format(l.layout), "VALUE", strconv.Itoa(degrees)).Replace(`High alarm|TIME|VALUE / Last reading|VALUE|TIME
			Stop|TIME|VALUE / Max VALUE at TIME / Logger stopped TIME at VALUE / Reefer 1 TIME VALUE OK / End: TIME: VALUE °C`))
	}},
	"RG2 last rows without a time": {true, func(l *generatedLog) {
		l.addCargoColumn(len(l.rows) - 2)
		text := choose(l.Rand, "", "--", "n/a", "?")
		for _, row := range l.rows[len(l.rows)-1-l.IntN(2):] {
			row[1] = text
		}
	}},
	"RG2 last reading under a label": {true, func(l *generatedLog) {
		l.setReading(len(l.rows)-1, choose[templog.Temperature](l.Rand, 13_00, 15_50, 1_00))
		l.rows[len(l.rows)-1][0] = l.chooseText("Last reading / Alarm / Stop / End / Out of range / Max / Low battery / Over limit / Final temperature")
	}},
	"RG3 zone in words": {false, func(l *generatedLog) {
		l.shiftTimes(0, time.Hour)
		l.header[0] = choose(l.Rand, l.header[0], l.header[0], "Time (UTC)")
		l.addTitleOrFooter(`All times in Central European Time / Times in Oslo time / Timestamps in Europe/Oslo / Alle Zeiten in MEZ / Region|Europe/Oslo
			Logger report (ship time, Oslo) / Started|2026-01-10 08:00 MEZ / Trip log WAT / All times in CET / Time zone|Africa/Lagos`)
	}},
	"RG3 zone in an unknown language": {false, func(l *generatedLog) {
		l.shiftTimes(0, time.Hour)
		l.addTitleOrFooter("Kaikki ajat Suomen aikaa / Strefa czasowa|Warszawa / Ortszeit / Saat dilimi|Berlin")
	}},
	"RG5 letter of another word": {true, func(l *generatedLog) {
		l.header[1] = l.chooseText("Temp / Temperature / TEMP / Temperatur") + l.chooseText(` F-12 /  F&B /  F/V Nordkapp /  (F/C) /  f. Lager /  F 2 /  F Deck /  F.S. tank
			 F'hler /  F?hler /  2F /  Deck 3 F /  Bay (F) /  N° F /  deg Fühler /  ° Føler /  PRÜF /  (Kelvinator) /  K-type /  oF cargo /  (converted from °F) /  2°F
			 f(t) /  Fahrenheit Logistics /  (below 46 °F) /  (°F or C) /  F-12 (°C)`)
	}},
	"RG5 letter of a series": {false, func(l *generatedLog) {
		l.header[1] = "Temp F"
		l.appendColumn("Temp G", func(int) string { return "" })
	}},
	"RG5 letter in a note": {true, func(l *generatedLog) {
		l.header[1], l.preamble = "Temp", []string{l.chooseText("F / AB12|F / Temperature F-12 / Temp F&B / (F)")}
	}},
	"RG5 unit beside another word": {false, func(l *generatedLog) {
		l.convertToFahrenheit(0)
		if l.header[1] = l.chooseText("Temp / Temp / Temp (°F S/N 4711) / F temp / Temp F-12 (°F) / Fahr temp"); l.header[1] == "Temp" {
			l.addTitleOrFooter("Temperatures in F / Temperature log in Fahrenhit / Logger units|Imperial / Readings in imperial / Logger temperature unit|°F")
		}
	}},
	"KE6 notation of an offset": {true, func(l *generatedLog) {
		form, minutes, _ := strings.Cut(l.chooseText(`GMT+1.0=60 / UTC+1.00=60 / GMT+5.5=330 / UTC-3.5=-210 / UTC offset (minutes) -300=-300 / UTC offset (min) +600=600
			UTC offset (s) +3600=60 / GMT+1 00=60 / UTC + 2=120 / UTC+530=330`), "=")
		offset, _ := time.ParseDuration(minutes + "m")
		if l.shiftTimes(0, offset); l.IntN(2) == 0 {
			l.header[0] = "Time (" + form + ")"
		} else {
			l.preamble = []string{"Time zone|" + form}
		}
	}},
	"KE6 range of times": {true, func(l *generatedLog) {
		l.start = l.start.Add(-9 * time.Hour)
		layout := choose(l.Rand, "2006-01-02 15:04", "2006-01-02T15:04", "02.01.2006 15:04")
		for index, row := range l.rows {
			instant := l.start.Add(time.Duration(index) * 15 * time.Minute)
			temperature, _ := templog.ParseTemperature(row[1])
			row[0], l.expected[index] = instant.Format(layout)+instant.Add(15*time.Minute).Format("-15:04"), formatReading(instant.UnixMilli(), temperature)
		}
	}},
	"KE7 date with a false time of day": {false, func(l *generatedLog) {
		l.moveToDailyRows([]string{"Date", l.chooseText("Time / Uhrzeit / Sample time")}, []string{
			l.chooseText("01/02/2006+ 12:00:00 AM / 2006-01-02+ 00:00:00.000 / 2006-01-02+T00:00:00Z / 02.01.2006+ 0:00:00 / 2006-01-02+ 12:00:00"), l.chooseText("15:04 / 3:04 PM / 1504 / 15.04"),
		})
	}},
	"KE7 column of AM and PM": {true, func(l *generatedLog) {
		l.moveToDailyRows([]string{"Date", "Time", l.chooseText("Time Period / Period / Time type / Sample / Checked / Mode")}, []string{"2006-01-02", "03:04", choose(l.Rand, "PM", "pm")})
	}},
	"KE9 unit in other words": {true, func(l *generatedLog) {
		l.convertToFahrenheit(0)
		l.header[1] = "Temp"
		l.addTitleOrFooter("Logger temperature unit|°F / Report in Fahrenheit / Logger 7 unit|°F / Data: degrees F / Channel 1|°F / Temperature log (°F)")
	}},
	"KE9 zone in other words": {true, func(l *generatedLog) {
		if l.shiftTimes(0, 2*time.Hour); l.IntN(2) == 0 {
			l.header[0] = l.chooseText("Sample Time (UTC+2) / Ship time GMT+02:00 / Reading time (+02:00) / Time (CEST)")
		} else {
			l.addTitleOrFooter("Report time zone|UTC+2 / Time zone|(UTC+02:00) Helsinki / Times shown are based on UTC +02:00 / Trip log (GMT+2) / All times in EET")
		}
	}},
	"reading only in the other unit": {false, func(l *generatedLog) {
		l.header[1] = "temperature_C"
		l.appendColumn("temperature_F", func(index int) string {
			temperature, _ := templog.ParseTemperature(l.rows[index][1])
			return (temperature*9/5 + 32_00).String()
		})
		l.rows[2][1] = ""
	}},
	"rows that gain a column": {true, func(l *generatedLog) {
		for index := 4; index < len(l.rows); index++ {
			l.rows[index] = slices.Insert(l.rows[index], 1, "5.0")
		}
	}},
}

func TestLogsWithAKnownTruthAreReadCorrectlyOrRejected(t *testing.T) {
	t.Parallel()
	totalCounts := map[string]int{}
	for _, name := range slices.Sorted(maps.Keys(misreadings)) {
		counts, misread := map[string]int{}, ""
		for seed := range *logCount / 2 {
			generated := generateLog(seed)
			misreadings[name].apply(generated)
			input, text := generated.encode()
			parameterSets := []string{"", fmt.Sprint("temperature_column=", generated.temperatureIndex+1)}
			if misreadings[name].isExplicit {
				timeColumn := min(generated.temperatureIndex, 2)
				parameterSets = append(parameterSets, "unit=c&time_zone=UTC", fmt.Sprintf("%s&unit=c&time_zone=UTC&time_column=%d", parameterSets[1], timeColumn))
			}
			parameters, result := parameterSets[seed%len(parameterSets)], "correct"
			if log, err := readLog(t, input, parameters); err != nil {
				result = "rejected"
				assert.Regexp(t, `^line \d+: .*set [a-z]+`, err.Error(), text)
			} else if !slices.Equal(generated.expected, formatReadings(log)) {
				result, misread = "wrong", parameters+"\n"+text
			}
			counts[result]++
			totalCounts[result]++
		}
		t.Log(name, counts)
		assert.Empty(t, misread, name)
	}
	t.Log("total", totalCounts)
}

func TestNamedParameterGetsTheTrueReadings(t *testing.T) {
	t.Parallel()
	for seed := range *logCount / 2 {
		generated := generateLog(seed)
		misreadings["RG5 letter of another word"].apply(generated)
		generated.requireSettledReadings(t)
	}
}

func TestUnambiguousFormsAreRead(t *testing.T) {
	t.Parallel()
	const rows = "2026-03-12 23:30,4.5\n2026-03-13 00:00,-10\n"
	const fahrenheitRows, localRows = "2026-03-12 23:30,40.1\n2026-03-13 00:00,14\n", "2026-03-13 00:30,4.5\n2026-03-13 01:00,-10\n"
	cases := []parseCase{
		{file: "Time (GMT+1.0),Temp\n" + localRows},
		{file: "Time zone,GMT+1.0\nTime,Temp\n" + localRows},
		{file: "Sample Time (UTC+1),Temp\n" + localRows},
		{file: "Time zone,UTC + 1\nLocal time,Temp\n" + localRows},
		{"Times in Oslo time\nTime,Temp\n" + localRows, "time_zone=%2B01:00"},
		{"Time zone,(UTC+01:00) Oslo\nTime,Temp\n" + localRows, "time_zone=%2B01:00"},
		{"Logger temperature unit,°F\nTime,Temp\n" + fahrenheitRows, "unit=f"},
		{"Time,Probe 1 (F)\n" + fahrenheitRows, "unit=f"},
		{"High alarm (°F),46\nTime,Temp\n" + rows, "unit=c"},
		{file: "Date,Time,Temp\n03/12/2026 12:00:00 AM,23:30,4.5\n03/13/2026 12:00:00 AM,00:00,-10\n"},
		{file: "Date,Time,Temp\n2026-03-12 00:00:00.000,23:30,4.5\n2026-03-13 00:00:00.000,00:00,-10\n"},
		{file: "Date,Time,Temp\n2026-03-12 23:30,23:30,4.5\n2026-03-13 00:00,00:00,-10\n"},
		{"Date,Time,Temp\n2026-03-12 12:00,23:30,4.5\n2026-03-13 12:00,00:00,-10\n", "time_column=2"},
		{file: "Date,Time,Time Period,Temp\n2026-03-12,11:30,PM,4.5\n2026-03-13,12:00,AM,-10\n"},
		{"Date,Time,Period,Temp\n2026-03-12,11:30,PM,4.5\n2026-03-13,12:00,AM,-10\n", "time_column=3"},
		{file: "Time,Temp,Remark\n2026-03-12 23:30,4.5,\"Loaded\nGate 4, bay 2\"\n2026-03-13 00:00,-10,\n"},
		{"Time,Temp,Remark\n2026-03-12 23:30,4.5,\"Loaded\n08:00, bay 2\"\n2026-03-13 00:00,-10,\n", "ignore_lines=3"},
		{file: "\ufeffTime,Temp\n2026-03-12 23:30,4.5\n\ufeffTIME,TEMP\n2026-03-13 00:00,-10\n"},
		{file: "Serial,A77\nTime,Temp\n2026-03-12 23:30,4.5\nSerial,A77\nTime,Temp\n2026-03-13 00:00,-10\n"},
		{file: "Max,2026-03-12 23:30,4.5\nTime,Temp\n" + rows + "Min -10 °C at 00:00\nUpper limit,8\nLast reading,-10\nSamples,2\nPage: 1\n"},
	}
	for _, name := range splitForms(`Temp F / temp_f / TempF / Temp (F) / Temp.°F / Temp avg [F] / TEMP\xb0F / Temp\xb0F / Probe 1 °F / Temp F-12 (°F) / degF / Temp (°F S/N 4711)`) {
		cases = append(cases, parseCase{file: "Time," + strings.ReplaceAll(name, `\xb0`, "\xb0") + "\n" + fahrenheitRows})
	}
	expected, err := readLog(t, cleanLog, "")
	require.NoError(t, err)
	for _, testCase := range cases {
		if log, err := readLog(t, testCase.file, testCase.parameters); assert.NoError(t, err, testCase.file) {
			assert.Equal(t, formatReadings(expected), formatReadings(log), testCase.file)
		}
	}
}
