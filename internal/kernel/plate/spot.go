package plate

import (
	"image"
	"slices"

	"github.com/kaldmark-port/tallyport/internal/kernel/raster"
)

// A spot, such as dust or a bolt, is too small to cover a character, and is no remnant of one: it is
// smaller than a stroke, fainter, or thicker.
const (
	maxSpotCount = 16
	// maxSpotSide is in halves of a cell.
	maxSpotSide = 6
	// A remnant has minRemnantPercent of the strokes' contrast, and minRemnantAreaPercent of a cell at full contrast.
	minRemnantPercent, minRemnantAreaPercent = 50, 30
	// solidPercent of a thick spot's peak remains half a cell from its center, in each diagonal direction.
	solidPercent = 60
)

// areSpots reports whether the marks in the given rows of the spaceColumn at offset are spots.
func (s *spaceScanner) areSpots(origin *glyph, offset int, rows []int, background int) bool {
	for _, row := range rows {
		point := s.locateCell(origin, offset, row)
		if slices.ContainsFunc(s.spots, point.In) {
			continue
		}
		bounds, isSpot := s.measureSpot(origin, point, background)
		if !isSpot || len(s.spots) == maxSpotCount {
			return false
		}
		s.spots = append(s.spots, bounds)
	}
	return true
}

// measureSpot follows the mark near point on a grid of half cells, and returns the points from which a cell overlaps it.
func (s *spaceScanner) measureSpot(origin *glyph, point image.Point, background int) (bounds image.Rectangle, isSpot bool) {
	step := max(1, origin.getCellSize()/2)
	measureDeviation := func(center image.Point) int { return abs(s.measureSquare(center, step) - background) }
	getNeighbor := func(center image.Point, index int) image.Point {
		return center.Add(image.Pt(index%3-1, index/3-1).Mul(step))
	}
	members, peak := []image.Point{point}, 0
	for index := range 9 {
		if deviation := measureDeviation(getNeighbor(point, index)); deviation > peak {
			members[0], peak = getNeighbor(point, index), deviation
		}
	}
	var mass int
	var moment image.Point
	for next := 0; next < len(members); next++ {
		member := members[next]
		deviation := measureDeviation(member)
		peak, mass, moment = max(peak, deviation), mass+deviation, moment.Add(member.Sub(point).Mul(deviation))
		if bounds = bounds.Union(image.Rectangle{Min: member, Max: member}.Inset(-step)); max(bounds.Dx(), bounds.Dy()) > (maxSpotSide+1)*step {
			return bounds, false
		}
		for index := range 9 {
			if neighbor := getNeighbor(member, index); !slices.Contains(members, neighbor) && 3*measureDeviation(neighbor) >= peak {
				members = append(members, neighbor)
			}
		}
	}
	center, cornerDeviation := point.Add(moment.Div(max(1, mass))), peak
	for _, index := range [...]int{0, 2, 6, 8} {
		cornerDeviation = min(cornerDeviation, measureDeviation(getNeighbor(center, index)))
	}
	if 100*s.measurePixelPeak(bounds.Inset(step/4), background) >= minRemnantPercent*origin.contrast && 100*cornerDeviation < solidPercent*peak {
		s.remnantMass += mass
	}
	return bounds, 100*s.remnantMass < 4*minRemnantAreaPercent*origin.contrast
}

// touchesSolidArea reports whether an area of minIntensity near point is thicker than any stroke, as the head of a large bolt is.
func (v lineView) touchesSolidArea(origin *glyph, point image.Point, minIntensity int) bool {
	const side = 7
	step := max(1, origin.getCellSize()/2)
	for index := range side * side {
		center, isSolid := point.Add(image.Pt(index%side-side/2, index/side-side/2).Mul(step)), true
		for neighbor := 0; neighbor < 9 && isSolid; neighbor++ {
			isSolid = v.measureSquare(center.Add(image.Pt(neighbor%3-1, neighbor/3-1).Mul(3*step/2)), step) >= minIntensity
		}
		if isSolid {
			return true
		}
	}
	return false
}

// measurePixelPeak returns how far a single pixel of area exceeds background. The mean of a cell dilutes a sliver of a stroke.
func (v lineView) measurePixelPeak(area image.Rectangle, background int) (peak int) {
	const pixelSize = 1 << raster.FractionBits
	pixels := image.Rectangle{Min: area.Min.Div(pixelSize), Max: area.Max.Add(image.Pt(pixelSize-1, pixelSize-1)).Div(pixelSize)}
	luminances := measureRange(v.plane, pixels.Intersect(image.Rect(0, 0, v.plane.Width, v.plane.Height)))
	if v.class == classDark {
		return 16*(foreground-int(luminances.low)) - background
	}
	return 16*int(luminances.high) - background
}
