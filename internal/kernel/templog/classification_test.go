package templog_test

import (
	"fmt"
	"strings"
	"testing"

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

func TestNotesAndColumnsAreClassified(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct {
		bugID, input string
		isValid      bool
	}{
		{"N34-1", formatCyclicLog("Measured by", "6.6 6.7 6.5 8.9", "reefer display|reefer display|reefer display|pulp check"), false},
		{"N34-2", formatLog("Trip status", startDelayTemperatures, "Delay|Recording"), false},
		{"N34-3", formatNoteLog("Time of day offset,01:00"), false},
		{"N34-4", formatLog("Recorded by", "4.1 4.9 4.2 5.0 4.3 4.8 4.1 4.4 5.2 4.5 5.1 4.3 4.9 4.2", strings.Repeat("Anna Berg|Tom Lie|", 6)+"Anna Berg|Tom Lie"), true},
		{"N34-5", formatNoteLog("Max deviation,1.9"), true},
		{"N34-6", formatNoteLog("Avocado pulp temp,5.5"), true},
		{"N34-7", formatNoteLog("Temperature record for staff fridge"), true},
		{"N34-8", formatLog("Calibration", excursionTemperatures, "CERT-1042"), true},
		{"N34-9", formatNoteLog("External probe,Not connected"), true},
	} {
		t.Run(testCase.bugID, func(t *testing.T) {
			t.Parallel()
			knownbug.ExpectFailure(t, testCase.bugID, checkClassification(t, testCase.input, testCase.isValid))
		})
	}
}
