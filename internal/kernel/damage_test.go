package kernel_test

import (
	"image"
	"testing"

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
