package kernel_test

import (
	"fmt"
	"image"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/kernel/sample"
	"github.com/kaldmark-port/tallyport/internal/knownbug"
)

// repaint gives the characters before or from the selected one, and marginCells around them, other luminances.
func (p *generatedPlate) repaint(marginCells, background, stroke int) {
	panel := image.Rect(0, p.box.Min.Y-marginCells*p.cellSize, p.picture.Stride, p.box.Max.Y+marginCells*p.cellSize).Intersect(p.picture.Rect)
	if borderX := p.box.Min.X - p.IntN(7*p.cellSize); p.IntN(2) == 0 {
		panel.Min.X = borderX
	} else {
		panel.Max.X = borderX
	}
	for offset, luminance := range p.picture.Pix {
		if image.Pt(offset%p.picture.Stride, offset/p.picture.Stride).In(panel) {
			p.picture.Pix[offset] = uint8(stroke + (background-stroke)*(int(luminance)-30)/(225-30))
		}
	}
}

func TestPlatesOfTwoTonesAreNeverMisread(t *testing.T) {
	t.Parallel()
	for name, drawLuminances := range map[string]func(*rand.Rand) (background, stroke int){
		"inverted": func(*rand.Rand) (int, int) { return 30, 225 },
		"lighter text": func(random *rand.Rand) (int, int) {
			low := random.IntN(200)
			return low, low + 40 + random.IntN(216-low)
		},
		"darker text": func(random *rand.Rand) (int, int) {
			low := random.IntN(200)
			return low + 40 + random.IntN(216-low), low
		},
		"without panel": func(*rand.Rand) (int, int) { return 225, 255 },
	} {
		checkGeneratedImages(t, name, 0, func(t *testing.T, random *rand.Rand) (expected, actual string) {
			generated := generatePlate(random)
			generated.index = max(generated.index, 1)
			generated.box = generated.box.Add(image.Pt((3+6*generated.index)*generated.cellSize-generated.box.Min.X, 0))
			generated.insertSeparator([]int{0, 1, 1, 2, 4, 8}[random.IntN(6)], false)
			if random.IntN(2) == 0 {
				generated.addBorder(3, 225)
			}
			background, stroke := drawLuminances(random)
			if generated.repaint(1+random.IntN(6), background, stroke); random.IntN(4) == 0 {
				generated.rotate()
			}
			return generated.text, generated.read(t)
		})
	}
}

func TestLastCharacterOfAnotherToneIsNotDropped(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(*generatedPlate) (borderX int){
		"border within it": func(p *generatedPlate) int { return p.box.Min.X + p.IntN(p.box.Dx()) },
		"damaged": func(p *generatedPlate) int {
			corner := p.box.Min.Add(image.Pt(p.IntN(p.box.Dx()), p.IntN(p.box.Dy())))
			fillBox(p.picture, image.Rectangle{Min: corner, Max: corner.Add(image.Pt(3, 3).Mul(p.cellSize))}, p.IntN(256))
			return p.box.Min.X - p.cellSize
		},
		"other size and baseline": func(p *generatedPlate) int {
			character := scaleImage(sample.DrawPlate(p.text[p.index:], p.cellSize), 70+p.IntN(60))
			origin := image.Pt(p.box.Min.X-p.cellSize, (p.box.Min.Y+p.box.Max.Y-character.Rect.Dy())/2+p.IntN(2*p.cellSize)-p.cellSize)
			fillBox(p.picture, p.box, 225)
			copyImage(p.picture, character, origin)
			return origin.X
		},
	} {
		checkGeneratedImages(t, name, 0, func(t *testing.T, random *rand.Rand) (expected, actual string) {
			p := generatePlate(random)
			p.box, p.index = p.box.Add(image.Pt(6*p.cellSize*(len(p.text)-1-p.index), 0)), len(p.text)-1
			p.insertSeparator(p.IntN(3), false)
			p.addBorder(3, 225)
			borderX := change(p)
			for offset, luminance := range p.picture.Pix {
				if offset%p.picture.Stride >= borderX {
					p.picture.Pix[offset] = 255 - luminance
				}
			}
			return p.text, p.read(t)
		})
	}
}

// Neither remnant of the character is half as high as the line, or resembles a glyph.
func TestInvertedCharacterInTwoPiecesIsNotDropped(t *testing.T) {
	t.Parallel()
	const cellSize = 6
	picture := sample.DrawPlate("CSQU305438 7", cellSize)
	fillBox(picture, image.Rect(69*cellSize, 5*cellSize, 74*cellSize, 9*cellSize), 255)
	for offset, luminance := range picture.Pix {
		if offset%picture.Stride >= 68*cellSize {
			picture.Pix[offset] = 255 - luminance
		}
	}
	require.Empty(t, readPlate(t, sample.EncodePNG(picture)).Text)
}

// drawRoundedPlate returns a light plate on a dark background, and the plate's bounds. The other parameters are in cells.
func drawRoundedPlate(text string, cellSize, radius int, margin image.Point) (*image.Gray, image.Rectangle) {
	glyphs, shift := sample.DrawPlate(text, cellSize), image.Pt(20*cellSize, 10*cellSize)
	picture, textBox := image.NewGray(image.Rectangle{Max: glyphs.Rect.Max.Add(shift.Mul(2))}), glyphs.Rect.Inset(3*cellSize).Add(shift)
	fillBox(picture, picture.Rect, 225)
	copyImage(picture, glyphs, shift)
	bounds := image.Rectangle{Min: textBox.Min.Sub(margin.Mul(cellSize)), Max: textBox.Max.Add(margin.Mul(cellSize))}
	inner := bounds.Inset(radius * cellSize)
	for offset := range picture.Pix {
		x, y := offset%picture.Stride, offset/picture.Stride
		distanceX, distanceY := max(inner.Min.X-x, x+1-inner.Max.X, 0), max(inner.Min.Y-y, y+1-inner.Max.Y, 0)
		if distanceX*distanceX+distanceY*distanceY > radius*radius*cellSize*cellSize {
			picture.Pix[offset] = 55
		}
	}
	return picture, bounds
}

func TestPlateWithRoundedCornersIsRead(t *testing.T) {
	t.Parallel()
	const text = "CSQU3054383"
	for _, geometry := range [][3]int{{2, 3, 2}, {3, 4, 2}, {3, 3, 2}, {3, 5, 2}, {3, 3, 3}, {4, 4, 3}, {5, 5, 3}} {
		for _, cellSize := range []int{4, 6} {
			picture, _ := drawRoundedPlate(text, cellSize, geometry[0], image.Pt(geometry[1], geometry[2]))
			assert.Equal(t, text, readPlate(t, sample.EncodePNG(picture)).Text, "radius and margins %v, cell size %d", geometry, cellSize)
		}
	}
}

// drawBolts draws a light disc on each side of bounds, at distance from it.
func drawBolts(picture *image.Gray, bounds image.Rectangle, radius, distance, y int) {
	for offset := range picture.Pix {
		distanceX, distanceY := max(bounds.Min.X-offset%picture.Stride, offset%picture.Stride-bounds.Max.X)-distance, offset/picture.Stride-y
		if distanceX*distanceX+distanceY*distanceY <= radius*radius {
			picture.Pix[offset] = 225
		}
	}
}

func TestPlatesOnADarkBackgroundAreRead(t *testing.T) {
	t.Parallel()
	for name, minPercent := range map[string]int{"rounded": 95, "bolts": 80} {
		checkGeneratedImages(t, name, minPercent, func(t *testing.T, random *rand.Rand) (expected, actual string) {
			p, margin := generatePlate(random), image.Pt(3+random.IntN(3), 2+random.IntN(2))
			picture, bounds := drawRoundedPlate(p.text, p.cellSize, random.IntN(margin.Y+3), margin)
			if name == "bolts" {
				radius := p.cellSize/2 + random.IntN(3*p.cellSize-p.cellSize/2)
				drawBolts(picture, bounds, radius, radius+p.cellSize+random.IntN(6*p.cellSize), bounds.Min.Y+random.IntN(bounds.Dy()))
			}
			p.picture, p.box = picture, image.Rectangle{}
			return p.text, p.read(t)
		})
	}
}

// A light bolt as thin as a stroke resembles the remnant of an inverted character.
func TestPlateBetweenSmallBoltsIsRead(t *testing.T) {
	t.Parallel()
	const text, cellSize = "CSQU3054383", 6
	var violation error
	for radius := cellSize / 2; radius <= cellSize; radius++ {
		picture, bounds := drawRoundedPlate(text, cellSize, 1, image.Pt(3, 3))
		drawBolts(picture, bounds, radius, 3*cellSize, (bounds.Min.Y+bounds.Max.Y)/2)
		if actual := readPlate(t, sample.EncodePNG(picture)).Text; actual == "" {
			violation = fmt.Errorf("an intact plate between bolts of radius %d is unreadable", radius)
		} else {
			require.Equal(t, text, actual)
		}
	}
	knownbug.ExpectFailure(t, "TH5", violation)
}
