package damage

import (
	"slices"

	"github.com/kaldmark-port/tallyport/internal/kernel/raster"
)

// envelope holds, for each column of the reduced plane, the medians of the source's extremes. A groove narrower
// than a column has the same depth in each period here, whereas its depth in the profile depends on its phase.
type envelope struct{ lowest, highest []int }

func computeEnvelope(extremes raster.Extremes) envelope {
	return envelope{computeColumnMedians(extremes.Lowest), computeColumnMedians(extremes.Highest)}
}

func computeColumnMedians(plane raster.Plane) []int {
	medians, column := make([]int, plane.Width), make([]uint8, plane.Height)
	for x := range medians {
		for y := range column {
			column[y] = plane.Pixels[y*plane.Width+x]
		}
		medians[x] = computeMedian(column)
	}
	return medians
}

// measureRange returns the extremes of column x and its two neighbors.
func (e envelope) measureRange(x int) (low, high int) {
	start, end := max(0, x-1), min(len(e.lowest), x+2)
	return slices.Min(e.lowest[start:end]), slices.Max(e.highest[start:end])
}

// hasPeriod reports whether each column's extremes recur near its peers, and theirs near it. mapPeriod is in
// fixed-point columns of the map.
func (e envelope) hasPeriod(mapPeriod int) bool {
	// The source's own pixels change the depth of a groove by up to 1/samplingDivisor.
	const samplingDivisor = 4
	width := len(e.lowest)
	period := max(columnWidth, mapPeriod*width/mapWidth)
	var lows, highs, nearbyLows, nearbyHighs []int
	for x := range width {
		lows, highs, nearbyLows, nearbyHighs = lows[:0], highs[:0], nearbyLows[:0], nearbyHighs[:0]
		for distance := period + columnWidth/2; len(lows) < peerCount && distance < width*columnWidth; distance += period {
			for _, peer := range [...]int{x - distance/columnWidth, x + distance/columnWidth} {
				if peer >= 0 && peer < width {
					low, high := e.measureRange(peer)
					nearbyLows, nearbyHighs = append(nearbyLows, low), append(nearbyHighs, high)
					lows, highs = append(lows, e.lowest[peer]), append(highs, e.highest[peer])
				}
			}
		}
		peerLow, peerHigh := selectMedian(nearbyLows), selectMedian(nearbyHighs)
		tolerance := max(maxPeerDeviation, (peerHigh-peerLow)/samplingDivisor)
		low, high := e.measureRange(x)
		lacksFeature := x > 0 && x < width-1 && (low > selectMedian(lows)+tolerance || high < selectMedian(highs)-tolerance)
		if lacksFeature || e.lowest[x] < peerLow-tolerance || e.highest[x] > peerHigh+tolerance {
			return false
		}
	}
	return true
}

// selectMedian sorts values and returns their median.
func selectMedian(values []int) int {
	slices.Sort(values)
	return values[len(values)/2]
}
