package damage

import (
	"slices"

	"github.com/kaldmark-port/tallyport/internal/kernel/raster"
)

const (
	// A pixel of a thin line is minLineContrast, plus the noise, beyond the wall's columns within lineSearchRadius.
	minLineContrast, lineSearchRadius = 32, 2
	// minLineLinkCount is the number of such pixels that must touch another. Noise gives isolated ones.
	minLineLinkCount = 3
)

// hasThinLine reports whether the source has a line, such as a cut, that is too thin to show in the map.
func (p *profile) hasThinLine(extremes raster.Extremes, noiseSpread int) bool {
	if !p.hasOutlierLine(extremes, noiseSpread, nil) {
		return false
	}
	// Lines that recur in every period are grooves.
	grooves := computeEnvelope(extremes)
	return p.hasOutlierLine(extremes, noiseSpread, &grooves) || !p.matchAnyPeriod(grooves.hasPeriod)
}

// hasOutlierLine reports whether adjacent pixels of extremes lie beyond the profile, and beyond grooves unless that is nil.
func (p *profile) hasOutlierLine(extremes raster.Extremes, noiseSpread int, grooves *envelope) bool {
	width, tolerance, linkCount := extremes.Lowest.Width, minLineContrast+noiseSpread, 0
	previous, current := make([]bool, extremes.Lowest.Height+2), make([]bool, extremes.Lowest.Height+2)
	for x := range width {
		center := (2*x + 1) * mapWidth / (2 * width)
		columns := p[max(0, center-lineSearchRadius):min(mapWidth, center+lineSearchRadius+1)]
		low, high := slices.Min(columns)-tolerance, slices.Max(columns)+tolerance
		if grooves != nil {
			grooveLow, grooveHigh := grooves.measureRange(x)
			low, high = min(low, grooveLow-minLineContrast/2), max(high, grooveHigh+minLineContrast/2)
		}
		for y := range extremes.Lowest.Height {
			current[y+1] = int(extremes.Lowest.Pixels[y*width+x]) < low || int(extremes.Highest.Pixels[y*width+x]) > high
			if current[y+1] && (current[y] || slices.Contains(previous[y:y+3], true)) {
				linkCount++
			}
		}
		previous, current = current, previous
	}
	return linkCount >= minLineLinkCount
}
