package kernel_test

import (
	"encoding/binary"
	"flag"
	"image"
	"image/color"
	"image/color/palette"
	"image/draw"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/kernel"
	"github.com/kaldmark-port/tallyport/internal/kernel/plate"
	"github.com/kaldmark-port/tallyport/internal/kernel/raster"
	"github.com/kaldmark-port/tallyport/internal/kernel/sample"
)

func readPlate(t testing.TB, input []byte) plate.Result {
	t.Helper()
	output := runJob(t, newJob(kernel.PlateRead, kernel.EstimateCostMs(kernel.PlateRead, input), input))
	require.NotContains(t, output, `"error"`)
	return decodeOutput[plate.Result](t, output)
}

func copyImage(target draw.Image, source image.Image, origin image.Point) draw.Image {
	draw.Draw(target, target.Bounds(), source, origin.Mul(-1), draw.Src)
	return target
}

func mapPixels(width, height int, getPixel func(x, y int) color.Color) *image.NRGBA {
	target := image.NewNRGBA(image.Rect(0, 0, width, height))
	for y := range height {
		for x := range width {
			target.Set(x, y, getPixel(x, y))
		}
	}
	return target
}

func scaleImage(source *image.Gray, percent int) *image.Gray {
	plane := raster.Plane{Width: source.Rect.Dx(), Height: source.Rect.Dy(), Pixels: source.Pix}
	scaled := image.NewGray(image.Rect(0, 0, plane.Width*percent/100, plane.Height*percent/100))
	for offset := range scaled.Pix {
		x, y := offset%scaled.Stride, offset/scaled.Stride
		scaled.Pix[offset] = uint8(plane.Interpolate((2*x+1)*12800/percent, (2*y+1)*12800/percent))
	}
	return scaled
}

func TestPlateReadsEveryGlyphAtEveryScale(t *testing.T) {
	t.Parallel()
	for _, text := range []string{"0123456789ABCDEFGH", "IJKLMNOPQRSTUVWXYZ"} {
		for _, cellSize := range []int{1, 2, 3, 5, 9, 24} {
			require.Equal(t, text, readPlate(t, sample.EncodePNG(sample.DrawPlate(text, cellSize))).Text, "cellSize %d", cellSize)
		}
	}
}

func TestPlateVariants(t *testing.T) {
	t.Parallel()
	clean := sample.DrawPlate(sample.PlateText, 5)
	width, height := clean.Rect.Dx(), clean.Rect.Dy()
	noisy := sample.DrawPlate(sample.PlateText, 5)
	sample.AddNoise(noisy, 1, 70)
	wall, _ := sample.DrawContainer(1, 1600, 1200, 3)
	smallWall, _ := sample.DrawContainer(1, 640, 480, 2)
	for name, picture := range map[string]image.Image{
		"noise":             noisy,
		"scale 57%":         scaleImage(clean, 57),
		"scale 230%":        scaleImage(clean, 230),
		"spaces":            sample.DrawPlate("CSQU 305438 3", 4),
		"no margin":         clean.SubImage(clean.Rect.Inset(15)),
		"black margin":      copyImage(image.NewGray(image.Rect(0, 0, 900, 700)), clean, image.Pt(301, 95)),
		"on a wall":         copyImage(wall, clean, image.Pt(700, 333)),
		"on narrow stripes": copyImage(smallWall, sample.DrawPlate(sample.PlateText, 6), image.Pt(107, 201)),
		"16-bit gray":       copyImage(image.NewGray16(clean.Rect), clean, image.Point{}),
		"16-bit color":      copyImage(image.NewRGBA64(clean.Rect), clean, image.Point{}),
		"paletted":          copyImage(image.NewPaletted(clean.Rect, palette.WebSafe), clean, image.Point{}),
		"light on dark": mapPixels(width, height, func(x, y int) color.Color {
			return color.RGBA{R: ^clean.GrayAt(x, y).Y, G: ^clean.GrayAt(x, y).Y, B: 140, A: 255}
		}),
		"black on transparent": mapPixels(width, height, func(x, y int) color.Color { return color.NRGBA{A: ^clean.GrayAt(x, y).Y} }),
		"white on transparent": mapPixels(width, height, func(x, y int) color.Color { return color.Alpha{A: ^clean.GrayAt(x, y).Y} }),
		"uneven lighting": mapPixels(width, height, func(x, y int) color.Color {
			return color.Gray{Y: uint8(int(clean.GrayAt(x, y).Y) * (x + width/2) / (3 * width / 2))}
		}),
	} {
		require.Equal(t, sample.PlateText, readPlate(t, sample.EncodePNG(picture)).Text, name)
	}
	require.Equal(t, sample.PlateText, readPlate(t, sample.EncodeJPEG(clean, 15)).Text)
}

func TestPlateFollowsEXIFOrientation(t *testing.T) {
	t.Parallel()
	upright := sample.DrawPlate(sample.PlateText, 4)
	width, height := upright.Rect.Dx(), upright.Rect.Dy()
	for orientation, stored := range map[uint16]image.Image{
		3: mapPixels(width, height, func(x, y int) color.Color { return upright.At(width-1-x, height-1-y) }),
		6: mapPixels(height, width, func(x, y int) color.Color { return upright.At(width-1-y, x) }),
		8: mapPixels(height, width, func(x, y int) color.Color { return upright.At(y, height-1-x) }),
	} {
		segment := []byte("\xff\xe1\x00\x1eExif\x00\x00MM\x00\x2a\x00\x00\x00\x08\x00\x01\x01\x12\x00\x03\x00\x00\x00\x01")
		segment = append(binary.BigEndian.AppendUint16(segment, orientation), 0, 0)
		result := readPlate(t, slices.Insert(sample.EncodeJPEG(stored, 90), 2, segment...))
		require.Equal(t, sample.PlateText, result.Text, "orientation %d", orientation)
		require.Equal(t, &raster.Region{X: 12, Y: 12, Width: width - 24, Height: height - 24}, result.Region)
	}
}

func TestPlateCheckDigit(t *testing.T) {
	t.Parallel()
	for text, expected := range map[string]string{
		"CSQU3054383": "valid", "MSKU9070323": "valid", "TOLU4734787": "valid", "CSQU3054384": "invalid", "SEAL0042": "",
	} {
		result := readPlate(t, sample.EncodePNG(sample.DrawPlate(text, 3)))
		require.Equal(t, text, result.Text)
		require.Equal(t, expected, result.CheckDigit, text)
	}
}

func TestPlateIsUnreadableRatherThanPartial(t *testing.T) {
	t.Parallel()
	paint := func(box image.Rectangle, luminance uint8) image.Image {
		picture := sample.DrawPlate(sample.PlateText, 6)
		draw.Draw(picture, box, image.NewUniform(color.Gray{Y: luminance}), image.Point{}, draw.Src)
		return picture
	}
	wall, _ := sample.DrawContainer(1, 640, 480, 2)
	noise := sample.DrawPlate("           ", 6)
	sample.AddNoise(noise, 1, 200)
	for name, picture := range map[string]image.Image{
		"blank":              sample.DrawPlate("    ", 6),
		"noise":              noise,
		"wall":               wall,
		"last glyph covered": paint(image.Rect(374, 10, 420, 70), 30),
		"glyph cut in two":   paint(image.Rect(198, 30, 232, 44), 225),
		"last glyph cropped": sample.DrawPlate(sample.PlateText, 6).SubImage(image.Rect(0, 0, 392, 78)),
	} {
		result := readPlate(t, sample.EncodePNG(picture))
		require.Equal(t, plate.StatusUnreadable, result.Status, name)
		require.Empty(t, result.Text, name)
	}
}

var degradedPlateCount = flag.Int("degraded-plates", 60, "number of plates in TestDegradedPlatesAreNeverMisread")

func TestDegradedPlatesAreNeverMisread(t *testing.T) {
	t.Parallel()
	readCount := 0
	for index := range *degradedPlateCount {
		text := sample.GenerateContainerNumber(uint64(index))
		percent, amplitude, quality := 35+index*37%140, index*53%140, 5+index*29%90
		picture := scaleImage(sample.DrawPlate(text, 4), percent)
		sample.AddNoise(picture, uint64(index), amplitude)
		if result := readPlate(t, sample.EncodeJPEG(picture, quality)); result.Status == plate.StatusRead {
			readCount++
			assert.Equal(t, text, result.Text, "plate %d: scale %d%%, noise %d, quality %d", index, percent, amplitude, quality)
		}
	}
	t.Logf("read %d of %d", readCount, *degradedPlateCount)
	require.Greater(t, readCount, *degradedPlateCount/2)
}

func TestFaintCharacterInNoiseIsNoticed(t *testing.T) {
	t.Parallel()
	for index := range len(sample.PlateText) {
		picture := sample.DrawPlate(sample.PlateText, 2)
		for offset, luminance := range picture.Pix {
			if (offset%picture.Stride-6)/12 == index {
				picture.Pix[offset] = max(luminance, 195)
			}
		}
		sample.AddNoise(picture, uint64(index), 25)
		assert.Empty(t, readPlate(t, sample.EncodePNG(picture)).Text, "character %d", index)
	}
}
