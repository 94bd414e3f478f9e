package coldchain_test

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/kernel/templog"
)

func (l *generatedLog) setReading(index int, temperature templog.Temperature) {
	l.rows[index][l.temperatureIndex] = temperature.String()
	l.expected[index] = formatReading(l.start.Add(time.Duration(index)*10*time.Minute).UnixMilli(), temperature)
}

// variants resemble defects, and leave the log's meaning certain.
var variants = map[string]func(*generatedLog){
	"summary with a time or a duration": func(l *generatedLog) {
		*choose(l.Rand, &l.preamble, &l.footer) = strings.Split(choose(l.Rand, "Min. Temperature: 4.0 °C at 2026-03-13 09:20",
			"Time above 8.0 °C|00:30:00\nTime above 15.0 °C|00:00:00", "Max temp recorded at|2026-03-13 08:50|8.9", "H1: Above 8.0°C|00:30:00|Alarm",
			"Time within 2.0 to 8.0 °C|01:20:00", "Maximum 8.9 °C am 13.03.2026 um 08:50", "First reading|"+l.formatRows(l.rows[0])[0]), "\n")
	},
	"whole degrees before integers": func(l *generatedLog) {
		l.delimiter = ","
		for index := range l.rows {
			l.setReading(index, templog.Temperature(100*(3+index%3+3*l.IntN(2))))
		}
		kind := l.IntN(5)
		l.appendColumn([]string{"Light (lux)", l.battery, l.humidity, "Setpoint", "event_id"}[kind], func(index int) string {
			return strconv.Itoa([]int{[]int{0, 2 + l.IntN(8), 0, 250}[index%4], 12 - index/3, 70 + l.IntN(20), 5, 500 + index}[kind])
		})
	},
	"ramp through the range of fault codes": func(l *generatedLog) {
		temperature := templog.Temperature(-78_50)
		for index := range l.rows {
			l.setReading(index, temperature)
			temperature = min(5_00, temperature+templog.Temperature(100*(10+l.IntN(15))+50*l.IntN(2)))
		}
	},
	"several rows with one label": func(l *generatedLog) {
		l.preamble = strings.Split(choose(l.Rand, "Alarm 1|8.0 °C\nAlarm 2|2.0 °C", "Alarm|High|8.0\nAlarm|Low|2.0", "H1|8.0 °C\nH2|15.0 °C",
			"Calibration point 1|0.0\nCalibration point 2|5.0", "Temperature\nMaximum|8.5|2026-06-15 08:50\nHumidity\nMaximum|68.0|2026-06-15 08:10"), "\n")
	},
	"setting that names a fault": func(l *generatedLog) {
		l.preamble = []string{choose(l.Rand, "Measurement error|±0.5 °C", "Sensor fault alarm|Enabled")}
	},
	"location that ends in a unit's letter": func(l *generatedLog) {
		l.header[1], l.preamble = "Temp (°C)", []string{choose(l.Rand, "Location|Cold room (F)", "Site: Dock 2 (K)")}
	},
	"numbers beside a time that are no readings": func(l *generatedLog) {
		l.preamble = []string{choose(l.Rand, "High alarm|00:30:00|15.0 °C", "Maximum|8.1|Jun 15 2026 09:10", "Minimum|4.0|2026-06-15T09:30:00+00:00",
			"Max 1|8.1|2026-06-15 09:10", "Temperature report 2026-06-15 v 1.2", "Report 2026-06-15|Accuracy 0.5 °C", "Max duration|00:30:00|0")}
	},
	"verdict on the limits": func(l *generatedLog) {
		texts := strings.Split(choose(l.Rand, "Status|In Range|Out of Range", "Status|OK|Violation", "Status|OK|Critical", "Alarm|None|Triggered", "Alarm||H1",
			"In Range|TRUE|FALSE", "Out of range|0|1", "Compliance|Compliant|Non-compliant"), "|")
		l.appendColumn(texts[0], func(int) string { return texts[1] })
		l.setReading(3, 11_20)
		l.rows[2][2], l.rows[3][2] = texts[2], texts[2]
	},
	"unknown status that follows from gradual readings": func(l *generatedLog) {
		l.appendColumn(l.status, func(int) string { return "OK" })
		for index, temperature := range []templog.Temperature{7_10, 8_60, 9_30, 7_40} {
			l.setReading(1+index, temperature)
		}
		status := choose(l.Rand, "Ylitys", "Zu warm")
		l.rows[2][2], l.rows[3][2] = status, status
	},
	"key of the row": func(l *generatedLog) {
		format, step := choose(l.Rand, "%d", "m-%d", "%08x-17ab"), 1+l.IntN(3)
		l.appendColumn(choose(l.Rand, "event_id", "Message ID", "Event #", "Packet number", "UUID", "recordId"),
			func(index int) string { return fmt.Sprintf(format, 500+step*index) })
	},
	"state that changes with the excursion": func(l *generatedLog) {
		texts := strings.Split(choose(l.Rand, "Door sensor|Closed|Open", "Door sensor|0|1", "Signal quality|Good|Weak", "Signal quality|87|64", "Power|OK|Disconnected",
			"Cooling unit|on|off", "Door openings|2|3", "Humidity sensor|55.5|71.0", "Sensor fault|none|No error", "Valid|✓|✓", "Sensor status|OK|High alarm",
			"Logger battery|Full|Low", "User ID|u17|u18", "Status|Ready|Over temp", "Error|null|null", "Coupler Detached||Logged",
			"Cooling|40|100", "Container door|Lukket|Åpen"), "|")
		l.appendColumn(texts[0], func(int) string { return texts[1] })
		l.rows[2][2], l.rows[3][2] = texts[2], texts[2]
	},
	"status of a missing reading": func(l *generatedLog) {
		l.appendColumn(l.status, func(int) string { return "OK" })
		l.rows[1][1], l.rows[1][2], l.expected = "", choose(l.Rand, "No reading", "Sensor fault", "E3"), slices.Delete(l.expected, 1, 2)
	},
}

func TestZerosWithinTheLimitsAreRead(t *testing.T) {
	t.Parallel()
	for _, cells := range []string{"OK|High|OK", "|High|"} {
		log, err := readLog(t, formatLog("Status", "0.0 0.0 5.5 6.1 0.0 0.0", cells), "min_c=-1&max_c=2")
		require.NoError(t, err)
		require.Len(t, log.Readings, 6)
	}
}

func TestLoggerThatSettlesInDryIceIsRead(t *testing.T) {
	t.Parallel()
	log, err := readLog(t, formatLog("", "21.5 -58.0 -66.3 -70.1 -75.2", ""), "min_c=-80&max_c=-60")
	require.NoError(t, err)
	require.Len(t, log.Readings, 5)
}

func TestExportsThatResembleDefectsAreReadWithTheNamedParameters(t *testing.T) {
	t.Parallel()
	for name, addVariant := range variants {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			rejectedCount := 0
			for seed := range *logCount / 4 {
				log := generateLog(seed)
				if addVariant(log); log.requireSettledReadings(t) {
					rejectedCount++
				}
			}
			t.Logf("%s: %d of %d need a parameter", name, rejectedCount, *logCount/4)
		})
	}
}
