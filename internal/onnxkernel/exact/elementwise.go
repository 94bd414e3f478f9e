package exact

import (
	"math"
	"slices"

	"github.com/kaldmark-port/tallyport/internal/gen/onnxv1"
	"github.com/kaldmark-port/tallyport/internal/onnxkernel/ort"
)

// table is a function that is sampled at 65,536 evenly spaced points, and constant outside of them.
type table struct {
	function         func(float64) float64
	minimum, maximum float64
}

var tables = map[string]table{
	"Sigmoid": {func(x float64) float64 { return 1 / (1 + math.Exp(-x)) }, -16, 16},
	"Tanh":    {math.Tanh, -8, 8},
	"Erf":     {math.Erf, -4, 4},
	// Beyond these bounds the result is 0 or infinite in float32.
	"Exp": {math.Exp, -104, 89},
	// Softmax gets values of at most 0.
	"Softmax": {math.Exp, -32, 0},
	// Gelu is its input times one of these, by the attribute "approximate".
	"Gelu":     {func(x float64) float64 { return math.Erfc(-x/math.Sqrt2) / 2 }, -9, 9},
	"GeluTanh": {func(x float64) float64 { return (1 + math.Tanh(math.Sqrt(2/math.Pi)*(x+0.044715*x*x*x))) / 2 }, -9, 9},
}

// lookUp stores each table once. For Precise, and for the wide range of Exp, it adds the linear term around the nearest point.
func (c *converter) lookUp(tableName, input string) string {
	t := tables[tableName]
	scale := float32((t.maximum - t.minimum) / math.MaxUint16)
	zeroPoint := uint16(math.Round(-t.minimum / float64(scale)))
	quantization := []string{c.addScalar(scale), c.addConstant(ort.TypeUint16, zeroPoint)}
	level := c.apply(microsoftDomain+".QuantizeLinear", input, quantization[0], quantization[1])
	index := c.cast(level, ort.TypeInt32)
	gather := func(key string, function func(float64) float64) string {
		stored := form{name: "exact/table/" + key}
		if c.forms[stored] == "" {
			values := make([]float32, math.MaxUint16+1)
			for index := range values {
				values[index] = float32(function(float64(scale * float32(index-int(zeroPoint)))))
			}
			c.forms[stored] = c.addConstant(ort.TypeFloat32, values, int64(len(values)))
		}
		return c.apply("Gather", c.forms[stored], index)
	}
	result := gather(tableName, t.function)
	if c.precision != Precise && tableName != "Exp" {
		return result
	}
	slopes := gather(tableName+"/slope", func(x float64) float64 {
		return min((t.function(x+float64(scale)/2)-t.function(x-float64(scale)/2))/float64(scale), math.MaxFloat32)
	})
	distance := c.apply("Sub", input, c.apply(microsoftDomain+".DequantizeLinear", level, quantization[0], quantization[1]))
	return c.apply("Add", result, c.apply("Mul", slopes, c.apply("Min", c.apply("Max", distance, c.addScalar(-scale)), c.addScalar(scale))))
}

// convertElementwise keeps the channels last if an input has them there.
func (c *converter) convertElementwise(node *onnxv1.Node) {
	isChannelsLast := slices.ContainsFunc(node.Inputs, c.hasChannelsLast)
	isTransposed := func(name string) bool {
		return name != "" && (node.Operator == "Concat" || ort.CountElements(c.tensors[name].Shape) > 1)
	}
	for _, name := range append(slices.Clip(node.Inputs), node.Outputs[0]) {
		isChannelsLast = isChannelsLast && (name == "" || c.getRank(name) == 4 || !isTransposed(name) && name != node.Outputs[0])
	}
	var inputs []string
	for _, name := range node.Inputs {
		inputs = append(inputs, c.getForm(form{name: name, isChannelsLast: isChannelsLast && isTransposed(name)}))
	}
	c.forms[form{name: node.Outputs[0], isChannelsLast: isChannelsLast}] = c.computeElementwise(node, inputs, isChannelsLast)
}

func (c *converter) computeElementwise(node *onnxv1.Node, inputs []string, isChannelsLast bool) string {
	switch x := inputs[0]; node.Operator {
	case "Sigmoid", "Tanh", "Erf", "Exp":
		return c.lookUp(node.Operator, x)
	case "Gelu":
		if string(findAttribute(node, "approximate").GetStringValue()) == "tanh" {
			return c.apply("Mul", x, c.lookUp("GeluTanh", x))
		}
		return c.apply("Mul", x, c.lookUp("Gelu", x))
	case "HardSigmoid":
		return c.computeHardSigmoid(x, getFloat(node, "alpha", 0.2), getFloat(node, "beta", 0.5))
	case "HardSwish":
		return c.apply("Mul", x, c.computeHardSigmoid(x, 1.0/6, 0.5))
	case "Div":
		return c.computeQuotient(node, x, inputs[1])
	case "Sqrt":
		// The slope at 0 is infinite, but an error of one step grows only to the root of that step.
		source := c.tensors[node.Inputs[0]]
		c.watchGain(source.Shape, func() string { return c.apply("Add", x, c.addScalar(source.Maximum/math.MaxInt16)) })
		return c.computeSquareRoot(x)
	case "Pow":
		if exponent := node.Inputs[1]; c.tensors[exponent].ElementType == ort.TypeFloat32 {
			requireSupport(slices.Equal(c.readConstant(exponent), []float32{2}), "its exponent must be 2")
		} else {
			requireSupport(slices.Equal(c.readIntegers(exponent), []int64{2}), "its exponent must be 2")
		}
		requireSupport(c.getRank(node.Outputs[0]) == c.getRank(node.Inputs[0]), "its exponent must not have more axes than its base")
		return c.apply("Mul", x, x)
	case "Concat":
		if isChannelsLast {
			return c.addNode("Concat", inputs, newInt("axis", []int64{0, 3, 1, 2}[(getInt(node, "axis", 0)+4)%4]))
		}
	}
	return c.addNode(node.Operator, inputs, node.Attributes...)
}

func (c *converter) computeHardSigmoid(x string, slope, offset float32) string {
	line := c.apply("Add", c.apply("Mul", x, c.addScalar(slope)), c.addScalar(offset))
	return c.apply("Min", c.apply("Relu", line), c.addScalar(1))
}

// computeSquareRoot uses float64, since libraries approximate the root of a float32 with an instruction that differs between vendors.
func (c *converter) computeSquareRoot(x string) string {
	return c.cast(c.apply("Sqrt", c.cast(x, ort.TypeFloat64)), ort.TypeFloat32)
}

func (c *converter) convertBatchNormalization(node *onnxv1.Node) {
	requireSupport(len(node.Outputs) == 1, "it is in training mode")
	scales, offsets, means, variances := c.readConstant(node.Inputs[1]), c.readConstant(node.Inputs[2]), c.readConstant(node.Inputs[3]), c.readConstant(node.Inputs[4])
	for channel, variance := range variances {
		scales[channel] /= float32(math.Sqrt(float64(variance + getFloat(node, "epsilon", 1e-5))))
		offsets[channel] -= means[channel] * scales[channel]
	}
	rank := c.getRank(node.Inputs[0])
	c.setValues(node, c.apply("Add", c.apply("Mul", c.getValues(node.Inputs[0]), c.addChannelValues(scales, rank)), c.addChannelValues(offsets, rank)))
}
