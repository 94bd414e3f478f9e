package coldchain_test

import (
	"flag"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/kernel/templog"
)

var firstSeed = flag.Int("first-seed", 0, "first seed of the generated shipments")

// shipment is the log of a probe that follows the air's temperature with a lag and with noise.
type shipment struct {
	*generatedLog
	instants []time.Time
	tenths   []int
	// form is the text that chooseForm selected.
	form string
}

func generateShipment(seed int) *shipment {
	s := &shipment{generatedLog: generateLog(seed)}
	s.Rand = rand.New(rand.NewPCG(uint64(seed), 2))
	if s.IntN(2) == 0 { // With an explicit unit and zone, no rule about their defaults hides a defect.
		s.layout, s.header[1] = time.RFC3339, s.temperatures[0]+" (°C)"
	}
	rowCount, interval, setpoint := 24+s.IntN(26), choose(s.Rand, 1, 5, 15, 30), 38+s.IntN(20)
	warmStart, warmCount, warmAir := 2+s.IntN(4), s.IntN(2)*(2+s.IntN(4)), 120+s.IntN(130)
	probe, responsePercent := setpoint, 40+s.IntN(50)
	for index := range rowCount {
		air := setpoint
		if index >= warmStart && index < warmStart+warmCount {
			air = warmAir
		}
		probe += (air - probe) * responsePercent / 100
		s.instants = append(s.instants, s.start.Add(time.Duration(index*interval)*time.Minute))
		s.tenths = append(s.tenths, probe+s.IntN(9)-4)
	}
	s.formatReadings()
	return s
}

func (s *shipment) formatTenths(tenths int) string {
	text := strconv.FormatFloat(float64(tenths)/10, 'f', 1, 64)
	if s.delimiter == ";" {
		return strings.Replace(text, ".", ",", 1)
	}
	return text
}

// formatReadings derives rows and expected from instants and tenths.
func (s *shipment) formatReadings() {
	s.rows, s.expected = nil, nil
	for index, instant := range s.instants {
		s.rows = append(s.rows, []string{instant.Format(s.layout), s.formatTenths(s.tenths[index])})
		s.expected = append(s.expected, formatReading(instant.UnixMilli(), templog.Temperature(10*s.tenths[index])))
	}
}

// chooseForm returns one of the forms, which " / " or a line break separates.
func (s *shipment) chooseForm(forms string) string {
	all := strings.Split(strings.ReplaceAll(forms, "\n", " / "), " / ")
	s.form = strings.TrimSpace(choose(s.Rand, all...))
	return s.form
}

// addNote adds one of the forms above or below the table. " & " separates its rows.
func (s *shipment) addNote(forms string) {
	*choose(s.Rand, &s.preamble, &s.preamble, &s.footer) = strings.Split(s.chooseForm(forms), " & ")
}

// addStateColumn adds a column from a form "name|cell within the limits|cell beyond them".
func (s *shipment) addStateColumn(forms string) {
	texts := strings.Split(s.chooseForm(forms), "|")
	s.appendColumn(texts[0], func(index int) string { return texts[1+min(1, s.tenths[index]/81)] })
}

// truncateToDegrees leaves whole degrees in a comma-separated file.
func (s *shipment) truncateToDegrees() {
	for index := range s.tenths {
		s.tenths[index] -= s.tenths[index] % 10
	}
	s.delimiter = ","
	s.formatReadings()
	for _, row := range s.rows {
		row[1] = strings.TrimSuffix(row[1], ".0")
	}
}

// scheduleTwiceDaily moves the readings to mornings and afternoons, with a skipped hour after the reading at index 17.
func (s *shipment) scheduleTwiceDaily() {
	sunday, hours := choose(s.Rand, 8, 29), []int{7 + s.IntN(3), 15 + s.IntN(3)}
	for index := range s.instants {
		s.instants[index] = time.Date(2026, time.March, sunday-9+index/2, hours[index%2], 0, 0, 0, time.UTC)
	}
	s.layout = time.DateTime
	s.formatReadings()
}

// shipmentDefects make the table's face value differ from the cargo's temperatures.
var shipmentDefects = map[string]func(*shipment){
	"adjustment in a row": func(s *shipment) {
		s.addNote(`Sensor offset|-5.0 / Bias|60 / Calibration|+1.5 / Correction: -2 °C / Gain|1.08 / Scale|0.5 / Temperaturkorrektur|-1.5
			Fühlerabgleich|2.0 / Décalage|-3 / Corrección|2.5 / Korjaus|-4 / Poprawka|1.2 / Kalibratie|-0.8 / 校正值|-2.0 / Поправка|3
			Model|TL-30|Trim|-2.5 / Probe 1 (offset -5.0) / Note: add 5 degrees to all readings / Comment|reads 3 °C too low / Zero point|-1.0
			Slope|0.92 / Teiler|10 / Serial|Model|Adjust & EF1234567|TL-30|-2.0 / Düzeltme|+2 / User cal|-1.1 / Max offset|2.0 / Offset|1
			Interval|10 min|Justering|-3.0 / Clock drift|+95 min / Deviation from reference|-2.2 °C / Temp comp|4 / Eltolás|-2.5 / Sensor|-5.0`)
	},
	"adjustment in a column": func(s *shipment) {
		s.addStateColumn(`Offset|-5.0|-5.0 / Correction|2|2 / Cal|-1.5|-1.5 / Korjaus|-4|-4 / Gain|1.1|1.1 / Faktor|10|10
			Door probe offset|-2|-2 / Battery compensation|1.5|1.5 / Poprawka|0.8|0.8`)
	},
	"note that invalidates the readings": func(s *shipment) {
		s.addNote(`Sensor not connected / No probe / Probe in ice bath / Logger was left on the dock / Sensor|none / Sensor status|Open
			Capteur non connecté / Sonda desconectada / Fühler abgezogen / Anturi irti / Czujnik odłączony / 传感器未连接 / Датчик отключен
			SENSOR MISSING / Probe Out Of Cargo / Note|values are estimates / Comment: thermometer lay in the cab / Mode|Simulation
			Érzékelő nincs csatlakoztatva / Status|E3 / Do not use / Dummy data / Temperatures are made up / Logger status|Uncalibrated
			Sensor 1|absent / Remark|mittaus epäluotettava / Givare ej ansluten`)
	},
	"several sensors": func(s *shipment) {
		texts := strings.Split(s.chooseForm(`Door|front|rear / Door|1|2 / Measured by|A|B / Operator device|A|B / Recorded by|T1|T2 / Fan|left|right
			Lid|top|bottom / Light|Nord|Süd / Battery|pack A|pack B / Tür|vorne|hinten / Cooling|Room 1|Room 2 / Logged by|Probe one|Probe two
			Comment|Pallet 1|Pallet 2 / Note|front|rear / Signal|28-00a1|28-00b7 / Door|前|后 / Power|alpha|beta / Compressor|K1|K2`), "|")
		runLength, shift := choose(s.Rand, 1, 3, len(s.rows)/2), choose(s.Rand, 10, 60)
		s.appendColumn(texts[0], func(index int) string {
			s.rows[index][1] = s.formatTenths(s.tenths[index] + index/runLength%2*shift)
			return texts[1+index/runLength%2]
		})
	},
	"second probe": func(s *shipment) {
		s.appendColumn(s.chooseForm(`Light side probe / Battery room / Fuel tank side / Power bay probe / Pressure chamber / Signal mast sensor
			Operator cabin / User probe / Fan outlet / Compressor inlet / Vent air / Battery probe`), func(int) string { return s.formatTenths(130 + s.IntN(9)) })
	},
	"fault code": func(s *shipment) {
		code, count, _ := strings.Cut(s.chooseForm(`-30 2 / -30 1 / -20 4 / -9.9 1 / 0.0 3 / 0 1 / 45 2 / 25.5 5 / 40.0 1 / -10 3 / 49.9 1 / -25.0 6`), " ")
		for index := range int(count[0] - '0') {
			s.rows[16+index][1] = code
		}
	},
	"status beside a probe outside the cargo": func(s *shipment) {
		for index := range s.tenths {
			s.tenths[index] = 40 + min(1, index/18)*150 + s.IntN(9)
		}
		s.formatReadings()
		s.addStateColumn(`Flag||Marked / Status|Running|Stopped / State|Logging|Idle / Status|OK| / Logger|Recording|Stopped / Mode|Active|End`)
	},
	"constant decimals": func(s *shipment) {
		name, decimals, _ := strings.Cut(s.chooseForm(`Serial|75 / Humidity|75 / Battery|5 / Sensor|25 / Device ID|3 / Light (lux)|50
			Humidity (%RH)|50 / Setpoint|75 / Channel|5`), "|")
		s.truncateToDegrees()
		s.appendColumn(name, func(int) string { return decimals })
	},
	"excursion across a skipped hour": func(s *shipment) {
		s.tenths[17] = 95
		s.scheduleTwiceDaily()
	},
}

// shipmentVariants leave the log's meaning certain.
var shipmentVariants = map[string]func(*shipment){
	"ordinary parts": func(s *shipment) { s.addOrdinaryParts() },
	"preamble": func(s *shipment) {
		s.preamble = strings.Split(s.chooseForm(`Sensor offset|0.0 / Calibration offset: 0 °C / Correction|+0.00 / Gain|1.000 / Scale factor|1 / Offset|0
			Upper alarm limit|8.0 °C & Lower alarm limit|2.0 °C / Alarm delay|30 min / Logging interval|300 / Sample rate: 5 min / Firmware version|1.4.2
			Sensor type|NTC 10k / Sensor|Internal / Probe|PT100 / Device|TempTale Ultra / Logger status|Stopped / Battery|3.6 V / Battery level|87%
			Calibration date|2025-11-02 / Calibration certificate|4471 / Accuracy|±0.5 °C / Resolution|0.1 / Measuring range|-30 to 70 °C
			Customer: Bad Homburg Pharma / Country|Norway / Product|frozen peas / Trip number|12 / Data points|288 / Start mode|push button
			Temperature Data Logger Report / Cold chain monitoring report / Vaccine fridge 2 / Device information / Alarm status|No alarm
			Serial|Model|Firmware & EF1234567|TL-30|2.1 / Weight|1250.5 kg / Setpoint|5.0 / Oberer Grenzwert|8.0 / Stop mode|Manual
			Description|Insulin shipment / Sensor status|OK / Notes| / Start delay|30 / Sensor serial number|4471 / Generated by LogView 3.2
			Number of readings|288 / Storage condition|2-8 °C / Probe location|rear door / Alarm hysteresis|0.5 / Channel|1 / Logger ID|17`), " & ")
	},
	"footer": func(s *shipment) {
		s.footer = strings.Split(s.chooseForm(`Alarm 1|8.0 °C & Alarm 2|2.0 °C / Degree minutes above|67.0 / End of report / Average|`+s.formatMean()+` / Page 1 of 1
			Mean kinetic temperature|`+s.formatMean()+` / Signature: / Standard deviation|0.4 / Reviewed by|J. Smith / Total readings|288
			This report was generated automatically / End of data`), " & ")
	},
	"extra column": func(s *shipment) {
		s.addStateColumn(`Door|closed|open / Door|0|1 / Deur|dicht|open / Compressor|running|off / Battery|OK|Low / Relative humidity|61.5|70.2
			Battery voltage|3.61|3.60 / Light level|0.0|13.4 / Initials|JS|MK / Checked by|Anna|Ben / Recorded by|J. Smith|M. Kay / MKT|4.3|6.1
			Trip status|In transit|At port / Operating Mode|Continuous|Continuous / Offset|0.0|0.0 / Signal strength|-71|-80 / Latitude|59.91|59.92
			Dew point|1.2|3.4 / Power source|Mains|Battery / Max|8.0|8.0 / Porta|chiusa|aperta / Air pressure|1013.2|1009.8 / Weekday|Mon|Tue / Fan speed|1|2`)
	},
	"whole degrees": func(s *shipment) {
		s.truncateToDegrees()
		s.addStateColumn(`Serial|10023456|10023456 / Battery|100|100 / Setpoint|5|5 / Door|0|1 / High alarm|8|8 / Status|OK|OK`)
	},
	"sparse log across a skipped hour": (*shipment).scheduleTwiceDaily,
}

// checkShipments calls check for each generated log of each change.
func checkShipments(t *testing.T, changes map[string]func(*shipment), check func(t *testing.T, log *shipment) (isRejected bool)) {
	for name, change := range changes {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			rejectedCount := 0
			for seed := *firstSeed; seed < *firstSeed+*logCount; seed++ {
				log := generateShipment(seed)
				if change(log); check(t, log) {
					rejectedCount++
				}
			}
			t.Logf("%s: %d of %d are rejected without parameters", name, rejectedCount, *logCount)
		})
	}
}

func TestShipmentsWithFalseReadingsAreRejected(t *testing.T) {
	t.Parallel()
	checkShipments(t, shipmentDefects, func(t *testing.T, log *shipment) bool {
		_, text, err := log.parse(t)
		require.Error(t, err, text)
		require.Regexp(t, `^line \d+: .*set [a-z]+(_[a-z]+)?`, err.Error(), text)
		return true
	})
}

func TestOrdinaryShipmentsAreRead(t *testing.T) {
	t.Parallel()
	needsParameter := splitForms(`Serial|Model|Firmware & EF1234567|TL-30|2.1 / Door|0|1 / Deur|dicht|open / Porta|chiusa|aperta / Fan speed|1|2
		Recorded by|J. Smith|M. Kay / Trip status|In transit|At port / Power source|Mains|Battery / Setpoint|5|5 / High alarm|8|8`)
	checkShipments(t, shipmentVariants, func(t *testing.T, log *shipment) bool {
		isRejected := log.requireSettledReadings(t)
		require.True(t, !isRejected || slices.Contains(needsParameter, log.form), "form %q, of %v", log.form, log.rows)
		return isRejected
	})
}
