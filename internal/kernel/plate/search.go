package plate

import (
	"context"
	"image"
	"slices"

	"github.com/kaldmark-port/tallyport/internal/kernel/font"
	"github.com/kaldmark-port/tallyport/internal/kernel/raster"
	"github.com/kaldmark-port/tallyport/internal/kernel/work"
)

// maxAlignedGlyphs bounds the matching work of one search, whatever the image holds.
const maxAlignedGlyphs = 128

// candidate is a line of glyphs at one level of the resolution pyramid.
type candidate struct {
	plane raster.Plane
	level int
	class uint8
	// contrast is the range of luminance in bounds.
	contrast int
	// bounds and glyphHeight are in the pixels of the finest level.
	bounds      image.Rectangle
	glyphHeight int
	glyphCount  int
	// text is empty unless every glyph was recognized. windows has one entry per character.
	text    string
	windows []image.Rectangle
}

// computeSlope returns a vector along a recognized line, with a positive X.
func (c *candidate) computeSlope() image.Point {
	slope := getCenter(c.windows[len(c.windows)-1]).Sub(getCenter(c.windows[0]))
	return image.Pt(max(1, slope.X), slope.Y)
}

// findCandidates searches every resolution for dark and for light lines. Coarse levels average
// out noise and bring large glyphs within the reach of the local threshold. They come first, so
// that fine texture cannot exhaust maxAlignedGlyphs before them.
func findCandidates(ctx context.Context, meter *work.Meter, finest raster.Plane) (candidates []candidate, layers []layer, err error) {
	pyramid := []raster.Plane{finest}
	for plane := finest; plane.Height >= 2*font.Height && plane.Width >= 2*minGlyphCount*font.Width; {
		plane = plane.Halve()
		pyramid = append(pyramid, plane)
	}
	alignedCount := 0
	for level := len(pyramid) - 1; level >= 0; level-- {
		componentsByClass := findComponents(meter, classifyPixels(meter, pyramid[level]))
		for class, components := range componentsByClass {
			if err := work.Yield(ctx); err != nil {
				return nil, nil, err
			}
			layers = append(layers, layer{pyramid[level], level, components})
			for _, line := range groupLines(components) {
				line = trimStripeFragments(pyramid[level], line)
				bounds := computeBounds(line)
				found := candidate{
					plane: pyramid[level], class: uint8(class), glyphCount: len(line), glyphHeight: line[0].Dy() << level,
					level: level, bounds: scaleRectangle(bounds, level), contrast: measureContrast(pyramid[level], bounds),
				}
				if len(line) <= maxGlyphCount && alignedCount+len(line) <= maxAlignedGlyphs && found.isComplete(line, components) {
					alignedCount += found.recognizeGlyphs(meter, line)
				}
				for _, otherClass := range [...]uint8{classDark, classLight} {
					if found.text != "" {
						alignedCount += found.checkContinuation(meter, listDistantComponents(line, componentsByClass[otherClass]), otherClass)
					}
				}
				candidates = append(candidates, found)
			}
		}
	}
	return candidates, layers, nil
}

// recognizeGlyphs sets c.text if it recognizes all of line. It returns the number of glyphs tried.
func (c *candidate) recognizeGlyphs(meter *work.Meter, line []image.Rectangle) int {
	text := make([]byte, len(line))
	for index, box := range line {
		window, best := alignGlyph(meter, c.plane, box, c.class)
		if !best.isRecognized() {
			return index + 1
		}
		text[index] = best.character
		c.windows = append(c.windows, window)
	}
	c.text = string(text)
	return len(line)
}

// checkContinuation clears c.text if one of the distant components of class is a glyph, which may belong to the line or
// to another, or has strokes and is within a separator's width. It returns the number of glyphs tried.
func (c *candidate) checkContinuation(meter *work.Meter, distant []component, class uint8) (triedCount int) {
	reach, current := c.bounds.Inset(-maxSeparatorHeights*c.glyphHeight), layer{plane: c.plane, level: c.level}
	for _, other := range distant {
		isCharacter := scaleRectangle(other.box, c.level).Overlaps(reach) && current.mayBeStrokes(other, *c)
		if height := other.box.Dy(); !isCharacter && triedCount < maxGlyphCount && height >= font.Height && hasGlyphSize(other.box, height) {
			_, best := alignGlyph(meter, c.plane, other.box, class)
			isCharacter, triedCount = best.isRecognized(), triedCount+1
		}
		if isCharacter {
			c.text, c.glyphCount = "", c.glyphCount+1
			break
		}
	}
	return triedCount
}

// selectCandidate returns the longest recognized line, or the reason why there is no reliable one.
func selectCandidate(candidates []candidate, layers []layer) (best candidate, reason string) {
	for _, found := range candidates {
		if found.text != "" && len(found.text) >= len(best.text) {
			best = found
		}
	}
	if best.text == "" {
		return best, "no line of 4 to 20 recognizable characters"
	}
	for _, other := range candidates {
		isSameLine := other.class == best.class && other.bounds.Overlaps(best.bounds) &&
			3*abs(other.glyphHeight-best.glyphHeight) <= best.glyphHeight
		if isSameLine && other.glyphCount > best.glyphCount {
			return candidate{}, "only part of the line is recognizable"
		}
		if len(other.text) == len(best.text) && other.text != best.text {
			return candidate{}, "the image has more than one reading"
		}
	}
	recognized := slices.DeleteFunc(slices.Clone(candidates), func(found candidate) bool { return found.text == "" })
	barcodes, hasLine := findStrokeBands(best, recognized)
	if hasLine || slices.ContainsFunc(layers, func(other layer) bool { return other.hasUnreadRival(best, recognized, barcodes) }) {
		return candidate{}, "another line, which may be the longest, is not recognizable"
	}
	return best, ""
}
