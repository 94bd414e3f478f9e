package exact

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/gen/onnxv1"
	"github.com/kaldmark-port/tallyport/internal/onnxkernel/ort"
)

// No sample reaches the worst input, so this checks the bounds on the constants themselves.
func TestNoInputOverflowsAConvolution(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for trial := range 200 {
		shape := []int64{2, 1 + random.Int64N(1<<(trial%12)), 3, 3}
		values := make([]float32, ort.CountElements(shape))
		for index := range values {
			values[index] = float32(math.Pow(random.NormFloat64(), float64(trial%5)))
		}
		source := &onnxv1.Graph{
			Inputs: []*onnxv1.Value{{Name: "x"}}, Initializers: []*onnxv1.Tensor{{Name: "w", ElementType: ort.TypeFloat32, Shape: shape, FloatData: values}},
			Nodes: []*onnxv1.Node{{Operator: "Conv", Inputs: []string{"x", "w"}, Outputs: []string{"y"}}},
		}
		tensor := &TensorRange{Shape: shape, Maximum: 1}
		convert := func(precision Precision) (readInput func(operator string, index int) *onnxv1.Tensor) {
			converted, _, err := Convert(&onnxv1.Model{Graph: source}, Calibration{"x": tensor, "y": tensor}, precision)
			require.NoError(t, err)
			return func(operator string, index int) *onnxv1.Tensor {
				nodes, constants := converted.Graph.Nodes, converted.Graph.Initializers
				name := nodes[slices.IndexFunc(nodes, func(node *onnxv1.Node) bool { return node.Operator == operator })].Inputs[index]
				return constants[slices.IndexFunc(constants, func(constant *onnxv1.Tensor) bool { return constant.Name == name })]
			}
		}
		for _, weight := range convert(Int8)("QLinearConv", 3).RawData {
			if 2*math.MaxUint8*math.Abs(float64(int8(weight))) > math.MaxInt16 {
				t.Fatalf("two products with weight %d can saturate", int8(weight))
			}
		}
		readInput := convert(Wide)
		c := converter{constants: map[string]*onnxv1.Tensor{"level": readInput("Div", 1), "w": readInput("Conv", 1)}, tensors: Calibration{"w": tensor}}
		w := c.readWeights("w", 0)
		_, sums := w.measureChannels()
		require.LessOrEqual(t, slices.Max(sums)*float64(c.readConstant("level")[0]), float64(1<<24))
	}
}
