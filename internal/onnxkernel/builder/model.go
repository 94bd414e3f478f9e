package builder

import (
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"strings"
	"unicode/utf8"

	"google.golang.org/protobuf/proto"

	"github.com/kaldmark-port/tallyport/internal/gen/onnxv1"
	"github.com/kaldmark-port/tallyport/internal/kernel/raster"
	"github.com/kaldmark-port/tallyport/internal/onnxkernel"
	"github.com/kaldmark-port/tallyport/internal/onnxkernel/ort"
)

// From constantIRVersion on, an initializer that is no input is a constant.
const constantIRVersion = 4

// readModel returns the user's model with a fixed input shape, and derives the settings from it.
func (b *builder) readModel() (*onnxv1.Model, error) {
	content, err := os.ReadFile(b.ModelPath)
	if err != nil {
		return nil, err
	}
	model := new(onnxv1.Model)
	if err := proto.Unmarshal(content, model); err != nil || len(model.Graph.GetOutputs()) == 0 {
		return nil, fmt.Errorf("%s is not an ONNX model", b.ModelPath)
	}
	graph := model.Graph
	model.IrVersion, graph.Inputs = max(model.IrVersion, constantIRVersion), slices.DeleteFunc(graph.Inputs, func(input *onnxv1.Value) bool {
		return slices.ContainsFunc(graph.Initializers, func(constant *onnxv1.Tensor) bool { return constant.Name == input.Name })
	})
	if len(graph.Inputs) != 1 {
		return nil, fmt.Errorf("%s has %d inputs, expected one image", b.ModelPath, len(graph.Inputs))
	}
	b.settings = onnxkernel.Settings{InputName: graph.Inputs[0].Name, IsBGR: b.IsBGR, ShouldCrop: b.ShouldCrop, MaxPreciseImages: max(int(b.MaxNamedInputs), 1)}
	for _, output := range graph.Outputs {
		b.settings.OutputNames = append(b.settings.OutputNames, output.Name)
	}
	return model, errors.Join(b.fixInputShape(graph.Inputs[0].Type.GetTensor()), b.readLabels())
}

func (b *builder) fixInputShape(input *onnxv1.TensorType) error {
	var shape []int64
	for _, dimension := range input.GetShape().GetDimensions() {
		shape = append(shape, max(dimension.Size, 0))
	}
	isChannelCount := func(size int64) bool { return size == 1 || size == 3 }
	if input.GetElementType() != ort.TypeFloat32 || len(shape) != 4 || shape[0] > 1 || !isChannelCount(shape[1]) && !isChannelCount(shape[3]) {
		return fmt.Errorf("the model's input has element type %d and shape %v, expected one float32 image with 1 or 3 channels, as NCHW or NHWC", input.GetElementType(), shape)
	}
	channelCount, size := shape[1], shape[2:]
	if b.settings.IsChannelsLast = !isChannelCount(channelCount); b.settings.IsChannelsLast {
		channelCount, size = shape[3], shape[1:3]
	}
	for index, requested := range []int64{b.Height, b.Width} {
		if requested != 0 && size[index] != 0 && requested != size[index] {
			return fmt.Errorf("--width and --height differ from the model's input shape %v", shape)
		} else if size[index] = max(size[index], requested); size[index] <= 0 || size[index] > raster.MaxSide {
			return fmt.Errorf("the model's input has a variable size; pass --width and --height, from 1 to %d", raster.MaxSide)
		}
	}
	shape[0], b.settings.InputShape = 1, shape
	for index, size := range shape {
		input.Shape.Dimensions[index] = &onnxv1.Dimension{Size: size}
	}
	var meanError, deviationError error
	b.settings.Mean, meanError = expandToChannels("--mean", b.Mean, int(channelCount))
	b.settings.StandardDeviation, deviationError = expandToChannels("--std", b.StandardDeviation, int(channelCount))
	if slices.Contains(b.StandardDeviation, 0) {
		deviationError = errors.New("--std must not be 0")
	}
	return errors.Join(meanError, deviationError)
}

func expandToChannels(flag string, values []float32, channelCount int) ([]float32, error) {
	if len(values) != 1 && len(values) != channelCount || slices.ContainsFunc(values, func(value float32) bool { return !(math.Abs(float64(value)) <= math.MaxFloat32) }) {
		return nil, fmt.Errorf("%s is %v, expected one number, or one for each of %d channels", flag, values, channelCount)
	}
	return slices.Repeat(values, channelCount/len(values)), nil
}

func (b *builder) readLabels() error {
	if b.LabelsPath == "" {
		return nil
	}
	content, err := os.ReadFile(b.LabelsPath)
	if err == nil && !utf8.Valid(content) {
		return fmt.Errorf("%s is not in UTF-8", b.LabelsPath)
	}
	text := strings.ReplaceAll(strings.TrimPrefix(string(content), "\ufeff"), "\r\n", "\n")
	b.settings.Labels = strings.Split(strings.TrimRight(text, "\n"), "\n")
	return err
}
