package exact

import (
	"math"
	"math/bits"

	"github.com/kaldmark-port/tallyport/internal/gen/onnxv1"
	"github.com/kaldmark-port/tallyport/internal/onnxkernel/ort"
)

const (
	// maxExactSum is the magnitude up to which float32 holds every integer.
	maxExactSum = 1 << 24
	// float64Bits is the number of bits of the integers that float64 holds.
	float64Bits = 53
	// minPeak keeps the step of a tensor of zeros positive and normal.
	minPeak = 1e-30
	// Precise splits the operands of a float32 sum into this many limbs. Each limb rounds what the earlier ones omit.
	valueLimbCount, weightLimbCount = 3, 2
)

// countLimbs returns preciseCount for Precise, and otherwise 1.
func (c *converter) countLimbs(preciseCount int) int {
	if c.precision == Precise {
		return preciseCount
	}
	return 1
}

// limb is a float32 tensor of integers, and the scalar step that scales them back to values.
type limb struct{ integers, step string }

// roundToLimbs returns limbs whose sum approximates values, with integers of at most maxLevel. values must have no NaN.
func (c *converter) roundToLimbs(values string, maxLevel int) (limbs []limb) {
	for index := range c.countLimbs(valueLimbCount) {
		if index > 0 {
			values = c.apply("Sub", values, c.apply("Mul", limbs[index-1].integers, limbs[index-1].step))
		}
		peak := c.addNode("ReduceMax", []string{c.apply("Abs", values)}, newInt("keepdims", 0))
		step := c.apply("Div", c.apply("Max", peak, c.addScalar(minPeak)), c.addScalar(float32(maxLevel)))
		c.checkFinite(step)
		c.watchStatistic(func() string { return step })
		levels := c.apply(microsoftDomain+".QuantizeLinear", values, step, c.addConstant(ort.TypeInt16, int16(0)))
		limbs = append(limbs, limb{c.cast(levels, ort.TypeFloat32), step})
	}
	return limbs
}

// countSumBits returns the most bits of integers of which termCount add up exactly in float64.
func countSumBits(termCount int) int { return float64Bits - 1 - bits.Len(uint(termCount)) }

// roundToGrid returns float32 values as float64. Those that differ only along axes become multiples of one power of two, by
// integers of at most bitCount bits. Adding and subtracting an offset does that. It turns an infinity into NaN.
func (c *converter) roundToGrid(values string, axes []int64, bitCount int) string {
	peaks := c.cast(c.reduce("ReduceMax", c.apply("Abs", values), axes), ort.TypeFloat64)
	offsets := c.apply("Mul", peaks, c.addConstant(ort.TypeFloat64, math.Ldexp(1, float64Bits+1-bitCount)))
	return c.apply("Sub", c.apply("Add", c.cast(values, ort.TypeFloat64), offsets), offsets)
}

// roundSummands returns values of the given shape as float64 numbers whose sums along axes are exact.
func (c *converter) roundSummands(values string, shape, axes []int64) string {
	termCount := 1
	for _, axis := range axes {
		termCount *= int(shape[(int(axis)+len(shape))%len(shape)])
	}
	return c.roundToGrid(values, axes, countSumBits(termCount))
}

func (c *converter) computeMean(values string, shape, axes []int64) string {
	return c.cast(c.reduce("ReduceMean", c.roundSummands(values, shape, axes), axes), ort.TypeFloat32)
}

func (c *converter) convertReduction(node *onnxv1.Node) {
	input, axes := c.tensors[node.Inputs[0]], findAttribute(node, "axes").GetIntValues()
	if input.ElementType != ort.TypeFloat32 || ort.CountElements(input.Shape) == ort.CountElements(c.tensors[node.Outputs[0]].Shape) {
		c.copyNode(node)
		return
	}
	var axesInputs []string
	if name := getInput(node, 1); name != "" {
		axes, axesInputs = c.readIntegers(name), []string{c.getValues(name)}
	}
	if len(axes) == 0 {
		axes = listAxes(0, len(input.Shape))
	}
	inputs := append([]string{c.roundSummands(c.getValues(node.Inputs[0]), input.Shape, axes)}, axesInputs...)
	c.setValues(node, c.cast(c.addNode(node.Operator, inputs, node.Attributes...), ort.TypeFloat32))
}

func (c *converter) convertGlobalAveragePool(node *onnxv1.Node) {
	input, output := node.Inputs[0], node.Outputs[0]
	if !c.hasChannelsLast(input) {
		c.setValues(node, c.computeMean(c.getValues(input), c.tensors[input].Shape, listAxes(2, c.getRank(input))))
		return
	}
	// onnxruntime refuses an output whose scale is 256 times finer than the input's.
	c.tensors[output].Maximum = max(c.tensors[output].Maximum, (c.tensors[input].Maximum-c.tensors[input].Minimum)/128)
	inputs := append(c.getQuantized(input, true), c.addQuantization(output)...)
	c.forms[form{output, true, true}] = c.watchSaturation(output, c.addNode(microsoftDomain+".QLinearGlobalAveragePool", inputs, newInt("channels_last", 1)))
}

func (c *converter) convertAveragePool(node *onnxv1.Node) {
	windowSize, result := ort.CountElements(findAttribute(node, "kernel_shape").GetIntValues()), ""
	for _, part := range c.roundToLimbs(c.getValues(node.Inputs[0]), min(maxExactSum/windowSize, math.MaxInt16)) {
		result = c.accumulate(result, c.apply("Mul", c.addNode("AveragePool", []string{part.integers}, node.Attributes...), part.step))
	}
	c.setValues(node, result)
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
	values, tableName := c.getValues(node.Inputs[0]), "Softmax"
	if c.precision == Precise {
		tableName = "Exp"
	}
	peaks := c.reduce("ReduceMax", values, axes)
	c.checkFinite(peaks)
	powers := c.lookUp(tableName, c.apply("Sub", values, peaks))
	// A power is at most 1. Adding and subtracting 2^22 in float64 rounds it to a multiple of 2^-30, of which 2^23 add up exactly.
	offset := c.addConstant(ort.TypeFloat64, float64(1<<22))
	sum := c.reduce("ReduceSum", c.apply("Sub", c.apply("Add", c.cast(powers, ort.TypeFloat64), offset), offset), axes)
	c.setValues(node, c.apply("Div", powers, c.cast(sum, ort.TypeFloat32)))
}

func (c *converter) convertLayerNormalization(node *onnxv1.Node) {
	requireSupport(len(node.Outputs) == 1, "it is in training mode")
	axes, values, shape := c.listTrailingAxes(node, -1), c.getValues(node.Inputs[0]), c.tensors[node.Inputs[0]].Shape
	centered := c.apply("Sub", values, c.computeMean(values, shape, axes))
	variance := c.computeMean(c.apply("Mul", centered, centered), shape, axes)
	variance = c.apply("Add", variance, c.addScalar(getFloat(node, "epsilon", 1e-5)))
	c.watchGain(shape[:axes[0]], func() string { return variance })
	result := c.apply("Mul", c.apply("Div", centered, c.computeSquareRoot(variance)), c.getValues(node.Inputs[1]))
	if offset := getInput(node, 2); offset != "" {
		result = c.apply("Add", result, c.getValues(offset))
	}
	c.setValues(node, result)
}
