package builder

import (
	"bytes"
	"encoding/binary"
	"errors"
	"image"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/kernel/sample"
	"github.com/kaldmark-port/tallyport/internal/knownbug"
	"github.com/kaldmark-port/tallyport/internal/onnxkernel"
)

func TestCostAndTimeoutCoverThePreciseGraph(t *testing.T) {
	n := newNetwork(17, 1, 3, imageSide, imageSide)
	samplePaths := writeSamples(t, 60, 160)
	b, _ := openKernel(t, n.getModel(n.addNode("GlobalAveragePool", n.addPatches(1))), "wide", samplePaths)
	usualImage, err := os.ReadFile(samplePaths[1])
	require.NoError(t, err)
	blackImage, err := os.ReadFile(writeUnusualImages(t)[0])
	require.NoError(t, err)
	b.MaxNamedInputs = 4
	for _, testCase := range []struct {
		preciseMs         int
		costMs            uint32
		preciseImageCount int
	}{{400, 501, 4}, {700, 801, 2}, {4000, 4101, 1}, {4200, 101, 0}} {
		costMs, err := b.fitTimeout(onnxkernel.Usage{FastTime: 100 * time.Millisecond, PreciseTime: time.Duration(testCase.preciseMs) * time.Millisecond, LoadTime: time.Second / 2})
		require.NoError(t, err)
		require.Equal(t, testCase.costMs, costMs)
		kernel, err := onnxkernel.Open(b.directory)
		require.NoError(t, err)
		t.Cleanup(kernel.Close)
		files := [][]byte{usualImage, usualImage, usualImage, usualImage}
		for index := range files {
			files[index] = blackImage
			output, err := kernel.RunNamed("", []string{"a", "b", "c", "d"}, files)
			require.NoError(t, err)
			if index < testCase.preciseImageCount {
				require.NotContains(t, string(output), `"error"`)
			} else {
				require.Contains(t, string(output), `"code":"input_too_large"`)
			}
		}
	}
	_, err = b.fitTimeout(onnxkernel.Usage{FastTime: 2 * time.Second})
	require.ErrorContains(t, err, "lower --max-inputs")
}

func TestProgramMeasuresBothGraphs(t *testing.T) {
	t.Parallel()
	b := newBuilder(t, nil, "int8")
	b.directory = mobileNet.OutputDirectory
	usage, err := b.measureUsage(t.Context())
	require.NoError(t, err)
	require.Positive(t, usage.PreciseTime)
}

func TestJobWhoseDecodingExceedsTheTimeoutIsRejected(t *testing.T) {
	kernel, err := onnxkernel.Open(mobileNet.OutputDirectory)
	require.NoError(t, err)
	defer kernel.Close()
	file := sample.EncodeJPEG(image.NewYCbCr(image.Rect(0, 0, 16, 16), image.YCbCrSubsampleRatio420), 90)
	binary.BigEndian.PutUint32(file[bytes.Index(file, []byte("\xff\xc0"))+5:], 7000<<16|7000)
	output, err := kernel.RunNamed("", strings.Split("abcdefghijklmnop", ""), slices.Repeat([][]byte{file}, 16))
	require.NoError(t, err)
	require.Contains(t, string(output), `the limit for one job is 4000 ms","code":"input_too_large"`)
}

// checkJobSizeLimit runs a job of 16 files, and returns its input_too_large rejection. Any other rejection fails the test.
func checkJobSizeLimit(t *testing.T, kernelDirectory string, files [][]byte) error {
	t.Helper()
	kernel, err := onnxkernel.Open(kernelDirectory)
	require.NoError(t, err)
	defer kernel.Close()
	output, err := kernel.RunNamed("", strings.Split("abcdefghijklmnop", ""), files)
	require.NoError(t, err)
	if bytes.Contains(output, []byte(`"code":"input_too_large"`)) {
		return errors.New(string(output))
	}
	require.NotContains(t, string(output), `"error"`)
	return nil
}

// The usage is that of a ResNet-50 at 384x384: 16 fast runs, the loading and 2 precise runs take 4.3 s of the 10 s timeout.
func TestJobWithTwoPreciseImagesWithinTheTimeoutIsAccepted(t *testing.T) {
	n := newNetwork(17, 1, 3, imageSide, imageSide)
	samplePaths := writeSamples(t, 60, 160)
	b, _ := openKernel(t, n.getModel(n.addNode("GlobalAveragePool", n.addPatches(1))), "wide", samplePaths)
	usualImage, err := os.ReadFile(samplePaths[1])
	require.NoError(t, err)
	blackImage, err := os.ReadFile(writeUnusualImages(t)[0])
	require.NoError(t, err)
	b.MaxNamedInputs = 16
	_, err = b.fitTimeout(onnxkernel.Usage{FastTime: 100 * time.Millisecond, PreciseTime: 1100 * time.Millisecond, LoadTime: time.Second / 2})
	require.NoError(t, err)
	files := slices.Repeat([][]byte{usualImage}, 16)
	files[0] = blackImage
	require.NoError(t, checkJobSizeLimit(t, b.directory, files))
	files[1] = blackImage
	knownbug.ExpectFailure(t, "TM2", checkJobSizeLimit(t, b.directory, files))
}

// The decoding limit counts only headers and bytes, so a file of 1 MiB that declares 4032x3024 pixels represents a photo.
func TestSixteenCameraPhotosAreWithinTheDecodingLimit(t *testing.T) {
	file, err := os.ReadFile("../../kernel/testdata/optimized-progressive.jpg")
	require.NoError(t, err)
	binary.BigEndian.PutUint32(file[bytes.Index(file, []byte("\xff\xc2"))+5:], 3024<<16|4032)
	file = slices.Insert(file, len(file)-2, bytes.Repeat([]byte{0x55}, 1<<20)...)
	kernel, err := onnxkernel.Open(mobileNet.OutputDirectory)
	require.NoError(t, err)
	defer kernel.Close()
	output, err := kernel.RunNamed("", strings.Split("abcdefghijklmnop", ""), slices.Repeat([][]byte{file}, 16))
	require.NoError(t, err)
	var violation error
	if bytes.Contains(output, []byte("decoding the images takes")) {
		violation = errors.New(string(output))
	}
	knownbug.ExpectFailure(t, "TM3", violation)
}
