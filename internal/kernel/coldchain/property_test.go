package coldchain_test

import (
	"encoding/csv"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/kernel/coldchain"
	"github.com/kaldmark-port/tallyport/internal/kernel/templog"
	"github.com/kaldmark-port/tallyport/internal/kernel/work"
)

// generateText returns words that the grammar refuses, mixed with some that it does not know.
func generateText(random *rand.Rand) string {
	words := []string{"Sensor", "fault", "Korjaus", "offset", "-2.5", "17", "Door", "位置", "not", "Time", "Temp", "°F", "UTC+2", "A,B", `3"`, "", "Zone", "ß"}
	return strings.TrimSpace(choose(random, words...) + " " + choose(random, words...))
}

func TestAnyTableIsReadWithItsColumnsUnitAndZoneNamed(t *testing.T) {
	t.Parallel()
	for seed := range 2 * *logCount {
		random := rand.New(rand.NewPCG(uint64(seed), 3))
		order, unit, offsetMinutes := random.Perm(2+random.IntN(6)), choose(random, "c", "f", "k"), 15*(random.IntN(97)-48)
		zone, layout := time.FixedZone("", 60*offsetMinutes), choose(random, time.DateTime, "02.01.2006 15:04:05", "15:04:05 2 Jan 2006", "January 2, 2006 3:04:05 pm")
		instant, records := time.Unix(1e9+random.Int64N(2e9), 0), make([][]string, 2+random.IntN(30))
		var expected []string
		for index := range records {
			for range order {
				records[index] = append(records[index], generateText(random))
			}
			if index == 0 {
				records[0][order[0]], records[0][order[1]] = choose(random, "Aika", "когда", "x"), choose(random, "Lämpö", "温度", "y")
				continue
			}
			instant = instant.Add(time.Duration(1+random.IntN(100_000)) * time.Second)
			temperature := templog.Temperature(10 * (random.IntN(1601) - 800))
			value := map[string]templog.Temperature{"c": temperature, "f": temperature*9/5 + 32_00, "k": temperature + 273_15}[unit]
			records[index][order[0]], records[index][order[1]] = instant.In(zone).Format(layout), strings.Replace(value.String(), ".", choose(random, ".", ","), 1)
			expected = append(expected, formatReading(instant.UnixMilli(), temperature))
		}
		var file strings.Builder
		writer := csv.NewWriter(&file)
		writer.Comma = choose(random, []rune(templog.Delimiters)...)
		require.NoError(t, writer.WriteAll(records))
		log, err := readLog(t, file.String(), url.Values{
			"time_column": {choose(random, records[0][order[0]], strconv.Itoa(order[0]+1))}, "unit": {unit}, "time_zone": {instant.In(zone).Format("-07:00")},
			"temperature_column": {choose(random, records[0][order[1]], strconv.Itoa(order[1]+1))},
		}.Encode())
		require.NoError(t, err, "seed %d:\n%s", seed, &file)
		require.Equal(t, expected, formatReadings(log), "seed %d:\n%s", seed, &file)
	}
}

// A result accounts for the whole file: deleting the lines and columns that it lists as ignored changes no reading.
func TestDeletingTheIgnoredPartsChangesNothing(t *testing.T) {
	t.Parallel()
	for seed := range *logCount {
		generated := generateLog(seed)
		generated.addOrdinaryParts()
		input, text := generated.encode()
		log, err := readLog(t, input, "")
		require.NoError(t, err, text)
		var kept []string
		for index, line := range strings.Split(text, "\n") {
			var cells []string
			for columnIndex, cell := range strings.Split(line, generated.delimiter) {
				if !slices.Contains(log.IgnoredColumns, columnIndex+1) {
					cells = append(cells, cell)
				}
			}
			if !slices.Contains(log.IgnoredLines, index+1) {
				kept = append(kept, strings.Join(cells, generated.delimiter))
			}
		}
		reduced, err := readLog(t, strings.Join(kept, "\n"), "")
		require.NoError(t, err, text)
		require.Equal(t, generated.expected, formatReadings(reduced), text)
		require.Empty(t, append(reduced.IgnoredLines, reduced.IgnoredColumns...), text)
	}
}

func FuzzRun(f *testing.F) {
	for _, testCase := range equivalentLogs {
		f.Add([]byte(testCase.file), testCase.parameters)
	}
	for seed := range 8 {
		generated := generateLog(seed)
		generated.addOrdinaryParts()
		input, _ := generated.encode()
		f.Add([]byte(input), "")
	}
	f.Add([]byte(cleanLog+"2026-03-12 23:45:00,4\n"), "temperature_column=2&time_column=1&unit=c&time_zone=UTC&clock_steps=splice")
	f.Add([]byte(formatNoteLog("Sensor offset: -5.0")), "ignore_lines=1,4-5&ignore_columns=3&missing_values=4.1,ERR")
	f.Fuzz(func(t *testing.T, input []byte, parameters string) {
		values, _ := url.ParseQuery(parameters)
		var output any
		options, err := coldchain.ParseOptions(values)
		if err == nil {
			output, err = coldchain.Run(t.Context(), work.NewMeter(0), options, input)
		}
		if err != nil {
			require.IsType(t, &work.Rejection{}, err)
			output = err
		} else {
			log, _, _ := coldchain.ReadLog(t.Context(), options, input)
			for index, reading := range log.Readings {
				require.True(t, index == 0 || reading.UnixMs > log.Readings[index-1].UnixMs)
				require.LessOrEqual(t, max(reading.Temperature, -reading.Temperature), templog.Temperature(200_00))
				require.NotContains(t, log.IgnoredLines, int(reading.Line))
			}
		}
		object, err := json.Marshal(output)
		require.NoError(t, err)
		require.LessOrEqual(t, len(object), work.MaxResultBytes)
	})
}

func BenchmarkReadLog(b *testing.B) {
	for _, form := range [][4]string{
		{"narrow", "timestamp,temperature_c\n", time.RFC3339, "%[1]s,4.%[3]d\n"},
		{"wide", "No;Date;Time;Temp (°C);Humidity (%);Serial;Status\n", "02.01.2006;15:04:05", "%[2]d;%[1]s;4,%[3]d;8%[3]d,5;A1182;OK\n"},
	} {
		input, options := []byte(form[1]), parseOptions(b, "")
		for index := 1; len(input) < 16<<20-100; index++ {
			input = fmt.Appendf(input, form[3], time.Unix(1.7e9+60*int64(index), 0).UTC().Format(form[2]), index, index%10)
		}
		b.Run(form[0], func(b *testing.B) {
			b.SetBytes(int64(len(input)))
			for b.Loop() {
				_, _, err := coldchain.ReadLog(b.Context(), options, input)
				require.NoError(b, err)
			}
		})
	}
}
