package exact

import (
	"math"
	"slices"

	"github.com/kaldmark-port/tallyport/internal/gen/onnxv1"
	"github.com/kaldmark-port/tallyport/internal/onnxkernel"
	"github.com/kaldmark-port/tallyport/internal/onnxkernel/ort"
)

// CPUs agree on whether arithmetic gives a NaN, but not on what a maximum, a comparison or a rounding makes of one.
// So a NaN may pass through arithmetic, and Where may discard it, but the inputs of every other operator are checked.
var (
	movingOperators = []string{
		"Reshape", "Flatten", "Transpose", "Squeeze", "Unsqueeze", "Split", "Slice", "Gather", "GatherElements", "Pad", "Expand", "Tile", "Identity",
		"DepthToSpace", "SpaceToDepth", "Where", "Concat", "Abs", "Neg",
	}
	arithmeticOperators = []string{"Add", "Sub", "Mul", "Div", "Sqrt", "Pow", "ReduceMean", "ReduceSum", "BatchNormalization", "LayerNormalization"}
	// boundedOperators give no NaN for inputs without one, even for infinite ones.
	boundedOperators = []string{"Relu", "Clip", "Max", "Min", "MaxPool", "Resize", "Upsample", "Sigmoid", "Tanh", "HardSigmoid", "Softmax"}
)

// convertNode converts node, and checks the inputs for which a NaN has no defined result.
func (c *converter) convertNode(node *onnxv1.Node) {
	isMoving := slices.Contains(movingOperators, node.Operator)
	if !isMoving && !slices.Contains(arithmeticOperators, node.Operator) {
		for _, name := range node.Inputs {
			if c.mayHaveNaN[name] {
				c.checkNotNaN(c.getForm(form{name: name, isChannelsLast: c.hasChannelsLast(name)}))
				c.mayHaveNaN[name] = false
			}
		}
	}
	findConversion(node)(c, node)
	c.exposeOperands(node)
	// Only Precise adds several convolutions, which may be infinite with opposite signs.
	createsNaN := !isMoving && !slices.Contains(boundedOperators, node.Operator) && (node.Operator != "Conv" || c.precision == Precise)
	for _, name := range node.Outputs {
		c.mayHaveNaN[name] = c.tensors[name] != nil && c.tensors[name].ElementType == ort.TypeFloat32 &&
			(createsNaN || slices.ContainsFunc(node.Inputs, func(input string) bool { return c.mayHaveNaN[input] }))
	}
}

// exposeOperands lists the computed float inputs of a node with an integer or Boolean output, if the model has such an output.
// An integer can be right for the builder's images although its operands have a large error.
func (c *converter) exposeOperands(node *onnxv1.Node) {
	isDiscrete := func(name string) bool {
		return c.tensors[name] != nil && c.tensors[name].ElementType != ort.TypeFloat32
	}
	if !slices.ContainsFunc(node.Outputs, isDiscrete) || !slices.ContainsFunc(c.source.Outputs, func(output *onnxv1.Value) bool { return isDiscrete(output.Name) }) {
		return
	}
	for _, name := range node.Inputs {
		if c.tensors[name] != nil && !isDiscrete(name) && c.constants[name] == nil {
			c.guard.Operands = append(c.guard.Operands, c.apply("Identity", c.getValues(name)))
		}
	}
}

// checkNotNaN relies on a sum of magnitudes, which in any order is NaN if and only if an element is.
func (c *converter) checkNotNaN(values string) {
	c.guard.Checks = append(c.guard.Checks, c.addNode("ReduceL1", []string{values}, newInt("keepdims", 0)))
}

func (c *converter) checkFinite(values string) { c.checkNotNaN(c.apply("Sub", values, values)) }

// flagZeros returns NaN for each zero of values, and zero for each other number.
func (c *converter) flagZeros(values string) string { return c.apply("Div", c.addScalar(0), values) }

// watchStatistic has the builder limit a scalar with which the rounding error grows. Precise needs no limits.
func (c *converter) watchStatistic(addScalar func() string) {
	if c.precision != Precise {
		c.guard.Statistics = append(c.guard.Statistics, addScalar())
	}
}

// watchGain limits the root mean square of the factor by which a node amplifies the errors of earlier ones.
// addInverseSquares returns, for each element of a tensor of the given shape, that factor to the power of -2.
func (c *converter) watchGain(shape []int64, addInverseSquares func() string) {
	c.watchStatistic(func() string {
		squaredGains := c.apply("Div", c.addScalar(1), addInverseSquares())
		return c.computeSquareRoot(c.computeMean(c.flatten(squaredGains), []int64{int64(ort.CountElements(shape))}, []int64{0}))
	})
}

// watchSaturation takes a quantized form of the source tensor name, and returns it.
func (c *converter) watchSaturation(name, levels string) string {
	watched := onnxkernel.QuantizedTensor{Name: levels}
	if !c.tensors[name].HasExactMinimum {
		watched.SaturatedLevels = append(watched.SaturatedLevels, 0)
	}
	if !c.tensors[name].HasExactMaximum {
		watched.SaturatedLevels = append(watched.SaturatedLevels, math.MaxUint8)
	}
	if watched.SaturatedLevels != nil {
		c.guard.Quantized = append(c.guard.Quantized, watched)
	}
	return levels
}

// computeQuotient gives NaN for a division by a computed zero, since the sign of that zero can depend on the CPU.
func (c *converter) computeQuotient(node *onnxv1.Node, dividend, divisor string) string {
	source := c.tensors[node.Inputs[1]]
	switch {
	case c.constants[node.Inputs[1]] != nil:
		return c.apply("Div", dividend, divisor)
	case source.ElementType == ort.TypeFloat32:
		c.watchGain(source.Shape, func() string { return c.apply("Mul", divisor, divisor) })
		return c.apply("Add", c.apply("Div", dividend, divisor), c.flagZeros(divisor))
	}
	// An integer division by zero traps on x86-64, so it divides by 1 instead.
	c.checkNotNaN(c.flagZeros(c.cast(divisor, ort.TypeFloat32)))
	return c.apply("Div", dividend, c.apply("Add", divisor, c.cast(c.apply("Not", c.cast(divisor, ort.TypeBool)), source.ElementType)))
}

// castBounds has, for each integer type, the float32 numbers between which a conversion is defined.
var castBounds = map[int32][2]float32{
	ort.TypeUint8: {-1, 1 << 8}, ort.TypeInt32: {-(1<<31 + 1<<8), 1 << 31}, ort.TypeInt64: {-(1<<63 + 1<<40), 1 << 63},
}

// convertCast checks the range of a conversion to integers, outside of which x86-64 and Arm give different results.
func (c *converter) convertCast(node *onnxv1.Node) {
	bounds, isInteger := castBounds[c.tensors[node.Outputs[0]].ElementType]
	if !isInteger || c.tensors[node.Inputs[0]].ElementType != ort.TypeFloat32 {
		c.copyNode(node)
		return
	}
	values := c.getValues(node.Inputs[0])
	isInRange := c.apply("And", c.apply("Greater", values, c.addScalar(bounds[0])), c.apply("Less", values, c.addScalar(bounds[1])))
	c.checkNotNaN(c.flagZeros(c.cast(isInRange, ort.TypeFloat32)))
	if c.operatorSet >= 9 { // As an index, the undefined integer could make onnxruntime fail on one architecture only.
		values = c.apply("Where", isInRange, values, c.addScalar(0))
	}
	c.setValues(node, c.cast(values, c.tensors[node.Outputs[0]].ElementType))
}
