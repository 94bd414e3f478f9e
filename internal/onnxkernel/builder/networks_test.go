package builder

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/kaldmark-port/tallyport/internal/gen/onnxv1"
	"github.com/kaldmark-port/tallyport/internal/onnxkernel/ort"
)

const inputName = "image"

// network builds a model with seeded random weights.
type network struct {
	graph       *onnxv1.Graph
	operatorSet int64
	random      *rand.Rand
}

type attributes map[string]any

func newNetwork(operatorSet int64, inputShape ...int64) *network {
	shape := new(onnxv1.Shape)
	for _, size := range inputShape {
		shape.Dimensions = append(shape.Dimensions, &onnxv1.Dimension{Size: size})
	}
	input := &onnxv1.Value{Name: inputName, Type: &onnxv1.ValueType{Tensor: &onnxv1.TensorType{ElementType: ort.TypeFloat32, Shape: shape}}}
	return &network{&onnxv1.Graph{Name: "test", Inputs: []*onnxv1.Value{input}}, operatorSet, rand.New(rand.NewPCG(1, 2))}
}

// addNode takes the names of inputs, and attributes.
func (n *network) addNode(operator string, arguments ...any) string {
	node := &onnxv1.Node{Operator: operator, Outputs: []string{fmt.Sprint("t", len(n.graph.Nodes))}}
	for _, argument := range arguments {
		named, isNamed := argument.(attributes)
		if !isNamed {
			node.Inputs = append(node.Inputs, argument.(string))
		}
		for name, value := range named {
			attribute := &onnxv1.Attribute{Name: name}
			switch value := value.(type) {
			case float64:
				attribute.Type, attribute.FloatValue = 1, new(float32(value))
			case int:
				attribute.Type, attribute.IntValue = 2, new(int64(value))
			case string:
				attribute.Type, attribute.StringValue = 3, []byte(value)
			case []int64:
				attribute.Type, attribute.IntValues = 7, value
			}
			node.Attributes = append(node.Attributes, attribute)
		}
	}
	n.graph.Nodes = append(n.graph.Nodes, node)
	return node.Outputs[0]
}

func (n *network) addConstant(elementType int32, values any, shape ...int64) string {
	data, _ := binary.Append(nil, binary.LittleEndian, values)
	name := fmt.Sprint("c", len(n.graph.Initializers))
	n.graph.Initializers = append(n.graph.Initializers, &onnxv1.Tensor{Name: name, ElementType: elementType, Shape: shape, RawData: data})
	return name
}

func (n *network) addScalar(value float32) string { return n.addConstant(ort.TypeFloat32, value) }

func (n *network) addIntegers(values ...int64) string {
	return n.addConstant(ort.TypeInt64, values, int64(len(values)))
}

func (n *network) addRandom(mean, deviation float64, shape ...int64) string {
	values := make([]float32, ort.CountElements(shape))
	for index := range values {
		values[index] = float32(mean + deviation*n.random.NormFloat64())
	}
	return n.addConstant(ort.TypeFloat32, values, shape...)
}

func (n *network) addNormalization(x string, channelCount int64) string {
	return n.addNode("BatchNormalization", x, n.addRandom(1, 0.1, channelCount), n.addRandom(0, 0.1, channelCount), n.addRandom(0, 0.1, channelCount), n.addRandom(1, 0.1, channelCount))
}

func (n *network) addConvolution(x string, inputCount, outputCount, side, stride, groupCount int64) string {
	weights := n.addRandom(0, math.Sqrt(1.5/float64(inputCount/groupCount*side*side)), outputCount, inputCount/groupCount, side, side)
	padding := side / 2
	x = n.addNode("Conv", x, weights, attributes{"strides": []int64{stride, stride}, "pads": []int64{padding, padding, padding, padding}, "group": int(groupCount)})
	return n.addNormalization(x, outputCount)
}

func (n *network) addClip(x string, minimum, maximum float32) string {
	if n.operatorSet < 11 {
		return n.addNode("Clip", x, attributes{"min": float64(minimum), "max": float64(maximum)})
	}
	return n.addNode("Clip", x, n.addScalar(minimum), n.addScalar(maximum))
}

func (n *network) getModel(outputs ...string) *onnxv1.Model {
	for _, name := range outputs {
		n.graph.Outputs = append(n.graph.Outputs, &onnxv1.Value{Name: name})
	}
	return &onnxv1.Model{IrVersion: 9, Graph: n.graph, OperatorSets: []*onnxv1.OperatorSet{{Version: n.operatorSet}}}
}

func writeModel(t *testing.T, model *onnxv1.Model) string {
	content, err := proto.Marshal(model)
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "model.onnx")
	require.NoError(t, os.WriteFile(path, content, 0o600))
	return path
}

// newMobileNet has the layers of MobileNetV2: 52 convolutions, 3.5 million weights and 300 million products.
func newMobileNet() *onnxv1.Model {
	n := newNetwork(17, 0, 3, 224, 224)
	x, channelCount := n.addClip(n.addConvolution(inputName, 3, 32, 3, 2, 1), 0, 6), int64(32)
	for _, stage := range [][4]int64{{1, 16, 1, 1}, {6, 24, 2, 2}, {6, 32, 3, 2}, {6, 64, 4, 2}, {6, 96, 3, 1}, {6, 160, 3, 2}, {6, 320, 1, 1}} {
		expansion, outputCount, stride := stage[0], stage[1], stage[3]
		for block := range stage[2] {
			y, innerCount := x, expansion*channelCount
			if expansion > 1 {
				y = n.addClip(n.addConvolution(x, channelCount, innerCount, 1, 1, 1), 0, 6)
			}
			y = n.addConvolution(n.addClip(n.addConvolution(y, innerCount, innerCount, 3, stride, innerCount), 0, 6), innerCount, outputCount, 1, 1, 1)
			if block > 0 {
				y = n.addNode("Add", x, y)
			}
			x, channelCount, stride = y, outputCount, 1
		}
	}
	x = n.addNode("Flatten", n.addNode("GlobalAveragePool", n.addClip(n.addConvolution(x, channelCount, 1280, 1, 1, 1), 0, 6)))
	return n.getModel(n.addNode("Gemm", x, n.addRandom(0, 0.03, 1000, 1280), n.addRandom(0, 0.1, 1000), attributes{"transB": 1}))
}

// addOperatorCases applies each kind of operator to the output of a convolution. It returns their results by description.
func (n *network) addOperatorCases() map[string]string {
	const channelCount, side = 8, 16
	convolve := func() string { return n.addConvolution(inputName, 3, channelCount, 3, 1, 1) }
	x := convolve()
	rows := n.addNode("Reshape", x, n.addIntegers(channelCount, side*side))
	window := attributes{"kernel_shape": []int64{3, 3}, "strides": []int64{2, 2}, "pads": []int64{1, 1, 1, 1}}
	cases := map[string]string{
		"fused Relu":         n.addNode("Relu", convolve()),
		"fused Clip":         n.addClip(convolve(), 0, 1),
		"Clip below 0":       n.addClip(convolve(), -1, 1),
		"depthwise Conv":     n.addConvolution(x, channelCount, channelCount, 5, 2, channelCount),
		"1-D Conv":           n.addNode("Conv", n.addNode("Reshape", x, n.addIntegers(1, channelCount, -1)), n.addRandom(0, 1, 4, channelCount, 3)),
		"ConvTranspose":      n.addNode("ConvTranspose", x, n.addRandom(0, 1, channelCount, 3, 3, 3), n.addRandom(0, 1, 6), attributes{"strides": []int64{2, 2}, "group": 2}),
		"BatchNormalization": n.addNormalization(n.addNode("Abs", x), channelCount),
		"MaxPool":            n.addNode("MaxPool", x, window),
		"AveragePool":        n.addNode("AveragePool", x, window),
		"channel gate":       n.addNode("Mul", x, n.addNode("HardSigmoid", n.addNode("GlobalAveragePool", x))),
		"broadcast of 3-D":   n.addNode("PRelu", x, n.addRandom(0, 1, channelCount, 1, 1)),
		"broadcast of 4-D":   n.addNode("Sub", x, n.addRandom(0, 1, 1, channelCount, 1, side)),
		"Concat of channels": n.addNode("Concat", x, inputName, attributes{"axis": 1}),
		"Concat of rows":     n.addNode("Concat", x, convolve(), attributes{"axis": -2}),
		"Div and Sqrt":       n.addNode("Div", x, n.addNode("Sqrt", n.addNode("Add", n.addNode("Pow", x, n.addScalar(2)), n.addScalar(1)))),
		"Softmax of axis 1":  n.addNode("Softmax", x, attributes{"axis": 1}),
		"Softmax":            n.addNode("Softmax", rows),
		"Gemm":               n.addNode("Gemm", rows, n.addRandom(0, 1, side*side, 5), n.addRandom(0, 9, 5), attributes{"alpha": 0.5, "beta": 2.0}),
		"transposed Gemm":    n.addNode("Gemm", rows, n.addRandom(0, 1, 5, side*side), n.addRandom(0, 1, 5), attributes{"transB": 1}),
		"MatMul of values":   n.addNode("MatMul", rows, n.addNode("Transpose", rows)),
		"ReduceMean":         n.addNode("ReduceMean", n.addNode("Abs", rows)),
	}
	for _, operator := range []string{"Sigmoid", "Tanh", "Erf", "Exp", "LeakyRelu", "HardSigmoid"} {
		cases[operator] = n.addNode(operator, x)
	}
	if n.operatorSet >= 20 {
		for _, operator := range []string{"Gelu", "HardSwish"} {
			cases[operator] = n.addNode(operator, x)
		}
		cases["LayerNormalization"] = n.addNode("LayerNormalization", rows, n.addRandom(1, 0.1, side*side), n.addRandom(0, 1, side*side))
		cases["ReduceSum"] = n.addNode("ReduceSum", x, n.addIntegers(1), attributes{"keepdims": 0})
		cases["Resize"] = n.addNode("Resize", x, "", n.addConstant(ort.TypeFloat32, []float32{1, 1, 2, 1.5}, 4))
	}
	return cases
}
