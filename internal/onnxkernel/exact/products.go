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

func (c *converter) readBiases(name string) []float32 {
	biases := c.readConstant(name)
	for _, bias := range biases {
		requireSupport(math.Abs(float64(bias)) <= math.MaxFloat32, "its biases are not finite")
	}
	return biases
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
		for channel, bias := range c.readBiases(name) {
			steps[channel] = max(steps[channel], max(bias, -bias)/inputScale/maxInt32Bias)
			biases[channel] = int32(math.Round(float64(bias) / float64(inputScale) / float64(steps[channel])))
		}
	}
	inputs := slices.Concat(c.getQuantized(node.Inputs[0], true), c.addInt8Weights(roundWeights[int8](w, steps), w.shape, steps),
		c.addQuantization(output), []string{c.addConstant(ort.TypeInt32, biases, w.shape[0])})
	c.forms[form{output, true, true}] = c.watchSaturation(output, c.addNode(microsoftDomain+".QLinearConv", inputs, append(slices.Clip(node.Attributes), newInt("channels_last", 1))...))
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
	lowerBound, upperBound := float32(0), float32(math.MaxFloat32)
	if reader.Operator == "Clip" {
		lowerBound, upperBound = c.readClipBound(reader, "min", 1, -upperBound), c.readClipBound(reader, "max", 2, upperBound)
	}
	if reader.Operator != "Relu" && reader.Operator != "Clip" || lowerBound != 0 || !(upperBound >= minRange) {
		return name
	}
	output := c.tensors[reader.Outputs[0]]
	output.Minimum, output.HasExactMinimum = 0, true
	output.Maximum, output.HasExactMaximum = min(output.Maximum, upperBound), output.Maximum >= upperBound
	c.fusedOutputs[reader.Outputs[0]] = true
	return reader.Outputs[0]
}

// readClipBound returns NaN for a bound that depends on the image.
func (c *converter) readClipBound(node *onnxv1.Node, attributeName string, inputIndex int, defaultValue float32) float32 {
	switch name := getInput(node, inputIndex); {
	case name == "":
		return getFloat(node, attributeName, defaultValue)
	case c.constants[name] != nil:
		return c.readConstant(name)[0]
	}
	return float32(math.NaN())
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
	valueLimbs, result := c.roundToLimbs(c.getValues(node.Inputs[0]), maxLevel), ""
	for weightIndex := range c.countLimbs(weightLimbCount) {
		integers, steps := w.takeLimb(weightBudget)
		constant, channelSteps := c.addConstant(ort.TypeFloat32, integers, w.shape...), c.addChannelValues(slices.Repeat(steps, groupCount), len(w.shape))
		// The product of the two last limbs is below the rounding error of the others.
		for _, part := range valueLimbs[:len(valueLimbs)-weightIndex] {
			scales := c.apply("Mul", channelSteps, part.step)
			c.checkFinite(scales)
			result = c.accumulate(result, c.apply("Mul", c.addNode(node.Operator, []string{part.integers, constant}, node.Attributes...), scales))
		}
	}
	if name := getInput(node, 2); name != "" {
		result = c.apply("Add", result, c.addChannelValues(c.readBiases(name), len(w.shape)))
	}
	c.setValues(node, result)
}

// takeLimb rounds each channel to integers whose magnitudes add up to about budget, and leaves the rounding errors in w.
func (w *weights) takeLimb(budget float64) (integers, steps []float32) {
	_, sums := w.measureChannels()
	for _, sum := range sums {
		steps = append(steps, float32(max(sum, minPeak)/budget))
	}
	integers = roundWeights[float32](*w, steps)
	for index, integer := range integers {
		w.values[index] = float32(float64(w.values[index]) - float64(integer)*float64(steps[w.getChannel(index)]))
	}
	return integers, steps
}

func (c *converter) convertMatrixProduct(node *onnxv1.Node) {
	requireSupport(c.tensors[node.Inputs[0]].ElementType == ort.TypeFloat32, "its first input must be float32")
	var result string
	if right := node.Inputs[1]; c.precision == Int8 && c.constants[right] != nil && c.getRank(right) == 2 && getInt(node, "transA", 0) == 0 {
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

// multiplyWide rounds each row of the left matrix, and each column of the right one, to half of the bits of an exact float64 sum.
func (c *converter) multiplyWide(node *onnxv1.Node) string {
	left, right, leftShape := c.getValues(node.Inputs[0]), c.getValues(node.Inputs[1]), c.tensors[node.Inputs[0]].Shape
	termCount := leftShape[len(leftShape)-1]
	if getInt(node, "transA", 0) != 0 {
		left, termCount = c.transpose(left, 1, 0), leftShape[0]
	}
	if getInt(node, "transB", 0) != 0 {
		right = c.transpose(right, 1, 0)
	}
	splitIntoLimbs := func(values string, axis int) (limbs []string) {
		for index := range c.countLimbs(weightLimbCount) {
			if index > 0 {
				values = c.apply("Sub", values, c.cast(limbs[index-1], ort.TypeFloat32))
			}
			limbs = append(limbs, c.roundToGrid(values, []int64{int64(axis)}, countSumBits(int(termCount))/2))
		}
		return limbs
	}
	rightLimbs, sum := splitIntoLimbs(right, max(c.getRank(node.Inputs[1])-2, 0)), ""
	for _, leftLimb := range splitIntoLimbs(left, len(leftShape)-1) {
		for _, rightLimb := range rightLimbs {
			sum = c.accumulate(sum, c.apply("MatMul", leftLimb, rightLimb))
		}
	}
	return c.cast(sum, ort.TypeFloat32)
}
