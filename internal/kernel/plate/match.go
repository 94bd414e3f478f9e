package plate

import (
	"image"

	"github.com/kaldmark-port/tallyport/internal/kernel/font"
	"github.com/kaldmark-port/tallyport/internal/kernel/raster"
	"github.com/kaldmark-port/tallyport/internal/kernel/work"
)

const (
	samplesPerCell = 2
	patchWidth     = font.Width * samplesPerCell
	patchHeight    = font.Height * samplesPerCell
	patchSize      = patchWidth * patchHeight
	foreground     = 255

	// cellDistance is the distance that one inverted font cell adds.
	cellDistance = samplesPerCell * samplesPerCell * foreground * foreground
	// A glyph is recognized if its nearest template is within maxDistance, and the next one is
	// at least minMargin farther.
	maxDistance = 5 * cellDistance / 2
	minMargin   = 5 * cellDistance / 4

	unitsPerMatch = 16_100
)

type patch [patchSize]int16

var templates = buildTemplates()

func buildTemplates() (patches [len(font.Alphabet)]patch) {
	for glyphIndex := range patches {
		for offset := range patchSize {
			if font.IsSet(glyphIndex, offset%patchWidth/samplesPerCell, offset/patchWidth/samplesPerCell) {
				patches[glyphIndex][offset] = foreground
			}
		}
	}
	return patches
}

// match is the nearest template to a patch.
type match struct {
	character        byte
	distance, margin int64
}

func (m match) isRecognized() bool { return m.distance <= maxDistance && m.margin >= minMargin }

// matchWindow compares a window of plane, in fixed-point coordinates, with every template.
func matchWindow(meter *work.Meter, plane raster.Plane, window image.Rectangle, class uint8) match {
	sampled := samplePatch(plane, window, class)
	best := match{distance: 1 << 40}
	for glyphIndex := range templates {
		distance := meter.MeasureDistance(sampled[:], templates[glyphIndex][:])
		if distance < best.distance {
			best = match{character: font.Alphabet[glyphIndex], distance: distance, margin: best.distance - distance}
		} else {
			best.margin = min(best.margin, distance-best.distance)
		}
	}
	return best
}

// samplePatch resamples window and stretches its contrast, so that the mean of the pixels of
// class maps to foreground and the mean of the others to 0.
func samplePatch(plane raster.Plane, window image.Rectangle, class uint8) (sampled patch) {
	low, high := foreground, 0
	for row := range patchHeight {
		y := window.Min.Y + (2*row+1)*window.Dy()/(2*patchHeight)
		for column := range patchWidth {
			value := plane.Interpolate(window.Min.X+(2*column+1)*window.Dx()/(2*patchWidth), y)
			if class == classDark {
				value = foreground - value
			}
			sampled[row*patchWidth+column] = int16(value)
			low, high = min(low, value), max(high, value)
		}
	}
	var sums, counts [2]int
	for _, value := range sampled {
		side := uint32(low+high-2*int(value)) >> 31
		sums[side] += int(value)
		counts[side]++
	}
	low, high = sums[0]/max(1, counts[0]), sums[1]/max(1, counts[1])
	gain := foreground << 8 / max(minContrast/2, high-low)
	for offset, value := range sampled {
		sampled[offset] = int16(min(max((int(value)-low)*gain>>8, 0), foreground))
	}
	return sampled
}

// alignGlyph moves the sides of box by fractions of a font cell to minimize the distance to the
// nearest template. Thresholding locates a side only to the nearest pixel, and noise displaces it.
func alignGlyph(meter *work.Meter, plane raster.Plane, box image.Rectangle, class uint8) (image.Rectangle, match) {
	window := scaleRectangle(box, raster.FractionBits)
	best := matchWindow(meter, plane, window, class)
	meter.Charge(unitsPerMatch)
	if best.distance > 3*maxDistance || best.distance < maxDistance/8 {
		return window, best
	}
	step := window.Dy() / font.Height / 4
	for move := range 2 * sideMoveCount {
		moved := moveSide(window, move, step)
		if candidate := matchWindow(meter, plane, moved, class); candidate.distance < best.distance {
			window, best = moved, candidate
		}
		meter.Charge(unitsPerMatch)
	}
	return window, best
}

// sideMoveCount is the number of distinct moves of moveSide.
const sideMoveCount = 8

func moveSide(window image.Rectangle, move, step int) image.Rectangle {
	sides := [...]*int{&window.Min.X, &window.Max.X, &window.Min.Y, &window.Max.Y}
	*sides[move/2%4] += step * (1 - 2*(move%2))
	return window
}

func scaleRectangle(box image.Rectangle, shift int) image.Rectangle {
	return image.Rectangle{Min: box.Min.Mul(1 << shift), Max: box.Max.Mul(1 << shift)}
}
