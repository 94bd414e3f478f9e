package plate

import (
	"image"

	"github.com/kaldmark-port/tallyport/internal/kernel/font"
	"github.com/kaldmark-port/tallyport/internal/kernel/work"
)

// These are in thousandths of the contrast. journal/bugs/n26-5-horizontal-shadow.md has the measurements.
const (
	minTextureError = 60
	// maxClutter is the root mean square of a character with a tenth of the contrast, less a margin.
	maxClutter = 35
)

// faintGlyphMargin is the number of rows above and below a glyph that tell a frame from a stroke.
const faintGlyphMargin = 2

// sampleWindow measures the cells of window, moved along the line by offset. It returns no cells outside the plane.
func (s *spaceScanner) sampleWindow(window image.Rectangle, offset int) (trial glyph, cells []image.Point, intensities []int64) {
	trial.window = window.Add(image.Pt(offset, offset*s.slope.Y/s.slope.X))
	if inner := trial.window.Inset(window.Dx() / font.Width); !s.contains(inner.Min) || !s.contains(inner.Max) {
		return trial, nil, nil
	}
	cells = s.listCells(&trial, image.Rect(0, -faintGlyphMargin, font.Width, font.Height+faintGlyphMargin))
	intensities = make([]int64, len(cells))
	for index, cell := range cells {
		intensities[index] = int64(s.measureCell(&trial, cell.X, cell.Y, 0))
	}
	return trial, cells, intensities
}

// mayHideGlyph reports whether the position at offset from origin has a texture that no model of the background
// removes, and that is as strong as a faint character. showsFaintGlyph could not find one there.
func (s *spaceScanner) mayHideGlyph(origin *glyph, offset int) bool {
	if !s.isTextured {
		return false
	}
	trial, cells, intensities := s.sampleWindow(origin.window, offset)
	if cells == nil {
		return false
	}
	for _, values := range [...][]int64{intensities, s.subtractRowBackgrounds(&trial, cells, intensities)} {
		if errorScale*min(computeDeviation(values), computeDeviation(subtractColumnBackgrounds(cells, values))) <= maxClutter*origin.contrast {
			return false
		}
	}
	return true
}

func computeDeviation(values []int64) int {
	var sum, squareSum int64
	for _, value := range values {
		sum, squareSum = sum+value, squareSum+value*value
	}
	return work.ComputeRMS(squareSum-sum*sum/int64(len(values)), int64(len(values)))
}

// showsFaintGlyph reports whether window, moved along the line by about offset, correlates with a glyph.
// Noise can hide each cell of a faded character, and still not its shape.
func (s *spaceScanner) showsFaintGlyph(window image.Rectangle, offset int) bool {
	const minExplainedPercent = 45
	for step := -2; step <= 2; step++ {
		trial, cells, intensities := s.sampleWindow(window, offset+step*window.Dx()/(4*font.Width))
		if cells == nil {
			continue
		}
		rowResiduals := s.subtractRowBackgrounds(&trial, cells, intensities)
		for _, values := range [...][]int64{intensities, rowResiduals, s.subtractOpening(&trial, cells)} {
			columnResiduals := subtractColumnBackgrounds(cells, values)
			for trial.index = range len(font.Alphabet) {
				if max(trial.computeExplainedPercent(cells, values), trial.computeExplainedPercent(cells, columnResiduals)) >= minExplainedPercent {
					return true
				}
			}
		}
	}
	return false
}

// subtractRowBackgrounds returns intensities minus the vertical variation of the background, interpolated between the columns on
// both sides of the glyph. This removes horizontal stripes and the edge of a shadow. A frame in a side column has no such variation.
func (s *spaceScanner) subtractRowBackgrounds(trial *glyph, cells []image.Point, intensities []int64) []int64 {
	var left, right [2*faintGlyphMargin + font.Height]int
	for index := range left {
		left[index], right[index] = s.measureCell(trial, -1, index-faintGlyphMargin, 0), s.measureCell(trial, font.Width, index-faintGlyphMargin, 0)
	}
	residuals := make([]int64, len(cells))
	for index, cell := range cells {
		row := cell.Y + faintGlyphMargin
		variation := (left[row]-left[len(left)/2])*(font.Width-cell.X) + (right[row]-right[len(right)/2])*(cell.X+1)
		residuals[index] = intensities[index] - int64(variation/(font.Width+1))
	}
	return residuals
}

// subtractOpening returns the intensities of cells minus their morphological opening by 2x2 cells. This removes stripes and shadows
// of any direction, and keeps the strokes, which are one cell wide.
func (s *spaceScanner) subtractOpening(trial *glyph, cells []image.Point) []int64 {
	const top = faintGlyphMargin + 1
	var grid [font.Height + 2*top][font.Width + 2]int
	for y := range grid {
		for x := range grid[y] {
			grid[y][x] = s.measureCell(trial, x-1, y-top, 0)
		}
	}
	erode := func(x, y int) int { return min(grid[y][x], grid[y][x+1], grid[y+1][x], grid[y+1][x+1]) }
	residuals := make([]int64, len(cells))
	for index, cell := range cells {
		x, y := cell.X+1, cell.Y+top
		residuals[index] = int64(grid[y][x] - max(erode(x-1, y-1), erode(x, y-1), erode(x-1, y), erode(x, y)))
	}
	return residuals
}

// subtractColumnBackgrounds returns intensities minus the mean of each column's cells above and below the glyph.
// This removes vertical stripes, whose variance can exceed that of a faded character.
func subtractColumnBackgrounds(cells []image.Point, intensities []int64) []int64 {
	var sums, counts [font.Width]int64
	for index, cell := range cells {
		if cell.Y < 0 || cell.Y >= font.Height {
			sums[cell.X] += intensities[index]
			counts[cell.X]++
		}
	}
	residuals := make([]int64, len(cells))
	for index, cell := range cells {
		if counts[cell.X] == 0 {
			return intensities
		}
		residuals[index] = intensities[index] - sums[cell.X]/counts[cell.X]
	}
	return residuals
}

// computeExplainedPercent returns the share of the variance of intensities that the glyph's strokes explain.
func (g *glyph) computeExplainedPercent(cells []image.Point, intensities []int64) int64 {
	const roundingVariance = 16 * 16 // One luminance step.
	var sum, squareSum, strokeSum, strokeCount int64
	for index, intensity := range intensities {
		sum, squareSum = sum+intensity, squareSum+intensity*intensity+roundingVariance
		if g.isSet(cells[index].X, cells[index].Y) {
			strokeSum, strokeCount = strokeSum+intensity, strokeCount+1
		}
	}
	count := int64(len(cells))
	covariance := max(0, count*strokeSum-strokeCount*sum)
	return 100 * covariance * covariance / ((count*squareSum - sum*sum) * strokeCount * (count - strokeCount))
}
