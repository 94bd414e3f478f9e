package exact

import (
	"math"
	"slices"

	"github.com/kaldmark-port/tallyport/internal/gen/onnxv1"
	"github.com/kaldmark-port/tallyport/internal/onnxkernel/ort"
)

const (
	// maxInt8Weight lets two products with 8-bit values fit in 16 bits. AVX2 saturates such a pair, and VNNI and Arm do not.
	maxInt8Weight = 64
	maxInt32Bias  = 1 << 30
)

// weights is a constant with one axis for the output channels.
type weights struct {
	values []float32
	shape  []int64
	axis   int
	// channelStride is the distance between elements of consecutive channels.
	channelStride int
}

func (c *converter) readWeights(name string, axis int) weights {
	values, shape := c.readConstant(name), c.tensors[name].Shape
	return weights{values, shape, axis, ort.CountElements(shape[axis+1:])}
}

func (w *weights) getChannel(index int) int { return index / w.channelStride % int(w.shape[w.axis]) }

// measureChannels returns the largest magnitude in each channel, and the sum of the magnitudes.
func (w *weights) measureChannels() (peaks, sums []float64) {
	peaks, sums = make([]float64, w.shape[w.axis]), make([]float64, w.shape[w.axis])
	for index, value := range w.values {
		channel, magnitude := w.getChannel(index), math.Abs(float64(value))
		requireSupport(magnitude <= math.MaxFloat32, "its weights are not finite")
		peaks[channel], sums[channel] = max(peaks[channel], magnitude), sums[channel]+magnitude
	}
	return peaks, sums
}

// computeInt8Steps returns the step of each channel's integers.
func (w *weights) computeInt8Steps() (steps []float32) {
	peaks, _ := w.measureChannels()
	for _, peak := range peaks {
		steps = append(steps, float32(max(peak, minRange)/maxInt8Weight))
	}
	return steps
}

func roundWeights[T int8 | float32](w weights, steps []float32) []T {
	integers := make([]T, len(w.values))
	for index, value := range w.values {
		integers[index] = T(math.Round(float64(value) / float64(steps[w.getChannel(index)])))
	}
	return integers
}

func (c *converter) convertConvolution(node *onnxv1.Node) {
	if c.precision == Int8 && node.Operator == "Conv" && c.getRank(node.Inputs[0]) == 4 {
		c.convolveInt8(node)
	} else {
		c.convolveWide(node)
	}
}

func (c *converter) convolveInt8(node *onnxv1.Node) {
	w, output := c.readWeights(node.Inputs[1], 0), c.fuseActivation(node.Outputs[0])
	steps, biases := w.computeInt8Steps(), make([]int32, w.shape[0])
	if name := getInput(node, 2); name != "" {
		inputScale, _ := c.getQuantization(node.Inputs[0])
		for channel, bias := range c.readConstant(name) {
			steps[channel] = max(steps[channel], max(bias, -bias)/inputScale/maxInt32Bias)
			biases[channel] = int32(math.Round(float64(bias) / float64(inputScale) / float64(steps[channel])))
		}
	}
	inputs := slices.Concat(c.getQuantized(node.Inputs[0], true), c.addInt8Weights(roundWeights[int8](w, steps), w.shape, steps),
		c.addQuantization(output), []string{c.addConstant(ort.TypeInt32, biases, w.shape[0])})
	c.forms[form{output, true, true}] = c.addNode(microsoftDomain+".QLinearConv", inputs, append(slices.Clip(node.Attributes), newInt("channels_last", 1))...)
}

// addInt8Weights returns the weights, their steps and their zero point.
func (c *converter) addInt8Weights(integers []int8, shape []int64, steps []float32) []string {
	return []string{c.addConstant(ort.TypeInt8, integers, shape...), c.addConstant(ort.TypeFloat32, steps, int64(len(steps))), c.addConstant(ort.TypeInt8, int8(0))}
}

// fuseActivation returns the output of a Relu, or of a Clip from 0, that is the only reader of name, and otherwise name.
// Saturating to the range of that output does the node's work.
func (c *converter) fuseActivation(name string) string {
	readers := slices.DeleteFunc(slices.Clone(c.source.Nodes), func(node *onnxv1.Node) bool { return !slices.Contains(node.Inputs, name) })
	if len(readers) != 1 || slices.ContainsFunc(c.source.Outputs, func(output *onnxv1.Value) bool { return output.Name == name }) {
		return name
	}
	reader := readers[0]
	lowerBound := getFloat(reader, "min", float32(math.Inf(-1)))
	if bound := getInput(reader, 1); reader.Operator == "Clip" && c.constants[bound] != nil && (getInput(reader, 2) == "" || c.constants[reader.Inputs[2]] != nil) {
		lowerBound = c.readConstant(bound)[0]
	}
	if reader.Operator != "Relu" && (reader.Operator != "Clip" || lowerBound != 0) {
		return name
	}
	c.fusedOutputs[reader.Outputs[0]] = true
	return reader.Outputs[0]
}

// convolveWide divides the 24 bits of float32 between the values and the weights: the largest value, times the sum of a
// channel's weights, is at most maxExactSum.
func (c *converter) convolveWide(node *onnxv1.Node) {
	channelAxis, groupCount := 0, 1
	if node.Operator == "ConvTranspose" {
		channelAxis, groupCount = 1, int(getInt(node, "group", 1))
	}
	w := c.readWeights(node.Inputs[1], channelAxis)
	termCount := float64(len(w.values)) / float64(w.shape[channelAxis])
	maxLevel := int(1 << 14 / math.Sqrt(termCount))
	// Rounding adds at most a half to each weight.
	weightBudget := float64(maxExactSum/maxLevel) - termCount/2 - 1
	requireSupport(weightBudget > termCount, "it has %v weights for each output", termCount)
	var steps []float32
	_, sums := w.measureChannels()
	for _, sum := range sums {
		steps = append(steps, float32(max(sum, minRange)/weightBudget))
	}
	integers, inputStep := c.roundToIntegers(c.getValues(node.Inputs[0]), maxLevel, ort.TypeFloat32)
	products := c.addNode(node.Operator, []string{integers, c.addConstant(ort.TypeFloat32, roundWeights[float32](w, steps), w.shape...)}, node.Attributes...)
	result := c.apply("Mul", products, c.apply("Mul", c.addChannelValues(slices.Repeat(steps, groupCount), len(w.shape)), inputStep))
	if name := getInput(node, 2); name != "" {
		result = c.apply("Add", result, c.addChannelValues(c.readConstant(name), len(w.shape)))
	}
	c.setValues(node, result)
}

func (c *converter) convertMatrixProduct(node *onnxv1.Node) {
	requireSupport(getInt(node, "transA", 0) == 0 && c.tensors[node.Inputs[0]].ElementType == ort.TypeFloat32, "its first input must be float32, and not transposed")
	var result string
	if right := node.Inputs[1]; c.precision == Int8 && c.constants[right] != nil && c.getRank(right) == 2 {
		result = c.multiplyInt8(node)
	} else {
		result = c.multiplyWide(node)
	}
	if alpha := getFloat(node, "alpha", 1); alpha != 1 {
		result = c.apply("Mul", result, c.addScalar(alpha))
	}
	if offset := getInput(node, 2); offset != "" {
		result = c.apply("Add", result, c.apply("Mul", c.getValues(offset), c.addScalar(getFloat(node, "beta", 1))))
	}
	c.setValues(node, result)
}

func (c *converter) multiplyInt8(node *onnxv1.Node) string {
	w := c.readWeights(node.Inputs[1], 1-int(getInt(node, "transB", 0)))
	steps := w.computeInt8Steps()
	integers, shape := roundWeights[int8](w, steps), w.shape
	if w.axis == 0 {
		transposed := make([]int8, len(integers))
		for index, integer := range integers {
			transposed[index%w.channelStride*len(steps)+w.getChannel(index)] = integer
		}
		integers, shape = transposed, []int64{shape[1], shape[0]}
	}
	left, right := c.getQuantized(node.Inputs[0], false), c.addInt8Weights(integers, shape, steps)
	return c.apply(microsoftDomain+".MatMulIntegerToFloat", left[0], right[0], left[1], right[1], left[2], right[2])
}

func (c *converter) multiplyWide(node *onnxv1.Node) string {
	values := c.getValues(node.Inputs[1])
	if getInt(node, "transB", 0) != 0 {
		values = c.transpose(values, 1, 0)
	}
	right, rightStep := c.roundToIntegers(values, math.MaxInt16, ort.TypeFloat64)
	return c.apply("Mul", c.sumExactly(c.getValues(node.Inputs[0]), func(left string) string { return c.apply("MatMul", left, right) }), rightStep)
}
