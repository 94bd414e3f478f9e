package plate

import (
	"image"

	"github.com/kaldmark-port/tallyport/internal/kernel/font"
)

// hasBlankSpaces reports whether the gaps between glyphs, and the line's continuation at both ends, show
// nothing but hyphens. Thresholding loses a faded character, and a small remnant of a covered one.
func (v lineView) hasBlankSpaces(glyphs []glyph, errorLimit int) bool {
	first, last := glyphs[0], glyphs[len(glyphs)-1]
	scanner := spaceScanner{lineView: v, errorLimit: errorLimit}
	for index, next := range glyphs[1:] {
		if !scanner.isBlank(glyphs[index], 1, next.window.Min.X-glyphs[index].window.Max.X, false) {
			return false
		}
	}
	return scanner.isBlank(first, -1, maxGapHeights*first.window.Dy(), true) && scanner.isBlank(last, 1, maxGapHeights*last.window.Dy(), true)
}

type spaceScanner struct {
	lineView
	errorLimit int
}

// spaceColumn holds the intensities of a column of cells of the line, between one cell above the line and one below.
type spaceColumn [1 + font.Height + 1]int

// isBlank scans the space of the given width to the left (direction -1) or right (1) of origin. If isEnd,
// it stops at the plate's edge, which unlike a character reaches past the line.
func (s spaceScanner) isBlank(origin glyph, direction, width int, isEnd bool) bool {
	cellSize := origin.window.Dy() / font.Height
	tolerance, background := s.errorLimit*origin.contrast/errorScale, origin.background
	advance := origin.window.Dx() * (font.Width + 1) / font.Width
	for distance := advance; distance <= width; distance += advance {
		if s.showsFaintGlyph(origin.window, direction*distance) {
			return false
		}
	}
	center := getCenter(origin.window)
	start := s.measureColumn(center, cellSize, background)
	for distance := 5 * cellSize / 4; distance <= width-5*cellSize/4; distance += max(1, cellSize/2) {
		offset := direction * (origin.window.Dx()/2 + distance)
		column := s.measureColumn(center.Add(image.Pt(offset, offset*s.slope.Y/s.slope.X)), cellSize, background)
		if column.hasMark(background, tolerance) {
			// The next column is farther into the mark, and so clearer.
			offset += direction * cellSize / 2
			next := s.measureColumn(center.Add(image.Pt(offset, offset*s.slope.Y/s.slope.X)), cellSize, background)
			return isEnd && next.isEdge(&start, background)
		}
		median, _ := measureSpread(column[:]) // Lighting changes along the line.
		background += (median - background) / 2
	}
	return true
}

// showsFaintGlyph reports whether window, moved along the line by about offset, correlates with a glyph.
// Noise can hide each cell of a faded character, and still not its shape.
func (s spaceScanner) showsFaintGlyph(window image.Rectangle, offset int) bool {
	const minExplainedPercent = 45
	for step := -2; step <= 2; step++ {
		shift := offset + step*window.Dx()/(4*font.Width)
		trial := glyph{window: window.Add(image.Pt(shift, shift*s.slope.Y/s.slope.X))}
		if inner := trial.window.Inset(window.Dx() / font.Width); !s.contains(inner.Min) || !s.contains(inner.Max) {
			continue
		}
		// The rows above and below tell a frame from a stroke.
		cells := s.listCells(&trial, image.Rect(0, -2, font.Width, font.Height+2))
		intensities := make([]int64, len(cells))
		for index, cell := range cells {
			intensities[index] = int64(s.measureCell(&trial, cell.X, cell.Y, 0))
		}
		for trial.index = range len(font.Alphabet) {
			if trial.computeExplainedPercent(cells, intensities) >= minExplainedPercent {
				return true
			}
		}
	}
	return false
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

// measureColumn returns the column around center, with background for the cells outside the plane.
func (s spaceScanner) measureColumn(center image.Point, cellSize, background int) (column spaceColumn) {
	for index, quarterCells := range [...]int{-20, -13, -8, -4, 0, 4, 8, 13, 20} {
		column[index] = background
		if point := center.Add(image.Pt(0, quarterCells*cellSize/4)); s.contains(point) {
			column[index] = s.measureIntensity(image.Rectangle{Min: point, Max: point}.Inset(-cellSize / 2))
		}
	}
	return column
}

func (c *spaceColumn) hasMark(background, tolerance int) bool {
	const hyphenRow = font.Height / 2
	rows := c[1 : 1+font.Height]
	for row, intensity := range rows {
		allowed := tolerance
		if abs(row-hyphenRow) <= 1 { // A hyphen spreads into the adjacent rows.
			allowed += abs(rows[hyphenRow]-background) / (1 + abs(row-hyphenRow))
		}
		if abs(intensity-background) > allowed {
			return true
		}
	}
	return false
}

// isEdge reports whether the column's mark continues above or below the line, where start had none.
func (c *spaceColumn) isEdge(start *spaceColumn, background int) bool {
	strength := 0
	for _, intensity := range c[1 : 1+font.Height] {
		strength = max(strength, abs(intensity-background))
	}
	continues := func(inner, outer int) bool {
		return 2*min(abs(c[inner]-background), abs(c[outer]-start[outer])) >= strength
	}
	return continues(1, 0) || continues(font.Height, font.Height+1)
}
