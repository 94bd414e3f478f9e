package plate

import (
	"image"

	"github.com/kaldmark-port/tallyport/internal/kernel/font"
	"github.com/kaldmark-port/tallyport/internal/kernel/raster"
	"github.com/kaldmark-port/tallyport/internal/kernel/work"
)

const (
	cellCount = font.Width * font.Height
	// The strip along a line has two samples for each cell, and stripMargin further ones above and below, for the error of the slope.
	stripMargin = 2
	stripHeight = 2*font.Height - 1 + 2*stripMargin

	// A window shows a character if a glyph explains these shares of its variance: as it is, and without its row and column means.
	minGlyphPercent, minInteriorPercent = 65, 55

	unitsPerStripColumn = 5000
)

// cellGrid has a value for each cell of a glyph, row by row.
type cellGrid [cellCount]int64

// centeredGrid is a cellGrid without its mean, and without the means of its rows and columns. The second is free of stripes.
type centeredGrid struct {
	whole, interior         cellGrid
	wholeNorm, interiorNorm int64
}

var centeredGlyphs = buildCenteredGlyphs()

func buildCenteredGlyphs() (grids [len(font.Alphabet)]centeredGrid) {
	for index := range grids {
		var cells cellGrid
		for cell := range cells {
			if font.IsSet(index, cell%font.Width, cell/font.Width) {
				cells[cell] = 1
			}
		}
		grids[index] = cells.center()
	}
	return grids
}

// center scales the values by cellCount.
func (g *cellGrid) center() (centered centeredGrid) {
	var rowSums [font.Height]int64
	var columnSums [font.Width]int64
	var sum int64
	for cell, value := range g {
		rowSums[cell/font.Width] += value
		columnSums[cell%font.Width] += value
		sum += value
	}
	for cell, value := range g {
		centered.whole[cell] = cellCount*value - sum
		centered.interior[cell] = cellCount*value + sum - font.Height*rowSums[cell/font.Width] - font.Width*columnSums[cell%font.Width]
	}
	centered.wholeNorm, centered.interiorNorm = centered.whole.multiply(&centered.whole), centered.interior.multiply(&centered.interior)
	return centered
}

func (g *cellGrid) multiply(other *cellGrid) (sum int64) {
	for cell := range g {
		sum += g[cell] * other[cell]
	}
	return sum
}

// showsGlyph reports whether the cells correlate with a glyph of either polarity, whose strokes have at least minContrast.
func (g *cellGrid) showsGlyph(minContrast int64) bool {
	centered := g.center()
	// The strokes of every glyph cover more than a seventh of its cells.
	if centered.wholeNorm < 4*cellCount*cellCount*minContrast*minContrast {
		return false
	}
	for index := range centeredGlyphs {
		template := &centeredGlyphs[index]
		if whole := centered.whole.multiply(&template.whole); 100*whole*whole >= minGlyphPercent*centered.wholeNorm*template.wholeNorm {
			interior := centered.interior.multiply(&template.interior)
			if whole*interior > 0 && 100*interior*interior >= minInteriorPercent*centered.interiorNorm*template.interiorNorm {
				return true
			}
		}
	}
	return false
}

// hasUnreadGlyph reports whether a character lies between the glyphs of a line or beyond its ends. It assumes neither the
// polarity nor the background of the line, and does not stop at an edge, which may be that of a panel in another color.
func (v lineView) hasUnreadGlyph(meter *work.Meter, glyphs []glyph) bool {
	first, last := &glyphs[0], &glyphs[len(glyphs)-1]
	for index, next := range glyphs[1:] {
		if v.scanStrip(meter, &glyphs[index], 1, next.window.Min.X-glyphs[index].window.Max.X) {
			return true
		}
	}
	return v.scanStrip(meter, first, -1, maxGlyphCount*first.getAdvance()) || v.scanStrip(meter, last, 1, maxGlyphCount*last.getAdvance())
}

// scanStrip moves a window through the space of the given width to the left (direction -1) or right (1) of origin, in steps of half a cell.
func (v lineView) scanStrip(meter *work.Meter, origin *glyph, direction, width int) bool {
	const windowColumnCount, intensitiesPerLuminance = 2*font.Width - 1, 16
	size, center := origin.window.Size(), getCenter(origin.window)
	spaceToBorder := center.X - size.X/2
	if direction > 0 {
		spaceToBorder = v.plane.Width<<raster.FractionBits - origin.window.Max.X
	}
	if width = min(width, spaceToBorder); width < size.X {
		return false
	}
	var strip [][stripHeight]int64
	for step := 1; step*size.X/(2*font.Width) < width; step++ {
		meter.Charge(unitsPerStripColumn)
		var column [stripHeight]int64
		for row := range column {
			run, rise := direction*(font.Width+step)*size.X/(2*font.Width), (row-stripHeight/2)*size.Y/(2*font.Height)
			point := center.Add(image.Pt(run-rise*v.slope.Y/v.slope.X, rise+run*v.slope.Y/v.slope.X))
			column[row] = int64(v.measureSquare(point, origin.getCellSize()/2) / intensitiesPerLuminance)
		}
		strip = append(strip, column)
		for top := 0; top <= 2*stripMargin && len(strip) >= windowColumnCount; top++ {
			var cells cellGrid
			for cell := range cells {
				offset := direction * (2*(cell%font.Width) - (font.Width - 1))
				cells[cell] = strip[len(strip)-font.Width+offset][top+2*(cell/font.Width)]
			}
			if cells.showsGlyph(int64(max(origin.contrast/intensitiesPerLuminance/10, 4))) {
				return true
			}
		}
	}
	return false
}
