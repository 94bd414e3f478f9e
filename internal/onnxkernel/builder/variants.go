package builder

import (
	"math/rand/v2"
	"os"

	"github.com/kaldmark-port/tallyport/internal/gen/onnxv1"
	"github.com/kaldmark-port/tallyport/internal/onnxkernel"
	"github.com/kaldmark-port/tallyport/internal/onnxkernel/ort"
)

// variant is an input unlike the samples, for which the precise graph has finite outputs.
type variant struct {
	input             []float32
	outputs, operands []ort.Tensor
	// In a uniform region the float32 model can amplify its own rounding errors, so only noise is compared with it.
	isNoise bool
}

// generateVariants returns dark, bright, full-range and binary noise, and parts of samples on dark and on uniform backgrounds.
func (b *builder) generateVariants(paths []string) (variants []variant, _ error) {
	random := rand.New(rand.NewPCG(1, 1))
	generateNoise := func(lowestLevel, highestLevel int) []float32 {
		return b.settings.FillInput(func(_, _ int) uint8 { return uint8(lowestLevel + random.IntN(highestLevel-lowestLevel+1)) })
	}
	for _, levels := range [][2]int{{0, 31}, {224, 255}, {0, 255}} {
		variants = append(variants, variant{input: generateNoise(levels[0], levels[1]), isNoise: true})
	}
	variants = append(variants, variant{input: b.settings.FillInput(func(_, _ int) uint8 { return uint8(255 * random.IntN(2)) })})
	for _, levels := range [][2]int{{0, 0}, {0, 1}, {0, 8}, {128, 128}, {255, 255}} {
		for _, keptPercent := range []int{60, 25, 5} {
			image, err := os.ReadFile(paths[len(variants)%len(paths)])
			if err != nil {
				return nil, err
			}
			sample, err := b.settings.PrepareInput(image)
			if err != nil {
				return nil, err
			}
			input, planeSize := generateNoise(levels[0], levels[1]), len(sample)
			if !b.settings.IsChannelsLast {
				planeSize /= len(b.settings.Mean)
			}
			for start := 0; start < len(input); start += planeSize {
				copy(input[start:], sample[start:][:planeSize*keptPercent/100])
			}
			variants = append(variants, variant{input: input})
		}
	}
	return b.computeVariants(variants)
}

// computeVariants omits the variants for which the kernel would give no values.
func (b *builder) computeVariants(variants []variant) (computed []variant, _ error) {
	session, err := b.openSession(b.preciseModel, b.settings.GetSessionOptions(&b.settings.PreciseGuard))
	if err != nil {
		return nil, err
	}
	defer session.Close()
	for _, current := range variants {
		if result, err := b.settings.RunGraph(session, &b.settings.PreciseGuard, current.input); err == nil && !result.IsUndefined && isFinite(result.Outputs) {
			computed = append(computed, variant{current.input, result.Outputs, result.Operands, current.isNoise})
		}
	}
	return computed, nil
}

// measureErrorOnVariants returns the largest difference between model and the precise graph, on the variants that guard accepts.
func (b *builder) measureErrorOnVariants(model *onnxv1.Model, guard *onnxkernel.Guard, variants []variant, sampleNorms []float64) (largestError float64, _ error) {
	session, err := b.openSession(model, b.settings.GetSessionOptions(guard))
	if err != nil {
		return 0, err
	}
	defer session.Close()
	for _, current := range variants {
		if result, err := b.settings.RunGraph(session, guard, current.input); err == nil && guard.Accepts(result) && isFinite(result.Outputs) {
			largestError = max(largestError, measureImageError(current.outputs, result.Outputs, sampleNorms), measureOperandError(current.operands, result.Operands))
		}
	}
	return largestError, nil
}
