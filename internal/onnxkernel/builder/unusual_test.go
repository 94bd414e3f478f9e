package builder

import (
	"encoding/json"
	"fmt"
	"image"
	"image/color"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/gen/onnxv1"
	"github.com/kaldmark-port/tallyport/internal/kernel/sample"
	"github.com/kaldmark-port/tallyport/internal/onnxkernel"
	"github.com/kaldmark-port/tallyport/internal/onnxkernel/ort"
	"github.com/kaldmark-port/tallyport/internal/userkernel"
)

const imageSide = 32

// writeImages stores an image for each function, which returns the level of one channel of a pixel.
func writeImages(t *testing.T, generators map[string]func(x, y, channel int) int) (paths []string) {
	directory := t.TempDir()
	for _, name := range slices.Sorted(maps.Keys(generators)) {
		picture := image.NewNRGBA(image.Rect(0, 0, imageSide, imageSide))
		for index := range imageSide * imageSide {
			x, y, getLevel := index%imageSide, index/imageSide, generators[name]
			picture.SetNRGBA(x, y, color.NRGBA{uint8(getLevel(x, y, 0)), uint8(getLevel(x, y, 1)), uint8(getLevel(x, y, 2)), 255})
		}
		paths = append(paths, filepath.Join(directory, name+".png"))
		require.NoError(t, os.WriteFile(paths[len(paths)-1], sample.EncodePNG(picture), 0o600))
	}
	return paths
}

// writeSamples stores noise between two levels.
func writeSamples(t *testing.T, lowestLevel, highestLevel int) []string {
	random, generators := rand.New(rand.NewPCG(1, 1)), map[string]func(x, y, channel int) int{}
	for index := range 20 {
		generators[fmt.Sprint(index)] = func(_, _, _ int) int { return lowestLevel + random.IntN(highestLevel-lowestLevel+1) }
	}
	return writeImages(t, generators)
}

func writeUnusualImages(t *testing.T) []string {
	random := rand.New(rand.NewPCG(2, 2))
	drawNight := func(litSide int) func(x, y, _ int) int {
		return func(x, y, _ int) int {
			if max(x, y) < litSide {
				return 128 + random.IntN(128)
			}
			return random.IntN(2)
		}
	}
	return writeImages(t, map[string]func(x, y, channel int) int{
		"black": func(_, _, _ int) int { return 0 }, "white": func(_, _, _ int) int { return 255 },
		"blue":  func(_, _, channel int) int { return 30 + 55*channel },
		"night": drawNight(0), "lamp": drawNight(4), "half-lit": drawNight(24),
		"checkers": func(x, y, _ int) int { return (x + y) % 2 * 255 },
		"ramp":     func(x, _, _ int) int { return 8 * x },
		"noise":    func(_, _, _ int) int { return random.IntN(256) },
	})
}

// openKernel converts model for inputs from 0 to 1 with the default limit on the error.
func openKernel(t *testing.T, model *onnxv1.Model, precision string, samplePaths []string) (*builder, *onnxkernel.Kernel) {
	b := newBuilder(t, model, precision)
	b.Mean, b.StandardDeviation, b.MaxError, b.MaxNamedInputs, b.imagePaths = []float32{0}, []float32{1}, 0.02, 0, samplePaths
	converted, err := b.readAndConvert(t)
	require.NoError(t, err)
	require.NoError(t, b.writeModel(converted))
	require.NoError(t, os.Symlink(filepath.Join(mobileNet.OutputDirectory, runtime.GOARCH), filepath.Join(b.directory, runtime.GOARCH)))
	kernel, err := onnxkernel.Open(b.directory)
	require.NoError(t, err)
	t.Cleanup(kernel.Close)
	return b, kernel
}

// runKernel returns the values of the only output, or the message of a rejection.
func runKernel[T any](t *testing.T, kernel *onnxkernel.Kernel, imagePath string) (values []T, message string) {
	file, err := os.ReadFile(imagePath)
	require.NoError(t, err)
	encoded, err := kernel.Run("", file)
	require.NoError(t, err)
	var output struct {
		Values map[string][]T
		Error  string
	}
	require.NoError(t, json.Unmarshal(encoded, &output))
	return slices.Concat(slices.Collect(maps.Values(output.Values))...), output.Error
}

func (n *network) addPatches(scale float64) string {
	return n.addNode("Conv", inputName, n.addRandom(0, 0.3*scale, 8, 3, 4, 4), attributes{"strides": []int64{4, 4}})
}

func (n *network) addChannelNormalization(x string) string {
	centered := n.addNode("Sub", x, n.addNode("ReduceMean", x, attributes{"axes": []int64{1}}))
	variance := n.addNode("ReduceMean", n.addNode("Pow", centered, n.addScalar(2)), attributes{"axes": []int64{1}})
	return n.addNode("Div", centered, n.addNode("Sqrt", n.addNode("Add", variance, n.addScalar(1e-6))))
}

// sensitiveModels have a result that is finite for every image, and that a conversion can get wrong for one unlike its samples.
var sensitiveModels = map[string]func(n *network) string{
	"deviation pooling": func(n *network) string {
		x, axes := n.addPatches(1), attributes{"axes": []int64{2, 3}}
		mean := n.addNode("ReduceMean", x, axes)
		variance := n.addNode("Sub", n.addNode("ReduceMean", n.addNode("Mul", x, x), axes), n.addNode("Mul", mean, mean))
		return n.addNode("Concat", mean, n.addNode("Sqrt", n.addNode("Add", variance, n.addScalar(1e-5))), attributes{"axis": 1})
	},
	"channel normalization": func(n *network) string { return n.addChannelNormalization(n.addPatches(1)) },
	"normalization after Tanh and a deep convolution": func(n *network) string {
		x := n.addNode("Tanh", n.addNode("Conv", inputName, n.addRandom(0, 0.1, 256, 3, 4, 4), attributes{"strides": []int64{4, 4}}))
		return n.addChannelNormalization(n.addNode("Conv", x, n.addRandom(0, 0.1, 8, 256, 3, 3)))
	},
	"LayerNormalization after MatMul": func(n *network) string {
		x := n.addNode("MatMul", n.addNode("Transpose", n.addPatches(1), attributes{"perm": []int64{0, 2, 3, 1}}), n.addRandom(0, 1, 8, 6))
		return n.addNode("LayerNormalization", x, n.addRandom(1, 0.1, 6), attributes{"epsilon": 1e-6})
	},
	"local contrast": func(n *network) string {
		window := attributes{"kernel_shape": []int64{4, 4}, "strides": []int64{4, 4}}
		energy := n.addNode("AveragePool", n.addNode("Mul", inputName, inputName), window)
		return n.addNode("Div", n.addNode("AveragePool", inputName, window), n.addNode("Sqrt", n.addNode("Add", energy, n.addScalar(1e-9))))
	},
	"pooling after a steep function": func(n *network) string {
		return n.addNode("GlobalAveragePool", n.addNode("Sqrt", n.addNode("Abs", n.addPatches(1))))
	},
	"saturation": func(n *network) string { return n.addNode("GlobalMaxPool", n.addNode("Relu", n.addPatches(1))) },
	"Pad before MaxPool": func(n *network) string {
		padded := n.addNode("Pad", n.addNode("Sub", inputName, n.addScalar(0.1)), n.addIntegers(0, 0, 1, 1, 0, 0, 1, 1))
		return n.addNode("MaxPool", padded, attributes{"kernel_shape": []int64{3, 3}, "strides": []int64{4, 4}})
	},
	"tiny weights": func(n *network) string { return n.addNode("GlobalAveragePool", n.addPatches(1e-15)) },
	"huge weights": func(n *network) string { return n.addNode("GlobalAveragePool", n.addPatches(1e25)) },
	"ratio of small powers": func(n *network) string {
		powers := n.addNode("Exp", n.addNode("Mul", n.addNode("GlobalAveragePool", inputName), n.addScalar(-70)))
		return n.addNode("Div", powers, n.addNode("ReduceSum", powers))
	},
	"masked Softmax": func(n *network) string {
		mask := n.addConstant(ort.TypeFloat32, []float32{0, float32(math.Inf(-1)), 0, 0, 0, 0, 0, 0}, 8)
		return n.addNode("Softmax", n.addNode("Add", n.addPatches(1), mask))
	},
	"discarded division by zero": func(n *network) string {
		sum := n.addNode("ReduceSum", n.addNode("GlobalMaxPool", inputName))
		return n.addNode("Where", n.addNode("GreaterOrEqual", n.addScalar(0), sum), n.addScalar(0), n.addNode("Div", n.addPatches(1), sum))
	},
	"integer exponent and transposed Gemm": func(n *network) string {
		pixels := n.addNode("Transpose", n.addNode("Reshape", n.addNode("Pow", n.addPatches(1), n.addConstant(ort.TypeInt64, int64(2))), n.addIntegers(8, 64)))
		return n.addNode("Add", n.addNode("MatMul", pixels, n.addRandom(0, 1, 8, 2)), n.addRandom(0, 1, 2))
	},
}

func sumSquares(values []float32) (sum float64) {
	for _, value := range values {
		sum += float64(value) * float64(value)
	}
	return sum
}

func TestImagesUnlikeTheSamplesGetTheModelsAnswer(t *testing.T) {
	unusualPaths := writeUnusualImages(t)
	for name, addNodes := range sensitiveModels {
		for _, precision := range []string{PrecisionAuto, "wide"} {
			for _, levels := range [][2]int{{60, 160}, {30, 255}} {
				t.Run(fmt.Sprint(name, " ", precision, levels), func(t *testing.T) {
					n := newNetwork(17, 1, 3, imageSide, imageSide)
					// A second dimension keeps the kernel from selecting the top classes.
					result := n.addNode("Reshape", addNodes(n), n.addIntegers(1, -1))
					model, samplePaths := n.getModel(n.addNode("Concat", result, result, attributes{"axis": 0})), writeSamples(t, levels[0], levels[1])
					b, kernel := openKernel(t, model, precision, samplePaths)
					paths := append(samplePaths[:1], unusualPaths...)
					expected, err := b.collectOutputs(t.Context(), model, paths)
					require.NoError(t, err)
					for index, path := range paths {
						differences, message := runKernel[float32](t, kernel, path)
						require.Empty(t, message, path)
						for position, value := range expected[index][0].Values {
							differences[position] -= value
						}
						norm := max(sumSquares(expected[0][0].Values), sumSquares(expected[index][0].Values))
						assert.Less(t, math.Sqrt(sumSquares(differences)/norm), 2*b.MaxError, filepath.Base(path))
					}
				})
			}
		}
	}
}

// A model that ends in ArgMax or a comparison must not keep a precision that is dropped for its scores.
func TestIntegerOutputsAreCheckedOnUnusualImages(t *testing.T) {
	random, generators := rand.New(rand.NewPCG(3, 3)), map[string]func(x, y, channel int) int{}
	for index := range 20 {
		generators[fmt.Sprint(index)] = func(_, y, _ int) int { return min(y/4, 1) * random.IntN(256) }
	}
	letterboxedPaths := writeImages(t, generators)
	for name, addOutput := range map[string]func(n *network, scores string) string{
		"scores":  func(_ *network, scores string) string { return scores },
		"ArgMax":  func(n *network, scores string) string { return n.addNode("ArgMax", scores, attributes{"axis": 1}) },
		"Greater": func(n *network, scores string) string { return n.addNode("Greater", scores, n.addScalar(10)) },
	} {
		n := newNetwork(17, 1, 3, imageSide, imageSide)
		scores := n.addNode("GlobalAveragePool", n.addNode("Relu", n.addChannelNormalization(n.addPatches(1))))
		b, _ := openKernel(t, n.getModel(addOutput(n, scores)), PrecisionAuto, letterboxedPaths)
		assert.Zero(t, len(b.settings.Guard.Quantized), "%s keeps int8", name)
	}
}

func TestChangedIntegersCountAsAnError(t *testing.T) {
	require.Equal(t, 0.25, measureImageError([]ort.Tensor{{Integers: []int64{1, 2, 3, 4}}}, []ort.Tensor{{Integers: []int64{1, 2, 0, 4}}}, []float64{0}))
}

// undefinedModels take the image's highest value. They are defined for the samples, and not for a white image.
var undefinedModels = map[string]func(n *network, peak string) string{
	"NaN into Relu":    func(n *network, peak string) string { return n.addNode("Relu", n.addRoot(peak)) },
	"NaN into Sigmoid": func(n *network, peak string) string { return n.addNode("Sigmoid", n.addRoot(peak)) },
	"NaN into ArgMax": func(n *network, peak string) string {
		return n.addNode("ArgMax", n.addRoot(peak), attributes{"axis": 1})
	},
	"NaN into Conv": func(n *network, peak string) string {
		return n.addNode("Conv", n.addRoot(peak), n.addRandom(1, 0.1, 1, 3, 1, 1))
	},
	"division by a signed zero": func(n *network, peak string) string {
		zero := n.addNode("Sub", n.addScalar(1), peak)
		return n.addNode("Tanh", n.addNode("Div", n.addScalar(1), n.addNode("Max", zero, n.addNode("Neg", zero))))
	},
	"integer division by zero": func(n *network, peak string) string {
		divisor := n.addNode("Cast", n.addNode("Less", peak, n.addScalar(1)), attributes{"to": int(ort.TypeInt64)})
		return n.addNode("Div", n.addIntegers(7), divisor)
	},
	"Cast out of range": func(n *network, peak string) string {
		return n.addNode("Cast", n.addNode("Mul", peak, n.addScalar(1<<31)), attributes{"to": int(ort.TypeInt32)})
	},
	"overflow of Exp": func(n *network, peak string) string {
		return n.addNode("Exp", n.addNode("Mul", peak, n.addScalar(100)))
	},
	"overflow into Conv": func(n *network, peak string) string {
		large := n.addNode("Mul", n.addNode("Relu", n.addNode("Sub", peak, n.addScalar(0.9))), n.addScalar(1e38))
		return n.addNode("Conv", n.addNode("Add", peak, n.addNode("Mul", large, n.addScalar(100))), n.addRandom(0, 0.1, 1, 3, 1, 1))
	},
}

func (n *network) addRoot(peak string) string {
	return n.addNode("Sqrt", n.addNode("Sub", n.addScalar(0.9), peak))
}

func TestImageWithoutADefinedResultIsRejected(t *testing.T) {
	samplePaths, whitePath := writeSamples(t, 60, 160), writeImages(t, map[string]func(x, y, channel int) int{"white": func(_, _, _ int) int { return 255 }})[0]
	for name, addNodes := range undefinedModels {
		for _, precision := range []string{PrecisionAuto, "wide"} {
			t.Run(name+" "+precision, func(t *testing.T) {
				n := newNetwork(17, 1, 3, imageSide, imageSide)
				_, kernel := openKernel(t, n.getModel(addNodes(n, n.addNode("GlobalMaxPool", inputName))), precision, samplePaths)
				_, message := runKernel[float32](t, kernel, whitePath)
				require.Contains(t, message, "not finite")
				_, message = runKernel[float32](t, kernel, samplePaths[0])
				require.Empty(t, message)
			})
		}
	}
}

func TestUnusualImagesAreIdenticalOnOtherCPUs(t *testing.T) {
	t.Parallel()
	n := newNetwork(17, 1, 3, imageSide, imageSide)
	var outputs []string
	for _, name := range slices.Sorted(maps.Keys(sensitiveModels)) {
		outputs = append(outputs, sensitiveModels[name](n))
	}
	// The last output is undefined for the brightest images.
	model := n.getModel(append(outputs, undefinedModels["NaN into Sigmoid"](n, n.addNode("GlobalAveragePool", inputName)))...)
	inputDirectory := filepath.Dir(writeUnusualImages(t)[0])
	require.NoError(t, os.CopyFS(inputDirectory, os.DirFS(filepath.Dir(writeSamples(t, 60, 160)[0]))))
	for _, precision := range []string{"int8", "wide"} {
		b := newBuilder(t, model, precision)
		b.Mean, b.StandardDeviation, b.MaxNamedInputs, b.imagePaths = []float32{0}, []float32{1}, 0, writeSamples(t, 60, 160)
		b.MaxError = math.Inf(1)
		bundle, err := userkernel.Load(b.convertIntoCopy(t))
		require.NoError(t, err)
		bundle.MaxOutputBytes = 1 << 16
		comparison, err := userkernel.BeginComparison(t.Context(), bundle, config.KernelHost{}, inputDirectory)
		require.NoError(t, err)
		for _, emulation := range comparison.Emulations {
			if *usesAllClasses || emulation.Class.Name == "neon-dotprod" {
				require.NoError(t, comparison.CompareClass(t.Context(), emulation))
			}
		}
	}
}

func TestIntegerOutputKeepsAllDigits(t *testing.T) {
	n := newNetwork(17, 1, 3, imageSide, imageSide)
	one := n.addNode("Cast", n.addNode("Greater", n.addNode("ReduceMax", inputName), n.addScalar(0)), attributes{"to": int(ort.TypeInt64)})
	expected, samplePaths := []int64{1<<24 + 1, 1<<53 + 1, math.MinInt64 + 1}, writeSamples(t, 60, 160)
	_, kernel := openKernel(t, n.getModel(n.addNode("Mul", one, n.addIntegers(expected...))), PrecisionAuto, samplePaths)
	actual, _ := runKernel[int64](t, kernel, samplePaths[0])
	require.Equal(t, expected, actual)
}

func TestMemoryLimitCoversTheActivations(t *testing.T) {
	t.Parallel()
	const activationMiB = 64
	n := newNetwork(17, 1, 3, imageSide, imageSide)
	large := n.addNode("Tile", inputName, n.addIntegers(1, activationMiB<<20/(4*3*imageSide*imageSide), 1, 1))
	b := newBuilder(t, n.getModel(n.addNode("ReduceMax", n.addNode("Add", large, n.addNode("Neg", large)))), "wide")
	b.imagePaths = b.imagePaths[:vectorCount]
	b.convertIntoCopy(t)
	require.NoError(t, b.writeDefinition(t.Context()))
	bundle, err := userkernel.Load(b.directory)
	require.NoError(t, err)
	require.Greater(t, bundle.MemoryMiB, uint32(baseMemoryMiB+2*activationMiB))
}
