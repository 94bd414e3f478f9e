package plate

import (
	"image"
	"slices"

	"github.com/kaldmark-port/tallyport/internal/kernel/font"
	"github.com/kaldmark-port/tallyport/internal/kernel/raster"
)

// layer holds the components of one class at one level of the resolution pyramid.
type layer struct {
	plane      raster.Plane
	level      int
	components []component
}

// hasUnreadRival reports whether the layer has a row of strokes, apart from the recognized lines, that may
// be as long as best. Scratches split and join glyphs, so a row's length follows from its width.
func (l layer) hasUnreadRival(best candidate, recognized []candidate) bool {
	var boxes []image.Rectangle
	for _, found := range l.components {
		box := scaleRectangle(found.box, l.level)
		if l.mayBeStrokes(found, best) && !slices.ContainsFunc(recognized, func(line candidate) bool { return line.bounds.Overlaps(box) }) {
			boxes = append(boxes, found.box)
		}
	}
	return slices.ContainsFunc(boxes, func(seed image.Rectangle) bool {
		height, width := seed.Dy(), 0
		for _, box := range boxes {
			tolerance := height/4 + abs(box.Min.X-seed.Min.X)/14 // A tilt of 4 degrees.
			if box.Min.Y >= seed.Min.Y-tolerance && box.Max.Y <= seed.Max.Y+tolerance && box.Dy() <= 2*height && abs(box.Min.X-seed.Min.X) <= maxGlyphCount*height {
				width += box.Dx()
			}
		}
		// Damage may have erased the width of one glyph.
		return height >= font.Height && width*font.Height >= (best.glyphCount-1)*font.Width*height
	})
}

// mayBeStrokes rules out noise, which is small, a wall's texture, which is faint, and frames and solid shapes.
func (l layer) mayBeStrokes(found component, best candidate) bool {
	box := found.box
	if fillPercent := 100 * found.area / (box.Dx() * box.Dy()); 3*box.Dy()<<l.level < best.glyphHeight || fillPercent < 20 || fillPercent > 75 {
		return false
	}
	return 2*measureContrast(l.plane, box) >= best.contrast
}

// measureContrast returns the range of luminance on the two center lines of box.
func measureContrast(plane raster.Plane, box image.Rectangle) int {
	center := box.Min.Add(box.Max).Div(2)
	row := measureRange(plane, image.Rect(box.Min.X, center.Y, box.Max.X, center.Y+1))
	column := measureRange(plane, image.Rect(center.X, box.Min.Y, center.X+1, box.Max.Y))
	return int(max(row.high, column.high) - min(row.low, column.low))
}

// hasStrokeBand reports whether a band of pixel rows above or below best, as high as a line, crosses as many
// strokes as best has. It finds a line that a scratch joins to the plate's frame, and that so has no components.
func hasStrokeBand(best candidate, recognized []candidate) bool {
	bounds := image.Rectangle{Min: best.bounds.Min.Div(1 << best.level), Max: best.bounds.Max.Div(1 << best.level)}
	luminances, height, rowCount := measureRange(best.plane, bounds), best.glyphHeight>>best.level, 0
	for y := range best.plane.Height {
		row := best.plane.Row(y)[max(0, bounds.Min.X-bounds.Dx()):min(best.plane.Width, bounds.Max.X+bounds.Dx())]
		if 2*countStrokes(row, luminances) > 3*best.glyphCount {
			rowCount++
			continue
		}
		band := scaleRectangle(image.Rect(0, y-rowCount, best.plane.Width, y), best.level)
		if 3*rowCount >= height && rowCount <= 2*height && rowCount < y &&
			!slices.ContainsFunc(recognized, func(line candidate) bool { return line.bounds.Overlaps(band) }) {
			return true
		}
		rowCount = 0
	}
	return false
}

// countStrokes returns half the number of times that row passes between the lowest and the highest quarter of luminances.
func countStrokes(row []uint8, luminances luminanceRange) int {
	margin, flankCount := (luminances.high-luminances.low)/4, 0
	isLow := row[0] < luminances.low+2*margin
	for _, luminance := range row {
		if (isLow && luminance >= luminances.high-margin) || (!isLow && luminance <= luminances.low+margin) {
			isLow, flankCount = !isLow, flankCount+1
		}
	}
	return flankCount / 2
}
