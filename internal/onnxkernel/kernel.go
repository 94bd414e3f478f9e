// Package onnxkernel is the program of an ONNX kernel, which docs/onnx.md describes. It turns an image into a model's
// input, and the model's outputs into JSON. Neither step has a floating-point operation whose result depends on the CPU.
package onnxkernel

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"image"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"

	"github.com/kaldmark-port/tallyport/internal/kernel/raster"
	"github.com/kaldmark-port/tallyport/internal/kernel/work"
	"github.com/kaldmark-port/tallyport/internal/onnxkernel/ort"
)

// The files of a kernel's directory. The program and the library are in a subdirectory for each architecture.
const (
	SettingsFileName = "settings.json"
	ModelFileName    = "model.onnx"
	// PreciseModelFileName has the graph for the images that the guard of ModelFileName does not accept.
	PreciseModelFileName = "precise.onnx"
	ProgramFileName      = "kernel"
	LibraryFileName      = "libonnxruntime.so.1"
)

const (
	maxPixelCount = 50_000_000
	// maxDecodedBytes allows maxPixelCount in every encoding but progressive CMYK and RGB. A progressive JPEG needs 15 bytes for each pixel.
	maxDecodedBytes = 768 << 20
	// largePixelCount is the size from which the garbage of one image could add much to the memory of the next.
	largePixelCount = 8_000_000
	// maxDecodeMs is the part of timeout_ms for decoding the images of one job. The cost counts their bytes, which do not bound that time.
	maxDecodeMs = 4000
)

// UndefinedMessage explains the rejection of an image for which Result.IsUndefined is set.
const UndefinedMessage = "for this image the model computes a value that is not finite, divides by zero or casts a value out of range"

// Settings is the content of SettingsFileName, which only the program of the same directory reads.
type Settings struct {
	InputName string `json:"input_name"`
	// InputShape is 1, then the channels, height and width. With IsChannelsLast the channels come last.
	InputShape     []int64 `json:"input_shape"`
	IsChannelsLast bool    `json:"channels_last"`
	IsBGR          bool    `json:"bgr"`
	ShouldCrop     bool    `json:"crop"`
	// The model gets (value / 255 - Mean) / StandardDeviation, with an element for each channel in the model's order.
	Mean              []float32 `json:"mean"`
	StandardDeviation []float32 `json:"standard_deviation"`
	OutputNames       []string  `json:"output_names"`
	// IsClassifier selects the highest scores of the only output, instead of all values.
	IsClassifier bool     `json:"classifier"`
	Labels       []string `json:"labels,omitempty"`
	// Optimization is ort.OptimizeNothing for a converted model, since fused operators round differently on each CPU.
	Optimization ort.Optimization `json:"optimization"`
	// Guard belongs to ModelFileName, and PreciseGuard to PreciseModelFileName.
	Guard        Guard `json:"guard"`
	PreciseGuard Guard `json:"precise_guard"`
	// MaxPreciseImages is the number of one job's images for which the precise graph fits in timeout_ms. A job that needs more is rejected.
	MaxPreciseImages int `json:"max_precise_images"`
}

// HasSecondGraph is false if ModelFileName is itself the precise graph, or the float32 model.
func (s *Settings) HasSecondGraph() bool { return len(s.Guard.Limits) > 0 }

// GetSessionOptions returns the options with which the kernel runs the graph of guard.
func (s *Settings) GetSessionOptions(guard *Guard) ort.Options {
	return ort.Options{InputName: s.InputName, InputShape: s.InputShape, OutputNames: slices.Concat(s.OutputNames, guard.ListOutputNames()), Optimization: s.Optimization}
}

// PrepareInput returns the model's input for a PNG or JPEG file. An error is a *work.Rejection.
func (s *Settings) PrepareInput(file []byte) ([]float32, error) {
	header, err := raster.InspectWithLimit(file, maxDecodedBytes)
	if err != nil {
		return nil, err
	} else if header.Width*header.Height > maxPixelCount {
		return nil, work.Rejectf(work.CodeInputTooLarge, "image has %dx%d pixels; the limit is %d in all", header.Width, header.Height, maxPixelCount)
	}
	if header.Width*header.Height >= largePixelCount {
		defer debug.FreeOSMemory()
	}
	size, channelCount := image.Pt(int(s.InputShape[3]), int(s.InputShape[2])), len(s.Mean)
	if s.IsChannelsLast {
		size = image.Pt(int(s.InputShape[2]), int(s.InputShape[1]))
	}
	planes, err := header.DecodeRGB(context.Background(), file, size, s.ShouldCrop)
	if err != nil {
		return nil, err
	}
	if channelCount == 1 {
		planes[0] = raster.ComputeLuminance(planes)
	} else if s.IsBGR {
		planes[0], planes[2] = planes[2], planes[0]
	}
	return s.FillInput(func(channel, index int) uint8 { return planes[channel].Pixels[index] }), nil
}

// FillInput returns the model's input for an image of the model's size, whose pixels are indexed row by row.
func (s *Settings) FillInput(getLevel func(channel, index int) uint8) []float32 {
	input, channelCount := make([]float32, ort.CountElements(s.InputShape)), len(s.Mean)
	pixelCount := len(input) / channelCount
	channelStride, pixelStride := pixelCount, 1
	if s.IsChannelsLast {
		channelStride, pixelStride = 1, channelCount
	}
	for channel := range channelCount {
		var values [256]float32
		for level := range values {
			values[level] = (float32(level)/255 - s.Mean[channel]) / s.StandardDeviation[channel]
		}
		for index := range pixelCount {
			input[channel*channelStride+index*pixelStride] = values[getLevel(channel, index)]
		}
	}
	return input
}

// Kernel is a loaded model.
type Kernel struct {
	directory string
	settings  Settings
	library   *ort.Runtime
	// preciseSession is nil until an image needs it.
	session, preciseSession *ort.Session
}

// Open loads the kernel in directory.
func Open(directory string) (*Kernel, error) {
	settings, settingsError := os.ReadFile(filepath.Join(directory, SettingsFileName))
	library, libraryError := ort.Load(filepath.Join(directory, runtime.GOARCH, LibraryFileName))
	k, err := &Kernel{directory: directory, library: library}, errors.Join(settingsError, libraryError)
	if err == nil {
		err = json.Unmarshal(settings, &k.settings)
	}
	if err == nil {
		k.session, err = k.openSession(ModelFileName, &k.settings.Guard)
	}
	return k, err
}

func (k *Kernel) openSession(fileName string, guard *Guard) (*ort.Session, error) {
	defer debug.FreeOSMemory() // onnxruntime has its own copy of the model.
	model, err := os.ReadFile(filepath.Join(k.directory, fileName))
	if err != nil {
		return nil, err
	}
	return k.library.NewSession(model, k.settings.GetSessionOptions(guard))
}

// Close frees the model.
func (k *Kernel) Close() {
	k.session.Close()
	if k.preciseSession != nil {
		k.preciseSession.Close()
	}
}

// Run returns the output for one job, which may be a rejection. An error is a fault of this machine.
func (k *Kernel) Run(parameters string, file []byte) ([]byte, error) {
	output, err := k.computeOutput(parameters, file, new(0))
	if rejection, isRejection := errors.AsType[*work.Rejection](err); isRejection {
		return json.Marshal(rejection)
	}
	return output, err
}

// computeOutput increments preciseImageCount, which belongs to the job, if the image needs the precise graph.
func (k *Kernel) computeOutput(parameters string, file []byte, preciseImageCount *int) ([]byte, error) {
	if parameters != "" {
		return nil, work.Rejectf(work.CodeInvalidParameters, "this kernel takes no parameters")
	}
	input, err := k.settings.PrepareInput(file)
	if err != nil {
		return nil, err
	}
	result, err := k.settings.RunGraph(k.session, &k.settings.Guard, input)
	if err == nil && k.settings.HasSecondGraph() && !k.settings.Guard.Accepts(result) {
		if *preciseImageCount++; *preciseImageCount > k.settings.MaxPreciseImages {
			return nil, work.Rejectf(work.CodeInputTooLarge,
				"the image is unlike the kernel's samples and needs the precise graph; timeout_ms allows %d such images in one job", k.settings.MaxPreciseImages)
		}
		result, err = k.runPreciseGraph(input)
	}
	if err != nil {
		return nil, err
	} else if result.IsUndefined {
		return nil, work.Rejectf(work.CodeInvalidInput, UndefinedMessage)
	}
	return k.settings.formatOutput(result.Outputs)
}

func (k *Kernel) runPreciseGraph(input []float32) (_ Result, err error) {
	if k.preciseSession == nil {
		if k.preciseSession, err = k.openSession(PreciseModelFileName, &k.settings.PreciseGuard); err != nil {
			return Result{}, err
		}
	}
	return k.settings.RunGraph(k.preciseSession, &k.settings.PreciseGuard, input)
}

// RunNamed returns the outputs for the images of one job, or the rejection of the first that has one.
func (k *Kernel) RunNamed(parameters string, names []string, files [][]byte) ([]byte, error) {
	var decodeUnits int64
	for _, file := range files {
		if header, err := raster.InspectWithLimit(file, maxDecodedBytes); err == nil && header.Width*header.Height <= maxPixelCount {
			decodeUnits += header.DecodeUnits
		}
	}
	if decodeMs := decodeUnits / work.UnitsPerMs; len(files) > 1 && decodeMs > maxDecodeMs {
		return json.Marshal(work.Rejectf(work.CodeInputTooLarge, "decoding the images takes %d ms; the limit for one job is %d ms", decodeMs, maxDecodeMs))
	}
	result, preciseImageCount := namedOutput{Inputs: map[string]json.RawMessage{}}, 0
	for index, name := range names {
		output, err := k.computeOutput(parameters, files[index], &preciseImageCount)
		if rejection, isRejection := errors.AsType[*work.Rejection](err); isRejection {
			return json.Marshal(work.Rejection{Message: "input " + name + ": " + rejection.Message, Code: rejection.Code})
		} else if err != nil {
			return nil, err
		}
		result.Inputs[name] = output
	}
	return json.Marshal(result)
}

// runRequest takes the words of the request's line that follow its sizes, each of the form NAME:BYTES.
func (k *Kernel) runRequest(parameters string, input []byte, words []string) ([]byte, error) {
	if len(words) == 0 {
		return k.Run(parameters, input)
	}
	var names []string
	var files [][]byte
	for _, word := range words {
		name, sizeText, _ := strings.Cut(word, ":")
		sizeBytes, err := strconv.Atoi(sizeText)
		if err != nil {
			return nil, err
		}
		names, files, input = append(names, name), append(files, input[:sizeBytes]), input[sizeBytes:]
	}
	return k.RunNamed(parameters, names, files)
}

// Serve follows the protocol of docs/writing-a-kernel.md until requests ends.
func (k *Kernel) Serve(requests io.Reader, responses io.Writer) error {
	reader := bufio.NewReader(requests)
	var content []byte
	for line := "tallyport-kernel 1"; ; {
		if _, err := fmt.Fprintln(responses, line); err != nil {
			return err
		}
		var requestID string
		var parameterBytes, inputBytes int
		header, err := reader.ReadString('\n')
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		} else if _, err := fmt.Sscan(header, &requestID, &parameterBytes, &inputBytes); err != nil {
			return err
		}
		content = append(content[:0], make([]byte, parameterBytes+inputBytes)...)
		if _, err := io.ReadFull(reader, content); err != nil {
			return err
		}
		output, err := k.runRequest(string(content[:parameterBytes]), content[parameterBytes:], strings.Fields(header)[3:])
		if err != nil {
			return err
		}
		line = requestID + " " + string(output)
	}
}
