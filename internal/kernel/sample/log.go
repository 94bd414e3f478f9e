package sample

import (
	"strconv"
	"time"
)

const (
	logStartUnix = 1_772_323_200 // 2026-03-01T00:00:00Z
	logIntervalS = 300
)

// GenerateTemperatureLog returns a CSV log of rowCount readings, 5 minutes apart. The temperature
// cycles between 3.5 and 5.5 degrees Celsius, except for one excursion above 8 degrees that
// starts at the middle row and covers a twentieth of the rows.
func GenerateTemperatureLog(seed uint64, rowCount int) []byte {
	generator := newRandom(seed)
	file := []byte("timestamp,temperature_c\n")
	for rowIndex := range rowCount {
		file = append(appendReading(file, generator, rowIndex, rowCount), '\n')
	}
	return file
}

// maxReadingBytes is the longest text that appendReading appends.
const maxReadingBytes = len("2026-03-01T00:00:00Z,12.3")

func appendReading(file []byte, generator random, rowIndex, rowCount int) []byte {
	phase := rowIndex % 12
	tenths := 35 + 3*min(phase, 12-phase) + generator.drawInt(3)
	if rowIndex >= rowCount/2 && rowIndex < rowCount/2+max(1, rowCount/20) {
		tenths = 105 + generator.drawInt(20)
	}
	file = time.Unix(logStartUnix+int64(rowIndex)*logIntervalS, 0).UTC().AppendFormat(file, time.RFC3339)
	file = strconv.AppendInt(append(file, ','), int64(tenths/10), 10)
	return append(file, '.', '0'+byte(tenths%10))
}
