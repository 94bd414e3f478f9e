package builder

import (
	"context"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/kaldmark-port/tallyport/internal/gen/onnxv1"
	"github.com/kaldmark-port/tallyport/internal/onnxkernel/exact"
	"github.com/kaldmark-port/tallyport/internal/onnxkernel/ort"
)

const (
	// PrecisionAuto selects the fastest exact.Precision whose error is within Options.MaxError.
	PrecisionAuto = "auto"
	// PrecisionFloat32 keeps the model as it is, so its outputs depend on the CPU. It is for comparisons; see journal/one-answer.md.
	PrecisionFloat32 = "float32"
)

var precisions = map[string][]exact.Precision{
	PrecisionAuto: {exact.Int8, exact.Wide}, string(exact.Int8): {exact.Int8}, string(exact.Wide): {exact.Wide}, PrecisionFloat32: nil,
}

func (b *builder) checkPrecision() error {
	if _, exists := precisions[b.Precision]; !exists {
		return fmt.Errorf("--precision is %q, expected auto, int8, wide or float32", b.Precision)
	}
	return nil
}

// convertModel calibrates on every second image, and measures the error on the others.
func (b *builder) convertModel(ctx context.Context, original *onnxv1.Model) (*onnxv1.Model, error) {
	var paths [2][]string
	for index, path := range b.imagePaths {
		paths[index%2] = append(paths[index%2], path)
	}
	simplified, err := b.simplifyModel(original)
	if err != nil {
		return nil, err
	}
	expected, err := b.collectOutputs(ctx, original, paths[1])
	if err == nil {
		b.maxOutputBytes, err = b.settings.ChooseOutputFormat(expected[0], int(b.MaxNamedInputs))
	}
	if err != nil || b.Precision == PrecisionFloat32 {
		b.settings.Optimization = ort.OptimizeAll
		return original, err
	}
	calibration, err := b.calibrate(ctx, simplified, paths[0])
	if err != nil {
		return nil, err
	}
	for _, precision := range precisions[b.Precision] {
		converted, err := exact.Convert(simplified, calibration, precision)
		if err != nil {
			return nil, err
		}
		actual, err := b.collectOutputs(ctx, converted, paths[1])
		if err != nil {
			return nil, err
		}
		if b.reportError(precision, expected, actual) <= b.MaxError {
			return converted, nil
		}
	}
	return nil, fmt.Errorf("the error exceeds --max-error, %v; check --mean, --std and --bgr, or raise the limit", b.MaxError)
}

func (b *builder) openSession(model *onnxv1.Model, options ort.Options) (*ort.Session, error) {
	content, err := proto.Marshal(model)
	if err != nil {
		return nil, err
	}
	return b.runtime.NewSession(content, options)
}

// simplifyModel folds constants, and each batch normalization into its convolution.
func (b *builder) simplifyModel(model *onnxv1.Model) (*onnxv1.Model, error) {
	options := b.settings.GetSessionOptions()
	options.Optimization, options.OptimizedPath = ort.OptimizeBasic, filepath.Join(b.directory, "simplified.onnx")
	defer os.Remove(options.OptimizedPath)
	session, err := b.openSession(model, options)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", b.ModelPath, err)
	}
	session.Close()
	simplified := new(onnxv1.Model)
	content, err := os.ReadFile(options.OptimizedPath)
	if err == nil {
		err = proto.Unmarshal(content, simplified)
	}
	if err == nil && b.Precision != PrecisionFloat32 {
		err = exact.CheckOperators(simplified)
	}
	return simplified, err
}

// runImages calls visit with the input and the named outputs for each image.
func (b *builder) runImages(ctx context.Context, model *onnxv1.Model, outputNames, paths []string, visit func(input []float32, outputs []ort.Tensor) error) error {
	options := b.settings.GetSessionOptions()
	options.OutputNames = outputNames
	session, err := b.openSession(model, options)
	if err != nil {
		return err
	}
	defer session.Close()
	for _, path := range paths {
		var input []float32
		var outputs []ort.Tensor
		image, err := os.ReadFile(path)
		if err == nil {
			input, err = b.settings.PrepareInput(image)
		}
		if err == nil {
			outputs, err = session.Run(input)
		}
		if err == nil {
			err = visit(input, outputs)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		} else if ctx.Err() != nil {
			return ctx.Err()
		}
	}
	return nil
}

func (b *builder) collectOutputs(ctx context.Context, model *onnxv1.Model, paths []string) (results [][]ort.Tensor, err error) {
	err = b.runImages(ctx, model, b.settings.OutputNames, paths, func(_ []float32, outputs []ort.Tensor) error {
		results = append(results, outputs)
		return nil
	})
	return results, err
}

func (b *builder) calibrate(ctx context.Context, model *onnxv1.Model, paths []string) (exact.Calibration, error) {
	exposed, names, calibration := proto.CloneOf(model), slices.Clone(b.settings.OutputNames), exact.Calibration{}
	for _, node := range model.Graph.Nodes {
		for _, name := range node.Outputs {
			if name != "" && !slices.Contains(names, name) {
				names, exposed.Graph.Outputs = append(names, name), append(exposed.Graph.Outputs, &onnxv1.Value{Name: name})
			}
		}
	}
	return calibration, b.runImages(ctx, exposed, names, paths, func(input []float32, outputs []ort.Tensor) error {
		err := calibration.AddSample(b.settings.InputName, ort.Tensor{ElementType: ort.TypeFloat32, Shape: b.settings.InputShape, Values: input})
		for index := 0; err == nil && index < len(outputs); index++ {
			err = calibration.AddSample(names[index], outputs[index])
		}
		return err
	})
}

// reportError returns the larger of two errors. One is the root mean square of a float output's differences over that of
// its values. The other is the share of the images with another answer: another top class, or another integer output.
func (b *builder) reportError(precision exact.Precision, expected, actual [][]ort.Tensor) float64 {
	var valueError float64
	changedImages := map[int]bool{}
	for output, tensor := range expected[0] {
		var squaredDifference, squaredValue float64
		for image := range expected {
			before, after := expected[image][output].Values, actual[image][output].Values
			for index, value := range before {
				squaredDifference, squaredValue = squaredDifference+math.Pow(float64(after[index]-value), 2), squaredValue+math.Pow(float64(value), 2)
			}
			if tensor.ElementType != ort.TypeFloat32 && !slices.Equal(before, after) || b.settings.IsClassifier && findMaximum(before) != findMaximum(after) {
				changedImages[image] = true
			}
		}
		if tensor.ElementType == ort.TypeFloat32 && squaredDifference != 0 {
			valueError = max(valueError, math.Sqrt(squaredDifference/squaredValue))
		}
	}
	fmt.Fprintf(b.Progress, "%s, against the float32 model: relative error %.4f, and another answer for %d of %d images\n", precision, valueError, len(changedImages), len(expected))
	return max(valueError, float64(len(changedImages))/float64(len(expected)))
}

func findMaximum(values []float32) int { return slices.Index(values, slices.Max(values)) }
