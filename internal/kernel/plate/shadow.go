package plate

import (
	"slices"

	"github.com/kaldmark-port/tallyport/internal/kernel/font"
)

type intensityRange struct{ low, high int }

func newIntensityRange(values []int) intensityRange {
	return intensityRange{slices.Min(values), slices.Max(values)}
}

// measureExcess returns how far other reaches beyond r.
func (r intensityRange) measureExcess(other intensityRange) int {
	return max(0, r.low-other.low, other.high-r.high)
}

// measureErrorInShadow returns the cellError of glyphs[index] if the edge of a shadow may cross it. Unlike a cover,
// a shadow leaves whole glyphs legible or reaches past the line, so the lighting of the neighbors bounds that of the glyph.
func (v lineView) measureErrorInShadow(glyphs []glyph, index int) int {
	const neighborCount = 2
	current := &glyphs[index]
	var strokes, backgrounds []int
	for _, neighbor := range glyphs[max(0, index-neighborCount):min(len(glyphs), index+neighborCount+1)] {
		strokes, backgrounds = append(strokes, neighbor.background+neighbor.contrast), append(backgrounds, neighbor.background)
	}
	addEnd := func(end *glyph, column int) {
		for _, row := range [...]int{-2, font.Height + 1} {
			if intensity := v.measureCell(end, column, row, 0); 100*abs(intensity-current.background) <= maxShadowPercent*current.contrast {
				backgrounds = append(backgrounds, intensity)
			}
		}
	}
	if index < neighborCount {
		addEnd(&glyphs[0], -2)
	}
	if index+neighborCount >= len(glyphs) {
		addEnd(&glyphs[len(glyphs)-1], font.Width+1)
	}
	stroke, background := newIntensityRange(strokes), newIntensityRange(backgrounds)
	if 100*max(stroke.high-stroke.low, background.high-background.low) > maxShadowPercent*current.contrast {
		return current.cellError
	}
	return errorScale * max(stroke.measureExcess(current.strokeRange), background.measureExcess(current.backgroundRange)) / current.contrast
}
