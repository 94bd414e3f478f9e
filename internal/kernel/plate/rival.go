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

// hasUnreadRival reports whether the layer has a row of strokes, apart from the recognized lines and barcodes, that may
// be as long as best. Scratches split and join glyphs, so a row's length follows from its width.
func (l layer) hasUnreadRival(best candidate, recognized []candidate, barcodes []image.Rectangle) bool {
	var boxes []image.Rectangle
	for _, found := range l.components {
		box := scaleRectangle(found.box, l.level)
		if l.mayBeStrokes(found, best) && !slices.ContainsFunc(barcodes, getCenter(box).In) &&
			!slices.ContainsFunc(recognized, func(line candidate) bool { return line.bounds.Overlaps(box) }) {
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

// findStrokeBands reports whether a band of pixel rows above or below best, as high as a line, crosses as many
// strokes as best has. It finds a line that a scratch joins to the plate's frame, and that so has no components.
// It also returns the bands that are barcodes, which do not count.
func findStrokeBands(best candidate, recognized []candidate) (barcodes []image.Rectangle, hasLine bool) {
	bounds := image.Rectangle{Min: best.bounds.Min.Div(1 << best.level), Max: best.bounds.Max.Div(1 << best.level)}
	luminances, height, rowCount := measureRange(best.plane, bounds), best.glyphHeight>>best.level, 0
	left, right := max(0, bounds.Min.X-bounds.Dx()), min(best.plane.Width, bounds.Max.X+bounds.Dx())
	for y := range best.plane.Height {
		if 2*countStrokes(best.plane.Row(y)[left:right], luminances) > 3*best.glyphCount {
			rowCount++
			continue
		}
		band := image.Rect(left, y-rowCount, right, y)
		scaled := scaleRectangle(image.Rect(0, y-rowCount, best.plane.Width, y), best.level)
		switch {
		case 3*rowCount < height, slices.ContainsFunc(recognized, func(line candidate) bool { return line.bounds.Overlaps(scaled) }):
		case best.isBarcode(band, luminances):
			barcodes = append(barcodes, scaleRectangle(band, best.level))
		case rowCount <= 2*height && rowCount < y:
			return nil, true
		}
		rowCount = 0
	}
	return barcodes, false
}

// isBarcode reports whether the rows of band, turned with the line, are all alike. Those of text differ from cell to cell.
func (c *candidate) isBarcode(band image.Rectangle, luminances luminanceRange) bool {
	const maxMismatchPercent, sampleCount = 5, 7
	slope, center := c.computeSlope(), getCenter(scaleRectangle(band, raster.FractionBits))
	span := max(3*c.windows[0].Dy()/font.Height, band.Dy()<<raster.FractionBits/2)
	margin, mismatchCount := int(luminances.high-luminances.low)/4, 0
	var uniformCounts [2]int
	for x := band.Min.X; x < band.Max.X; x++ {
		run, low, high := x<<raster.FractionBits-center.X, foreground, 0
		for index := range sampleCount {
			rise := index*span/(sampleCount-1) - span/2
			luminance := c.plane.Interpolate(center.X+run-rise*slope.Y/slope.X, center.Y+rise+run*slope.Y/slope.X)
			low, high = min(low, luminance), max(high, luminance)
		}
		if high-low > 2*margin {
			mismatchCount++
		} else if low < int(luminances.low)+2*margin {
			uniformCounts[0]++
		} else {
			uniformCounts[1]++
		}
	}
	return 100*mismatchCount < maxMismatchPercent*min(uniformCounts[0], uniformCounts[1])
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
