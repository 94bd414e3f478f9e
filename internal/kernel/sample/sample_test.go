package sample_test

import (
	"bytes"
	"flag"
	"fmt"
	"image"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/kernel"
	"github.com/kaldmark-port/tallyport/internal/kernel/sample"
)

var update = flag.Bool("update", false, "rewrite the files in the samples directory")

var kernelNames = []string{kernel.DamageCheck, kernel.PlateRead, kernel.ColdChain}

// Images are compared by pixels, because compressed bytes may differ between Go versions.
func TestSampleFilesMatchGenerator(t *testing.T) {
	for _, file := range sample.GenerateFiles() {
		path := filepath.Join("..", "..", "..", "samples", file.Name)
		if *update {
			require.NoError(t, os.WriteFile(path, file.Data, 0o644))
		}
		stored, err := os.ReadFile(path)
		require.NoError(t, err)
		if file.Kernel == kernel.ColdChain {
			require.Equal(t, string(file.Data), string(stored))
			continue
		}
		expected, _, err := image.Decode(bytes.NewReader(file.Data))
		require.NoError(t, err)
		actual, _, err := image.Decode(bytes.NewReader(stored))
		require.NoError(t, err)
		require.Equal(t, expected, actual, file.Name)
	}
}

func TestGeneratedInputsAreAcceptedAtMinimumCost(t *testing.T) {
	for _, name := range kernelNames {
		for seed, sizeBytes := range []int{sample.MinGeneratedBytes, 1024, 3247, 3248, 12512, 25_000, 200_000, 5 << 20} {
			input := sample.Generate(name, uint64(seed), sizeBytes)
			require.Len(t, input, sizeBytes)
			job := kernel.Job{Kernel: name, Version: kernel.Version, CostMs: kernel.MinCostMs, Input: input}
			output, err := kernel.Builtin{}.Run(t.Context(), job)
			require.NoError(t, err)
			require.NotContains(t, string(output), `"error"`, "%s, %d bytes", name, sizeBytes)
			if name == kernel.PlateRead {
				require.Contains(t, string(output), `"text":"`+sample.GenerateContainerNumber(uint64(seed))+`","check_digit":"valid"`)
			}
		}
	}
}

func TestGenerateIsDeterministicAndDistinctPerSeed(t *testing.T) {
	for _, name := range kernelNames {
		seen := map[string]bool{}
		for seed := range uint64(2000) {
			input := sample.Generate(name, seed<<(seed%2*40), 1024)
			require.False(t, seen[string(input)], "%s, seed %d", name, seed)
			seen[string(input)] = true
		}
		require.Equal(t, sample.Generate(name, 7, 5000), sample.Generate(name, 7, 5000))
		for sizeBytes := sample.MinGeneratedBytes; sizeBytes < 14_000; sizeBytes += 7 {
			require.Len(t, sample.Generate(name, 1, sizeBytes), sizeBytes)
		}
	}
}

func BenchmarkGenerate(b *testing.B) {
	for _, name := range kernelNames {
		for _, sizeBytes := range []int{1 << 10, 25 << 10, 5 << 20} {
			b.Run(fmt.Sprintf("%s/%d", name, sizeBytes), func(b *testing.B) {
				for seed := uint64(0); b.Loop(); seed++ {
					sample.Generate(name, seed, sizeBytes)
				}
			})
		}
	}
}
