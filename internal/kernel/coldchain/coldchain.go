// Package coldchain implements the cold-chain kernel.
//
// Statistics and excursions are exact and do not depend on the cost. The rest of the budget
// estimates the anomaly score.
package coldchain

import (
	"cmp"
	"context"
	"encoding/json"
	"strings"
	"time"

	"github.com/kaldmark-port/tallyport/internal/kernel/ranges"
	"github.com/kaldmark-port/tallyport/internal/kernel/templog"
	"github.com/kaldmark-port/tallyport/internal/kernel/work"
)

// Result is the output of cold-chain.
type Result struct {
	Readings        int                 `json:"readings"`
	MissingReadings int                 `json:"missing_readings,omitempty"`
	ClockSteps      int                 `json:"clock_steps,omitempty"`
	Start           string              `json:"start"`
	End             string              `json:"end"`
	LongestGapS     int64               `json:"longest_gap_s"`
	Lowest          templog.Temperature `json:"lowest_c"`
	Highest         templog.Temperature `json:"highest_c"`
	Mean            templog.Temperature `json:"mean_c"`
	ExcursionCount  int                 `json:"excursion_count"`
	ExcursionS      int64               `json:"excursion_s"`
	Excursions      []Excursion         `json:"excursions"`
	AnomalyScore    int                 `json:"anomaly_score"`
	Column          int                 `json:"column"`
	ColumnName      string              `json:"column_name,omitempty"`
	TimeColumns     []int               `json:"time_columns"`
	Unit            string              `json:"unit"`
	TimeZone        string              `json:"time_zone"`
	Assumed         []string            `json:"assumed,omitempty"`
	IgnoredColumns  string              `json:"ignored_columns,omitempty"`
	IgnoredLines    string              `json:"ignored_lines,omitempty"`
	work.Summary
}

// CountRequiredUnits returns the least budget with which Run gives a stable result.
func CountRequiredUnits(input []byte) int64 {
	const scoringUnits = 10 * work.UnitsPerMs
	return countParseUnits(input) + scoringUnits
}

// ReadLog returns the readings that Run scores, strictly ascending in time.
func ReadLog(ctx context.Context, options Options, input []byte) (log templog.Log, clockStepCount int, err error) {
	return readLog(ctx, newTextBudget(ctx, countParseUnits(input)), options, input)
}

func readLog(ctx context.Context, budget *work.Budget, options Options, input []byte) (log templog.Log, clockStepCount int, err error) {
	if log, err = templog.Parse(ctx, budget, input, options.Options); err != nil {
		return log, 0, err
	}
	if err := cmp.Or(options.checkFaultCodes(log), work.Yield(ctx)); err != nil {
		return log, 0, err
	}
	clockStepCount, err = options.orderReadings(&log)
	return log, clockStepCount, err
}

// Run analyzes the temperature log in input, using the whole budget of meter.
func Run(ctx context.Context, meter *work.Meter, options Options, input []byte) (Result, error) {
	parseUnits := countParseUnits(input)
	log, clockStepCount, err := readLog(ctx, newTextBudget(ctx, parseUnits), options, input)
	if err != nil {
		return Result{}, err
	}
	chargeParsing(meter, len(log.Readings), parseUnits)
	result := summarizeLog(log)
	result.ClockSteps = clockStepCount
	result.ExcursionCount, result.ExcursionS, result.Excursions = findExcursions(log.Readings, options)
	score, roundCount, err := scoreAnomaly(ctx, meter, resampleSeries(log.Readings, result.Mean))
	result.AnomalyScore, result.Summary = score, meter.Summarize(roundCount)
	result.listIgnoredParts(log)
	return result, err
}

// listIgnoredParts states the ignored columns and lines in the bytes that the rest of the result leaves.
func (r *Result) listIgnoredParts(log templog.Log) {
	const keyBytes = len(`,"ignored_columns":"","ignored_lines":""`)
	countFreeBytes := func() int {
		object, _ := json.Marshal(r) // No field can fail.
		return work.MaxResultBytes - len(object) - keyBytes
	}
	if countFreeBytes() < 2*ranges.MinFormatBytes {
		r.ColumnName = ""
	}
	freeBytes := countFreeBytes()
	r.IgnoredColumns = ranges.FromNumbers(log.IgnoredColumns).Format(freeBytes / 2)
	r.IgnoredLines = ranges.FromNumbers(log.IgnoredLines).Format(freeBytes - len(r.IgnoredColumns))
}

// chargeParsing charges a nominal amount per reading if that is within 5% of the budget of the
// file's actual parseUnits. The same readings in another CSV dialect then leave the same budget,
// and so give the same output bytes.
func chargeParsing(meter *work.Meter, readingCount int, parseUnits int64) {
	const nominalUnitsPerFile, nominalUnitsPerReading = 600_000, 490
	nominalUnits := nominalUnitsPerFile + int64(readingCount)*nominalUnitsPerReading
	if max(parseUnits-nominalUnits, nominalUnits-parseUnits) <= meter.RemainingUnits()/20 {
		parseUnits = nominalUnits
	}
	meter.Charge(parseUnits)
}

func summarizeLog(log templog.Log) Result {
	first, last := log.Readings[0], log.Readings[len(log.Readings)-1]
	result := Result{
		Readings: len(log.Readings), MissingReadings: log.MissingCount,
		Start: formatTime(first.UnixMs), End: formatTime(last.UnixMs), Lowest: first.Temperature, Highest: first.Temperature,
		Column: log.TemperatureColumn, ColumnName: abbreviateName(log.TemperatureName), TimeColumns: log.TimeColumns,
		Unit: log.Unit, TimeZone: log.TimeZone, Assumed: log.Assumed,
	}
	var sum int64
	previous := first
	for _, reading := range log.Readings {
		sum += int64(reading.Temperature)
		result.Lowest, result.Highest = min(result.Lowest, reading.Temperature), max(result.Highest, reading.Temperature)
		result.LongestGapS = max(result.LongestGapS, (reading.UnixMs-previous.UnixMs)/1000)
		previous = reading
	}
	result.Mean = templog.Temperature(sum / int64(len(log.Readings)))
	return result
}

// abbreviateName bounds the size of a column's name in JSON. Characters that JSON would escape become
// spaces, which also keeps the output independent of the encoder's choice of escapes.
func abbreviateName(name string) string {
	const maxNameBytes = 48
	if len(name) > maxNameBytes {
		name = strings.ToValidUTF8(name[:maxNameBytes], "") + "..."
	}
	return strings.Map(func(character rune) rune {
		if character < ' ' || strings.ContainsRune("\"\\<>&\u2028\u2029", character) {
			return ' '
		}
		return character
	}, name)
}

func formatTime(unixMs int64) string { return time.UnixMilli(unixMs).UTC().Format(time.RFC3339) }
