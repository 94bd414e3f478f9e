package kernel_test

import (
	"flag"
	"fmt"
	"image"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/kernel"
	"github.com/kaldmark-port/tallyport/internal/kernel/damage"
	"github.com/kaldmark-port/tallyport/internal/kernel/sample"
)

func checkDamage(t testing.TB, input []byte, costMs uint32) damage.Result {
	t.Helper()
	output := runJob(t, newJob(kernel.DamageCheck, costMs, input))
	require.NotContains(t, output, `"error"`)
	return decodeOutput[damage.Result](t, output)
}

func TestDamageLocatesDentAndPassesIntactWall(t *testing.T) {
	t.Parallel()
	for seed, size := range []image.Point{{160, 120}, {333, 517}, {640, 480}, {800, 300}, {1280, 720}} {
		for dentCount := range 2 {
			wall, dents := sample.DrawContainer(uint64(seed), size.X, size.Y, dentCount)
			sample.AddNoise(wall, uint64(seed), 4)
			result := checkDamage(t, sample.EncodeJPEG(wall, 80), 60)
			require.Equal(t, dentCount > 0, result.Damaged, "size %v, score %d", size, result.Score)
			for _, dent := range dents {
				worst := result.Regions[0]
				require.True(t, dent.Overlaps(image.Rect(worst.X, worst.Y, worst.X+worst.Width, worst.Y+worst.Height)))
				require.Less(t, worst.Width*worst.Height, size.X*size.Y/4)
			}
		}
	}
}

func TestDamageGivesNoVerdictOnOtherScenes(t *testing.T) {
	t.Parallel()
	wall, _ := sample.DrawContainer(1, 640, 480, 0)
	lettering := sample.DrawPlate("MSKU 123", 8)
	paintIf := func(isPainted bool, luminance uint8, x, y int) uint8 {
		if isPainted {
			return luminance
		}
		return wall.GrayAt(x, y).Y
	}
	inputs := map[string][]byte{"yard": readFile(t, "testdata/intact-container-in-a-yard.png"), "plate": sample.EncodePNG(lettering)}
	for name, getLuminance := range map[string]func(x, y int) uint8{
		"covered lens": func(int, int) uint8 { return 3 },
		"gradient":     func(x, _ int) uint8 { return uint8(x / 3) },
		"noise":        func(x, y int) uint8 { return uint8((x*x*7919 + y*y*y*104729 + x*y) >> 3) },
		"tilted wall":  func(x, y int) uint8 { return wall.GrayAt((x+y/30)%640, y).Y },
		"sky":          func(x, y int) uint8 { return paintIf(y < 40-x/16, 225, x, y) },
		"ground":       func(x, y int) uint8 { return paintIf(y > 450, 90, x, y) },
		"label":        func(x, y int) uint8 { return paintIf(x/80 == 3 && y/60 == 2, 240, x, y) },
		"lettering":    func(x, y int) uint8 { return paintIf(lettering.GrayAt(x-100, y-100).Y == 30, 240, x, y) },
		"long cut":     func(x, y int) uint8 { return paintIf(y/6 == 40, 10, x, y) },
	} {
		picture := image.NewGray(wall.Rect)
		for offset := range picture.Pix {
			picture.Pix[offset] = getLuminance(offset%640, offset/640)
		}
		inputs[name] = sample.EncodeJPEG(picture, 80)
	}
	for name, input := range inputs {
		output := runJob(t, newJob(kernel.DamageCheck, 50, input))
		assert.Contains(t, output, `"code":"unsupported_scene"`, name)
		assert.NotContains(t, output, `"damaged"`, name)
	}
}

var wallCount = flag.Int("walls", 12, "number of walls in TestDamageJudgesGeneratedWalls")

func TestDamageJudgesGeneratedWalls(t *testing.T) {
	t.Parallel()
	for seed := range *wallCount {
		wall, dents := sample.DrawContainer(uint64(seed), 320+seed*97%1000, 240+seed*61%700, seed%4)
		sample.AddNoise(wall, uint64(seed), seed%7)
		output := runJob(t, newJob(kernel.DamageCheck, 80, sample.EncodeJPEG(wall, 60+seed%35)))
		assert.Contains(t, output, fmt.Sprintf(`"damaged":%t`, len(dents) > 0), "seed %d, size %v", seed, wall.Rect.Max)
		input := sample.Generate(kernel.DamageCheck, uint64(seed), []int{1000, 4000, 20_000}[seed%3])
		assert.Contains(t, runJob(t, newJob(kernel.DamageCheck, 50, input)), `"damaged":true`, "seed %d, %d bytes", seed, len(input))
	}
}

func TestDamageVerdictIsStableAcrossCosts(t *testing.T) {
	t.Parallel()
	wall, _ := sample.DrawContainer(3, 640, 480, 2)
	input := sample.EncodePNG(wall)
	cheap, expensive := checkDamage(t, input, 50), checkDamage(t, input, 500)
	require.InDelta(t, expensive.Score, cheap.Score, 2)
	require.Len(t, cheap.Regions, len(expensive.Regions))
	require.Greater(t, expensive.Rounds, 9*cheap.Rounds)
	require.NotEqual(t, expensive.Checksum, cheap.Checksum)
}
