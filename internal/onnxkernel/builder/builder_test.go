package builder

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"image"
	"io"
	"log"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/gen/onnxv1"
	"github.com/kaldmark-port/tallyport/internal/kernel/sample"
	"github.com/kaldmark-port/tallyport/internal/onnxkernel"
	"github.com/kaldmark-port/tallyport/internal/onnxkernel/exact"
	"github.com/kaldmark-port/tallyport/internal/onnxkernel/ort"
	"github.com/kaldmark-port/tallyport/internal/userkernel"
	"github.com/kaldmark-port/tallyport/record"
)

var usesAllClasses = flag.Bool("all-classes", false, "compare every emulated CPU class on all images, instead of two on the vectors")

// The tests share one kernel of newMobileNet, and its runtime.
var (
	mobileNet     Options
	sharedRuntime *ort.Runtime
)

func TestMain(m *testing.M) {
	directory, err := os.MkdirTemp("", "onnx")
	if err == nil {
		err = buildMobileNet(directory)
	}
	code := 1
	if err == nil {
		code = m.Run()
	} else {
		log.Print(err)
	}
	_ = os.RemoveAll(directory)
	os.Exit(code)
}

func buildMobileNet(directory string) (err error) {
	mobileNet = Options{
		Name: "mobilenet", Version: 1, ModelPath: directory + "/model.onnx", LabelsPath: directory + "/labels.txt", ImageDirectory: directory + "/images", OutputDirectory: directory + "/kernel",
		Mean: []float32{0.5}, StandardDeviation: []float32{0.25}, Precision: string(exact.Int8), MaxError: 0.5, MaxNamedInputs: 2, Progress: io.Discard,
	}
	model, _ := proto.Marshal(newMobileNet())
	files := map[string][]byte{mobileNet.ModelPath: model, mobileNet.LabelsPath: []byte("\ufeff")}
	for index := range 1000 {
		files[mobileNet.LabelsPath] = fmt.Appendf(files[mobileNet.LabelsPath], "class %d\r\n", index)
	}
	random := rand.NewChaCha8([32]byte{})
	for index := range 20 {
		picture := image.NewYCbCr(image.Rect(0, 0, 40+index, 30), image.YCbCrSubsampleRatio420)
		for _, plane := range [][]byte{picture.Y, picture.Cb, picture.Cr} {
			_, _ = random.Read(plane)
		}
		files[fmt.Sprintf("%s/%02d.jpg", mobileNet.ImageDirectory, index)] = sample.EncodeJPEG(picture, 90)
	}
	err = os.Mkdir(mobileNet.ImageDirectory, 0o700)
	for path, content := range files {
		if err == nil {
			err = os.WriteFile(path, content, 0o600)
		}
	}
	if err == nil {
		err = Build(context.Background(), mobileNet)
	}
	if err == nil {
		sharedRuntime, err = ort.Load(filepath.Join(mobileNet.OutputDirectory, runtime.GOARCH, onnxkernel.LibraryFileName))
	}
	return err
}

// newBuilder returns a builder that is ready for readModel and convertModel.
func newBuilder(t *testing.T, model *onnxv1.Model, precision string) *builder {
	b := &builder{Options: mobileNet, directory: t.TempDir(), runtime: sharedRuntime}
	b.ModelPath, b.LabelsPath, b.Precision = writeModel(t, model), "", precision
	var err error
	b.imagePaths, err = userkernel.ListInputs(b.ImageDirectory, maxInputBytes)
	require.NoError(t, err)
	return b
}

func (b *builder) readAndConvert(t *testing.T) (*onnxv1.Model, error) {
	model, err := b.readModel()
	if err != nil {
		return nil, err
	}
	return b.convertModel(t.Context(), model)
}

// copyKernel returns the shared kernel with another model. Its vectors then have wrong outputs.
func copyKernel(t *testing.T, model *onnxv1.Model, precision string) string {
	return newBuilder(t, model, precision).convertIntoCopy(t)
}

func (b *builder) convertIntoCopy(t *testing.T) string {
	converted, err := b.readAndConvert(t)
	require.NoError(t, err)
	require.NoError(t, os.CopyFS(b.directory, os.DirFS(mobileNet.OutputDirectory)))
	require.NoError(t, b.writeModel(converted))
	return b.directory
}

// compareClasses returns the first difference.
func compareClasses(t *testing.T, directory string, classNames ...string) error {
	bundle, err := userkernel.Load(directory)
	require.NoError(t, err)
	inputDirectory := mobileNet.ImageDirectory
	if !*usesAllClasses {
		inputDirectory, bundle.KnownAnswers = "", bundle.KnownAnswers[:1]
	}
	comparison, err := userkernel.BeginComparison(t.Context(), bundle, config.KernelHost{}, inputDirectory)
	require.NoError(t, err)
	require.Len(t, comparison.Emulations, 5)
	for _, emulation := range comparison.Emulations {
		if *usesAllClasses || slices.Contains(classNames, emulation.Class.Name) {
			if err := comparison.CompareClass(t.Context(), emulation); err != nil {
				return err
			}
		}
	}
	return nil
}

func TestConvertedMobileNetIsIdenticalOnOtherCPUs(t *testing.T) {
	t.Parallel()
	require.NoError(t, compareClasses(t, mobileNet.OutputDirectory, "avx2", "neon-dotprod"))
}

func TestFloat32MobileNetDiffersOnOtherCPUs(t *testing.T) {
	t.Parallel()
	require.ErrorContains(t, compareClasses(t, copyKernel(t, newMobileNet(), PrecisionFloat32), "sse4.2"), "outputs differ on an emulated")
}

func TestEveryOperatorIsIdenticalOnOtherCPUs(t *testing.T) {
	for _, precision := range []exact.Precision{exact.Int8, exact.Wide} {
		t.Run(string(precision), func(t *testing.T) {
			t.Parallel()
			n := newNetwork(20, 1, 3, 16, 16)
			cases := n.addOperatorCases()
			arguments := []any{attributes{"axis": 0}}
			for _, name := range slices.Sorted(maps.Keys(cases)) {
				arguments = append(arguments, n.addNode("Reshape", cases[name], n.addIntegers(-1)))
			}
			require.NoError(t, compareClasses(t, copyKernel(t, n.getModel(n.addNode("Concat", arguments...)), string(precision)), "sse4.2", "neon-i8mm"))
		})
	}
}

func TestEveryOperatorStaysNearItsFloat32Result(t *testing.T) {
	for _, operatorSet := range []int64{9, 13, 20} {
		n := newNetwork(operatorSet, 1, 3, 16, 16)
		cases := n.addOperatorCases()
		names, outputs := slices.Sorted(maps.Keys(cases)), []string{}
		for _, name := range names {
			outputs = append(outputs, cases[name])
		}
		b := newBuilder(t, n.getModel(outputs...), PrecisionAuto)
		original, err := b.readModel()
		require.NoError(t, err)
		simplified, err := b.simplifyModel(original)
		require.NoError(t, err)
		calibration, err := b.calibrate(t.Context(), simplified, b.imagePaths)
		require.NoError(t, err)
		expected, err := b.collectOutputs(t.Context(), original, b.imagePaths[:1])
		require.NoError(t, err)
		for precision, maxError := range map[exact.Precision]float64{exact.Int8: 0.04, exact.Wide: 0.003, exact.Precise: 0.00002} {
			converted, _, err := exact.Convert(simplified, calibration, precision)
			require.NoError(t, err)
			actual, err := b.collectOutputs(t.Context(), converted, b.imagePaths[:1])
			require.NoError(t, err)
			for index, name := range names {
				require.Equal(t, expected[0][index].Shape, actual[0][index].Shape, name)
				require.Less(t, b.reportError(precision, [][]ort.Tensor{{expected[0][index]}}, [][]ort.Tensor{{actual[0][index]}}), maxError, "%s as %s in opset %d", name, precision, operatorSet)
			}
		}
	}
}

func TestKernelPassesItsVectorsAndRejectsBadJobs(t *testing.T) {
	bundle, err := userkernel.Load(mobileNet.OutputDirectory)
	require.NoError(t, err)
	pool, vector := userkernel.NewPool(bundle, config.KernelHost{}), bundle.KnownAnswers[0]
	defer pool.Close()
	runJob := func(parameters string, input []byte) string {
		output, err := pool.Run(t.Context(), &bundle.Kernel, parameters, input)
		require.NoError(t, err)
		return string(output)
	}
	require.Contains(t, runJob("", nil), `"error":"input is not a PNG or JPEG image"`)
	require.Contains(t, runJob("", vector.Input[:len(vector.Input)/2]), `"error":`)
	require.Contains(t, runJob("top=1", vector.Input), "takes no parameters")
	require.Equal(t, vector.Output, runJob("", vector.Input))
	other := bundle.KnownAnswers[1]
	runNamedJob := func(leftInput []byte) string {
		left, front := record.NamedInput{Name: "left", Bytes: uint32(len(leftInput))}, record.NamedInput{Name: "front", Bytes: uint32(len(vector.Input))}
		output, err := pool.Run(t.Context(), &bundle.Kernel, "", slices.Concat(leftInput, vector.Input), left, front)
		require.NoError(t, err)
		return string(output)
	}
	require.Equal(t, fmt.Sprintf(`{"inputs":{"front":%s,"left":%s}}`, vector.Output, other.Output), runNamedJob(other.Input))
	require.Contains(t, runNamedJob(nil), `"error":"input left: input is not a PNG or JPEG image"`)
	require.NoError(t, pool.GetStats().RetriedFault)

	var output struct {
		Top []struct {
			Index int
			Label string
			Score float32
		}
	}
	require.NoError(t, json.Unmarshal([]byte(vector.Output), &output))
	require.Len(t, output.Top, 5)
	for rank, class := range output.Top {
		require.Equal(t, fmt.Sprint("class ", class.Index), class.Label)
		require.LessOrEqual(t, class.Score, output.Top[max(rank-1, 0)].Score)
	}
}

func TestAutoTakesTheFirstPrecisionWithinTheLimit(t *testing.T) {
	for maxError, expected := range map[float64]string{0.1: "int8", 0.002: "int8 wide", 0: "int8 wide"} {
		n := newNetwork(17, 1, 4, 4, 3)
		b := newBuilder(t, n.getModel(n.addConvolution(n.addNode("Transpose", inputName, attributes{"perm": []int64{0, 3, 1, 2}}), 3, 2, 3, 1, 1)), PrecisionAuto)
		var progress strings.Builder
		b.MaxError, b.Progress = maxError, &progress
		_, err := b.readAndConvert(t)
		require.Equal(t, maxError == 0, err != nil, err)
		var tried []string
		for line := range strings.Lines(progress.String()) {
			tried = append(tried, line[:4])
		}
		require.Equal(t, expected, strings.Join(tried, " "))
	}
}

func TestUnusableModelIsRefusedWithItsCause(t *testing.T) {
	for message, newModel := range map[string]func(*network) *onnxv1.Model{
		"bit-identical: Log, Sin;": func(n *network) *onnxv1.Model { return n.getModel(n.addNode("Sin", n.addNode("Log", inputName))) },
		"exponent must be 2":       func(n *network) *onnxv1.Model { return n.getModel(n.addNode("Pow", inputName, n.addScalar(3))) },
		`only "nearest"`: func(n *network) *onnxv1.Model {
			return n.getModel(n.addNode("Resize", inputName, "", "", n.addIntegers(1, 3, 3, 3), attributes{"mode": "linear"}))
		},
		"with ArgMax or TopK": func(n *network) *onnxv1.Model { return n.getModel(n.addConvolution(inputName, 3, 9000, 1, 1, 1)) },
		"pass --width": func(*network) *onnxv1.Model {
			n := newNetwork(17, 1, 3, -1, 0)
			return n.getModel(n.addNode("Relu", inputName))
		},
		"expected one float32 image": func(*network) *onnxv1.Model {
			n := newNetwork(17, 1, 10)
			return n.getModel(n.addNode("Relu", inputName))
		},
		"is not an ONNX model": func(*network) *onnxv1.Model { return nil },
	} {
		_, err := newBuilder(t, newModel(newNetwork(17, 1, 3, 2, 2)), PrecisionAuto).readAndConvert(t)
		require.ErrorContains(t, err, message)
	}
}

func TestFailedBuildLeavesNothing(t *testing.T) {
	require.ErrorContains(t, Build(t.Context(), mobileNet), "exists")
	options, directory := mobileNet, t.TempDir()
	options.OutputDirectory, options.RuntimeArchivePath = directory+"/kernel", options.ModelPath
	require.ErrorContains(t, Build(t.Context(), options), "is not the archive of onnxruntime-node")
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Empty(t, entries)
}
