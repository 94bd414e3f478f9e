package kernel_test

import (
	"errors"
	"flag"
	"fmt"
	"image"
	"image/color"
	"image/draw"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/kernel/damage"
	"github.com/kaldmark-port/tallyport/internal/kernel/font"
	"github.com/kaldmark-port/tallyport/internal/kernel/plate"
	"github.com/kaldmark-port/tallyport/internal/kernel/raster"
	"github.com/kaldmark-port/tallyport/internal/kernel/sample"
	"github.com/kaldmark-port/tallyport/internal/kernel/work"
	"github.com/kaldmark-port/tallyport/internal/knownbug"
)

var imageCount = flag.Int("images", 100, "number of generated images of each kind")

func fillBox(picture *image.Gray, box image.Rectangle, luminance int) {
	draw.Draw(picture, box, image.NewUniform(color.Gray{Y: uint8(luminance)}), image.Point{}, draw.Src)
}

// encodePhoto returns picture as a PNG, or as a JPEG with noise of less than maxNoise.
func encodePhoto(random *rand.Rand, picture *image.Gray, maxNoise int) []byte {
	if random.IntN(2) == 0 {
		return sample.EncodePNG(picture)
	}
	sample.AddNoise(picture, random.Uint64(), random.IntN(maxNoise))
	return sample.EncodeJPEG(picture, 60+random.IntN(36))
}

// checkGeneratedImages requires that no image gets a wrong result, and that minPercent get the right one.
// runCase returns an empty actual value for a rejection.
func checkGeneratedImages(t *testing.T, name string, minPercent int, runCase func(*testing.T, *rand.Rand) (expected, actual string)) {
	t.Run(name, func(t *testing.T) {
		t.Parallel()
		var wrong []string
		var rejectedSeeds []int
		for seed := range *imageCount {
			if expected, actual := runCase(t, rand.New(rand.NewPCG(uint64(seed), 1))); actual == "" {
				rejectedSeeds = append(rejectedSeeds, seed)
			} else if actual != expected {
				wrong = append(wrong, fmt.Sprintf("seed %d: %s for %s", seed, actual, expected))
			}
		}
		t.Logf("%s: %d wrong and %d rejected of %d", name, len(wrong), len(rejectedSeeds), *imageCount)
		assert.Empty(t, wrong)
		assert.LessOrEqual(t, 100*len(rejectedSeeds), (100-minPercent)**imageCount, "rejected seeds: %v", rejectedSeeds)
	})
}

// generatedPlate is a plate with one character selected for a defect.
type generatedPlate struct {
	*rand.Rand
	picture         *image.Gray
	text            string
	cellSize, index int
	box             image.Rectangle
}

func generatePlate(random *rand.Rand) *generatedPlate {
	text := []byte(sample.GenerateContainerNumber(random.Uint64()))
	if random.IntN(2) == 0 {
		text = make([]byte, 5+random.IntN(10))
		for index := range text {
			text[index] = font.Alphabet[random.IntN(len(font.Alphabet))]
		}
	}
	p := &generatedPlate{Rand: random, text: string(text), cellSize: 2 + random.IntN(8), index: random.IntN(len(text))}
	p.picture = sample.DrawPlate(p.text, p.cellSize)
	p.box = image.Rect((3+6*p.index)*p.cellSize, 3*p.cellSize, (8+6*p.index)*p.cellSize, 10*p.cellSize)
	return p
}

// showsOtherText reports whether less than half a cell distinguishes the picture from an intact plate with another text.
func (p *generatedPlate) showsOtherText() bool {
	return !p.box.Empty() && slices.ContainsFunc([]byte(font.Alphabet+" "), func(character byte) bool {
		other, difference := sample.DrawPlate(string(character), p.cellSize), 0
		for offset := range p.box.Dx() * p.box.Dy() {
			x, y := offset%p.box.Dx(), p.box.Min.Y+offset/p.box.Dx()
			delta := int(p.picture.GrayAt(p.box.Min.X+x, y).Y) - int(other.GrayAt(3*p.cellSize+x, y).Y)
			difference += max(delta, -delta)
		}
		return character != p.text[p.index] && 2*difference < (225-30)*p.cellSize*p.cellSize
	})
}

func (p *generatedPlate) coverPart(luminance int) {
	getPoint := func() image.Point {
		area := p.box.Inset(-p.cellSize)
		return area.Min.Add(image.Pt(p.IntN(area.Dx()+1), p.IntN(area.Dy()+1)))
	}
	fillBox(p.picture, image.Rectangle{Min: getPoint(), Max: getPoint()}.Canon(), luminance)
}

func (p *generatedPlate) addLine(text string) {
	height := p.picture.Rect.Dy()
	both := image.NewGray(image.Rect(0, 0, p.picture.Rect.Dx(), 2*height))
	fillBox(both, both.Rect, 225)
	copyImage(copyImage(both, p.picture, image.Point{}), sample.DrawPlate(text, p.cellSize), image.Pt(0, height))
	p.picture = both
}

// addBorder crops the plate to a margin of marginCells around the text, and surrounds it with luminance.
func (p *generatedPlate) addBorder(marginCells, luminance int) {
	inner, shift := p.picture.Rect.Inset((3-marginCells)*p.cellSize), image.Pt(8*p.cellSize, 8*p.cellSize)
	padded := image.NewGray(image.Rectangle{Max: p.picture.Rect.Max.Add(shift.Mul(2))})
	fillBox(padded, padded.Rect, luminance)
	draw.Draw(padded, inner.Add(shift), p.picture, inner.Min, draw.Src)
	p.picture, p.box = padded, p.box.Add(shift)
}

// addDisc draws a disc before or after the text of a plate with a border.
func (p *generatedPlate) addDisc(radius, luminance int) {
	center := image.Pt((3+p.IntN(5))*p.cellSize, p.box.Min.Y+p.IntN(p.box.Dy()))
	if radius >= p.cellSize {
		center.Y = (p.box.Min.Y + p.box.Max.Y) / 2
	}
	if p.IntN(2) == 0 {
		center.X = p.picture.Stride - center.X
	}
	for offset := range p.picture.Pix {
		if x, y := offset%p.picture.Stride-center.X, offset/p.picture.Stride-center.Y; x*x+y*y <= radius*radius {
			p.picture.Pix[offset] = uint8(luminance)
		}
	}
}

// addShadow darkens one side of a slanted line through the selected character to percent.
func (p *generatedPlate) addShadow(percent int) {
	slant, side, edgeX := p.IntN(5)-2, 2*p.IntN(2)-1, p.box.Min.X+p.IntN(p.box.Dx()+p.cellSize)
	for offset, luminance := range p.picture.Pix {
		if side*(2*(offset%p.picture.Stride-edgeX)+slant*(offset/p.picture.Stride-p.box.Min.Y)) > 0 {
			p.picture.Pix[offset] = uint8(int(luminance) * percent / 100)
		}
	}
}

// insertSeparator inserts spaceCount spaces before the selected character, with a hyphen in the second if hasHyphen is set.
func (p *generatedPlate) insertSeparator(spaceCount int, hasHyphen bool) {
	p.picture = sample.DrawPlate(p.text[:p.index]+strings.Repeat(" ", spaceCount)+p.text[p.index:], p.cellSize)
	if hasHyphen {
		fillBox(p.picture, image.Rect(p.box.Min.X+7*p.cellSize, 6*p.cellSize, p.box.Min.X+10*p.cellSize, 7*p.cellSize), 30)
	}
	p.box = p.box.Add(image.Pt(6*spaceCount*p.cellSize, 0))
}

// paintOnStripes replaces the plate with light text on the vertical stripes of a wall.
func (p *generatedPlate) paintOnStripes() {
	for range 3 {
		p.addBorder(3, 225)
	}
	stripeWidth, phase, amplitude := (7+p.IntN(12))*p.cellSize, p.IntN(400), 15+p.IntN(21)
	for offset, luminance := range p.picture.Pix {
		p.picture.Pix[offset] = 240
		if luminance != 30 {
			p.picture.Pix[offset] = uint8(90 + (offset%p.picture.Stride+phase)/stripeWidth%2*amplitude)
		}
	}
}

func (p *generatedPlate) addBarcode() {
	top, height := p.picture.Rect.Dy()+p.cellSize, (4+p.IntN(7))*p.cellSize
	p.addLine("")
	for x := 3 * p.cellSize; x < p.picture.Stride-3*p.cellSize; x += 2 + p.IntN(5) {
		width := 2 + p.IntN(5)
		fillBox(p.picture, image.Rect(x, top, x+width, top+height), 30)
		x += width
	}
}

// rotate turns the plate by up to 4 degrees and enlarges it, in front of a background of any luminance.
func (p *generatedPlate) rotate() {
	source := raster.Plane{Width: p.picture.Rect.Dx(), Height: p.picture.Rect.Dy(), Pixels: p.picture.Pix}
	sine, cosine := math.Sincos((p.Float64()*8 - 4) * math.Pi / 180)
	scale, rotated := 1+p.Float64()/2, image.NewGray(image.Rect(0, 0, source.Width*8/5, source.Height*3))
	fillBox(rotated, rotated.Rect, []int{225, p.IntN(256)}[p.IntN(2)])
	for offset := range rotated.Pix {
		x, y := float64(offset%rotated.Stride-rotated.Stride/2)/scale, float64(offset/rotated.Stride-rotated.Rect.Dy()/2)/scale
		sourceX, sourceY := x*cosine-y*sine+float64(source.Width)/2, x*sine+y*cosine+float64(source.Height)/2
		if image.Pt(int(sourceX), int(sourceY)).In(p.picture.Rect) {
			rotated.Pix[offset] = uint8(source.Interpolate(int(sourceX*256), int(sourceY*256)))
		}
	}
	p.picture = rotated
}

func (p *generatedPlate) read(t *testing.T) string {
	input := encodePhoto(p.Rand, p.picture, 20)
	header, err := raster.Inspect(input)
	require.NoError(t, err)
	result, err := plate.Run(t.Context(), work.NewMeter(0), header, input)
	require.NoError(t, err)
	return result.Text
}

func TestIntactPlatesAreRead(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(*generatedPlate){
		"plain":       func(*generatedPlate) {},
		"scaled":      func(p *generatedPlate) { p.picture = scaleImage(p.picture, 200/p.cellSize+1+p.IntN(150)) },
		"rotated":     (*generatedPlate).rotate,
		"noisy":       func(p *generatedPlate) { sample.AddNoise(p.picture, p.Uint64(), p.IntN(60)) },
		"second line": func(p *generatedPlate) { p.addLine("22G1") },
		"space or hyphen": func(p *generatedPlate) {
			p.picture = sample.DrawPlate(p.text[:p.index]+" "+p.text[p.index:], p.cellSize)
			fillBox(p.picture, image.Rect(p.box.Min.X+p.cellSize, 6*p.cellSize, p.box.Max.X-p.cellSize, (6+p.IntN(2))*p.cellSize), 30)
		},
		"wide separator": func(p *generatedPlate) {
			if p.insertSeparator(3+p.IntN(2), p.IntN(2) == 0); p.IntN(3) == 0 {
				p.rotate()
			}
		},
		"painted on stripes": (*generatedPlate).paintOnStripes,
		"framed": func(p *generatedPlate) {
			inner := p.picture.Rect.Inset(1 + p.IntN(p.cellSize))
			framed := image.NewGray(p.picture.Rect.Inset(-8 * p.cellSize))
			fillBox(framed, framed.Rect, 225)
			fillBox(framed, inner.Inset(-1-p.IntN(2*p.cellSize)), 30)
			draw.Draw(framed, inner, p.picture, inner.Min, draw.Src)
			p.picture = framed
		},
		"narrow margin": func(p *generatedPlate) { p.addBorder(1+p.IntN(2), 60+p.IntN(140)) },
		"specks": func(p *generatedPlate) {
			p.addBorder(3, 225)
			p.addDisc(p.cellSize/3, 140+p.IntN(60))
			p.addDisc((p.cellSize-1)/2, 140+p.IntN(60))
		},
		"bolt": func(p *generatedPlate) {
			p.addBorder(3, 225)
			p.addDisc(p.cellSize, 40+p.IntN(140))
		},
		"barcode": (*generatedPlate).addBarcode,
		"shadow":  func(p *generatedPlate) { p.addShadow(75 + p.IntN(20)) },
		"on a wall": func(p *generatedPlate) {
			wall, _ := sample.DrawContainer(p.Uint64(), 900, 400, p.IntN(3))
			copyImage(wall, p.picture, image.Pt(p.IntN(900-p.picture.Rect.Dx()), p.IntN(250)))
			p.picture = wall
		},
	} {
		minPercent := 97
		if name == "on a wall" { // Beside a small plate, the wall can be taken for a covered character.
			minPercent = 80
		}
		checkGeneratedImages(t, name, minPercent, func(t *testing.T, random *rand.Rand) (expected, actual string) {
			generated := generatePlate(random)
			change(generated)
			return generated.text, generated.read(t)
		})
	}
}

func TestNumbersOnStripesAreAlwaysRead(t *testing.T) {
	t.Parallel()
	checkSeed := func(seed uint64) error {
		generated := generatePlate(rand.New(rand.NewPCG(seed, 1)))
		generated.paintOnStripes()
		if actual := generated.read(t); actual != generated.text {
			require.Empty(t, actual)
			return fmt.Errorf("the intact number of seed %d is unreadable", seed)
		}
		return nil
	}
	// A fragment of a stripe has the size of a character.
	require.NoError(t, errors.Join(checkSeed(84), checkSeed(97), checkSeed(409)))
	// A stripe starts at the last character, as a bar that covers one does.
	knownbug.ExpectFailure(t, "N10-9", checkSeed(236))
}

func TestFadedCharacterOnStripesIsNotDropped(t *testing.T) {
	t.Parallel()
	checkGeneratedImages(t, "faded on stripes", 0, func(t *testing.T, random *rand.Rand) (expected, actual string) {
		generated := generatePlate(random)
		draw.DrawMask(generated.picture, generated.box, image.NewUniform(color.Gray{Y: 225}), image.Point{},
			image.NewUniform(color.Alpha{A: uint8(180 + random.IntN(45))}), image.Point{}, draw.Over)
		generated.addBorder(3, 225)
		period, amplitude := (4+random.IntN(16))*generated.cellSize, 20+random.IntN(41)
		for offset, luminance := range generated.picture.Pix {
			if 2*(offset%generated.picture.Stride%period) < period {
				generated.picture.Pix[offset] -= uint8(amplitude * (int(luminance) - 30) / (225 - 30))
			}
		}
		return generated.text, generated.read(t)
	})
}

func TestFadedCharacterUnderHorizontalShadingIsNotDropped(t *testing.T) {
	t.Parallel()
	checkGeneratedImages(t, "faded under horizontal shading", 0, func(t *testing.T, random *rand.Rand) (expected, actual string) {
		generated := generatePlate(random)
		draw.DrawMask(generated.picture, generated.box, image.NewUniform(color.Gray{Y: 225}), image.Point{},
			image.NewUniform(color.Alpha{A: uint8(190 + random.IntN(25))}), image.Point{}, draw.Over)
		generated.addBorder(3, 225)
		period, lightPercent := generated.picture.Rect.Dy()/(1+random.IntN(3)), 70+random.IntN(16)
		for offset, luminance := range generated.picture.Pix {
			if 2*(offset/generated.picture.Stride%period) >= period {
				generated.picture.Pix[offset] = uint8(int(luminance) * lightPercent / 100)
			}
		}
		return generated.text, generated.read(t)
	})
}

// checkFadedCharacterOnSlantedStripes returns an error if a plate with a faded first character is misread under stripes of period pixels.
func checkFadedCharacterOnSlantedStripes(t *testing.T, period int) error {
	const text, cellSize = "CSQU3054383", 4
	var violation error
	for phase := 0; phase < period; phase += 6 {
		generated := generatedPlate{Rand: rand.New(rand.NewPCG(1, 1)), picture: sample.DrawPlate(text, cellSize), cellSize: cellSize}
		draw.DrawMask(generated.picture, image.Rect(3*cellSize, 3*cellSize, 8*cellSize, 10*cellSize), image.NewUniform(color.Gray{Y: 225}), image.Point{},
			image.NewUniform(color.Alpha{A: 225}), image.Point{}, draw.Over)
		generated.addBorder(3, 225)
		for offset, luminance := range generated.picture.Pix {
			if x, y := offset%generated.picture.Stride, offset/generated.picture.Stride; 2*((x+3*y/10+phase)%period) < period {
				generated.picture.Pix[offset] = uint8(int(luminance) * 7 / 10)
			}
		}
		if actual := generated.read(t); actual != "" && actual != text {
			violation = fmt.Errorf("phase %d: read %s, expected %s or no text", phase, actual, text)
		}
	}
	return violation
}

func TestFadedCharacterOnSlantedStripesIsNotDropped(t *testing.T) {
	t.Parallel()
	assert.NoError(t, checkFadedCharacterOnSlantedStripes(t, 61))
}

// These stripes are less than two cells wide, and so resemble strokes.
func TestFadedCharacterOnNarrowSlantedStripesIsNotDropped(t *testing.T) {
	t.Parallel()
	assert.NoError(t, checkFadedCharacterOnSlantedStripes(t, 15))
}

// addStripes darkens the plate with stripes of any direction and width. getShade maps a position, in periods across
// them and in segments along them, to a darkness from 0 to 1.
func (p *generatedPlate) addStripes(getShade func(across, along float64) float64) {
	sine, cosine := math.Sincos([]float64{p.Float64() * math.Pi, p.Float64() - 0.5}[p.IntN(2)])
	period, length := float64(p.cellSize)*(1.5+10*p.Float64()), float64(p.cellSize)*(3+10*p.Float64())
	amplitude, phase := 0.05+0.3*p.Float64(), 5000+100*p.Float64()
	for offset, luminance := range p.picture.Pix {
		x, y := float64(offset%p.picture.Stride), float64(offset/p.picture.Stride)
		p.picture.Pix[offset] = uint8(float64(luminance) * (1 - amplitude*getShade((x*cosine+y*sine+phase)/period, (y*cosine-x*sine+phase)/length)))
	}
}

func TestFadedCharacterUnderAnyStripesIsNotDropped(t *testing.T) {
	t.Parallel()
	getBar := func(across float64) float64 { return float64(int(2*across) % 2) }
	for name, getShade := range map[string]func(across, along float64) float64{
		"solid": func(across, _ float64) float64 { return getBar(across) },
		"broken": func(across, along float64) float64 {
			return getBar(across) * float64(rand.NewPCG(uint64(across), uint64(along)).Uint64()%2)
		},
		"smooth": func(across, _ float64) float64 { return (1 + math.Sin(2*math.Pi*across)) / 2 },
	} {
		checkGeneratedImages(t, name, 0, func(t *testing.T, random *rand.Rand) (expected, actual string) {
			generated := generatePlate(random)
			opacityPercent := 10 + random.IntN(11)
			draw.DrawMask(generated.picture, generated.box, image.NewUniform(color.Gray{Y: 225}), image.Point{},
				image.NewUniform(color.Alpha{A: uint8(255 - 255*opacityPercent/100)}), image.Point{}, draw.Over)
			generated.addBorder(3, 225)
			generated.addStripes(getShade)
			return generated.text, generated.read(t)
		})
	}
}

func TestSliverAtTheEdgeOfAShadowIsNoticed(t *testing.T) {
	t.Parallel()
	generated := generatePlate(rand.New(rand.NewPCG(959, 1)))
	generated.coverPart(generated.IntN(256))
	generated.addShadow(75 + generated.IntN(20))
	if generated.IntN(4) == 0 {
		generated.rotate()
	}
	require.Empty(t, generated.read(t))
}

// The plate equals one whose last character is erased except for one cell, and which must not be read.
func TestPlateWithABlackSpeckIsRead(t *testing.T) {
	t.Parallel()
	const cellSize = 4
	intact, erased := sample.DrawPlate("AB123 ", cellSize), sample.DrawPlate("AB123L", cellSize)
	fillBox(intact, image.Rect(33*cellSize, 3*cellSize, 34*cellSize, 4*cellSize), 30)
	fillBox(erased, image.Rect(33*cellSize, 4*cellSize, 38*cellSize, 10*cellSize), 225)
	require.Equal(t, erased.Pix, intact.Pix)
	var violation error
	if generated := (generatedPlate{Rand: rand.New(rand.NewPCG(1, 1)), picture: intact}); generated.read(t) == "" {
		violation = errors.New("an intact plate with a speck is unreadable")
	}
	knownbug.ExpectFailure(t, "N6-10", violation)
}

func TestDefectivePlatesAreNeverMisread(t *testing.T) {
	t.Parallel()
	for name, addDefect := range map[string]func(*generatedPlate){
		"erased part":  func(p *generatedPlate) { p.coverPart(225) },
		"covered part": func(p *generatedPlate) { p.coverPart(p.IntN(256)) },
		"erased side": func(p *generatedPlate) {
			shift := []image.Point{{p.IntN(2*p.box.Dx()) - p.box.Dx(), 0}, {0, p.IntN(2*p.box.Dy()) - p.box.Dy()}}[p.IntN(2)]
			fillBox(p.picture, p.box.Add(shift).Intersect(p.box), 225)
		},
		"faded": func(p *generatedPlate) {
			faded := p.box.Add(image.Pt(0, p.IntN(2)*p.IntN(p.box.Dy())))
			draw.DrawMask(p.picture, faded, image.NewUniform(color.Gray{Y: 225}), image.Point{},
				image.NewUniform(color.Alpha{A: uint8(40 + p.IntN(180))}), image.Point{}, draw.Over)
		},
		"bar across the line": func(p *generatedPlate) {
			// Part of the last character stays visible, since a wholly hidden one cannot be noticed.
			left := p.box.Min.X + p.IntN(p.box.Dx()) - p.cellSize
			right := min(left+(1+p.IntN(1<<p.IntN(6)))*p.cellSize, p.picture.Stride-5*p.cellSize)
			fillBox(p.picture, image.Rect(left, 0, right, p.picture.Rect.Dy()), p.IntN(180))
		},
		"bar over the last character": func(p *generatedPlate) {
			p.addBorder(3, 225)
			right := p.picture.Stride - 11*p.cellSize
			fillBox(p.picture, image.Rect(right-5*p.cellSize, 0, right+p.IntN(4)*p.cellSize, p.picture.Rect.Dy()), p.IntN(180))
			p.box = image.Rectangle{}
		},
		"distant part of the line": func(p *generatedPlate) { p.insertSeparator(5+p.IntN(6), p.IntN(2) == 0) },
		"covered part after a hyphen": func(p *generatedPlate) {
			p.index = len(p.text) - 1
			p.insertSeparator(3, true)
			p.coverPart(p.IntN(256))
		},
		"deep shadow": func(p *generatedPlate) { p.addShadow(15 + p.IntN(60)) },
		"covered part in a shadow": func(p *generatedPlate) {
			if p.coverPart(p.IntN(256)); !p.showsOtherText() {
				p.addShadow(75 + p.IntN(20))
			}
		},
		"scratch above a shorter line": func(p *generatedPlate) {
			y := p.box.Min.Y + p.IntN(p.box.Dy())
			fillBox(p.picture, image.Rect(p.box.Min.X, y, p.box.Max.X+p.IntN(p.picture.Rect.Dx()), y+p.cellSize), []int{30, 225}[p.IntN(2)])
			p.addLine("22G1")
		},
	} {
		checkGeneratedImages(t, name, 0, func(t *testing.T, random *rand.Rand) (expected, actual string) {
			for {
				generated := generatePlate(random)
				if addDefect(generated); generated.showsOtherText() {
					continue
				}
				if random.IntN(4) == 0 {
					generated.rotate()
				}
				return generated.text, generated.read(t)
			}
		})
	}
}

func judgeWall(t *testing.T, random *rand.Rand, wall *image.Gray) string {
	input := encodePhoto(random, wall, 7)
	header, err := raster.Inspect(input)
	require.NoError(t, err)
	meter := work.NewMeter(10)
	meter.Charge(-header.DecodeUnits)
	result, err := damage.Run(t.Context(), meter, header, input)
	if err != nil {
		require.ErrorContains(t, err, "no verdict")
		return ""
	}
	return fmt.Sprint("damaged ", result.Damaged)
}

func generateWall(random *rand.Rand, dentCount int) *image.Gray {
	width := 200 + random.IntN(1000)
	wall, _ := sample.DrawContainer(random.Uint64(), width, width*(50+random.IntN(50))/100, dentCount)
	return wall
}

// generateElongatedWall returns a wall with the proportions of a container's side, from 2:1 to 5:1.
func generateElongatedWall(random *rand.Rand, dentCount int) *image.Gray {
	width := 700 + random.IntN(1000)
	wall, _ := sample.DrawContainer(random.Uint64(), width, width*(20+random.IntN(30))/100, dentCount)
	return wall
}

// generateGroovedWall returns a flat wall with antialiased grooves of 6 to 15% of their period.
func generateGroovedWall(random *rand.Rand, _ int) *image.Gray {
	const sampleCount = 32
	width, periodCount, phase, share := 640+random.IntN(900), 17+6*random.Float64(), 1+random.Float64(), 0.06+0.09*random.Float64()
	wall := image.NewGray(image.Rect(0, 0, width, width*9/16))
	for x := range width {
		grooveCount := 0
		for index := range sampleCount {
			if math.Mod((float64(x)+2*float64(index)/sampleCount)*periodCount/float64(width)+phase, 1) < share {
				grooveCount++
			}
		}
		fillBox(wall, image.Rect(x, 0, x+1, wall.Rect.Dy()), 160-70*grooveCount/sampleCount)
	}
	return wall
}

func TestOrdinaryWallsAreJudged(t *testing.T) {
	t.Parallel()
	checkGeneratedImages(t, "narrow grooves", 95, func(t *testing.T, random *rand.Rand) (expected, actual string) {
		return "damaged false", judgeWall(t, random, generateGroovedWall(random, 0))
	})
	checkGeneratedImages(t, "sample wall", 98, func(t *testing.T, random *rand.Rand) (expected, actual string) {
		dentCount := random.IntN(4)
		return fmt.Sprint("damaged ", dentCount > 0), judgeWall(t, random, generateWall(random, dentCount))
	})
	checkGeneratedImages(t, "elongated wall", 95, func(t *testing.T, random *rand.Rand) (expected, actual string) {
		dentCount := random.IntN(5)
		return fmt.Sprint("damaged ", dentCount > 0), judgeWall(t, random, generateElongatedWall(random, dentCount))
	})
	checkGeneratedImages(t, "other corrugation", 95, func(t *testing.T, random *rand.Rand) (expected, actual string) {
		wall := generateWall(random, 0)
		periodCount, phase, steepness := 12+28*random.Float64(), random.Float64(), 1+2*random.Float64()
		base, amplitude, slope := 90+80*random.Float64(), 14+26*random.Float64(), 20*random.Float64()
		for x := range wall.Stride {
			position := float64(x) / float64(wall.Stride)
			wave := min(max(steepness*math.Sin(2*math.Pi*(position*periodCount+phase)), -1), 1)
			fillBox(wall, image.Rect(x, 0, x+1, wall.Rect.Dy()), int(base+amplitude*wave+slope*position))
		}
		return "damaged false", judgeWall(t, random, wall)
	})
}

// addVignette darkens the corners by 10 to 40%, by a power of the radius or by the cosine-fourth law of a lens.
func addVignette(random *rand.Rand, wall *image.Gray) *image.Gray {
	center, loss, exponent, isLens := wall.Rect.Max.Div(2), 0.1+0.3*random.Float64(), 2+2*random.Float64(), random.IntN(2) == 0
	for offset, luminance := range wall.Pix {
		radius := math.Hypot(float64(offset%wall.Stride-center.X), float64(offset/wall.Stride-center.Y)) / math.Hypot(float64(center.X), float64(center.Y))
		secantSquare := 1 + (1/math.Sqrt(1-loss)-1)*radius*radius
		gain := 1 / (secantSquare * secantSquare)
		if !isLens {
			gain = 1 - loss*math.Pow(radius, exponent)
		}
		wall.Pix[offset] = uint8(gain * float64(luminance))
	}
	return wall
}

func TestDentOnAVignettedWallIsReported(t *testing.T) {
	t.Parallel()
	checkGeneratedImages(t, "vignetted wall", 97, func(t *testing.T, random *rand.Rand) (expected, actual string) {
		return "damaged true", judgeWall(t, random, addVignette(random, generateWall(random, 1+random.IntN(3))))
	})
}

// The image equals that of a wall with a centered bulge, which must not be judged intact.
func TestIntactVignettedWallIsJudged(t *testing.T) {
	t.Parallel()
	var violation error
	for seed := range uint64(64) {
		random := rand.New(rand.NewPCG(seed, 1))
		verdict := judgeWall(t, random, addVignette(random, generateWall(random, 0)))
		if require.NotEqual(t, "damaged true", verdict); verdict == "" {
			violation = fmt.Errorf("seed %d: an intact vignetted wall gets no verdict", seed)
		}
	}
	knownbug.ExpectFailure(t, "N10-10", violation)
}

// A bulge that is lit from the camera reflects less light as its slope grows with the radius, and a lens transmits less.
// The image is the product of both gains, so an intact wall behind such a lens gives the same pixels.
func TestCenteredBulgeIsNotJudgedIntact(t *testing.T) {
	t.Parallel()
	const cornerSlope = 0.75
	wall, _ := sample.DrawContainer(1, 640, 480, 0)
	for offset, luminance := range wall.Pix {
		slope := cornerSlope * math.Hypot(float64(offset%wall.Stride-320), float64(offset/wall.Stride-240)) / 400
		wall.Pix[offset] = uint8(float64(luminance) / math.Hypot(1, slope))
	}
	require.Empty(t, judgeWall(t, rand.New(rand.NewPCG(1, 1)), wall))
}

func TestWallsWithOtherObjectsGetNoVerdict(t *testing.T) {
	t.Parallel()
	const vignettedSuffix = " on a vignetted wall"
	for name, addObject := range map[string]func(random *rand.Rand, wall *image.Gray, x, y, luminance int){
		"full-height cut": func(random *rand.Rand, wall *image.Gray, x, _, luminance int) {
			fillBox(wall, image.Rect(x, 0, x+2+random.IntN(1<<random.IntN(7)), wall.Rect.Dy()), luminance)
		},
		"short cut": func(random *rand.Rand, wall *image.Gray, x, y, luminance int) {
			sine, cosine := math.Sincos(random.Float64() * math.Pi / 2)
			width := 2 + random.IntN(8)
			for step := range 15 + random.IntN(1<<random.IntN(9)) {
				fillBox(wall, image.Rect(x, y, x+width, y+width).Add(image.Pt(int(cosine*float64(step)), int(sine*float64(step)))), luminance)
			}
		},
		"label": func(random *rand.Rand, wall *image.Gray, x, y, luminance int) {
			fillBox(wall, image.Rect(x, y, x+8+random.IntN(60), y+8+random.IntN(60)), luminance)
		},
		"lettering": func(random *rand.Rand, wall *image.Gray, x, y, luminance int) {
			text := sample.DrawPlate(sample.GenerateContainerNumber(random.Uint64())[random.IntN(8):], 1+random.IntN(6))
			for offset, value := range text.Pix {
				if value == 30 {
					wall.SetGray(x+offset%text.Stride, y+offset/text.Stride, color.Gray{Y: uint8(luminance)})
				}
			}
		},
		"barcode": func(random *rand.Rand, wall *image.Gray, _, _, luminance int) {
			for x, index := 0, 0; x < wall.Stride; x, index = x+(1+random.IntN(3))*wall.Stride/100, index+1 {
				fillBox(wall, image.Rect(x, 0, x+wall.Stride/25, wall.Rect.Dy()), []int{luminance, 140}[index%2])
			}
		},
	} {
		for suffix, generate := range map[string]func(*rand.Rand, int) *image.Gray{
			"": generateWall, " on an elongated wall": generateElongatedWall, " on a grooved wall": generateGroovedWall, vignettedSuffix: generateWall,
		} {
			checkGeneratedImages(t, name+suffix, 0, func(t *testing.T, random *rand.Rand) (expected, actual string) {
				wall := generate(random, 0)
				addObject(random, wall, random.IntN(wall.Stride-40), random.IntN(wall.Rect.Dy()-40), (235+random.IntN(80))%256)
				if suffix == vignettedSuffix {
					addVignette(random, wall)
				}
				return "no verdict", judgeWall(t, random, wall)
			})
		}
	}
}

func TestThinCutInLargeWallGetsNoVerdict(t *testing.T) {
	t.Parallel()
	checkGeneratedImages(t, "thin cut", 0, func(t *testing.T, random *rand.Rand) (expected, actual string) {
		width := 300 + random.IntN(2300)
		wall, _ := sample.DrawContainer(random.Uint64(), width, width/3, 0)
		start, side := image.Pt(random.IntN(width-100), random.IntN(2)*random.IntN(width/6)), 1+random.IntN(2)
		direction, luminance := []image.Point{{0, 1}, {0, 1}, {1, 0}, {1, 1}}[random.IntN(4)], (250+random.IntN(50))%256
		for step := range width {
			fillBox(wall, image.Rect(0, 0, side, side).Add(start).Add(direction.Mul(step)), luminance)
		}
		return "no verdict", judgeWall(t, random, wall)
	})
}
