package exact

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/kaldmark-port/tallyport/internal/gen/onnxv1"
	"github.com/kaldmark-port/tallyport/internal/onnxkernel/ort"
)

// form is a representation of a tensor of the source graph. The 8-bit operators are fast only with the channels last, so
// a tensor stays in the form in which it was computed until a node needs another.
type form struct {
	name                        string
	isQuantized, isChannelsLast bool
}

// minRange keeps the scale of a tensor of zeros positive, and far from the subnormal numbers.
const minRange = 1e-12

// getQuantization returns the mapping value = scale * (level - zeroPoint) of a tensor's quantized forms.
func (c *converter) getQuantization(name string) (scale float32, zeroPoint uint8) {
	tensor := c.tensors[name]
	scale = max(tensor.Maximum-tensor.Minimum, minRange) / math.MaxUint8
	requireSupport(!math.IsInf(float64(scale), 0), "tensor %q is not finite", name)
	return scale, uint8(math.Round(float64(-tensor.Minimum / scale)))
}

// addQuantization returns the constants of getQuantization.
func (c *converter) addQuantization(name string) []string {
	scale, zeroPoint := c.getQuantization(name)
	return []string{c.addScalar(scale), c.addConstant(ort.TypeUint8, zeroPoint)}
}

// getQuantized returns the quantized form, its scale and its zero point, which 8-bit operators take in this order.
func (c *converter) getQuantized(name string, isChannelsLast bool) []string {
	return append([]string{c.getForm(form{name, true, isChannelsLast})}, c.addQuantization(name)...)
}

// getValues returns the tensor as the source graph has it.
func (c *converter) getValues(name string) string { return c.getForm(form{name: name}) }

func (c *converter) setValues(node *onnxv1.Node, result string) {
	c.forms[form{name: node.Outputs[0]}] = result
}

// getForm derives a form from those that exist, and never values from a quantization of those values.
func (c *converter) getForm(requested form) (result string) {
	if result, exists := c.forms[requested]; exists || requested.name == "" {
		return result
	}
	name, transposed := requested.name, form{requested.name, requested.isQuantized, !requested.isChannelsLast}
	switch constant := c.constants[name]; {
	case constant != nil && requested == form{name: name}:
		result = c.addInitializer(proto.CloneOf(constant))
	case c.forms[transposed] != "" && requested.isChannelsLast:
		result = c.transpose(c.forms[transposed], 0, 2, 3, 1)
	case c.forms[transposed] != "":
		result = c.transpose(c.forms[transposed], 0, 3, 1, 2)
	case constant != nil && !requested.isQuantized:
		result = c.transpose(c.getValues(name), 0, 2, 3, 1)
	case requested.isQuantized:
		requireSupport(constant == nil, "its input %q is constant", name)
		values := form{name: name, isChannelsLast: c.forms[form{name: name, isChannelsLast: true}] != ""}
		c.forms[form{name, true, values.isChannelsLast}] = c.watchSaturation(name, c.addNode(microsoftDomain+".QuantizeLinear", append([]string{c.forms[values]}, c.addQuantization(name)...)))
		return c.getForm(requested)
	default:
		result = c.addNode(microsoftDomain+".DequantizeLinear", c.getQuantized(name, requested.isChannelsLast))
	}
	c.forms[requested] = result
	return result
}

// hasChannelsLast reports whether the tensor is already available with its channels last.
func (c *converter) hasChannelsLast(name string) bool {
	return c.forms[form{name, false, true}] != "" || c.forms[form{name, true, true}] != ""
}

// readConstant returns the elements of a float32 constant.
func (c *converter) readConstant(name string) []float32 {
	constant := c.constants[name]
	requireSupport(constant.GetElementType() == ort.TypeFloat32, "its input %q must be a float32 constant", name)
	if constant.RawData == nil {
		return slices.Clone(constant.FloatData)
	}
	values := make([]float32, ort.CountElements(constant.Shape))
	_, err := binary.Decode(constant.RawData, binary.LittleEndian, values)
	requireSupport(err == nil, "constant %q: %v", name, err)
	return values
}

// readIntegers returns the elements of an int64 or int32 constant.
func (c *converter) readIntegers(name string) (integers []int64) {
	constant := c.constants[name]
	elementBytes := map[int32]int{ort.TypeInt64: 8, ort.TypeInt32: 4}[constant.GetElementType()]
	requireSupport(elementBytes != 0, "its input %q must be an integer constant", name)
	for element := range slices.Chunk(constant.RawData, elementBytes) {
		if elementBytes == 4 {
			integers = append(integers, int64(int32(binary.LittleEndian.Uint32(element))))
		} else {
			integers = append(integers, int64(binary.LittleEndian.Uint64(element)))
		}
	}
	for _, element := range constant.Int32Data {
		integers = append(integers, int64(element))
	}
	return append(integers, constant.Int64Data...)
}

func (c *converter) getRank(name string) int { return len(c.tensors[name].Shape) }

// copyNode keeps a node that only selects or moves values.
func (c *converter) copyNode(node *onnxv1.Node) {
	copied := &onnxv1.Node{Operator: node.Operator, Attributes: node.Attributes}
	for _, input := range node.Inputs {
		copied.Inputs = append(copied.Inputs, c.getValues(input))
	}
	for index, output := range node.Outputs {
		copied.Outputs = append(copied.Outputs, fmt.Sprint("exact/node", len(c.graph.Nodes), ".", index))
		if output != "" {
			c.forms[form{name: output}] = copied.Outputs[index]
		}
	}
	c.graph.Nodes = append(c.graph.Nodes, copied)
}

func (c *converter) convertResize(node *onnxv1.Node) {
	mode := string(findAttribute(node, "mode").GetStringValue())
	requireSupport(mode == "" || mode == "nearest", `its mode is %q, and only "nearest" is supported`, mode)
	c.copyNode(node)
}

func (c *converter) convertMaxPool(node *onnxv1.Node) {
	input := node.Inputs[0]
	if !c.hasChannelsLast(input) || len(node.Outputs) > 1 {
		c.copyNode(node)
		return
	}
	attributes := slices.DeleteFunc(slices.Clone(node.Attributes), func(attribute *onnxv1.Attribute) bool { return attribute.Name == "storage_order" })
	c.forms[form{node.Outputs[0], true, true}] = c.addNode(microsoftDomain+".NhwcMaxPool", []string{c.getForm(form{input, true, true})}, attributes...)
	c.tensors[node.Outputs[0]].Minimum, c.tensors[node.Outputs[0]].Maximum = c.tensors[input].Minimum, c.tensors[input].Maximum
}
