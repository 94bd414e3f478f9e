package coldchain

import (
	"context"
	"slices"

	"github.com/kaldmark-port/tallyport/internal/kernel/templog"
	"github.com/kaldmark-port/tallyport/internal/kernel/work"
)

const (
	windowLength   = 64
	windowCount    = 32
	seriesLength   = windowLength * windowCount
	drawsPerWindow = 8

	// halfScoreExcess is the RMS difference above the median window's that scores 50, in
	// hundredths of a degree.
	halfScoreExcess = 100

	unitsPerRound = 48_200
)

// resampleSeries maps readings to seriesLength points. Each point takes the reading farthest from
// mean among those that it covers, so that a short spike in a long log survives.
func resampleSeries(readings []templog.Reading, mean templog.Temperature) []int16 {
	series := make([]int16, seriesLength)
	for index := range series {
		start, end := index*len(readings)/seriesLength, (index+1)*len(readings)/seriesLength
		extreme := readings[start].Temperature - mean
		for _, reading := range readings[start:end] {
			if deviation := reading.Temperature - mean; deviation*deviation > extreme*extreme {
				extreme = deviation
			}
		}
		series[index] = int16(extreme + mean)
	}
	return series
}

// scoreAnomaly returns a score in [0, 100) for the window that least resembles the rest of series.
// Each round measures every window's distance to the nearest of a few randomly drawn ones. The
// mean over rounds converges to a value that does not depend on the cost.
func scoreAnomaly(ctx context.Context, meter *work.Meter, series []int16) (score int, roundCount int64, err error) {
	// The series wraps around, so that every window has the same number of non-overlapping others.
	wrapped := slices.Concat(series, series)
	distanceSums := make([]int64, windowCount)
	roundCount, err = meter.RunRounds(ctx, unitsPerRound, func() {
		for index := range distanceSums {
			start := index * windowLength
			nearest := int64(1) << 62
			for range drawsPerWindow {
				other := start + windowLength + meter.DrawInt(seriesLength-2*windowLength+1)
				nearest = min(nearest, meter.MeasureDistance(wrapped[start:start+windowLength], wrapped[other:]))
			}
			distanceSums[index] += nearest
		}
	})
	if err != nil {
		return 0, 0, err
	}
	slices.Sort(distanceSums)
	median := work.ComputeRMS(distanceSums[windowCount/2], roundCount*windowLength)
	excess := work.ComputeRMS(distanceSums[windowCount-1], roundCount*windowLength) - median
	return 100 * excess / (excess + halfScoreExcess + median), roundCount, nil
}
