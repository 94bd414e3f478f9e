package plate

import (
	"image"
	"slices"

	"github.com/kaldmark-port/tallyport/internal/kernel/font"
)

// hasBlankSpaces reports whether the gaps between glyphs, and the line's continuation at both ends, show
// nothing but hyphens and spots. Thresholding loses a faded character, and a small remnant of a covered one.
func (v lineView) hasBlankSpaces(glyphs []glyph, errorLimit int) bool {
	first, last := glyphs[0], glyphs[len(glyphs)-1]
	scanner := spaceScanner{lineView: v, errorLimit: errorLimit, minBackground: first.background, maxBackground: first.background}
	for _, current := range glyphs {
		scanner.minBackground, scanner.maxBackground = min(scanner.minBackground, current.background), max(scanner.maxBackground, current.background)
	}
	for index, next := range glyphs[1:] {
		if !scanner.isBlank(glyphs[index], 1, next.window.Min.X-glyphs[index].window.Max.X, &next) {
			return false
		}
	}
	return scanner.isBlank(first, -1, maxGapHeights*first.window.Dy(), nil) && scanner.isBlank(last, 1, maxGapHeights*last.window.Dy(), nil)
}

type spaceScanner struct {
	lineView
	errorLimit int
	// minBackground and maxBackground bound the backgrounds of the line's glyphs.
	minBackground, maxBackground int
	// spots are the areas of the marks so far that are no part of a character.
	spots []image.Rectangle
	// remnantMass sums the intensity of the spots in the current space that may be pieces of one remnant.
	remnantMass int
}

// spaceColumn holds the intensities of a column of cells of the line, between one cell above the line and one below.
type spaceColumn [1 + font.Height + 1]int

// spaceRowOffsets are the distances of those cells from the middle of the line, in quarters of a cell.
var spaceRowOffsets = spaceColumn{-20, -13, -8, -4, 0, 4, 8, 13, 20}

// isBlank scans the space of the given width to the left (direction -1) or right (1) of origin. Without a
// next glyph, the space may end at the plate's edge, which unlike a character reaches past the line.
func (s *spaceScanner) isBlank(origin glyph, direction, width int, next *glyph) bool {
	cellSize := origin.getCellSize()
	s.remnantMass = 0
	noiseTolerance := s.errorLimit * origin.contrast / errorScale
	tolerance, background := noiseTolerance, origin.background
	if next != nil { // The edge of a shadow may lie between the glyphs.
		tolerance += min(abs(next.background-background), maxShadowPercent*origin.contrast/100)
	}
	searchWidth := width
	if next == nil {
		searchWidth = maxSeparatorHeights*origin.window.Dy() + origin.getAdvance()
	}
	for distance := origin.getAdvance(); distance <= searchWidth; distance += origin.getAdvance() {
		if s.showsFaintGlyph(origin.window, direction*distance) {
			return false
		}
	}
	start := s.measureColumn(&origin, 0, background)
	for distance := 5 * cellSize / 4; distance <= width-5*cellSize/4; distance += max(1, cellSize/2) {
		offset := direction * (origin.window.Dx()/2 + distance)
		column := s.measureColumn(&origin, offset, background)
		markedRows := column.listMarkedRows(background, tolerance)
		if len(markedRows) > 0 && s.isBackground(&column, noiseTolerance) {
			background, _ = measureSpread(column[:])
			continue
		}
		if _, height := column.findRidge(true, true); len(markedRows) == 0 && 2*height > origin.contrast {
			width = searchWidth // A hyphen announces another character.
		}
		if !s.areSpots(&origin, offset, markedRows, background) {
			// The next column is farther into the mark, and so clearer.
			column = s.measureColumn(&origin, offset+direction*cellSize/2, background)
			return next == nil && column.isEdge(&start, background, origin.contrast) && !s.continuesPastEdge(&origin, direction, distance, background)
		}
		median, _ := measureSpread(column[:]) // Lighting changes along the line.
		background += (median - background) / 2
	}
	return true
}

// isBackground reports whether column shows no stroke, and only shades that also lie behind recognized glyphs,
// as the stripes of a corrugated wall do.
func (s *spaceScanner) isBackground(column *spaceColumn, tolerance int) bool {
	low, high := slices.Min(column[:]), slices.Max(column[:])
	top, bottom := column[0], column[len(column)-1]
	return s.maxBackground-s.minBackground > tolerance/2 && low >= max(s.minBackground, min(top, bottom))-tolerance &&
		high <= min(s.maxBackground, max(top, bottom))+tolerance
}

// continuesPastEdge reports whether what looks like the plate's edge, at edgeDistance from origin, is an object or
// a shadow in front of the line: strokes show beyond it, or it could hide a character and the plate goes on.
func (s *spaceScanner) continuesPastEdge(origin *glyph, direction, edgeDistance, background int) bool {
	step, advance := max(1, origin.getCellSize()/2), origin.getAdvance()
	tolerance := max(2*s.errorLimit, errorScale/10) * origin.contrast / errorScale
	coveredWidth, blankWidth, checkedIndex := 0, 0, 0
	for distance := edgeDistance; distance < maxGlyphCount*advance && blankWidth < maxGapHeights*origin.window.Dy(); distance += step {
		offset := direction * (origin.window.Dx()/2 + distance)
		if !s.contains(s.locateCell(origin, offset, 1)) || !s.contains(s.locateCell(origin, offset, font.Height)) {
			break
		}
		column := s.measureColumn(origin, offset, background)
		row, height := column.findRidge(s.contains(s.locateCell(origin, offset, 0)), s.contains(s.locateCell(origin, offset, font.Height+1)))
		base := column[row] - height
		if height > tolerance && abs(base-background) <= tolerance && 3*height >= origin.contrast && !s.areSpots(origin, offset, []int{row}, base) {
			return true
		}
		if index := (abs(offset) + advance/2) / advance; 2*height > tolerance && index > checkedIndex {
			if checkedIndex = index; s.showsFaintGlyph(origin.window, direction*index*advance) {
				return true
			}
		}
		if rows := column.listMarkedRows(background, min(tolerance, origin.contrast/6)); len(rows) == 0 {
			blankWidth += step
		} else if blankWidth < 4*step && rows[0] == 1 && rows[len(rows)-1] == font.Height {
			coveredWidth += step
		}
	}
	return coveredWidth >= (font.Width-1)*origin.getCellSize() && blankWidth >= 4*step && !s.isEnclosed(origin, tolerance)
}

// isEnclosed reports whether a frame also lies above and below origin, and not only beside it.
func (s *spaceScanner) isEnclosed(origin *glyph, tolerance int) bool {
	hasBorder := func(firstRow, direction int) bool {
		hasLeftPlate := false
		for index := range maxGlyphCount * font.Height {
			row := firstRow + direction*index
			isPlate := abs(s.measureCell(origin, font.Width/2, row, 0)-origin.background) <= tolerance
			if hasLeftPlate && isPlate {
				return true
			}
			hasLeftPlate = hasLeftPlate || !isPlate
		}
		return false
	}
	return hasBorder(-2, -1) && hasBorder(font.Height+1, 1)
}

// faintGlyphMargin is the number of rows above and below a glyph that tell a frame from a stroke.
const faintGlyphMargin = 2

// showsFaintGlyph reports whether window, moved along the line by about offset, correlates with a glyph.
// Noise can hide each cell of a faded character, and still not its shape.
func (s *spaceScanner) showsFaintGlyph(window image.Rectangle, offset int) bool {
	const minExplainedPercent = 45
	for step := -2; step <= 2; step++ {
		shift := offset + step*window.Dx()/(4*font.Width)
		trial := glyph{window: window.Add(image.Pt(shift, shift*s.slope.Y/s.slope.X))}
		if inner := trial.window.Inset(window.Dx() / font.Width); !s.contains(inner.Min) || !s.contains(inner.Max) {
			continue
		}
		cells := s.listCells(&trial, image.Rect(0, -faintGlyphMargin, font.Width, font.Height+faintGlyphMargin))
		intensities := make([]int64, len(cells))
		for index, cell := range cells {
			intensities[index] = int64(s.measureCell(&trial, cell.X, cell.Y, 0))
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

// locateCell returns the center of a row of the spaceColumn at offset along the line from origin's center.
func (s *spaceScanner) locateCell(origin *glyph, offset, row int) image.Point {
	rise := spaceRowOffsets[row] * origin.getCellSize() / 4
	return getCenter(origin.window).Add(image.Pt(offset-rise*s.slope.Y/s.slope.X, rise+offset*s.slope.Y/s.slope.X))
}

// measureColumn returns the column at offset, with background for the cells outside the plane.
func (s *spaceScanner) measureColumn(origin *glyph, offset, background int) (column spaceColumn) {
	for row := range column {
		column[row] = background
		if point := s.locateCell(origin, offset, row); s.contains(point) {
			column[row] = s.measureSquare(point, origin.getCellSize())
		}
	}
	return column
}

func (v lineView) measureSquare(center image.Point, side int) int {
	return v.measureIntensity(image.Rectangle{Min: center, Max: center}.Inset(-side / 2))
}

// findRidge returns the row whose intensity most exceeds that of a row above it and of one below it, and by how
// much. hasTop and hasBottom tell whether the outer rows lie within the plane.
func (c *spaceColumn) findRidge(hasTop, hasBottom bool) (ridgeRow, height int) {
	first, end := 1, len(c)-1
	if hasTop {
		first--
	}
	if hasBottom {
		end++
	}
	for row := first + 1; row < end-1; row++ {
		if excess := c[row] - max(slices.Min(c[first:row]), slices.Min(c[row+1:end])); excess > height {
			ridgeRow, height = row, excess
		}
	}
	return ridgeRow, height
}

func (c *spaceColumn) listMarkedRows(background, tolerance int) (marked []int) {
	const hyphenRow = font.Height / 2
	rows := c[1 : 1+font.Height]
	for row, intensity := range rows {
		allowed := tolerance
		if abs(row-hyphenRow) <= 1 { // A hyphen spreads into the adjacent rows.
			allowed += abs(rows[hyphenRow]-background) / (1 + abs(row-hyphenRow))
		}
		if abs(intensity-background) > allowed {
			marked = append(marked, 1+row)
		}
	}
	return marked
}

// isEdge reports whether the column's mark continues above or below the line. Where start already has something
// there, such as an underline, the mark must be as faint as a shadow or fill the column.
func (c *spaceColumn) isEdge(start *spaceColumn, background, contrast int) bool {
	strength := 0
	for _, intensity := range c[1 : 1+font.Height] {
		strength = max(strength, abs(intensity-background))
	}
	continues := func(inner, outer int) bool {
		mayBeShadow := 100*strength <= maxShadowPercent*contrast && 2*abs(c[outer]-c[inner]) <= strength
		return 2*abs(c[inner]-background) >= strength && (mayBeShadow || 2*abs(c[outer]-start[outer]) >= strength)
	}
	isUniform := 2*(slices.Max(c[1:1+font.Height])-slices.Min(c[1:1+font.Height])) < strength
	joinsSurroundings := isUniform && 2*min(abs(c[0]-background), abs(c[font.Height+1]-background)) >= strength
	return joinsSurroundings || continues(1, 0) || continues(font.Height, font.Height+1)
}
