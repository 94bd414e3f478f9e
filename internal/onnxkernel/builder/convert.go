package builder

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/kaldmark-port/tallyport/internal/gen/onnxv1"
	"github.com/kaldmark-port/tallyport/internal/onnxkernel"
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
	if b.preciseModel, b.settings.PreciseGuard, err = exact.Convert(simplified, calibration, exact.Precise); err != nil {
		return nil, err
	}
	variants, err := b.generateVariants(paths[1])
	if err != nil {
		return nil, err
	}
	converted, err := b.selectPrecision(ctx, simplified, calibration, paths[1], expected, variants)
	if err != nil {
		return nil, err
	}
	return converted, b.checkPreciseGraph(ctx, original, paths[1], expected, variants)
}

// selectPrecision returns the first graph that is accurate for the samples, and for the variants that its guard accepts.
// If one is accurate only for the samples, and no later one is, the precise graph computes every image.
func (b *builder) selectPrecision(ctx context.Context, simplified *onnxv1.Model, calibration exact.Calibration, paths []string, expected [][]ort.Tensor, variants []variant) (*onnxv1.Model, error) {
	isAccurateForSamples := false
	for _, precision := range precisions[b.Precision] {
		converted, guard, err := exact.Convert(simplified, calibration, precision)
		if err != nil {
			return nil, err
		}
		results, err := b.collectResults(ctx, converted, &guard, paths)
		if err != nil {
			return nil, err
		}
		if !(b.fitGuard(precision, &guard, expected, results) <= b.MaxError) {
			continue
		}
		variantError, err := b.measureErrorOnVariants(converted, &guard, variants, measureNorms(expected))
		if err != nil || variantError <= limitMargin*b.MaxError {
			b.settings.Guard = guard
			return converted, err
		}
		isAccurateForSamples = true
		fmt.Fprintf(b.Progress, "%s is not used: its error on an image unlike the samples is %.4f, above %d times --max-error\n", precision, variantError, limitMargin)
	}
	if !isAccurateForSamples {
		return nil, fmt.Errorf("the error exceeds --max-error, %v; check --mean, --std and --bgr, or raise the limit", b.MaxError)
	}
	b.settings.Guard, b.preciseImageCount = b.settings.PreciseGuard, len(paths)
	return b.preciseModel, nil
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
	options := b.settings.GetSessionOptions(new(onnxkernel.Guard))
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

// runImages opens model with options, and calls run with the input of each image.
func (b *builder) runImages(ctx context.Context, model *onnxv1.Model, options ort.Options, paths []string, run func(session *ort.Session, input []float32) error) error {
	session, err := b.openSession(model, options)
	if err != nil {
		return err
	}
	defer session.Close()
	for _, path := range paths {
		var input []float32
		image, err := os.ReadFile(path)
		if err == nil {
			input, err = b.settings.PrepareInput(image)
		}
		if err == nil {
			err = run(session, input)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		} else if ctx.Err() != nil {
			return ctx.Err()
		}
	}
	return nil
}

func (b *builder) collectResults(ctx context.Context, model *onnxv1.Model, guard *onnxkernel.Guard, paths []string) (results []onnxkernel.Result, err error) {
	err = b.runImages(ctx, model, b.settings.GetSessionOptions(guard), paths, func(session *ort.Session, input []float32) error {
		result, err := b.settings.RunGraph(session, guard, input)
		results = append(results, result)
		return err
	})
	return results, err
}

func (b *builder) collectOutputs(ctx context.Context, model *onnxv1.Model, paths []string) (outputs [][]ort.Tensor, _ error) {
	results, err := b.collectResults(ctx, model, new(onnxkernel.Guard), paths)
	for _, result := range results {
		outputs = append(outputs, result.Outputs)
	}
	return outputs, err
}

func (b *builder) calibrate(ctx context.Context, model *onnxv1.Model, paths []string) (exact.Calibration, error) {
	exposed, options := proto.CloneOf(model), b.settings.GetSessionOptions(new(onnxkernel.Guard))
	for _, node := range model.Graph.Nodes {
		for _, name := range node.Outputs {
			if name != "" && !slices.Contains(options.OutputNames, name) {
				options.OutputNames, exposed.Graph.Outputs = append(options.OutputNames, name), append(exposed.Graph.Outputs, &onnxv1.Value{Name: name})
			}
		}
	}
	// Black and white bound the input.
	extremes := slices.Concat(b.settings.FillInput(func(_, _ int) uint8 { return 0 }), b.settings.FillInput(func(_, _ int) uint8 { return math.MaxUint8 }))
	calibration := exact.Calibration{b.settings.InputName: {
		ElementType: ort.TypeFloat32, Shape: b.settings.InputShape,
		Minimum: min(slices.Min(extremes), 0), Maximum: max(slices.Max(extremes), 0), HasExactMinimum: true, HasExactMaximum: true,
	}}
	return calibration, b.runImages(ctx, exposed, options, paths, func(session *ort.Session, input []float32) error {
		var shapeError error
		err := session.VisitOutputs(input, func(index int, view ort.View) {
			shapeError = cmp.Or(shapeError, calibration.AddSample(options.OutputNames[index], view.Copy()))
		})
		return cmp.Or(err, shapeError)
	})
}
