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
	ProgramFileName  = "kernel"
	LibraryFileName  = "libonnxruntime.so.1"
)

// maxPixelCount keeps the decoding of any image within about 400 MiB.
const maxPixelCount = 50_000_000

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
}

// GetSessionOptions returns the options with which the kernel runs its model.
func (s *Settings) GetSessionOptions() ort.Options {
	return ort.Options{InputName: s.InputName, InputShape: s.InputShape, OutputNames: s.OutputNames, Optimization: s.Optimization}
}

// PrepareInput returns the model's input for a PNG or JPEG file. An error is a *work.Rejection.
func (s *Settings) PrepareInput(file []byte) ([]float32, error) {
	header, err := raster.Inspect(file)
	if err != nil {
		return nil, err
	} else if header.Width*header.Height > maxPixelCount {
		return nil, work.Rejectf(work.CodeInputTooLarge, "image has %dx%d pixels; the limit is %d in all", header.Width, header.Height, maxPixelCount)
	}
	size, channelCount := image.Pt(int(s.InputShape[3]), int(s.InputShape[2])), len(s.Mean)
	channelStride, pixelStride := size.X*size.Y, 1
	if s.IsChannelsLast {
		size, channelStride, pixelStride = image.Pt(int(s.InputShape[2]), int(s.InputShape[1])), 1, channelCount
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
	input := make([]float32, ort.CountElements(s.InputShape))
	for channel := range channelCount {
		var values [256]float32
		for level := range values {
			values[level] = (float32(level)/255 - s.Mean[channel]) / s.StandardDeviation[channel]
		}
		for index, level := range planes[channel].Pixels {
			input[channel*channelStride+index*pixelStride] = values[level]
		}
	}
	return input, nil
}

// Kernel is a loaded model.
type Kernel struct {
	settings Settings
	session  *ort.Session
}

// Open loads the kernel in directory.
func Open(directory string) (*Kernel, error) {
	k := new(Kernel)
	settings, settingsError := os.ReadFile(filepath.Join(directory, SettingsFileName))
	model, modelError := os.ReadFile(filepath.Join(directory, ModelFileName))
	library, libraryError := ort.Load(filepath.Join(directory, runtime.GOARCH, LibraryFileName))
	err := errors.Join(settingsError, modelError, libraryError)
	if err == nil {
		err = json.Unmarshal(settings, &k.settings)
	}
	if err == nil {
		k.session, err = library.NewSession(model, k.settings.GetSessionOptions())
	}
	return k, err
}

// Close frees the model.
func (k *Kernel) Close() { k.session.Close() }

// Run returns the output for one job, which may be a rejection. An error is a fault of this machine.
func (k *Kernel) Run(parameters string, file []byte) ([]byte, error) {
	output, err := k.computeOutput(parameters, file)
	if rejection, isRejection := errors.AsType[*work.Rejection](err); isRejection {
		return json.Marshal(rejection)
	}
	return output, err
}

func (k *Kernel) computeOutput(parameters string, file []byte) ([]byte, error) {
	if parameters != "" {
		return nil, work.Rejectf(work.CodeInvalidParameters, "this kernel takes no parameters")
	}
	input, err := k.settings.PrepareInput(file)
	if err != nil {
		return nil, err
	}
	tensors, err := k.session.Run(input)
	if err != nil {
		return nil, err
	}
	return k.settings.formatOutput(tensors)
}

// RunNamed returns the outputs for the images of one job, or the rejection of the first that has one.
func (k *Kernel) RunNamed(parameters string, names []string, files [][]byte) ([]byte, error) {
	result := namedOutput{Inputs: map[string]json.RawMessage{}}
	for index, name := range names {
		output, err := k.computeOutput(parameters, files[index])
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
