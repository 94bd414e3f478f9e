// Package sample generates deterministic inputs for the built-in kernels.
package sample

import (
	"bytes"
	"fmt"
	"image"
	"image/jpeg"
	"image/png"
	"math/rand/v2"
	"strings"

	"github.com/kaldmark-port/tallyport/internal/kernel/font"
	"github.com/kaldmark-port/tallyport/internal/kernel/iso6346"
)

// random draws from PCG, whose sequence is fixed across Go versions.
type random struct{ source *rand.PCG }

func newRandom(seed uint64) random { return random{rand.NewPCG(seed, 0x74616c6c79706f72)} }

func (r random) drawInt(limit int) int { return int(r.source.Uint64() % uint64(limit)) }

// DrawContainer returns a corrugated container wall with dentCount dents, and their bounding boxes.
// width and height must be at least 16.
func DrawContainer(seed uint64, width, height, dentCount int) (*image.Gray, []image.Rectangle) {
	generator := newRandom(seed)
	wall := image.NewGray(image.Rect(0, 0, width, height))
	period, base := max(4, width/20), 110+generator.drawInt(40)
	for x := range width {
		ramp := 160 * (x % period) / period
		wall.Pix[x] = uint8(base + min(max(min(ramp, 160-ramp), 20), 60) - 20)
	}
	for y := 1; y < height; y++ {
		copy(wall.Pix[y*width:], wall.Pix[:width])
	}
	dents := make([]image.Rectangle, dentCount)
	for index := range dents {
		radius := max(2, min(width, height)*(6+generator.drawInt(5))/100)
		center := image.Pt(radius+generator.drawInt(width-2*radius), radius+generator.drawInt(height-2*radius))
		dents[index] = image.Rect(center.X-radius, center.Y-radius, center.X+radius, center.Y+radius)
		for y := -radius; y < radius; y++ {
			for x := -radius; x < radius; x++ {
				if x*x+y*y < radius*radius {
					// The dent's upper left side is in shadow and its lower right side is lit.
					wall.Pix[(center.Y+y)*width+center.X+x] = uint8(base - 20 + 55*(x+y)/radius)
				}
			}
		}
	}
	return wall, dents
}

// DrawPlate returns text in dark glyphs of 5 by 7 cells on a light plate. cellSize is the side of
// a cell in pixels. A character other than A to Z and 0 to 9 is drawn as a space.
func DrawPlate(text string, cellSize int) *image.Gray {
	const margin, advance = 3, font.Width + 1
	plate := image.NewGray(image.Rect(0, 0, (len(text)*advance-1+2*margin)*cellSize, (font.Height+2*margin)*cellSize))
	plate.Pix = bytes.Repeat([]byte{225}, len(plate.Pix))
	for index := range len(text) {
		glyphIndex := strings.IndexByte(font.Alphabet, text[index])
		if glyphIndex < 0 {
			continue
		}
		for y := range font.Height * cellSize {
			row := plate.Pix[plate.PixOffset((margin+index*advance)*cellSize, margin*cellSize+y):]
			for x := range font.Width * cellSize {
				if font.IsSet(glyphIndex, x/cellSize, y/cellSize) {
					row[x] = 30
				}
			}
		}
	}
	return plate
}

// GenerateContainerNumber returns an ISO 6346 number with a valid check digit.
func GenerateContainerNumber(seed uint64) string {
	generator := newRandom(seed)
	prefix := fmt.Sprintf("%c%c%cU%06d",
		'A'+generator.drawInt(26), 'A'+generator.drawInt(26), 'A'+generator.drawInt(26), generator.drawInt(1_000_000))
	return prefix + string(iso6346.ComputeCheckDigit(prefix))
}

// AddNoise adds uniform noise in [-amplitude, amplitude] to every pixel of picture, in place.
func AddNoise(picture *image.Gray, seed uint64, amplitude int) {
	generator := newRandom(seed)
	for index, value := range picture.Pix {
		picture.Pix[index] = uint8(min(max(int(value)+generator.drawInt(2*amplitude+1)-amplitude, 0), 255))
	}
}

// EncodePNG returns picture as a PNG file. It panics if picture is empty.
func EncodePNG(picture image.Image) []byte {
	var file bytes.Buffer
	if err := png.Encode(&file, picture); err != nil {
		panic(err)
	}
	return file.Bytes()
}

// EncodeJPEG returns picture as a JPEG file with a quality from 1 to 100. It panics if a side of
// picture exceeds 65535 pixels.
func EncodeJPEG(picture image.Image, quality int) []byte {
	var file bytes.Buffer
	if err := jpeg.Encode(&file, picture, &jpeg.Options{Quality: quality}); err != nil {
		panic(err)
	}
	return file.Bytes()
}
