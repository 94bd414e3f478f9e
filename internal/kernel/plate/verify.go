package plate

import (
	"image"
	"slices"
	"strings"

	"github.com/kaldmark-port/tallyport/internal/kernel/font"
	"github.com/kaldmark-port/tallyport/internal/kernel/raster"
	"github.com/kaldmark-port/tallyport/internal/kernel/work"
)

// Errors are in thousandths of the contrast. Noise and blur affect every glyph of a line, and a defect
// only some, so a limit follows from the line's median. journal/bugs/w8-plate-misread.md has the measurements.
const (
	errorScale = 1000
	// A cell may be off by baseCellError plus 1.5 times the median of the glyphs' worst cells, and by maxCellError at most.
	// A cell of one pixel gets baseCellError twice.
	baseCellError = 90
	maxCellError  = 600
	// A space may be off by baseSpaceError plus twice the median of the glyphs' worst background cells.
	baseSpaceError = 25

	// maxShadowPercent bounds the difference of lighting within a glyph, as a share of its contrast.
	maxShadowPercent = 45

	// blurMarginParts is how many sixteenths of a cell its neighbor may blur into.
	blurMarginParts = 5

	unitsPerVerifiedGlyph = 220_000
)

// glyph is a recognized character, measured at the finest level.
type glyph struct {
	index  int
	window image.Rectangle
	// background and contrast are in the intensities of lineView.
	background, contrast int
	// cellError is the largest error of a cell, and backgroundError that of a cell outside the strokes.
	cellError, backgroundError int
	// strokeRange and backgroundRange hold the intensities of its cells.
	strokeRange, backgroundRange intensityRange
}

func (g *glyph) getCellSize() int { return g.window.Dy() / font.Height }

func (g *glyph) getAdvance() int { return max(1, g.window.Dx()*(font.Width+1)/font.Width) }

// lineView samples a plane so that the strokes of class have the higher intensity.
type lineView struct {
	plane raster.Plane
	class uint8
	// slope is a vector along the line, with a positive X.
	slope image.Point
}

// measureIntensity returns the mean of a fixed-point area, in sixteenths of a luminance step.
func (v lineView) measureIntensity(area image.Rectangle) (sum int) {
	const side = 4
	for index := range side * side {
		sum += v.plane.Interpolate(area.Min.X+(2*(index%side)+1)*area.Dx()/(2*side), area.Min.Y+(2*(index/side)+1)*area.Dy()/(2*side))
	}
	if v.class == classDark {
		return side*side*foreground - sum
	}
	return sum
}

// verifyLine returns why the text of line does not explain all of the image along it, or "". Matching
// finds only the nearest glyph, which for a damaged character can be another one.
func verifyLine(meter *work.Meter, finest raster.Plane, line candidate) (reason string) {
	meter.Charge(int64(len(line.text)) * unitsPerVerifiedGlyph)
	view, glyphs := lineView{finest, line.class, line.computeSlope()}, make([]glyph, len(line.text))
	for index, window := range line.windows {
		glyphs[index] = glyph{index: strings.IndexByte(font.Alphabet, line.text[index]), window: scaleRectangle(window, line.level)}
		view.refineWindow(&glyphs[index])
		view.measureCells(&glyphs[index])
	}
	samplingError := baseCellError * font.Height / line.glyphHeight
	cellLimit := min(maxCellError, baseCellError+samplingError+3*computeMedian(glyphs, func(g glyph) int { return g.cellError })/2)
	spaceLimit := baseSpaceError + 2*computeMedian(glyphs, func(g glyph) int { return g.backgroundError })
	for index, current := range glyphs {
		neighbors := glyphs[max(0, index-3):min(len(glyphs), index+4)]
		if (current.cellError > cellLimit && view.measureErrorInShadow(glyphs, index) > cellLimit) || !hasUsualSize(current, neighbors) {
			return "a character is broken or partly covered"
		}
	}
	if !view.hasBlankSpaces(glyphs, spaceLimit) {
		return "a faded or partly covered character may be missing from the line"
	}
	if view.hasUnreadGlyph(meter, glyphs) {
		return "only part of the line is recognizable"
	}
	return ""
}

func computeMedian(glyphs []glyph, getValue func(glyph) int) int {
	values := make([]int, len(glyphs))
	for index, current := range glyphs {
		values[index] = getValue(current)
	}
	slices.Sort(values)
	return values[(len(values)-1)/2]
}

// hasUsualSize compares a glyph with its neighbors, because matching stretches a remnant to the size of a whole glyph.
func hasUsualSize(current glyph, neighbors []glyph) bool {
	width := computeMedian(neighbors, func(g glyph) int { return g.window.Dx() })
	height := computeMedian(neighbors, func(g glyph) int { return g.window.Dy() })
	return 8*font.Width*abs(current.window.Dx()-width) <= 5*width && 8*font.Height*abs(current.window.Dy()-height) <= 5*height
}

func getCenter(box image.Rectangle) image.Point { return box.Min.Add(box.Max).Div(2) }

// measureCell returns the intensity of a cell, which may lie outside the glyph, turned with the line.
func (v lineView) measureCell(current *glyph, column, row, marginParts int) int {
	area := current.getCellArea(column, row, marginParts)
	offset := getCenter(area).Sub(getCenter(current.window))
	return v.measureIntensity(area.Add(image.Pt(-offset.Y, offset.X).Mul(v.slope.Y).Div(v.slope.X)))
}

func (v lineView) contains(point image.Point) bool {
	return point.In(scaleRectangle(image.Rect(0, 0, v.plane.Width, v.plane.Height), raster.FractionBits))
}

// listCells returns the cells of grid that lie within the glyph or the plane.
func (v lineView) listCells(current *glyph, grid image.Rectangle) (cells []image.Point) {
	for index := range grid.Dx() * grid.Dy() {
		if cell := grid.Min.Add(image.Pt(index%grid.Dx(), index/grid.Dx())); cell.In(image.Rect(0, 0, font.Width, font.Height)) ||
			v.contains(getCenter(current.getCellArea(cell.X, cell.Y, 0))) {
			cells = append(cells, cell)
		}
	}
	return cells
}

// refineWindow moves the sides of the glyph's window, in decreasing steps, to cover its strokes best.
func (v lineView) refineWindow(current *glyph) {
	cells := v.listCells(current, image.Rect(-1, -1, font.Width+1, font.Height+1))
	measureFit := func(moved glyph) int {
		sum, strokeSum := 0, 0
		for _, cell := range cells {
			intensity := v.measureCell(&moved, cell.X, cell.Y, 0)
			if moved.isSet(cell.X, cell.Y) {
				strokeSum += intensity
			}
			sum += intensity
		}
		return 2*strokeSum - sum
	}
	bestFit, cellSize := measureFit(*current), current.window.Dy()/font.Height
	for move := range 3 * sideMoveCount {
		moved := glyph{index: current.index, window: moveSide(current.window, move, cellSize/3>>(move/sideMoveCount))}
		if fit := measureFit(moved); fit > bestFit {
			*current, bestFit = moved, fit
		}
	}
}

func (g *glyph) isSet(column, row int) bool {
	return column >= 0 && column < font.Width && row >= 0 && row < font.Height && font.IsSet(g.index, column, row)
}

// getCellArea returns a cell without a margin of marginParts sixteenths toward each unlike neighbor.
func (g *glyph) getCellArea(column, row, marginParts int) image.Rectangle {
	const parts = 16
	getMargin := func(columnStep, rowStep int) int {
		if g.isSet(column+columnStep, row+rowStep) == g.isSet(column, row) {
			return 0
		}
		return marginParts
	}
	getX := func(part int) int { return g.window.Min.X + (column*parts+part)*g.window.Dx()/(font.Width*parts) }
	getY := func(part int) int { return g.window.Min.Y + (row*parts+part)*g.window.Dy()/(font.Height*parts) }
	return image.Rect(getX(getMargin(-1, 0)), getY(getMargin(0, -1)), getX(parts-getMargin(1, 0)), getY(parts-getMargin(0, 1)))
}

func (v lineView) measureCells(current *glyph) {
	var strokes, background []int
	for _, cell := range v.listCells(current, image.Rect(0, -1, font.Width, font.Height+1)) {
		column, row := cell.X, cell.Y
		if intensity := v.measureCell(current, column, row, blurMarginParts); current.isSet(column, row) {
			strokes = append(strokes, intensity)
		} else {
			background = append(background, intensity)
		}
	}
	strokeMedian, strokeSpread := measureSpread(strokes)
	backgroundMedian, backgroundSpread := measureSpread(background)
	current.background, current.contrast = backgroundMedian, max(1, strokeMedian-backgroundMedian)
	current.cellError = errorScale * max(strokeSpread, backgroundSpread) / current.contrast
	// Glyphs differ in at least two cells, so a faint spot on one cannot have changed the character.
	if last := len(background) - 1; 3*(background[last]-backgroundMedian) <= current.contrast {
		background = background[:last]
	}
	current.strokeRange, current.backgroundRange = newIntensityRange(strokes), newIntensityRange(background)
	var margins []int
	for column := range font.Width + 1 {
		margins = append(margins, v.measureCell(current, column, -2, 0), v.measureCell(current, column, font.Height+1, 0))
	}
	// Blur inflates the spread within the glyph, and a frame that of the margins.
	_, marginSpread := measureSpread(margins)
	current.backgroundError = errorScale * min(backgroundSpread, 2*marginSpread+backgroundSpread/8) / current.contrast
}

// measureSpread sorts values, and returns their median and the largest distance from it.
func measureSpread(values []int) (median, spread int) {
	slices.Sort(values)
	median = values[len(values)/2]
	return median, max(median-values[0], values[len(values)-1]-median)
}
