package templog_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/kernel/templog"
	"github.com/kaldmark-port/tallyport/internal/knownbug"
)

const startDelayTemperatures = "21.5 21.7 21.4 4.6 4.3 4.2"

func formatNoteLog(row string) string { return row + "\n" + formatLog("", excursionTemperatures, "") }

// formatCyclicLog returns a log that repeats the temperatures and their cells six times.
func formatCyclicLog(columnName, temperatures, cells string) string {
	return formatLog(columnName, strings.Repeat(temperatures+" ", 6), strings.Repeat(cells+"|", 5)+cells)
}

// checkClassification returns an error unless input is read if isValid, and rejected otherwise.
func checkClassification(t *testing.T, input string, isValid bool) error {
	log, err := parseLog(t, input, templog.Options{})
	switch {
	case isValid:
		return err
	case err == nil:
		return fmt.Errorf("got %d readings, expected a rejection", len(log.Readings))
	default:
		return nil
	}
}

func TestSpotChecksByASecondSensorAreRejected(t *testing.T) {
	t.Parallel()
	for _, form := range splitForms("Reefer controller|Handheld gun / reefer display|pulp check / IR gun|core needle / Testo|Ebro") {
		first, second, _ := strings.Cut(form, "|")
		input := formatCyclicLog("Measured by", "6.6 6.7 6.5 8.9", strings.Repeat(first+"|", 3)+second)
		_, err := parseLog(t, input, templog.Options{})
		assert.ErrorContains(t, err, "export one sensor", form)
		_, err = parseLog(t, input, templog.Options{TemperatureColumn: "2"})
		assert.NoError(t, err, form)
	}
	assert.NoError(t, checkClassification(t, formatLog("Measured by", "6.6 6.7 8.9 8.8", "Reefer controller|Handheld gun"), false))
	assert.NoError(t, checkClassification(t, formatCyclicLog("Measured by", "4.1 5.2 4.3 5.4", "Anna|Anna|Anna|Tom"), true))
}

func TestDelayIsAStageOnlyAfterAnotherStage(t *testing.T) {
	t.Parallel()
	for _, state := range splitForms("Delay / In delay / Waiting for mission") {
		_, err := parseLog(t, formatLog("Trip status", startDelayTemperatures, state+"|Recording"), templog.Options{})
		assert.ErrorContains(t, err, "may mark readings as invalid", state)
	}
	for _, state := range splitForms("Delayed / Waiting at customs") {
		checkEqualReadings(t, formatLog("Trip status", faultyTemperatures, "In transit|"+state), faultyTemperatures)
	}
	checkEqualReadings(t, formatLog("Trip status", startDelayTemperatures, "Awaiting pickup|In transit"), startDelayTemperatures)
}

func TestClockOffsetsAndProbeFaultsInKnownWordsAreRejected(t *testing.T) {
	t.Parallel()
	for _, row := range splitForms(`Time of day offset,01:00 / Time of day correction,01:00 / Clock measured offset,00:45:00 / Clock offset measured,00:45:00
		Last clock offset,00:45:00 / Download clock drift,00:45:00 / Time of logger offset,01:00
		RTC battery,0.0V / RTC battery,900 mV / RTC battery,0% / Calibration status,Due -30 days / Probe,On dock / Probe,At gate / Probe,With staff
		Digital probe channel 1,Open / Deviation,2 / Max deviation,-1.9 / Max sensor deviation,1.9 / Calibration,Expired Jan 2026`) {
		_, err := parseLog(t, formatNoteLog(row), templog.Options{})
		assert.ErrorContains(t, err, "line 1: ", row)
	}
}

func TestSummariesDatesAndLocationsAreIgnored(t *testing.T) {
	t.Parallel()
	for _, row := range splitForms(`Écart type,0.52 / Max deviation,1.9 / Deviation limit,2 / Deviation count,1 / Antall avvik,1 / Deviation No,1042 / Division,3
		Scale ticket,48213 / Time shift start,06:00 / Evaporator temperature,-2.5 / Initial temperature,4.1 / Recommended temperature,4.0
		Stuffing temperature,3.5 / Declared temperature,-18 / Avocado pulp temp,5.5 / Calibration date,"January 10, 2026" / Calibration,Jan 2026
		Probe,Chest freezer / Probe,Blast freezer / Sensor,Evaporator inlet / Probe,On pallet 3 / Temperature data for avocado shipment
		RTC battery,3000 mV / Sensor 2,Disabled / Mission Start:  Mon Jun 15 08:00:00 UTC 2026,,`) {
		checkEqualReadings(t, formatNoteLog(row), excursionTemperatures)
	}
}

func TestCertificateNumberIsNoAdjustment(t *testing.T) {
	t.Parallel()
	checkEqualReadings(t, formatLog("Calibration", excursionTemperatures, "CERT-1042"), excursionTemperatures)
	checkEqualReadings(t, formatLog("Calibration certificate", excursionTemperatures, "KL-1042"), excursionTemperatures)
	for _, cell := range splitForms("CERT-2 / CERT-0.5 / CERT-1042 +2 / ADJ-1042") {
		_, err := parseLog(t, formatLog("Calibration", excursionTemperatures, cell), templog.Options{})
		assert.ErrorContains(t, err, "is an adjustment", cell)
	}
}

func TestUnusedChannelIsIgnoredInOrdinaryLayouts(t *testing.T) {
	t.Parallel()
	for input, isValid := range map[string]bool{
		"No.,Time,Temperature (°C)\n1,2026-06-15 08:00,4.1\n":               true,
		"Time,CH1 Temperature SN 40213 (°C)\n2026-06-15 08:00,4.1\n":        true,
		"No.,Time,Humidity,Temperature (°C)\n1,2026-06-15 08:00,45.5,4.1\n": false,
		"No.,Time,CH02 Temperature (°C)\n1,2026-06-15 08:00,4.1\n":          false,
	} {
		assert.NoError(t, checkClassification(t, "Channel 2,Not connected\n"+input, isValid), input)
	}
}

func TestNotesAndColumnsAreClassified(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct {
		bugID, input string
		isValid      bool
	}{
		{"N34-1", formatLog("Measured by", "6.6 6.7 8.9 6.5 6.6", "blue fluke|blue fluke|red ebro|blue fluke|blue fluke"), false},
		{"N34-4", formatLog("Recorded by", "4.1 4.9 4.2 5.0 4.3 4.8 4.1 4.4 5.2 4.5 5.1 4.3 4.9 4.2", strings.Repeat("Anna Berg|Tom Lie|", 6)+"Anna Berg|Tom Lie"), true},
		{"N34-6", formatNoteLog("Lychee pulp temp,5.5"), true},
		{"N34-7", formatNoteLog("Temperature record for staff fridge"), true},
		{"N34-9", formatNoteLog("External probe,Not connected"), true},
	} {
		t.Run(testCase.bugID, func(t *testing.T) {
			t.Parallel()
			knownbug.ExpectFailure(t, testCase.bugID, checkClassification(t, testCase.input, testCase.isValid))
		})
	}
}

func TestDeniedUnitOrZoneIsRejected(t *testing.T) {
	t.Parallel()
	for _, row := range splitForms("Celsius,No / °C,0 / Temperatures in Celsius,False / UTC,No / GMT,Off") {
		_, err := parseLog(t, row+"\nTime,Temperature\n2026-06-15 08:00,4.1\n", templog.Options{})
		assert.ErrorContains(t, err, "line 1: ", row)
	}
}

func TestFalseFlagOfASignedNumberDeniesNoZone(t *testing.T) {
	t.Parallel()
	for _, row := range splitForms("+2,No / +8,No / -5,No / Z,Off") {
		_, err := parseLog(t, row+"\nTime,Temperature\n2026-06-15 08:00,4.1\n", templog.Options{})
		assert.NoError(t, err, row)
	}
}

func TestParameterResolvesADeniedUnitOrZone(t *testing.T) {
	t.Parallel()
	log, err := parseLog(t, "Celsius,No\nUTC,No\nTime,Temperature\n2026-06-15 08:00,41.0\n", templog.Options{Unit: "f", TimeZone: "+02:00"})
	require.NoError(t, err)
	assert.Equal(t, templog.Temperature(5_00), log.Readings[0].Temperature)
	assert.Equal(t, time.Date(2026, time.June, 15, 6, 0, 0, 0, time.UTC).UnixMilli(), log.Readings[0].UnixMs)
}

func TestTemperaturesUnderACompoundOfEquipmentAreRejected(t *testing.T) {
	t.Parallel()
	_, err := parseLog(t, formatLog("Battery lid", faultyTemperatures, "13.1|14.2"), templog.Options{})
	assert.ErrorContains(t, err, "may be a temperature")
	checkEqualReadings(t, formatLog("Battery lid", excursionTemperatures, "closed|open"), excursionTemperatures)
}

// formatChannelLog returns a log of room temperatures under columnName, below row.
func formatChannelLog(row, columnName string) string {
	return row + "\nTime," + columnName + " (°C)\n2026-06-15 08:00,21.3\n2026-06-15 08:10,21.5\n"
}

func TestDisconnectedChannelThatMayGiveTheReadingsIsRejected(t *testing.T) {
	t.Parallel()
	for _, row := range splitForms("Channel 2,Disconnected / Probe 2,Disconnected / Channel B,Not connected") {
		for _, columnName := range splitForms("Temperature / Channel B Temperature / Second probe / Temperature II / External Temperature") {
			_, err := parseLog(t, formatChannelLog(row, columnName), templog.Options{})
			assert.ErrorContains(t, err, "may mark readings as invalid", "%s above %s", row, columnName)
		}
	}
}

func TestOffsetOfTheCargoTemperatureIsRejected(t *testing.T) {
	t.Parallel()
	for _, row := range splitForms("Deduct from cargo temperature,1.5 / Minus product temp,1.5 / Korjaus pulp temp,1.5") {
		_, err := parseLog(t, formatNoteLog(row), templog.Options{})
		assert.ErrorContains(t, err, "may be an adjustment", row)
	}
}

func TestSiteNamesAndSettingsAreIgnored(t *testing.T) {
	t.Parallel()
	for _, row := range splitForms(`Depot,Oslo North / Berth,Pier West / Delayed start (UTC),Off / Scheduled stop (UTC),No / Celsius,Yes / UTC,Yes
		Kanal 1,Aktiv / Kanal 1,Innen / Channel 1,Default / Delta T,5 / Temperature data from test shipment / Discard shipment if frozen`) {
		checkEqualReadings(t, formatNoteLog(row), excursionTemperatures)
	}
	assert.NoError(t, checkClassification(t, "Temperature °C,0\nTime,Temperature\n2026-06-15 08:00,4.1\n", true))
}

func TestAbruptTrueExcursionsAreRead(t *testing.T) {
	t.Parallel()
	for _, input := range []string{
		formatLog("", "3.5 3.0 2.5 2.0 -1.0 2.5 3.0", ""),
		formatLog("Recorded by", "4.5 4.6 8.4 4.7 4.5", "Anna Berg|Anna Berg|Tom Lie|Anna Berg|Anna Berg"),
		formatLog("Sensor status", excursionTemperatures, "OK|Above range"),
	} {
		assert.NoError(t, checkClassification(t, input, true), input)
	}
}

func TestUnusedChannelThatTheColumnNamesIsRejected(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "N39-1", checkClassification(t, formatChannelLog("Channel 2,Not connected", "Channel B Temperature"), false))
}
