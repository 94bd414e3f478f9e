package coldchain_test

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/unicode"

	"github.com/kaldmark-port/tallyport/internal/kernel/templog"
)

var logCount = flag.Int("logs", 400, "number of ordinary logs; each defect gets a tenth of it")

// language holds the texts of an ordinary export. A metadata row has "|" for the delimiter.
type language struct {
	times, temperatures, metadata, summaries, remarks []string
	humidity, battery, serial, status, remark         string
}

var languages = []language{
	{
		[]string{"Time", "Timestamp", "Date/Time", "datetime"}, []string{"Temperature", "Temp", "Return air temp"},
		[]string{"Temperature report", "Northsea Logistics Ltd", "Serial number|EF1234567", "Model|TL-30", "Firmware|2.1", "Container|CSQU3054383",
			"Start time|2026-03-13 08:00:00", "Interval|10 min", "Customer: Fjord Seafood", "Exported 2026-03-20 10:15 by admin", "Errors|0", "Time format|24h"},
		[]string{"Average", "Max", "Min temperature", "Number of readings", "MKT"}, []string{"door opened", "checked", "loaded at gate 4", "defrost"},
		"Humidity (%RH)", "Battery (V)", "Serial Number", "Status", "Remark",
	},
	{
		[]string{"Zeit", "Zeitstempel", "Datum/Uhrzeit"}, []string{"Temperatur", "Temperatur (Fühler 1)"},
		[]string{"Messprotokoll", "Seriennummer|4711", "Gerät|Kühlraum 3", "Startzeit|13.03.2026 08:00", "Messintervall|10 min"},
		[]string{"Mittelwert", "Maximum", "Höchstwert"}, []string{"Tür geöffnet", "Kontrolle"}, "Luftfeuchte", "Batterie", "Seriennummer", "Zustand", "Bemerkung",
	},
	{
		[]string{"Date", "Heure", "Horodatage", "Date et heure"}, []string{"Température"},
		[]string{"Relevé de température", "Numéro de série|A77", "Modèle|TL-30"},
		[]string{"Moyenne", "Minimum"}, []string{"porte ouverte"}, "Humidité", "Pile", "N° de série", "État", "Commentaire",
	},
	{
		[]string{"Fecha", "Fecha y hora"}, []string{"Temperatura"}, []string{"Informe de temperatura", "Cliente|Frutas del Sur"},
		[]string{"Promedio", "Máximo"}, []string{"puerta abierta"}, "Humedad", "Batería", "Número de serie", "Estado", "Observaciones",
	},
	{
		[]string{"Tid", "Tidspunkt"}, []string{"Temperatur", "Temperatur (Føler 1)"}, []string{"Temperaturlogg", "Serienummer|991"},
		[]string{"Gjennomsnitt", "Maks"}, []string{"kontrollert"}, "Luftfuktighet", "Batteri", "Serienummer", "Status", "Merknad",
	},
}

// generatedLog is a file under construction, with the readings that it holds.
type generatedLog struct {
	*rand.Rand
	language
	expected          []string
	start             time.Time
	delimiter, layout string
	preamble, footer  []string
	header            []string
	rows              [][]string
	temperatureIndex  int
}

func choose[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func formatReading(unixMs int64, temperature templog.Temperature) string {
	return fmt.Sprint(unixMs, temperature)
}

// generateLog returns a log of two columns whose third and fourth readings are an excursion.
func generateLog(seed int) *generatedLog {
	random := rand.New(rand.NewPCG(uint64(seed), 1))
	log := &generatedLog{
		Rand: random, language: choose(random, languages...), delimiter: choose(random, ",", ",", ";", "\t"), temperatureIndex: 1,
		layout: choose(random, time.DateTime, "2006-01-02T15:04", "02.01.2006 15:04", "1/2/2006 3:04 PM", "02 Jan 2006 15:04:05"),
		start:  time.Date(2026, time.Month(1+random.IntN(12)), 13+random.IntN(10), 13, 0, 0, 0, time.UTC),
	}
	log.header = []string{choose(random, log.times...), choose(random, log.temperatures...) + choose(random, "", " (°C)", " [°C]", " °C")}
	for index := range 8 + random.IntN(20) {
		tenths := 30 + random.IntN(30)
		if index == 2 || index == 3 {
			tenths = 81 + random.IntN(9)
		}
		instant, value := log.start.Add(time.Duration(index)*10*time.Minute), fmt.Sprintf("%d.%d", tenths/10, tenths%10)
		if log.delimiter == ";" {
			value = strings.Replace(value, ".", ",", 1)
		}
		log.rows = append(log.rows, []string{instant.Format(log.layout), value})
		log.expected = append(log.expected, formatReading(instant.UnixMilli(), templog.Temperature(10*tenths)))
	}
	return log
}

func (l *generatedLog) insertColumn(columnIndex int, name string, getCell func(rowIndex int) string) {
	l.header = slices.Insert(l.header, columnIndex, name)
	for index, row := range l.rows {
		l.rows[index] = slices.Insert(row, columnIndex, getCell(index))
	}
	if columnIndex <= l.temperatureIndex {
		l.temperatureIndex++
	}
}

func (l *generatedLog) appendColumn(name string, getCell func(rowIndex int) string) {
	l.insertColumn(len(l.header), name, getCell)
}

// invalidateReading replaces the sixth reading with a value that the sensor did not measure.
func (l *generatedLog) invalidateReading(value string) (rowIndex int) {
	l.rows[5][l.temperatureIndex], l.expected = value, slices.Delete(l.expected, 5, 6)
	return 5
}

// appendFaultColumn invalidates a reading, and adds a column that holds fault beside it and usual elsewhere.
func (l *generatedLog) appendFaultColumn(name, usual, fault string) {
	l.appendColumn(name, func(int) string { return usual })
	l.rows[l.invalidateReading("0.0")][len(l.header)-1] = fault
}

func (l *generatedLog) formatRows(rows ...[]string) (lines []string) {
	for _, row := range rows {
		lines = append(lines, strings.Join(row, "|"))
	}
	return lines
}

// formatMean returns the mean of the rows' temperatures with two decimals, so that it is rarely a value of the table.
func (l *generatedLog) formatMean() string {
	var sum, count templog.Temperature
	for _, row := range l.rows {
		if len(row) <= l.temperatureIndex {
			continue
		} else if temperature, isValid := templog.ParseTemperature(row[l.temperatureIndex]); isValid {
			sum, count = sum+temperature, count+1
		}
	}
	mean := (sum / count).String()
	if l.delimiter == ";" {
		return strings.Replace(mean, ".", ",", 1)
	}
	return mean
}

func (l *generatedLog) addOrdinaryParts() {
	for _, addPart := range []func(){
		func() { l.appendColumn(l.humidity, func(int) string { return strconv.Itoa(60 + l.IntN(30)) }) },
		func() { l.appendColumn(l.battery, func(index int) string { return fmt.Sprintf("3.%d", 60-index) }) },
		func() { l.insertColumn(l.IntN(3), l.serial, func(int) string { return "EF1234567" }) },
		func() { l.appendColumn(l.status, func(int) string { return "OK" }) },
		func() {
			l.appendColumn(l.remark, func(int) string { return choose(l.Rand, "", "", choose(l.Rand, l.remarks...)) })
		},
		func() {
			l.insertColumn(0, choose(l.Rand, "#", "No.", "Nr", "Index", "ID", "", "N°"), func(index int) string { return strconv.Itoa(index + 1) })
		},
		func() { l.preamble = []string{choose(l.Rand, l.metadata...), choose(l.Rand, l.metadata...), ""} },
		func() {
			l.footer = []string{"", choose(l.Rand, l.summaries...) + strings.Repeat("|", l.temperatureIndex) + l.formatMean()}
		},
		func() { l.rows = slices.Insert(l.rows, 4, l.header) },
	} {
		if l.IntN(3) == 0 {
			addPart()
		}
	}
}

// encode returns the log as an editor or a spreadsheet would save it, and its text.
func (l *generatedLog) encode() (file, text string) {
	lines := slices.Concat(l.preamble, l.formatRows(l.header), l.formatRows(l.rows...), l.footer)
	if l.IntN(3) == 0 {
		for index, line := range lines {
			lines[index] += strings.Repeat("|", max(0, len(l.header)-1-strings.Count(line, "|")))
		}
	}
	text = strings.ReplaceAll(strings.Join(lines, choose(l.Rand, "\n", "\r\n")), "|", l.delimiter)
	input, err := choose[encoding.Encoding](l.Rand, unicode.UTF8, unicode.UTF8BOM, charmap.Windows1252,
		unicode.UTF16(unicode.LittleEndian, unicode.UseBOM)).NewEncoder().Bytes([]byte(text))
	if err != nil {
		input = []byte(text)
	}
	return string(input), text
}

func (l *generatedLog) parse(t *testing.T) (actual []string, text string, err error) {
	input, text := l.encode()
	log, err := readLog(t, input, "")
	if err != nil {
		return nil, text, err
	}
	return formatReadings(log), text, nil
}

// requireSettledReadings requires the true readings once the parameters that the rejections name are set.
func (l *generatedLog) requireSettledReadings(t *testing.T) (needsParameter bool) {
	input, text := l.encode()
	log, parameters, err := readWithRemedies(t, input)
	require.NoError(t, err, text)
	require.Equal(t, l.expected, formatReadings(log), text)
	return len(parameters) > 0
}

func TestOrdinaryExportsAreRead(t *testing.T) {
	t.Parallel()
	var failures []string
	for seed := range *logCount {
		log := generateLog(seed)
		log.addOrdinaryParts()
		if actual, text, err := log.parse(t); !slices.Equal(log.expected, actual) {
			failures = append(failures, fmt.Sprintf("seed %d: %v\n%.300s", seed, err, text))
		}
	}
	wrongCount := strings.Count(strings.Join(failures, ""), "<nil>")
	t.Logf("%d wrong and %d rejected of %d", wrongCount, len(failures)-wrongCount, *logCount)
	require.Empty(t, failures[:min(len(failures), 8)])
}

func TestDefectiveExportsAreReadCorrectlyOrRejected(t *testing.T) {
	t.Parallel()
	wrongCount, rejectedCount := 0, 0
	for _, name := range slices.Sorted(maps.Keys(defects)) {
		misread := ""
		for seed := range *logCount / 10 {
			log := generateLog(seed)
			defects[name](log)
			if actual, text, err := log.parse(t); err != nil {
				rejectedCount++
				assert.Regexp(t, `^line \d+: `, err.Error(), text)
			} else if !slices.Equal(log.expected, actual) {
				wrongCount, misread = wrongCount+1, text
			}
		}
		assert.Empty(t, misread, name)
	}
	t.Logf("%d wrong and %d rejected of %d", wrongCount, rejectedCount, *logCount/10*len(defects))
}
