package onnxkernel

import (
	"bytes"
	"math"
	"slices"

	"github.com/kaldmark-port/tallyport/internal/onnxkernel/ort"
)

// Guard names the further outputs of a converted graph that tell whether its result for one image is valid.
// Each has the same bits on every CPU, so all replicas take the same decision.
type Guard struct {
	// Checks are scalars. One is NaN if an operation had no defined result.
	Checks []string `json:"checks,omitempty"`
	// Statistics are scalars with which the graph's rounding error grows.
	Statistics []string `json:"statistics,omitempty"`
	// Limits has the largest valid value of each element of Result.Statistics. Without limits, every value is valid.
	Limits []float32 `json:"limits,omitempty"`
	// Quantized has the 8-bit tensors that can saturate.
	Quantized []QuantizedTensor `json:"quantized,omitempty"`
	// Operands are the float tensors from which the graph derives integers or Booleans. Only the builder reads them, to measure their error.
	Operands []string `json:"-"`
}

// QuantizedTensor is saturated if an element has one of SaturatedLevels.
type QuantizedTensor struct {
	Name            string `json:"name"`
	SaturatedLevels []byte `json:"saturated_levels"`
}

// ListOutputNames returns the names in the order that RunGraph expects, after the model's own outputs.
func (g *Guard) ListOutputNames() []string {
	names := slices.Concat(g.Operands, g.Checks, g.Statistics)
	for _, tensor := range g.Quantized {
		names = append(names, tensor.Name)
	}
	return names
}

// Result is one run of a graph.
type Result struct {
	Outputs, Operands []ort.Tensor
	// Statistics has the input's texture and its reciprocal, and then the values of Guard.Statistics.
	Statistics               []float32
	IsUndefined, IsSaturated bool
}

// Accepts reports whether result is within the conditions under which the builder measured the graph's error.
func (g *Guard) Accepts(result Result) bool {
	for index, limit := range g.Limits {
		if !(result.Statistics[index] <= limit) { // A statistic can be NaN.
			return false
		}
	}
	return !result.IsUndefined && !result.IsSaturated
}

// RunGraph takes a session that was opened with GetSessionOptions(guard).
func (s *Settings) RunGraph(session *ort.Session, guard *Guard, input []float32) (Result, error) {
	texture := s.measureTexture(input)
	result := Result{Statistics: []float32{texture, 1 / texture}}
	operandsEnd := len(s.OutputNames) + len(guard.Operands)
	checksEnd := operandsEnd + len(guard.Checks)
	statisticsEnd := checksEnd + len(guard.Statistics)
	err := session.VisitOutputs(input, func(index int, view ort.View) {
		switch {
		case index < len(s.OutputNames):
			result.Outputs = append(result.Outputs, view.Copy())
		case index < operandsEnd:
			result.Operands = append(result.Operands, view.Copy())
		case index < checksEnd:
			result.IsUndefined = result.IsUndefined || math.IsNaN(float64(view.Copy().Values[0]))
		case index < statisticsEnd:
			result.Statistics = append(result.Statistics, view.Copy().Values[0])
		default:
			for _, level := range guard.Quantized[index-statisticsEnd].SaturatedLevels {
				result.IsSaturated = result.IsSaturated || bytes.IndexByte(view.GetBytes(), level) >= 0
			}
		}
	})
	return result, err
}

// measureTexture returns the root of the summed differences between consecutive pixels. In a flat image or a test pattern
// many positions have the same rounding error, so pooling does not average it out.
func (s *Settings) measureTexture(input []float32) float32 {
	pixelStride, sum := 1, 0.0
	if s.IsChannelsLast {
		pixelStride = len(s.Mean)
	}
	for index, value := range input[pixelStride:] {
		sum += math.Abs(float64(value) - float64(input[index]))
	}
	return float32(math.Sqrt(sum))
}
