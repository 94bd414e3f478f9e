package exact

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"github.com/kaldmark-port/tallyport/internal/gen/onnxv1"
	"github.com/kaldmark-port/tallyport/internal/onnxkernel/ort"
)

// microsoftDomain has onnxruntime's own operators, which exist with every opset.
const microsoftDomain = "com.microsoft"

// The types of an attribute in ONNX.
const (
	attributeInt  = 2
	attributeInts = 7
)

// graphBuilder appends to a graph. Its methods take and return the names of tensors.
type graphBuilder struct {
	graph       *onnxv1.Graph
	operatorSet int64
}

// addNode takes an operator of microsoftDomain with that prefix and a dot.
func (g *graphBuilder) addNode(operator string, inputs []string, attributes ...*onnxv1.Attribute) string {
	node := &onnxv1.Node{Operator: operator, Inputs: inputs, Attributes: attributes, Outputs: []string{fmt.Sprint("exact/node", len(g.graph.Nodes))}}
	if name, isMicrosoft := strings.CutPrefix(operator, microsoftDomain+"."); isMicrosoft {
		node.Operator, node.Domain = name, microsoftDomain
	}
	g.graph.Nodes = append(g.graph.Nodes, node)
	return node.Outputs[0]
}

func (g *graphBuilder) apply(operator string, inputs ...string) string {
	return g.addNode(operator, inputs)
}

func (g *graphBuilder) cast(input string, elementType int32) string {
	return g.addNode("Cast", []string{input}, newInt("to", int64(elementType)))
}

func (g *graphBuilder) transpose(input string, permutation ...int64) string {
	return g.addNode("Transpose", []string{input}, newInts("perm", permutation))
}

func (g *graphBuilder) flatten(input string) string {
	return g.apply("Reshape", input, g.addConstant(ort.TypeInt64, []int64{-1}, 1))
}

// accumulate returns term if sum is empty.
func (g *graphBuilder) accumulate(sum, term string) string {
	if sum == "" {
		return term
	}
	return g.apply("Add", sum, term)
}

// reduce keeps the reduced axes, with size 1.
func (g *graphBuilder) reduce(operator, input string, axes []int64) string {
	if g.operatorSet >= 18 || g.operatorSet >= 13 && operator == "ReduceSum" {
		return g.apply(operator, input, g.addConstant(ort.TypeInt64, axes, int64(len(axes))))
	}
	return g.addNode(operator, []string{input}, newInts("axes", axes))
}

// addConstant takes a number or a slice of numbers of elementType.
func (g *graphBuilder) addConstant(elementType int32, values any, shape ...int64) string {
	data, err := binary.Append(nil, binary.LittleEndian, values)
	if err != nil {
		panic(err)
	}
	return g.addInitializer(&onnxv1.Tensor{ElementType: elementType, Shape: shape, RawData: data})
}

func (g *graphBuilder) addInitializer(tensor *onnxv1.Tensor) string {
	tensor.Name = fmt.Sprint("exact/constant", len(g.graph.Initializers))
	g.graph.Initializers = append(g.graph.Initializers, tensor)
	return tensor.Name
}

func (g *graphBuilder) addScalar(value float32) string { return g.addConstant(ort.TypeFloat32, value) }

// addChannelValues returns a constant that broadcasts along axis 1 of a tensor of the given rank.
func (g *graphBuilder) addChannelValues(values []float32, rank int) string {
	shape := slices.Repeat([]int64{1}, rank)
	shape[1] = int64(len(values))
	return g.addConstant(ort.TypeFloat32, values, shape...)
}

func newInt(name string, value int64) *onnxv1.Attribute {
	return &onnxv1.Attribute{Name: name, Type: attributeInt, IntValue: &value}
}

func newInts(name string, values []int64) *onnxv1.Attribute {
	return &onnxv1.Attribute{Name: name, Type: attributeInts, IntValues: values}
}

// findAttribute returns nil, whose getters return zeros, if node lacks the attribute.
func findAttribute(node *onnxv1.Node, name string) *onnxv1.Attribute {
	for _, attribute := range node.Attributes {
		if attribute.Name == name {
			return attribute
		}
	}
	return nil
}

func getInt(node *onnxv1.Node, name string, defaultValue int64) int64 {
	if attribute := findAttribute(node, name); attribute != nil {
		return attribute.GetIntValue()
	}
	return defaultValue
}

func getFloat(node *onnxv1.Node, name string, defaultValue float32) float32 {
	if attribute := findAttribute(node, name); attribute != nil {
		return attribute.GetFloatValue()
	}
	return defaultValue
}

// getInput returns an empty name for an omitted input.
func getInput(node *onnxv1.Node, index int) string {
	if index < len(node.Inputs) {
		return node.Inputs[index]
	}
	return ""
}

func listAxes(first, end int) (axes []int64) {
	for axis := first; axis < end; axis++ {
		axes = append(axes, int64(axis))
	}
	return axes
}
