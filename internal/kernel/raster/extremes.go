package raster

import "bytes"

// Extremes holds, for each pixel of a reduced Plane, the range of the source's luminance on the top and
// left sides of its square. A line that averaging dilutes crosses such sides at full contrast.
type Extremes struct{ Lowest, Highest Plane }

func newExtremes(width, height int) Extremes {
	return Extremes{Plane{width, height, bytes.Repeat([]byte{0xff}, width*height)}, NewPlane(width, height)}
}

// addRow adds a row of the source to row y. isTop is whether it is the first row of its squares.
func (e *Extremes) addRow(y int, source []uint8, factor int, isTop bool) {
	lowest, highest, sampleCount := e.Lowest.Row(y), e.Highest.Row(y), 1
	if isTop {
		sampleCount = factor
	}
	for x := range lowest {
		low, high := int(lowest[x]), int(highest[x])
		for _, luminance := range source[x*factor : min(x*factor+sampleCount, len(source))] {
			low, high = min(low, int(luminance)), max(high, int(luminance))
		}
		lowest[x], highest[x] = uint8(low), uint8(high)
	}
}

// ComputeSpreads returns Highest minus Lowest.
func (e *Extremes) ComputeSpreads() Plane {
	spreads := NewPlane(e.Lowest.Width, e.Lowest.Height)
	for offset, lowest := range e.Lowest.Pixels {
		spreads.Pixels[offset] = e.Highest.Pixels[offset] - lowest
	}
	return spreads
}
