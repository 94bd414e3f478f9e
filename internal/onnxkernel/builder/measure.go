package builder

import (
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/kaldmark-port/tallyport/internal/gen/onnxv1"
	"github.com/kaldmark-port/tallyport/internal/onnxkernel"
	"github.com/kaldmark-port/tallyport/internal/onnxkernel/exact"
	"github.com/kaldmark-port/tallyport/internal/onnxkernel/ort"
)

// limitMargin is the factor by which one image's statistics may exceed those of the samples, and its error Options.MaxError.
const limitMargin = 2

// checkPreciseGraph compares the precise graph with the unchanged model, on each sample and on noise.
// The noise finds a rewrite of the graph that is wrong only for values that the samples lack.
func (b *builder) checkPreciseGraph(ctx context.Context, original *onnxv1.Model, paths []string, expected [][]ort.Tensor, variants []variant) error {
	results, err := b.collectResults(ctx, b.preciseModel, &b.settings.PreciseGuard, paths)
	if err != nil {
		return err
	}
	norms := measureNorms(expected)
	noise := slices.DeleteFunc(slices.Clone(variants), func(current variant) bool { return !current.isNoise })
	largestError, err := b.measureErrorOnVariants(original, new(onnxkernel.Guard), noise, norms)
	if err != nil {
		return err
	}
	for image, result := range results {
		if result.IsUndefined {
			return fmt.Errorf("%s: %s", paths[image], onnxkernel.UndefinedMessage)
		}
		largestError = max(largestError, measureImageError(expected[image], result.Outputs, norms))
	}
	if !(largestError <= b.MaxError) {
		return fmt.Errorf("the precise graph has an error of %.4g on a sample or on noise, which exceeds --max-error, %v; check --mean, --std and --bgr, or raise the limit", largestError, b.MaxError)
	}
	return nil
}

func isFinite(outputs []ort.Tensor) bool {
	return !slices.ContainsFunc(measureNorms([][]ort.Tensor{outputs}), func(norm float64) bool { return !(norm <= math.MaxFloat64) })
}

// fitGuard sets the limits of guard from the samples for which the graph is accurate, and returns the error of the graph.
// That error omits the samples that guard leaves to the precise graph, unless they are the majority.
func (b *builder) fitGuard(precision exact.Precision, guard *onnxkernel.Guard, expected [][]ort.Tensor, results []onnxkernel.Result) float64 {
	limits, norms := make([]float32, len(results[0].Statistics)), measureNorms(expected)
	for image, result := range results {
		if guard.Accepts(result) && isFinite([]ort.Tensor{{Values: result.Statistics}}) && measureImageError(expected[image], result.Outputs, norms) <= limitMargin*b.MaxError {
			for index, statistic := range result.Statistics {
				limits[index] = max(limits[index], min(limitMargin*statistic, math.MaxFloat32))
			}
		}
	}
	guard.Limits = limits
	var actual, acceptedExpected, acceptedActual [][]ort.Tensor
	for image, result := range results {
		if actual = append(actual, result.Outputs); guard.Accepts(result) {
			acceptedExpected, acceptedActual = append(acceptedExpected, expected[image]), append(acceptedActual, result.Outputs)
		}
	}
	b.preciseImageCount = len(results) - len(acceptedActual)
	if 2*len(acceptedActual) < len(results) {
		return b.reportError(precision, expected, actual)
	}
	return b.reportError(precision, acceptedExpected, acceptedActual)
}

// measureNorms returns, for each output, the mean over the images of the sum of its squared values.
func measureNorms(images [][]ort.Tensor) []float64 {
	norms := make([]float64, len(images[0]))
	for _, outputs := range images {
		for output, tensor := range outputs {
			for _, value := range tensor.Values {
				norms[output] += float64(value) * float64(value) / float64(len(images))
			}
		}
	}
	return norms
}

func sumSquaredDifferences(expected, actual ort.Tensor) (sum float64) {
	for index, value := range expected.Values {
		difference := float64(actual.Values[index]) - float64(value)
		sum += difference * difference
	}
	return sum
}

// measureImageError returns the largest error of a float output, relative to its own values or to sampleNorms, whichever are larger.
// The error of any other output is the share of its elements that differ.
func measureImageError(expected, actual []ort.Tensor, sampleNorms []float64) (largestError float64) {
	for output, norm := range measureNorms([][]ort.Tensor{expected}) {
		if difference := sumSquaredDifferences(expected[output], actual[output]); difference != 0 {
			largestError = max(largestError, math.Sqrt(difference/max(norm, sampleNorms[output])))
		}
		changedCount := 0
		for index, integer := range expected[output].Integers {
			if integer != actual[output].Integers[index] {
				changedCount++
			}
		}
		largestError = max(largestError, float64(changedCount)/float64(max(len(expected[output].Integers), 1)))
	}
	return largestError
}

// measureOperandError returns the largest error of a tensor of actual, relative to its own values, since ArgMax ignores their scale.
// It omits the elements that are not finite in expected, such as those of a mask.
func measureOperandError(expected, actual []ort.Tensor) (largestError float64) {
	for operand, tensor := range actual {
		var norm, difference float64
		for index, value := range expected[operand].Values {
			if reference := float64(value); math.Abs(reference) <= math.MaxFloat32 {
				norm, difference = norm+reference*reference, difference+math.Pow(float64(tensor.Values[index])-reference, 2)
			}
		}
		if difference != 0 {
			largestError = max(largestError, math.Sqrt(difference/norm))
		}
	}
	return largestError
}

// reportError returns the larger of two errors. One is the root mean square of a float output's differences over that of
// its values. The other is the share of the images with another answer: another top class, or another integer output.
func (b *builder) reportError(precision exact.Precision, expected, actual [][]ort.Tensor) float64 {
	var valueError float64
	changedImages := map[int]bool{}
	for output, norm := range measureNorms(expected) {
		var squaredDifference float64
		for image := range expected {
			before, after := expected[image][output], actual[image][output]
			squaredDifference += sumSquaredDifferences(before, after) / float64(len(expected))
			if !slices.Equal(before.Integers, after.Integers) || b.settings.IsClassifier && findMaximum(before.Values) != findMaximum(after.Values) {
				changedImages[image] = true
			}
		}
		if squaredDifference != 0 {
			valueError = max(valueError, math.Sqrt(squaredDifference/norm))
		}
	}
	fmt.Fprintf(b.Progress, "%s, against the float32 model: relative error %.4f, and another answer for %d of %d images\n", precision, valueError, len(changedImages), len(expected))
	return max(valueError, float64(len(changedImages))/float64(len(expected)))
}

func findMaximum(values []float32) int { return slices.Index(values, slices.Max(values)) }
