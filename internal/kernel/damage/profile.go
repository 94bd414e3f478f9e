package damage

import (
	"slices"

	"github.com/kaldmark-port/tallyport/internal/kernel/raster"
)

const (
	// Each of stripCount vertical strips must have minFlankCount rises and falls of minFlankContrast.
	stripCount, minFlankCount, minFlankContrast = 8, 2, 16
	// maxShadingRatio bounds the brightest column over the darkest. Gaps and painted bars exceed it.
	maxShadingRatio = 4
	// A column is compared with peerCount others, whole periods away, and may be maxPeerDeviation beyond their median.
	peerCount, maxPeerDeviation = 5, 6

	columnWidth = 1 << raster.FractionBits
)

// profile holds the median luminance of each column of the map. Whatever spans most of the image's
// height becomes a part of it, so it must be checked too.
type profile [mapWidth]int

// isCorrugated reports whether every column belongs to one repeated corrugation. extremes describes the
// plane from which the map was resampled.
func (p *profile) isCorrugated(extremes raster.Extremes) bool {
	for strip := range slices.Chunk(p[:], mapWidth/stripCount) {
		if countFlanks(strip) < minFlankCount {
			return false
		}
	}
	if slices.Max(p[:]) > maxShadingRatio*slices.Min(p[:]) {
		return false
	}
	// Resampling moves a flank by part of a pixel.
	maxShift := max(columnWidth, mapWidth*columnWidth/extremes.Lowest.Width) / 2
	return p.matchAnyPeriod(func(period int) bool { return p.hasPeriod(period, maxShift) }) || p.matchAnyPeriod(computeEnvelope(extremes).hasPeriod)
}

// matchAnyPeriod reports whether hasPeriod holds for a fixed-point period that fits the number of flanks, which must exceed 2.
func (p *profile) matchAnyPeriod(hasPeriod func(period int) bool) bool {
	// A period has two flanks, and the image may cut one at each side.
	flankCount := countFlanks(p[:])
	const spanWidth = 2 * mapWidth * columnWidth
	for period := spanWidth / (flankCount + 2); period <= spanWidth/(flankCount-2); period += 1 + period/256 {
		if hasPeriod(period) {
			return true
		}
	}
	return false
}

// hasPeriod reports whether each column equals its peers within maxShift. Both arguments are fixed-point.
func (p *profile) hasPeriod(period, maxShift int) bool {
	const lastPosition = (mapWidth - 1) * columnWidth
	for x, luminance := range p {
		position, shift := x*columnWidth, maxShift
		if min(position, lastPosition-position) <= 2*maxShift { // The outermost pixels are partial or repeated.
			shift *= 2
		}
		lows, highs := make([]int, 0, peerCount+1), make([]int, 0, peerCount+1)
		for distance := period; len(lows) < peerCount && distance <= lastPosition; distance += period {
			for _, peer := range [...]int{position - distance, position + distance} {
				if peer >= 0 && peer <= lastPosition {
					left, center, right := p.interpolate(peer-shift), p[(peer+columnWidth/2)/columnWidth], p.interpolate(peer+shift)
					lows, highs = append(lows, min(left, center, right)), append(highs, max(left, center, right))
				}
			}
		}
		slices.Sort(lows)
		slices.Sort(highs)
		if luminance < lows[(len(lows)-1)/2]-maxPeerDeviation || luminance > highs[len(highs)/2]+maxPeerDeviation {
			return false
		}
	}
	return true
}

func (p *profile) interpolate(position int) int {
	position = min(max(position, 0), (mapWidth-1)*columnWidth)
	x, weight := position/columnWidth, position%columnWidth
	return (p[x]*(columnWidth-weight) + p[min(x+1, mapWidth-1)]*weight) / columnWidth
}

// countFlanks returns the number of alternating rises and falls of at least minFlankContrast in columns.
func countFlanks(columns []int) (flankCount int) {
	lowest, highest, direction := columns[0], columns[0], 0
	for _, luminance := range columns {
		lowest, highest = min(lowest, luminance), max(highest, luminance)
		if direction <= 0 && luminance-lowest >= minFlankContrast {
			flankCount, direction, highest = flankCount+1, 1, luminance
		} else if direction >= 0 && highest-luminance >= minFlankContrast {
			flankCount, direction, lowest = flankCount+1, -1, luminance
		}
	}
	return flankCount
}
