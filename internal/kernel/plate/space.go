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
	scanner.isTextured = computeMedian(glyphs, func(g glyph) int { return g.backgroundError }) >= minTextureError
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
	// isTextured is set if the background varies behind most glyphs, and so not only at a frame, a bolt or a hyphen.
	isTextured bool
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
		isNextPosition := distance <= width && (next != nil || distance == origin.getAdvance())
		if s.showsFaintGlyph(origin.window, direction*distance) || (isNextPosition && s.mayHideGlyph(&origin, direction*distance)) {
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
	var hasLeftPlate [len(spaceColumn{})]bool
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
		if distance <= maxSeparatorHeights*origin.window.Dy() && s.showsInvertedStroke(origin, offset, hasLeftPlate[:]) {
			return true
		}
		for row, intensity := range column {
			hasLeftPlate[row] = hasLeftPlate[row] || 4*(intensity-background) >= origin.contrast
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

// showsInvertedStroke reports whether the column at offset crosses a stroke of the other polarity, as that of a damaged character on a panel.
// hasLeftPlate marks the rows that showed the panel in an earlier column. In any other row, such a ridge is the plate's own rounded or slanted end.
func (s *spaceScanner) showsInvertedStroke(origin *glyph, offset int, hasLeftPlate []bool) bool {
	inverted := spaceScanner{lineView: lineView{s.plane, s.class ^ (classDark | classLight), s.slope}, errorLimit: s.errorLimit}
	column := inverted.measureColumn(origin, offset, 0)
	row, height := column.findRidge(s.contains(s.locateCell(origin, offset, 0)), s.contains(s.locateCell(origin, offset, font.Height+1)))
	return 2*height >= origin.contrast && hasLeftPlate[row] &&
		!inverted.touchesSolidArea(origin, s.locateCell(origin, offset, row), column[row]-height/2) && !inverted.areSpots(origin, offset, []int{row}, column[row]-height)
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
