package onnxkernel

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"math"
	"slices"

	"github.com/kaldmark-port/tallyport/internal/kernel/work"
	"github.com/kaldmark-port/tallyport/internal/onnxkernel/ort"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	topClassCount = 5
	// longestValue and longestIndex have the longest encodings of a float32 or an int64, and of an index, in JSON.
	longestValue = float32(-1e20)
	longestIndex = 999_999_999
)

type output struct {
	Top []scoredClass `json:"top,omitempty"`
	// Values has a []float32 or an []int64 for each output.
	Values map[string]any `json:"values,omitempty"`
	// Digest covers every output value, so a CPU that changes any bit fails a comparison and the vectors.
	Digest string `json:"digest"`
}

type namedOutput struct {
	Inputs map[string]json.RawMessage `json:"inputs"`
}

type scoredClass struct {
	Index int     `json:"index"`
	Label string  `json:"label,omitempty"`
	Score float32 `json:"score"`
}

func (s *Settings) formatOutput(tensors []ort.Tensor) ([]byte, error) {
	result, hash := output{Values: map[string]any{}}, sha256.New()
	for index, tensor := range tensors {
		for position, value := range tensor.Values {
			if math.IsNaN(float64(value)) || math.IsInf(float64(value), 0) {
				return nil, work.Rejectf(work.CodeInvalidInput, "the model's output for this image is not finite")
			} else if value == 0 {
				tensor.Values[position] = 0 // Architectures differ in the sign of the maximum of 0 and -0.
			}
		}
		var elements any = tensor.Values
		if tensor.ElementType != ort.TypeFloat32 {
			elements = tensor.Integers
		}
		_ = binary.Write(hash, binary.LittleEndian, elements) // A hash never fails.
		if s.IsClassifier {
			result.Top = s.selectTopClasses(tensor.Values)
		} else {
			result.Values[s.OutputNames[index]] = elements
		}
	}
	result.Digest = hex.EncodeToString(hash.Sum(nil)[:8])
	return json.Marshal(result)
}

// selectTopClasses prefers the lower index among equal scores.
func (s *Settings) selectTopClasses(scores []float32) (top []scoredClass) {
	for index, score := range scores {
		if len(top) < topClassCount || score > top[topClassCount-1].Score {
			top = append(top[:min(len(top), topClassCount-1)], scoredClass{Index: index, Score: score})
			slices.SortStableFunc(top, func(a, b scoredClass) int { return cmp.Compare(b.Score, a.Score) })
		}
	}
	for rank := range top {
		if s.Labels != nil {
			top[rank].Label = s.Labels[top[rank].Index]
		}
	}
	return top
}

// ChooseOutputFormat sets IsClassifier for a model with outputs like tensors, and returns the limit on the output of a job with up
// to maxNamedInputs images. It returns an error if the output of such a job for this image would exceed any kernel's limit.
func (s *Settings) ChooseOutputFormat(tensors []ort.Tensor, maxNamedInputs int) (maxOutputBytes int, _ error) {
	longest, valueCount := output{Values: map[string]any{}, Digest: hex.EncodeToString(make([]byte, 8))}, 0
	for index, tensor := range tensors {
		valueCount += ort.CountElements(tensor.Shape)
		longest.Values[s.OutputNames[index]] = slices.Repeat([]float32{longestValue}, min(ort.CountElements(tensor.Shape), record.MaxDeclaredOutputBytes))
	}
	isVector := len(tensors) == 1 && tensors[0].ElementType == ort.TypeFloat32 && slices.Contains(tensors[0].Shape, int64(valueCount))
	if s.Labels != nil && (!isVector || len(s.Labels) != valueCount) {
		return 0, fmt.Errorf("%d labels need one output with that many scores, but the model has %d with %d values", len(s.Labels), len(tensors), valueCount)
	}
	imageBytes := measureJSON(longest)
	if s.IsClassifier = s.Labels != nil || isVector && imageBytes > record.MaxOutputBytes; s.IsClassifier {
		imageBytes, longest.Values = 0, nil
		for _, label := range append([]string{""}, s.Labels...) {
			longest.Top = slices.Repeat([]scoredClass{{longestIndex, label, longestValue}}, topClassCount)
			imageBytes = max(imageBytes, measureJSON(longest))
		}
	}
	sample, err := s.formatOutput(tensors)
	if jobBytes := computeJobBytes(len(sample), maxNamedInputs); err == nil && jobBytes > record.MaxDeclaredOutputBytes {
		err = fmt.Errorf("the model's %d output values take %d bytes in a job, above the limit of %d; select fewer in the graph, with ArgMax or TopK",
			valueCount, jobBytes, record.MaxDeclaredOutputBytes)
	}
	return min(computeJobBytes(imageBytes, maxNamedInputs), record.MaxDeclaredOutputBytes), err
}

// computeJobBytes returns the size of a job's output if each image has one of imageBytes, and the longest name.
func computeJobBytes(imageBytes, maxNamedInputs int) int {
	if maxNamedInputs == 0 {
		return imageBytes
	}
	return len(`{"inputs":{}}`) + maxNamedInputs*(len(`"":,`)+record.MaxNameBytes+imageBytes)
}

func measureJSON(result output) int {
	encoded, _ := json.Marshal(result) // Its values are finite.
	return len(encoded)
}
