// Package exact rewrites a float32 ONNX graph into one whose outputs have the same bits on every CPU.
//
// A CPU changes the order of a sum, whether a product is rounded before an addition, and how a function such as exp is
// approximated. The new graph is free of all three, if onnxruntime runs it without optimization:
//   - Every sum is over integers, in a type that holds each partial sum exactly.
//   - Every other node rounds once, as IEEE 754 prescribes, or only selects and moves values.
//   - Transcendental functions are tables.
//
// A graph with any other operator is refused. The new graph has further outputs, an [onnxkernel.Guard], which show whether
// an operation had no defined result for an image, and whether its rounding error may be larger than for the samples.
package exact

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/kaldmark-port/tallyport/internal/gen/onnxv1"
	"github.com/kaldmark-port/tallyport/internal/onnxkernel"
	"github.com/kaldmark-port/tallyport/internal/onnxkernel/ort"
)

// Precision selects the arithmetic of convolutions, and of products with constant matrices.
type Precision string

const (
	// Int8 is the fastest. It has 8-bit values within the ranges that the samples gave, and 7-bit weights.
	Int8 Precision = "int8"
	// Wide has integers of up to 16 bits, scaled anew for each input, and sums them in floating point.
	Wide Precision = "wide"
	// Precise is about as accurate as float32, and several times slower than Wide. It computes the images that their guards do not accept.
	Precise Precision = "precise"
)

// minOperatorSet is the first version in which Min and Max broadcast.
const minOperatorSet = 8

// converter builds a graph node by node. It panics with an unsupportedError, which Convert returns.
type converter struct {
	graphBuilder
	source    *onnxv1.Graph
	precision Precision
	tensors   Calibration
	constants map[string]*onnxv1.Tensor
	// forms maps a tensor of source to the tensors of the new graph that hold it.
	forms map[form]string
	// fusedOutputs has the outputs of nodes that became part of an earlier one.
	fusedOutputs map[string]bool
	// mayHaveNaN is set for the tensors of source that can hold a NaN which no check of guard would find.
	mayHaveNaN map[string]bool
	guard      onnxkernel.Guard
}

type unsupportedError string

func requireSupport(isSupported bool, format string, arguments ...any) {
	if !isSupported {
		panic(unsupportedError(fmt.Sprintf(format, arguments...)))
	}
}

// findConversion returns nil for an operator that cannot be made exact.
func findConversion(node *onnxv1.Node) func(*converter, *onnxv1.Node) {
	if node.Domain != "" && node.Domain != "ai.onnx" {
		return nil
	}
	switch node.Operator {
	case "Reshape", "Flatten", "Transpose", "Squeeze", "Unsqueeze", "Split", "Slice", "Gather", "GatherElements", "Pad", "Expand", "Tile", "Identity",
		"DepthToSpace", "SpaceToDepth", "ArgMax", "ArgMin", "TopK", "ReduceMax", "ReduceMin", "GlobalMaxPool", "Where",
		"Greater", "GreaterOrEqual", "Less", "LessOrEqual", "Equal", "Not", "And", "Or", "Xor":
		return (*converter).copyNode
	case "Cast":
		return (*converter).convertCast
	case "Add", "Sub", "Mul", "Div", "Max", "Min", "Abs", "Neg", "Floor", "Ceil", "Relu", "LeakyRelu", "PRelu", "Clip", "Concat",
		"HardSigmoid", "HardSwish", "Sigmoid", "Tanh", "Erf", "Exp", "Gelu", "Sqrt", "Pow":
		return (*converter).convertElementwise
	case "Conv", "ConvTranspose":
		return (*converter).convertConvolution
	case "MatMul", "Gemm":
		return (*converter).convertMatrixProduct
	case "MaxPool":
		return (*converter).convertMaxPool
	case "AveragePool":
		return (*converter).convertAveragePool
	case "GlobalAveragePool":
		return (*converter).convertGlobalAveragePool
	case "ReduceMean", "ReduceSum":
		return (*converter).convertReduction
	case "Softmax":
		return (*converter).convertSoftmax
	case "BatchNormalization":
		return (*converter).convertBatchNormalization
	case "LayerNormalization":
		return (*converter).convertLayerNormalization
	case "Resize", "Upsample":
		return (*converter).convertResize
	}
	return nil
}

// CheckOperators returns an error that names each operator of model that Convert does not know.
func CheckOperators(model *onnxv1.Model) error {
	if version := getOperatorSet(model); version < minOperatorSet {
		return fmt.Errorf("the model has opset %d; export it with %d or later", version, minOperatorSet)
	}
	unknown := map[string]bool{}
	for _, node := range model.Graph.Nodes {
		if findConversion(node) == nil {
			unknown[node.Operator] = true
		}
	}
	if len(unknown) > 0 {
		return fmt.Errorf("these operators cannot be made bit-identical: %s; export the float32 model without them", strings.Join(slices.Sorted(maps.Keys(unknown)), ", "))
	}
	return nil
}

func getOperatorSet(model *onnxv1.Model) (version int64) {
	for _, set := range model.OperatorSets {
		if set.GetDomain() == "" || set.GetDomain() == "ai.onnx" {
			version = set.Version
		}
	}
	return version
}

// Convert takes a model with one input and folded constants, which has passed CheckOperators. The guard has no limits yet.
func Convert(model *onnxv1.Model, calibration Calibration, precision Precision) (converted *onnxv1.Model, guard onnxkernel.Guard, err error) {
	source := model.Graph
	c := &converter{
		graphBuilder: graphBuilder{&onnxv1.Graph{Name: "exact", Inputs: source.Inputs, Outputs: slices.Clone(source.Outputs)}, getOperatorSet(model)},
		source:       source, precision: precision, tensors: calibration.addHeadroom(), mayHaveNaN: map[string]bool{},
		constants: map[string]*onnxv1.Tensor{}, forms: map[form]string{{name: source.Inputs[0].Name}: source.Inputs[0].Name}, fusedOutputs: map[string]bool{},
	}
	for _, constant := range source.Initializers {
		c.constants[constant.Name], c.tensors[constant.Name] = constant, &TensorRange{ElementType: constant.ElementType, Shape: constant.Shape}
		c.mayHaveNaN[constant.Name] = constant.ElementType == ort.TypeFloat32 &&
			slices.ContainsFunc(c.readConstant(constant.Name), func(value float32) bool { return math.IsNaN(float64(value)) })
	}
	var node *onnxv1.Node
	defer func() {
		if cause := recover(); cause != nil {
			message, isUnsupported := cause.(unsupportedError)
			if !isUnsupported {
				panic(cause)
			}
			err = fmt.Errorf("the %s node of %q cannot be made bit-identical: %s", node.Operator, node.Outputs[0], message)
		}
	}()
	for _, node = range source.Nodes {
		if !c.fusedOutputs[node.Outputs[0]] {
			c.convertNode(node)
		}
	}
	for _, output := range source.Outputs {
		identity := &onnxv1.Node{Operator: "Identity", Inputs: []string{c.getValues(output.Name)}, Outputs: []string{output.Name}}
		c.graph.Nodes = append(c.graph.Nodes, identity)
	}
	for _, name := range c.guard.ListOutputNames() {
		c.graph.Outputs = append(c.graph.Outputs, &onnxv1.Value{Name: name})
	}
	return &onnxv1.Model{IrVersion: model.IrVersion, Graph: c.graph, OperatorSets: []*onnxv1.OperatorSet{
		{Domain: proto.String(""), Version: c.operatorSet}, {Domain: proto.String(microsoftDomain), Version: 1},
	}}, c.guard, nil
}

// TensorRange describes a tensor over all samples.
type TensorRange struct {
	ElementType int32
	Shape       []int64
	// The range always includes 0.
	Minimum, Maximum float32
	// No image exceeds an exact bound.
	HasExactMinimum, HasExactMaximum bool
}

// Calibration has the input and each node's outputs, by name.
type Calibration map[string]*TensorRange

// addHeadroom returns a copy whose inexact bounds are wider, so that an image like the samples reaches neither of them.
func (c Calibration) addHeadroom() Calibration {
	const headroom = 1.25
	widened := Calibration{}
	for name, tensor := range c {
		widened[name] = new(*tensor)
		if !tensor.HasExactMaximum {
			widened[name].Maximum = max(headroom*tensor.Maximum, -tensor.Minimum/64, minRange)
		}
		if !tensor.HasExactMinimum {
			widened[name].Minimum = min(headroom*tensor.Minimum, -tensor.Maximum/64, -minRange)
		}
	}
	return widened
}

// AddSample widens the range of a tensor.
func (c Calibration) AddSample(name string, tensor ort.Tensor) error {
	if c[name] == nil {
		c[name] = &TensorRange{ElementType: tensor.ElementType, Shape: tensor.Shape}
	}
	known := c[name]
	for _, value := range tensor.Values {
		if value < known.Minimum {
			known.Minimum = value
		} else if value > known.Maximum {
			known.Maximum = value
		}
	}
	if !slices.Equal(known.Shape, tensor.Shape) {
		return fmt.Errorf("the shape of tensor %q depends on the image", name)
	}
	return nil
}
