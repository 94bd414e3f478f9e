package coldchain_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const excursionTemperatures = "4.1 4.3 4.6 9.4 11.2 10.1"

func formatNoteLog(row string) string { return row + "\n" + formatLog("", excursionTemperatures, "") }

// Each file is also the export of a valid log, so only its owner can tell what it means.
func TestFilesWithTwoMeaningsNameTheLineAndTheParameter(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct{ input, line, parameter string }{
		"K11 detached channel":      {formatNoteLog("Channel 1,Irti"), "1", "ignore_lines=1"},
		"W5 probes at two doors":    {formatLog("Door", excursionTemperatures, "0|1"), "2", "ignore_columns=3"},
		"N6-3 unquoted decimals":    {formatLog("Humidity", "4 4 4 4", "61|63|62|64"), "2", "decimal_separator=point"},
		"N10-8 code near readings":  {formatLog("", "4.1 4.3 -1.0 4.2", ""), "4", "missing_values"},
		"N26-2 correction":          {formatNoteLog("Korjaus,2"), "1", "ignore_lines=1"},
		"N26-3 second thermometer":  {formatLog("Measured by", excursionTemperatures, "Testo|Ebro"), "5", "ignore_columns=3"},
		"N34-1 single spot check":   {formatLog("Measured by", "6.6 6.7 8.9 6.5 6.6", "blue fluke|blue fluke|red ebro|blue fluke|blue fluke"), "4", "ignore_columns=3"},
		"N39-1 unconnected channel": {"Channel 2,Not connected\nTime,Channel B Temperature (°C)\n2026-06-15 08:00,21.3\n", "1", "ignore_lines=1"},
		"N6-8 usual fraction":       {formatLog("Battery (%)", "4 4 5 9 11 4", "75"), "2", "decimal_separator=point"},
		"N6-8 erratic integers":     {formatLog("Signal", "4 4 5 9 11 4", "3|5|2|4|1|5"), "2", "decimal_separator=point"},
		"N10-7 changing location":   {formatLog("Location", excursionTemperatures, "Oslo|Drammen"), "5", "ignore_columns=3"},
		"N10-7 changing mode":       {formatLog("Operating Mode", excursionTemperatures, "Continuous|Start-Stop"), "5", "ignore_columns=3"},
		"N10-7 unknown status":      {formatLog("State", excursionTemperatures, "Texas"), "2", "ignore_columns=3"},
		"N10-7 pass or fail":        {formatLog("Result", excursionTemperatures, "Pass|Fail"), "5", "ignore_columns=3"},
		"N10-7 unknown fraction":    {formatNoteLog("Ice,4.5"), "1", "ignore_lines=1"},
		"N34-4 people or devices":   {formatLog("Recorded by", "4.1 4.9 4.2 5.0", "Anna Berg|Tom Lie|Anna Berg|Tom Lie"), "3", "ignore_columns=3"},
		"N34-6 unknown subject":     {formatNoteLog("Lychee pulp temp,5.5"), "1", "ignore_lines=1"},
		"N34-9 unconnected probe":   {formatNoteLog("External probe,Not connected"), "1", "ignore_lines=1"},
	} {
		_, err := readLog(t, testCase.input, "")
		require.Error(t, err, name)
		assert.Regexp(t, "^line "+testCase.line+": .* set "+testCase.parameter, err.Error(), name)
		log, _, err := readWithRemedies(t, testCase.input)
		require.NoError(t, err, name)
		assert.Len(t, log.Readings, strings.Count(testCase.input, "2026-06-15"), name)
	}
}

func TestListedCodesAreMissingReadings(t *testing.T) {
	t.Parallel()
	log, err := readLog(t, formatLog("", "4.1 -1.0 ERR 4.3 999 -40 4.2", ""), "missing_values=-1,err,999")
	require.NoError(t, err)
	assert.Equal(t, 3, log.MissingCount)
	require.Len(t, log.Readings, 4)
	assert.EqualValues(t, -40_00, log.Readings[2].Temperature)
}

func TestHarmlessNotesAreIgnoredAndListed(t *testing.T) {
	t.Parallel()
	for _, row := range splitForms(`Deviation limit,2 / Deviation count,1 / Deviation No,1042 / Calibration date,"January 10, 2026" / Calibration,Jan 2026 / Probe,On pallet 3
		Temperature data for avocado shipment / Mission Start:  Mon Jun 15 08:00:00 UTC 2026,, / Depot,Oslo North / Berth,Pier West
		Delayed start (UTC),Off / Scheduled stop (UTC),No / Temperature data from test shipment / Discard shipment if frozen
		Product,Salmon fillet Trim D 10 kg / Customer,Gain Foods 2000 / Calibration offset,-0.3 (applied) / Qty,10 / Temperature setting,5.0 °C
		Product,Vaccines (+2°C to +8°C) / Conditions,+2..+8 / Name,Freezer -20 / Contact,+47 22 33 44 55 / Support,+1-800-555-0199
		Calibration,Valid until 2027-01-31 / LogTag Analyzer 3.2 / Temperature data for salmon shipment / Genset,Yes / Signal,-71 dBm
		All rights reserved / Channel 1,On / Calibration status,Due 06/2027 / Offset to sensor applied,-0.3 / Correction to probe (applied),0.2
		Sample time delta,0:10:00 / Time of shift,06:00 / Mission Start:  Mon Jun 15 08:00:00 UTC 2026 / Temperature record for staff fridge
		Evaporator temperature,-2.5 / Initial temperature,4.1 / Recommended temperature,4.0 / Carrying temperature,5.0 °C`) {
		if log, err := readLog(t, formatNoteLog(row), ""); assert.NoError(t, err) {
			assert.Equal(t, []int{1}, log.IgnoredLines, row)
			assert.Len(t, log.Readings, 6, row)
		}
	}
}

func TestNotesThatMayQualifyTheReadingsAreRejected(t *testing.T) {
	t.Parallel()
	for _, row := range splitForms(`Time of day offset,01:00 / Time of day correction,01:00 / Clock measured offset,00:45:00 / Clock offset measured,00:45:00
		Last clock offset,00:45:00 / Download clock drift,00:45:00 / Time of logger offset,01:00 / RTC battery,0.0V / RTC battery,900 mV
		RTC battery,0% / Calibration status,Due -30 days / Probe,At gate / Probe,With staff / Digital probe channel 1,Open / Deviation,2
		Max deviation,-1.9 / Max sensor deviation,1.9 / Calibration,Expired Jan 2026 / Channel 1,Open Circuit / Channel 1,Error 12
		Instrument,Hardware Failure / Kanal 1,Fehler E3 / Node 4,Link Failure / Channel 1,open / Input 2,shorted / Channel 1,Wire Break
		CH1,No Signal / Sensor status,E01 / Probe status,0x1F / Sensor,E1 / Probe,in ice bath 10 min / Probe,reads 2C low
		Sensor,out of calibration since 2024 / Calibration,expired 2024 / Clock offset,00:45:00 / RTC drift,00:12:30 / Offset to get applied,-2
		Model,TL-30,Trim,-2.5 / Thermo gain,1.08 / Air gain,2 / Total drift,-2.0 / Name,Offset -2.0 / Offset,-2 to 2 / Probe 1 -2.0
		Offset,-0.5 (not applied) / Zero Shift 1.5 / Delta temperature,-2.0 / Time shift,01:00:00 / Calibration result,NOK / Calibration,PAST DUE
		Calibration,REQD / Kalibrierung,NIO / Calibration,OOT 2026 / Sensor,OverRange / Sensor,CommLoss / Probe,Left at warehouse
		Probe,Pulled from product / Probe,Fell to floor / Probe,Fell to floor 2 / Readings from damaged unit / Damaged Sensor Report
		Port 1,Open Circuit / Terminal 1,Open Circuit / Site,Communication Failure / Channel 1 (Supply),Open / Logger,2.5 high / Modbus scale,10
		Register gain,16 / Export scale,10 / Diviseur,10 / Jakaja,10 / Decimal places,1 / Deviation,2 / Subtract,3 / Justierung,2
		Correctiefactor,2 / Observed drift,2 / Ice bath temperature,2.5 / Offset,-2.0 (wasn't applied) / Offset,-2.0 (if applied)
		Channel 1,Not connected / Channel 2,Sensor Break / Clock drift,00:01:02 / Clock drift at download,00:45:00 / RTC battery,Dead
		RTC mode,Local / Asset,Cooling Circuit Open / Digital Input 1,Short / Deduct from cargo temperature,1.5 / Minus product temp,1.5
		Korjaus pulp temp,1.5 / Channel 2,Disconnected / Channel B,Not connected / Bias,60
		Readings of previous trip / Data from a different shipment`) {
		_, err := readLog(t, formatNoteLog(row), "")
		assert.ErrorContains(t, err, "line 1: ", row)
		log, err := readLog(t, formatNoteLog(row), "ignore_lines=1")
		assert.NoError(t, err, row)
		assert.Equal(t, []int{1}, log.IgnoredLines, row)
	}
}

func TestColumnsThatMayQualifyTheReadingsAreRejected(t *testing.T) {
	t.Parallel()
	for _, form := range splitForms(`Dock sensor fault|0|1 / USB probe connected|yes|no / USB data valid|1|0 / Host error code|0|17 / Trip status|Started|Stopped
		Transport state|Recording|Paused / Trip status|Delay|Recording / GPS offset|+02:00 / Operator device|A|B / Door|front|rear / Light side probe|13.1|13.4
		Flag||Marked / Battery lid|13.1|14.2 / Modbus scale|10 / Humidity source|Inside|Outside / Antenna|1|2 / Door status|Nose|Tail / Status|OK|Temp stopped
		Status|OK|No battery / Status|OK|Alarm disabled / Status||OK / Status|OK| / Time zone|UTC|UTC+2 / Checked by|T1|T2`) {
		name, cells, _ := strings.Cut(form, "|")
		_, err := readLog(t, formatLog(name, excursionTemperatures, cells), "")
		assert.ErrorContains(t, err, "set ignore_columns=3", form)
		log, err := readLog(t, formatLog(name, excursionTemperatures, cells), "ignore_columns=3")
		assert.NoError(t, err, form)
		assert.Equal(t, []int{3}, log.IgnoredColumns, form)
	}
}

func TestSelectedColumnHidesNoAdjustmentOrSecondSensor(t *testing.T) {
	t.Parallel()
	for _, input := range []string{
		formatNoteLog("Sensor offset,-5.0"), formatLog("Correction", excursionTemperatures, "0|-2"), formatLog("Logger S/N", excursionTemperatures, "X1|X2"),
		formatLog("Remark", excursionTemperatures, "|Unit changed to °F"),
	} {
		_, err := readLog(t, input, "temperature_column=2")
		assert.ErrorContains(t, err, "set ignore_", input)
	}
}

func TestDeniedUnitOrZoneNeedsItsParameter(t *testing.T) {
	t.Parallel()
	for _, row := range splitForms("Celsius,No / Temperatures in Celsius,False / UTC,No / GMT,Off / Temperatures converted from °F") {
		input := row + "\nTime,Temperature\n2026-06-15 08:00,41.0\n"
		_, err := readLog(t, input, "")
		assert.ErrorContains(t, err, "line 1: ", row)
		if log, err := readLog(t, input, "unit=f&time_zone=%2B02:00"); assert.NoError(t, err, row) {
			assert.Equal(t, []string{formatReading(1781503200_000, 5_00)}, formatReadings(log), row)
		}
	}
}
