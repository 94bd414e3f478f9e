package kernel_test

import (
	"image"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/kernel/sample"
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
