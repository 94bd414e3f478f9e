package exact

import (
	"math"

	"github.com/kaldmark-port/tallyport/internal/gen/onnxv1"
	"github.com/kaldmark-port/tallyport/internal/onnxkernel/ort"
)

// maxExactSum is the magnitude up to which float32 holds every integer. That of float64 is 2^53, which no sum of
// 16-bit integers reaches, and no sum of fewer than 2^23 of their products.
const maxExactSum = 1 << 24

// roundToIntegers returns integers of elementType with magnitudes of at most maxLevel, and the step that scales them back to values.
func (c *converter) roundToIntegers(values string, maxLevel int, elementType int32) (integers, step string) {
	peak := c.addNode("ReduceMax", []string{c.apply("Abs", values)}, newInt("keepdims", 0))
	step = c.apply("Div", c.apply("Max", peak, c.addScalar(minRange)), c.addScalar(float32(maxLevel)))
	return c.cast(c.apply(microsoftDomain+".QuantizeLinear", values, step, c.addConstant(ort.TypeInt16, int16(0))), elementType), step
}

// sumExactly applies sum, which adds up or averages elements, to values as 16-bit integers.
func (c *converter) sumExactly(values string, sum func(integers string) string) string {
	integers, step := c.roundToIntegers(values, math.MaxInt16, ort.TypeFloat64)
	return c.apply("Mul", c.cast(sum(integers), ort.TypeFloat32), step)
}

func (c *converter) computeMean(values string, axes []int64) string {
	return c.sumExactly(values, func(integers string) string { return c.reduce("ReduceMean", integers, axes) })
}

func (c *converter) convertReduction(node *onnxv1.Node) {
	if c.tensors[node.Inputs[0]].ElementType != ort.TypeFloat32 {
		c.copyNode(node)
		return
	}
	c.setValues(node, c.sumExactly(c.getValues(node.Inputs[0]), func(integers string) string {
		inputs := []string{integers}
		if axes := getInput(node, 1); axes != "" {
			inputs = append(inputs, c.getValues(axes))
		}
		return c.addNode(node.Operator, inputs, node.Attributes...)
	}))
}

func (c *converter) convertGlobalAveragePool(node *onnxv1.Node) {
	input, output := node.Inputs[0], node.Outputs[0]
	if !c.hasChannelsLast(input) {
		c.setValues(node, c.computeMean(c.getValues(input), listAxes(2, c.getRank(input))))
		return
	}
	inputs := append(c.getQuantized(input, true), c.addQuantization(output)...)
	c.forms[form{output, true, true}] = c.addNode(microsoftDomain+".QLinearGlobalAveragePool", inputs, newInt("channels_last", 1))
}

func (c *converter) convertAveragePool(node *onnxv1.Node) {
	windowSize := ort.CountElements(findAttribute(node, "kernel_shape").GetIntValues())
	integers, step := c.roundToIntegers(c.getValues(node.Inputs[0]), min(maxExactSum/windowSize, math.MaxInt16), ort.TypeFloat32)
	c.setValues(node, c.apply("Mul", c.addNode("AveragePool", []string{integers}, node.Attributes...), step))
}

// listTrailingAxes returns the axes from the node's "axis" attribute on.
func (c *converter) listTrailingAxes(node *onnxv1.Node, defaultAxis int64) []int64 {
	rank := c.getRank(node.Inputs[0])
	return listAxes((int(getInt(node, "axis", defaultAxis))+rank)%rank, rank)
}

func (c *converter) convertSoftmax(node *onnxv1.Node) {
	axes := c.listTrailingAxes(node, 1)
	if c.operatorSet >= 13 {
		axes = c.listTrailingAxes(node, -1)[:1]
	}
	values := c.getValues(node.Inputs[0])
	powers := c.lookUp("Softmax", softmaxTable, c.apply("Sub", values, c.reduce("ReduceMax", values, axes)))
	// A power is at most 1. Adding and subtracting 2^22 in float64 rounds it to a multiple of 2^-30, of which 2^23 add up exactly.
	offset := c.addConstant(ort.TypeFloat64, float64(1<<22))
	sum := c.reduce("ReduceSum", c.apply("Sub", c.apply("Add", c.cast(powers, ort.TypeFloat64), offset), offset), axes)
	c.setValues(node, c.apply("Div", powers, c.cast(sum, ort.TypeFloat32)))
}

func (c *converter) convertLayerNormalization(node *onnxv1.Node) {
	requireSupport(len(node.Outputs) == 1, "it is in training mode")
	axes, values := c.listTrailingAxes(node, -1), c.getValues(node.Inputs[0])
	centered := c.apply("Sub", values, c.computeMean(values, axes))
	integers, step := c.roundToIntegers(centered, math.MaxInt16, ort.TypeFloat64)
	variance := c.apply("Mul", c.cast(c.reduce("ReduceMean", c.apply("Mul", integers, integers), axes), ort.TypeFloat32), c.apply("Mul", step, step))
	deviation := c.computeSquareRoot(c.apply("Add", variance, c.addScalar(getFloat(node, "epsilon", 1e-5))))
	result := c.apply("Mul", c.apply("Div", centered, deviation), c.getValues(node.Inputs[1]))
	if offset := getInput(node, 2); offset != "" {
		result = c.apply("Add", result, c.getValues(offset))
	}
	c.setValues(node, result)
}
