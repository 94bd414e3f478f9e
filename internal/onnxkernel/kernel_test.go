package onnxkernel

import (
	"bytes"
	"encoding/binary"
	"image"
	"image/color"
	"image/draw"
	"math"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/kernel/sample"
	"github.com/kaldmark-port/tallyport/internal/onnxkernel/ort"
	"github.com/kaldmark-port/tallyport/record"
)

// drawBands returns an image whose thirds are red, green and blue, from the left.
func drawBands() *image.NRGBA {
	picture := image.NewNRGBA(image.Rect(0, 0, 303, 51))
	for index, band := range []color.NRGBA{{255, 0, 0, 255}, {0, 255, 0, 255}, {0, 0, 255, 255}} {
		draw.Draw(picture, image.Rect(101*index, 0, 101*index+101, 51), image.NewUniform(band), image.Point{}, draw.Src)
	}
	return picture
}

func TestInputFollowsTheSettings(t *testing.T) {
	zeros, ones := []float32{0, 0, 0}, []float32{1, 1, 1}
	plain := sample.EncodeJPEG(drawBands(), 100)
	// EXIF orientation 6 turns the image clockwise, so the left band is displayed on top.
	turned := []byte(string(plain[:2]) + "\xff\xe1\x00\x22Exif\x00\x00MM\x00\x2a\x00\x00\x00\x08\x00\x01\x01\x12\x00\x03\x00\x00\x00\x01\x00\x06\x00\x00\x00\x00\x00\x00" + string(plain[2:]))
	// A triangle filter gives each neighbor an eighth of the weight, and a seventh at the border.
	const border, center, near, far = 6.0 / 7, 6.0 / 8, 1.0 / 7, 1.0 / 8
	stretched := []float32{border, far, 0, near, center, near, 0, far, border}
	for name, test := range map[string]struct {
		file     []byte
		settings Settings
		expected []float32
	}{
		"JPEG":          {plain, Settings{InputShape: []int64{1, 3, 1, 3}, Mean: zeros, StandardDeviation: ones}, stretched},
		"PNG":           {sample.EncodePNG(drawBands()), Settings{InputShape: []int64{1, 3, 1, 3}, Mean: zeros, StandardDeviation: ones}, stretched},
		"orientation":   {turned, Settings{InputShape: []int64{1, 3, 3, 1}, Mean: zeros, StandardDeviation: ones}, stretched},
		"crop":          {plain, Settings{InputShape: []int64{1, 3, 1, 1}, ShouldCrop: true, Mean: []float32{1, 0.5, 0}, StandardDeviation: []float32{1, 2, 1}}, []float32{-1, 0.25, 0}},
		"gray":          {plain, Settings{InputShape: []int64{1, 1, 1, 1}, ShouldCrop: true, Mean: zeros[:1], StandardDeviation: ones}, []float32{0.587}},
		"transparency":  {sample.EncodePNG(image.NewNRGBA(image.Rect(0, 0, 8, 8))), Settings{InputShape: []int64{1, 3, 1, 1}, Mean: zeros, StandardDeviation: ones}, []float32{0.5, 0.5, 0.5}},
		"channels last": {plain, Settings{InputShape: []int64{1, 1, 3, 3}, IsChannelsLast: true, IsBGR: true, Mean: zeros, StandardDeviation: ones}, []float32{0, near, border, far, center, far, border, near, 0}},
	} {
		actual, err := test.settings.PrepareInput(test.file)
		require.NoError(t, err, name)
		require.InDeltaSlice(t, test.expected, actual, 0.02, name)
	}
}

func TestProgressiveJPEGIsLimitedByItsPixels(t *testing.T) {
	file, err := os.ReadFile("../kernel/testdata/progressive.jpg")
	require.NoError(t, err)
	binary.BigEndian.PutUint32(file[bytes.Index(file, []byte("\xff\xc2"))+5:], 7000<<16|7200)
	_, err = new(Settings).PrepareInput(file)
	require.ErrorContains(t, err, "the limit is 50000000 in all")
}

func FuzzPrepareInput(f *testing.F) {
	for _, size := range [][2]uint8{{0, 0}, {255, 0}, {0, 255}, {223, 223}} {
		f.Add(sample.EncodeJPEG(drawBands(), 50), size[0], size[1], true)
		f.Add(sample.EncodePNG(image.NewGray16(image.Rect(0, 0, 9, 8))), size[0], size[1], false)
	}
	f.Fuzz(func(t *testing.T, file []byte, height, width uint8, shouldCrop bool) {
		settings := Settings{InputShape: []int64{1, 3, int64(height) + 1, int64(width) + 1}, ShouldCrop: shouldCrop, Mean: []float32{0, 0, 0}, StandardDeviation: []float32{1, 1, 1}}
		if input, err := settings.PrepareInput(file); err == nil {
			require.Len(t, input, ort.CountElements(settings.InputShape))
		}
	})
}

func newVector(values ...float32) []ort.Tensor {
	return []ort.Tensor{{ElementType: ort.TypeFloat32, Shape: []int64{1, int64(len(values))}, Values: values}}
}

func TestOutputHasOneEncodingForEqualValues(t *testing.T) {
	settings := Settings{OutputNames: []string{"y"}}
	positive, err := settings.formatOutput(newVector(0, 0.5))
	require.NoError(t, err)
	require.Contains(t, string(positive), `{"values":{"y":[0,0.5]},"digest":"`)
	negative, err := settings.formatOutput(newVector(float32(math.Copysign(0, -1)), 0.5))
	require.NoError(t, err)
	require.Equal(t, positive, negative)
	_, err = settings.formatOutput(newVector(float32(math.NaN())))
	require.ErrorContains(t, err, "not finite")
	require.Equal(t, []scoredClass{{6, "", 9}, {1, "", 2}, {2, "", 2}, {3, "", 2}, {4, "", 2}}, settings.selectTopClasses([]float32{1, 2, 2, 2, 2, 2, 9, 2}))
}

func TestLabelsMustMatchAndFit(t *testing.T) {
	settings := Settings{OutputNames: []string{"y"}, Labels: []string{"a", "b"}}
	_, err := settings.ChooseOutputFormat(newVector(1, 2, 3), 0)
	require.ErrorContains(t, err, "2 labels need")
	maxOutputBytes, err := settings.ChooseOutputFormat(newVector(1, 2), 0)
	require.NoError(t, err)
	require.Less(t, maxOutputBytes, record.MaxOutputBytes)
	require.True(t, settings.IsClassifier)
	settings.Labels[1] = strings.Repeat("b", record.MaxOutputBytes/topClassCount)
	maxOutputBytes, err = settings.ChooseOutputFormat(newVector(1, 2), 12)
	require.NoError(t, err)
	require.Greater(t, maxOutputBytes, 12*record.MaxOutputBytes)
	settings.Labels[1] = strings.Repeat("b", record.MaxDeclaredOutputBytes/12)
	_, err = settings.ChooseOutputFormat(newVector(1, 2), 12)
	require.ErrorContains(t, err, "above the limit of 65536")
}
