package templog_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/kernel/templog"
)

// splitForms splits forms at " / " and at line breaks.
func splitForms(forms string) []string {
	return strings.Split(strings.ReplaceAll(strings.ReplaceAll(forms, "\t", ""), "\n", " / "), " / ")
}

// formatColumnLog returns a log with an extra column from a form "name|cell|cell".
func formatColumnLog(form, temperatures string) string {
	name, cells, _ := strings.Cut(form, "|")
	return formatLog(name, temperatures, cells)
}

func TestRowsAboutTheMeasurementAreRejected(t *testing.T) {
	t.Parallel()
	for _, row := range splitForms(`Channel 1,Open Circuit / Channel 1,Error 12 / Instrument,Hardware Failure / Kanal 1,Fehler E3 / Node 4,Link Failure
		Channel 1,open / Input 2,shorted / Channel 1,Wire Break / CH1,No Signal / Sensor status,E01 / Probe status,0x1F / Sensor,E1
		Probe,in ice bath 10 min / Probe,reads 2C low / Sensor,out of calibration since 2024 / Calibration,expired 2024 / Logger,kept in cab 2 days
		Clock offset,00:45:00 / RTC drift,00:12:30 / Offset to get applied,-2`) {
		_, err := parseLog(t, row+"\n"+formatLog("", excursionTemperatures, ""), templog.Options{})
		assert.ErrorContains(t, err, "line 1: ", row)
	}
}

func TestColumnsAboutTheMeasurementAreRejected(t *testing.T) {
	t.Parallel()
	for _, form := range splitForms(`Dock sensor fault|0|1 / USB probe connected|yes|no / USB data valid|1|0 / Host error code|0|17
		Trip status|Started|Stopped / Transport state|Recording|Paused`) {
		_, err := parseLog(t, formatColumnLog(form, excursionTemperatures), templog.Options{})
		assert.ErrorContains(t, err, "line 5: ", form)
	}
}

func TestConstantThatDecidesAnExcursionIsRejected(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"Setpoint", "Upper limit"} {
		input := formatLog(name, "8 8 8 8", "5")
		_, err := parseLog(t, input, templog.Options{})
		assert.ErrorContains(t, err, "set decimal_separator=point", name)
		_, err = parseLog(t, input, templog.Options{HasDecimalPoint: true})
		assert.NoError(t, err, name)
	}
}

func TestOutagesDoNotHideASkippedHour(t *testing.T) {
	t.Parallel()
	input := "Time,Temperature (°C)\n"
	for index := range 60 {
		isOutage := (index > 3 && index < 10) || (index > 45 && index < 52)
		if local := time.Date(2026, time.March, 29, 2+index/30, 10*(index-30), 0, 0, time.UTC); !isOutage {
			input += fmt.Sprintf("%s,4.2\n", local.Format(time.DateTime))
		}
	}
	_, err := parseLog(t, input, templog.Options{})
	require.ErrorContains(t, err, "line 26: the gap of 4200 s")
	_, err = parseLog(t, input, templog.Options{TimeZone: "UTC"})
	require.NoError(t, err)
}

// checkEqualReadings asserts that input gives the readings of the clean log of temperatures.
func checkEqualReadings(t *testing.T, input, temperatures string) {
	t.Helper()
	formatReadings := func(log templog.Log) (texts []string) {
		for _, reading := range log.Readings {
			texts = append(texts, formatReading(reading.UnixMs, reading.Temperature))
		}
		return texts
	}
	expected, err := parseLog(t, formatLog("", temperatures, ""), templog.Options{})
	require.NoError(t, err)
	if actual, err := parseLog(t, input, templog.Options{}); assert.NoError(t, err, input) {
		assert.Equal(t, formatReadings(expected), formatReadings(actual), input)
	}
}

func TestRowsAboutOtherSubjectsAreIgnored(t *testing.T) {
	t.Parallel()
	for _, row := range splitForms(`Product,Salmon fillet Trim D 10 kg / Customer,Gain Foods 2000 / Carrier,Drift Logistics 24 / Stacking factor,2
		Last adjustment,01/2026 / Setpoint adjusted,5.0 / Calibration offset,-0.3 (applied) / Qty,10 / Kolli,2 / Temperature setting,5.0 °C
		Carrying temperature,5.0 °C / Product,Vaccines (+2°C to +8°C) / Conditions,+2..+8 / Name,Freezer -20 / Contact,+47 22 33 44 55
		Support,+1-800-555-0199 / Sensor,Milk fridge / Calibration,UKAS / Calibration,Valid until 2027-01-31 / LogTag Analyzer 3.2 / HOBOware 3.7
		Temperature data for salmon shipment / Channel 2,Not used / Genset,Yes / Signal,-71 dBm / All rights reserved`) {
		checkEqualReadings(t, row+"\n"+formatLog("", excursionTemperatures, ""), excursionTemperatures)
	}
}

func TestMetadataAboutATemperatureIsNoHeader(t *testing.T) {
	t.Parallel()
	const preamble = "Temperature range,+2 to +8 °C\nShipped,2026-06-14\n"
	checkEqualReadings(t, preamble+formatLog("", excursionTemperatures, ""), excursionTemperatures)
}

func TestColumnsAboutOtherSubjectsAreIgnored(t *testing.T) {
	t.Parallel()
	for _, form := range splitForms(`Spreading factor|7|9 / Load factor (%)|70 / Antenna gain (dB)|3 / Calibration|ISO17025 / Quantity|10|8
		shock_g|1.2|1.4 / Shock (G)|1.2|1.4 / power_kw|4.5|5.1 / sinr_db|7.5|9.2 / Speed (kts)|12.5|13.0 / Fuel (L)|40.5|40.0 / Humidity air|45.2|46.0
		Power status|Power On|Power Off / Compressor|Enabled|Disabled / Cooling mode|Continuous|Start-Stop / Door|Latched|Unlatched
		Battery status|Charging|Not charging / Power source|Ship|Truck / Measured by|Anna|Tom / Event|Door open|Periodic
		Status|OK|In alarm / Status|OK|Defrost on / Status|OK|Defrost cycle / Status|OK|Alarm triggered / Trip status|In transit|At customs`) {
		checkEqualReadings(t, formatColumnLog(form, excursionTemperatures), excursionTemperatures)
	}
}

func TestWholeDegreesBeforeAConstantAreRead(t *testing.T) {
	t.Parallel()
	const temperatures = "4 5 8 9 8 4"
	for _, form := range splitForms("Battery (%)|98 / Humidity|85 / Humidity|60 / Device ID|117") {
		checkEqualReadings(t, formatColumnLog(form, temperatures), temperatures)
	}
}

func TestAdjustmentsThatResembleOtherSubjectsAreRejected(t *testing.T) {
	t.Parallel()
	for _, row := range splitForms(`Model,TL-30,Trim,-2.5 / Thermo gain,1.08 / Air gain,2 / Total drift,-2.0 / Name,Offset -2.0 / Offset,-2 to 2 / Probe 1 -2.0
		Offset,-0.5 (not applied) / Zero Shift 1.5 / Delta temperature,-2.0 / Time shift,01:00:00 / Readings of previous trip`) {
		_, err := parseLog(t, row+"\n"+formatLog("", excursionTemperatures, ""), templog.Options{})
		assert.ErrorContains(t, err, "line 1: ", row)
	}
}

func TestUnknownPowerOfTenIsRejectedIfTheReadingsMayBeScaled(t *testing.T) {
	t.Parallel()
	input := "Jakaja,10\n" + formatLog("", "41 43 46 44", "")
	_, err := parseLog(t, input, templog.Options{})
	require.ErrorContains(t, err, `line 1: "Jakaja,10" may be an adjustment`)
	_, err = parseLog(t, input, templog.Options{TemperatureColumn: "2"})
	require.NoError(t, err)
}

const faultyTemperatures = "4.1 4.3 4.2 20.9 21.4 21.7"

func TestUnknownWordsAboutTheProbeAreRejectedInAnyForm(t *testing.T) {
	t.Parallel()
	for _, row := range splitForms(`Calibration result,NOK / Calibration,PAST DUE / Calibration,DUE / Calibration,REQD / Kalibrierung,NIO / Calibration,OOT 2026
		Sensor,OverRange / Sensor,CommLoss / Probe,Left at warehouse / Probe,Pulled from product / Probe,Fell to floor / Probe,Fell to floor 2
		Data from a different shipment / Readings from damaged unit / Damaged Sensor Report / Port 1,Open Circuit / Terminal 1,Open Circuit
		Site,Communication Failure / Channel 1 (Supply),Open / Logger,2.5 high`) {
		input := row + "\n" + formatLog("", faultyTemperatures, "")
		_, err := parseLog(t, input, templog.Options{})
		assert.ErrorContains(t, err, "line 1: ", row)
		_, err = parseLog(t, input, templog.Options{TemperatureColumn: "2"})
		assert.NoError(t, err, row)
	}
}

func TestAdjustmentsWithUnknownSubjectsAreRejected(t *testing.T) {
	t.Parallel()
	const tenths = "12 11 9 8 9 13"
	for _, row := range splitForms(`Modbus scale,10 / Register gain,16 / Export scale,10 / Diviseur,10 / Jakaja,10 / Decimal places,1 / Deviation,2
		Subtract,3 / Justierung,2 / Correctiefactor,2 / Observed drift,2 / Ice bath temperature,2.5 / Offset,-2.0 (wasn't applied) / Offset,-2.0 (if applied)`) {
		_, err := parseLog(t, row+"\n"+formatLog("", tenths, ""), templog.Options{TimeZone: "UTC"})
		assert.ErrorContains(t, err, "adjustment", row)
	}
	_, err := parseLog(t, formatLog("Modbus scale", "4.1 4.3", "10"), templog.Options{})
	assert.ErrorContains(t, err, "adjustment")
}

func TestColumnIsRejectedOnlyIfTheReadingsDifferWithIt(t *testing.T) {
	t.Parallel()
	const twoSensors, oneSensor = "4.2 9.5 4.4 9.4 4.3 9.6 4.2 9.5 4.4 9.4 4.3 9.6", "4.1 4.3 4.2 4.6 5.1 6.4 7.6 8.7 9.5 9.1 7.2 5.1"
	for _, form := range splitForms("Measured by|Reefer|Cargo / Measured by|Fluke|Ebro / Humidity source|Inside|Outside / Antenna|1|2 / Door status|Nose|Tail") {
		name, cells, _ := strings.Cut(form, "|")
		cells = strings.Repeat(cells+"|", 5) + cells
		_, err := parseLog(t, formatLog(name, twoSensors, cells), templog.Options{})
		assert.ErrorContains(t, err, "the readings differ with that column", form)
		_, err = parseLog(t, formatLog(name, twoSensors, cells), templog.Options{TemperatureColumn: "2"})
		assert.NoError(t, err, form)
		checkEqualReadings(t, formatLog(name, oneSensor, cells), oneSensor)
	}
	for temperatures, cells := range map[string]string{
		faultyTemperatures:                    "fluke|ebro",
		"4.2 5.2 6.4 4.3 5.3 6.5 4.2 5.1 6.4": "Testo|Ebro|Fluke|Testo|Ebro|Fluke|Testo|Ebro|Fluke",
	} {
		_, err := parseLog(t, formatLog("Measured by", temperatures, cells), templog.Options{})
		assert.ErrorContains(t, err, "the readings differ with that column", temperatures)
	}
}

func TestStatusOfAStoppedLoggerDoesNotExplainAnExcursion(t *testing.T) {
	t.Parallel()
	for _, status := range splitForms("Temp stopped / No battery / Battery out / Alarm stopped / Alarm disabled / Temperature off") {
		_, err := parseLog(t, formatLog("Status", faultyTemperatures, "OK|"+status), templog.Options{})
		assert.ErrorContains(t, err, "may mark readings as invalid", status)
	}
}

func TestOrdinaryRowsAboutChannelsProbesAndClocksAreIgnored(t *testing.T) {
	t.Parallel()
	for _, row := range splitForms(`Channel 2,Not connected / Channel 2,No probe / Kanal 2;nicht belegt / Sensor 2,Not installed / Channel 1,On / Channel 1,Cut Flowers
		Channel 1,Smoked Salmon / Channel 1,Receiving / Digital Input 1,Open / Probe,Pallet 3 upper / Sensor,No. 12345 / Sensor,PT1000 4-wire shielded
		Calibration,According to ISO 17025 / Calibration status,Due 06/2027 / Asset,Cooling Circuit 1 / Contents,Broken Rice
		Offset to sensor applied,-0.3 / Correction to probe (applied),0.2 / Sample time delta,0:10:00 / Time of shift,06:00 / Clock drift,00:00:02
		RTC battery,OK / RTC battery,3.0V / Carrier,RTC Logistics / Mission Start:  Mon Jun 15 08:00:00 UTC 2026`) {
		checkEqualReadings(t, row+"\n"+formatLog("", excursionTemperatures, ""), excursionTemperatures)
	}
	for _, row := range splitForms(`Channel 1,Not connected / Channel 2,Sensor Break / Clock drift,00:01:02 / Clock drift at download,00:45:00 / RTC battery,Dead
		RTC mode,Local / Asset,Cooling Circuit Open / Digital Input 1,Short`) {
		_, err := parseLog(t, row+"\n"+formatLog("", excursionTemperatures, ""), templog.Options{})
		assert.ErrorContains(t, err, "line 1: ", row)
	}
}

func TestChannelRowAppliesOnlyToItsOwnColumn(t *testing.T) {
	t.Parallel()
	for _, row := range []string{"Channel 2,Not connected\n", "Channel 2,Open Circuit\n"} {
		input := row + formatLog("", excursionTemperatures, "")
		checkEqualReadings(t, strings.Replace(input, "Temperature", "CH1 Temperature", 1), excursionTemperatures)
		_, err := parseLog(t, strings.Replace(input, "Temperature", "CH2 Temperature", 1), templog.Options{})
		assert.ErrorContains(t, err, "line 1: ", row)
	}
	_, err := parseLog(t, "Channel 2,Not connected\nTime,Humidity,Temperature (°C)\n2026-06-15 08:00,45.5,4.1\n", templog.Options{})
	assert.ErrorContains(t, err, "line 1: ")
}

func TestPeopleAndShipmentStagesAreIgnored(t *testing.T) {
	t.Parallel()
	for _, form := range splitForms(`Recorded by|Jan de Vries|Piet van Dam / Logged by|Maria da Silva|Jose dos Santos / Recorded by|anna berg|tom lie
		Recorded by|Day shift|Night shift / Recorded by|Иван Петров|Анна Смирнова / Shipment status|In transit|Customs inspection
		Shipment status|In transit|Customs clearance / Shipment status|In transit|Handover / Shipment status|Moving|Idle / Shipment status|In transit|On hold`) {
		checkEqualReadings(t, formatColumnLog(form, excursionTemperatures), excursionTemperatures)
	}
	for _, form := range splitForms("Trip status|Recording|Idle / Trip status|Recording|Logger in warehouse") {
		_, err := parseLog(t, formatColumnLog(form, faultyTemperatures), templog.Options{})
		assert.ErrorContains(t, err, "may mark readings as invalid", form)
	}
}
