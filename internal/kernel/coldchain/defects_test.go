package coldchain_test

import (
	"slices"
	"strconv"
	"strings"
	"time"
)

// defects change a log so that a naive reading of it is wrong. One that clears expected requires a rejection.
var defects = map[string]func(*generatedLog){
	"readings before a repeated header": func(l *generatedLog) {
		header := l.formatRows(l.header)[0]
		l.preamble = choose(l.Rand, nil, []string{header, "Logger started", "Probe connected", "Door closed"},
			[]string{header, "0000-00-00 00:00:00|4.0"}, []string{"t|v"}, []string{header, "a", "b", "c", "d"})
		l.preamble, l.rows = append(l.preamble, l.formatRows(l.rows[:4]...)...), l.rows[4:]
	},
	"appended export in another layout": func(l *generatedLog) {
		prefix, delimiter := choose(l.Rand, "CSQU3054383", "Logger 2", "Maxi Foods", "Report A", "Probe", "Start", "High"), choose(l.Rand, "|", ";", "\t", " ")
		for _, row := range l.rows[2:] {
			l.footer = append(l.footer, prefix+delimiter+strings.Join(row, delimiter))
		}
		l.rows = l.rows[:2]
	},
	"last times are lost": func(l *generatedLog) {
		text := choose(l.Rand, "Not available", "NaT", "Low battery", "Minute 5", "RTC", "?", "#VALUE!", "########", "Logger reset", "Counter overflow", "Alarm")
		for _, row := range l.rows[2:] {
			row[0] = text
		}
	},
	"ambient column beside a probe without a first value": func(l *generatedLog) {
		l.header[1], l.expected = choose(l.Rand, "Ambient temperature", "Outside temp", "Außentemperatur", "Room temp")+" (°C)", nil
		l.appendColumn(choose(l.Rand, "Return air", "Probe 1", "Core", "Ware", "T2"), func(index int) string {
			return []string{choose(l.Rand, "", "NaN", "--", "ERR", "-999"), "12.0", "13.0"}[min(index, 2)]
		})
	},
	"two sensors": func(l *generatedLog) {
		names, runLength := choose(l.Rand, []string{"A", "B"}, []string{"1", "2"}, []string{"front", "rear"}, []string{"1000234", "1000235"}), choose(l.Rand, 1, 4)
		name := choose(l.Rand, "Serial Number", "Logger S/N", "deviceid", "Reefer ID", "Probe position", "Messstelle", "ID", "Source", "", "Hylla", "位置")
		l.insertColumn(l.IntN(2), name, func(index int) string { return names[index/runLength%2] })
		l.expected = nil
	},
	"fault status": func(l *generatedLog) {
		usual, fault := choose(l.Rand, "OK", "", "0"), choose(l.Rand, "Sensor open", "Disconnected", "Not valid", "SENSORERROR", "E3", "*", "4", "Open", "NOK", "Probe alarm", "vika", "断线")
		l.appendFaultColumn(choose(l.Rand, l.status, l.remark, "Flag", "Code", "Tila", "Q"), usual, fault)
	},
	"fault in a column that also names another quantity": func(l *generatedLog) {
		name := choose(l.Rand, "Temp/RH sensor status", "Signal quality", "Signal", "Probe/battery fault", "Sensor signal error", "Humidity and temperature state", "Battery")
		l.appendFaultColumn(name, "OK", choose(l.Rand, "ERROR", "Bad", "FAULT", "SENSOR_ERROR"))
	},
	"valid word with the opposite meaning": func(l *generatedLog) {
		texts := strings.Split(choose(l.Rand, "Sensor fault|none|active", "Sensor fault|OK|ALARM", "Error||high", "Invalid||✓", "Valid|✓|-", "Valid|OK|",
			"Bad probe||Logged", "Sensor status|running|stopped", "Quality|Good|Low", "Connected|online|none", "Not valid|yes|yes", "Alarm code|0|54",
			"Sensor/battery status|0|4", "CRC|yes|no", "Signal quality|192|0", "Stale|-|✓", "Probe open|none|active"), "|")
		l.appendFaultColumn(texts[0], texts[1], texts[2])
	},
	"sensors in a column that also names another quantity": func(l *generatedLog) {
		names, runLength := choose(l.Rand, []string{"A", "B"}, []string{"1", "2"}, []string{"a1-b", "c2-d"}), choose(l.Rand, 1, 4)
		name := choose(l.Rand, "Device UUID", "sensor_guid", "UUID", "Cooling unit", "GPS tracker ID", "Temp/Humidity sensor", "Data set", "Log ID")
		l.appendColumn(name, func(index int) string { return names[index/runLength%2] })
		l.expected = nil
	},
	"probe named after its position": func(l *generatedLog) {
		l.appendColumn(choose(l.Rand, "Door probe", "Cool room", "Probe 2 (door)", "Cargo door side", "Fan sensor", "Fühler Tür"),
			func(int) string { return "13." + strconv.Itoa(l.IntN(10)) })
		l.expected = nil
	},
	"event in any column of a row without a reading": func(l *generatedLog) {
		l.appendFaultColumn(choose(l.Rand, l.status, l.remark, l.humidity, l.serial, "Alarm", "Error"), "",
			choose(l.Rand, "Probe disconnected", "Unit changed to °F", "2 probes failed", "Clock adjusted"))
		l.rows[5][1], l.rows[6][1], l.expected = "", "39.5", nil
	},
	"decimal comma in rows without their last cell": func(l *generatedLog) {
		l.delimiter, l.header = ",", append(l.header, choose(l.Rand, l.humidity, l.battery, "Alarm", "Light (lux)", "event_id"))
		fractions := choose(l.Rand, []string{"25", "75", "95", "55", "15"}, []string{"5", "5", "5", "0", "0"}, []string{"0", "75", "5", "25"}, []string{"125", "750", "500"})
		for index, row := range l.rows {
			row[1] = row[1][:1] + "," + fractions[index%len(fractions)]
		}
		l.expected = nil
	},
	"reading in the next column": func(l *generatedLog) {
		l.appendColumn(choose(l.Rand, l.remark, l.status, "Backup probe"), func(int) string { return "" })
		l.rows[3][1], l.rows[3][2] = "", l.rows[3][1]
	},
	"last reading only in the footer": func(l *generatedLog) {
		l.footer, l.expected = []string{choose(l.Rand, "Last reading 2026-12-30 10:00: 15.5", "Final temperature|2026-12-30 10:00|15.5",
			"[2026-12-30 10:00]|15.5|High alarm", "High alarm|15.5|2026-12-30 10:00", "Alarm|2026-12-30 10:00|over 15.5")}, nil
	},
	"excursion only in a sentence": func(l *generatedLog) {
		label := choose(l.Rand, "High alarm at ", "High alarm ", "High alarm on ", "Stopped at ", "Peak|", "Maximum|", "Upper limit exceeded at ")
		*choose(l.Rand, &l.preamble, &l.footer) = []string{label + choose(l.Rand, "2026-12-30 10:00", "10:00") + choose(l.Rand, ": 15.5 °C", " 15 °C", "|15.5", " (59.9 °F)")}
		l.expected = nil
	},
	"state that coincides with a stuck value": func(l *generatedLog) {
		texts := strings.Split(choose(l.Rand, "Probe|OK|none", "Sensor status|OK|--", "Connection|Online|None", "Logger status|Running|Stopped",
			"Status|OK|K.O.", "Status|OK|", "Signal|OK|None", "Sensor|OK|idle", "Flag||Marked", "Alarm||vika"), "|")
		l.appendColumn(texts[0], func(int) string { return texts[1] })
		start, value := choose(l.Rand, 0, 4, len(l.rows)-3), choose(l.Rand, "0.0", "25.5", "-1.0")
		for _, row := range l.rows[start : start+3] {
			row[1], row[2] = value, texts[2]
		}
		l.expected = nil
	},
	"unknown status beside a discontinuity": func(l *generatedLog) {
		l.appendFaultColumn(choose(l.Rand, l.status, "Alarm", "Probe"), "OK", choose(l.Rand, "vika", "NOK", "Open"))
		l.rows[5][1], l.rows[6][1], l.rows[6][2], l.expected = "21.3", "21.6", l.rows[5][2], nil
	},
	"sensors named like states": func(l *generatedLog) {
		texts := choose(l.Rand, []string{"1", "2", "Door"}, []string{"Cooling", "Heating", "Channel type"})
		l.appendColumn(texts[2], func(index int) string { return texts[index%2] })
		for index := 1; index < len(l.rows); index += 2 {
			l.rows[index][1] = "-18." + strconv.Itoa(l.IntN(10))
		}
		l.expected = nil
	},
	"consecutive fault codes": func(l *generatedLog) {
		for index, code := range strings.Fields(choose(l.Rand, "-40 -88.8 -88.8 -88.8", "-40 -88.8 -88.8 -40", "-40 -55 -55 -55", "32.767 32.767 32.767", "-32.768")) {
			l.rows[4+index][1] = code
		}
		l.rows, l.expected = l.rows[:8], nil
	},
	"fault event": func(l *generatedLog) {
		l.rows = slices.Insert(l.rows, l.invalidateReading("0.0"), []string{choose(l.Rand, "Probe removed", "Sensor disconnected", "Anturi irti", "Ice bath")})
	},
	"fault code": func(l *generatedLog) {
		l.invalidateReading(choose(l.Rand, "-40", "-40.0", "-55", "-88.8", "70", "-127", "-999", "65.5"))
	},
	"time of day in another column": func(l *generatedLog) {
		layouts := choose(l.Rand, []string{"2006-01-02 00:00:00", "15:04:05"}, []string{"2006-01-02 03:04", "PM"}, []string{"2006-01-02 00:00", "1504"})
		l.insertColumn(1, choose(l.Rand, "Time", "AM/PM", "Kello", ""), func(index int) string {
			instant := l.start.Add(time.Duration(index) * 10 * time.Minute)
			l.rows[index][0] = instant.Format(layouts[0])
			return instant.Format(layouts[1])
		})
	},
	"contradicting units": func(l *generatedLog) {
		l.header[1], l.expected = "Temp (°C)", nil
		if l.IntN(2) == 0 {
			l.appendColumn(choose(l.Rand, "Unit", "Display unit", "Enhet"), func(index int) string { return []string{"°C", "°F"}[min(index, 1)] })
		} else {
			*choose(l.Rand, &l.preamble, &l.footer) = []string{choose(l.Rand, "Unit|°F", "Alle Werte in °F", "Values in tenths of a degree", "单位|华氏")}
		}
	},
	"contradicting zones": func(l *generatedLog) {
		l.header[0], l.expected = "Time (UTC)", nil
		if l.IntN(2) == 0 {
			l.appendColumn(choose(l.Rand, "Zone", "tz", "Fuso"), func(int) string { return "UTC+2" })
		} else {
			*choose(l.Rand, &l.preamble, &l.footer) = []string{choose(l.Rand, "Time zone|UTC+2", "All times are GMT-5")}
		}
	},
	"unit or zone in other words": func(l *generatedLog) {
		l.header[1], l.expected = "Temp", nil
		*choose(l.Rand, &l.preamble, &l.footer) = []string{choose(l.Rand, "Fuso orario|Roma", "Zona horaria: Madrid", "时区|北京",
			"Saat dilimi|+3", "Clock is 2 hours ahead", "Единица|Фаренгейт", "Values use the US customary scale", "Időzóna|Budapest", "Logger clock|ship")}
	},
	"ditto marks": func(l *generatedLog) {
		marks := map[int]string{l.IntN(3): `"`, 3 + l.IntN(3): `"`}
		l.insertColumn(l.IntN(3), l.remark, func(index int) string { return marks[index] })
	},
	"unquoted decimal comma": func(l *generatedLog) {
		l.delimiter, l.header = ",", append(l.header, choose(l.Rand, l.remark, l.status, l.humidity, "Alarm", "Operator", "Extra"))
		suffix := choose(l.Rand, "", ",")
		for _, row := range l.rows {
			row[1] = strings.Replace(row[1], ".", ",", 1) + suffix
		}
	},
	"daylight-saving step": func(l *generatedLog) {
		step := time.Date(2026, time.March, choose(l.Rand, 8, 27, 29), l.IntN(4), 0, 0, 0, time.UTC)
		interval, shift := choose(l.Rand, 10*time.Minute, time.Hour, 4*time.Hour, 12*time.Hour), time.Hour
		if l.IntN(3) == 0 {
			step, shift = time.Date(2026, time.October, 25, 3, 0, 0, 0, time.UTC), -time.Hour
		}
		for index, row := range l.rows {
			row[0] = step.Add(time.Duration(index-3)*interval + time.Duration(min(index/3, 1))*shift).Format(time.DateTime)
		}
		l.expected = nil
	},
	"counter instead of a time": func(l *generatedLog) {
		l.header[0], l.expected = choose(l.Rand, "Counter", "Record", "Ticks", "Run time", "Timer", "Time (ms)", "Zähler", ""), nil
		first := 1_000_000_000 + l.IntN(900_000_000)
		for index, row := range l.rows {
			row[0] = strconv.Itoa(first + index)
		}
	},
}
