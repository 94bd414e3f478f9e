// Package builder turns an ONNX model and sample images into a kernel's directory.
package builder

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"github.com/pelletier/go-toml/v2"
	"google.golang.org/protobuf/proto"

	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/gen/onnxv1"
	"github.com/kaldmark-port/tallyport/internal/onnxkernel"
	"github.com/kaldmark-port/tallyport/internal/onnxkernel/ort"
	"github.com/kaldmark-port/tallyport/internal/userkernel"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	maxInputBytes = 16 << 20
	vectorCount   = 3
	// baseMemoryMiB allows for the largest image, before its garbage is collected.
	baseMemoryMiB = 1024
)

// Options describes a kernel to build.
type Options struct {
	Name    string
	Version uint16
	// OutputDirectory must not exist.
	ModelPath, ImageDirectory, OutputDirectory string
	// LabelsPath and RuntimeArchivePath are optional.
	LabelsPath, RuntimeArchivePath string
	// Width and Height are needed if the model leaves them variable.
	Width, Height int64
	// Mean and StandardDeviation have one element, or one for each channel.
	Mean, StandardDeviation []float32
	IsBGR, ShouldCrop       bool
	// MaxNamedInputs is the most images of one job, or 0 for one without a name.
	MaxNamedInputs uint8
	// Precision is an exact.Precision, PrecisionAuto or PrecisionFloat32.
	Precision string
	// MaxError limits the relative error of the outputs.
	MaxError float64
	// Progress receives lines for the user.
	Progress io.Writer
}

type builder struct {
	Options
	// directory becomes OutputDirectory once it is complete.
	directory      string
	runtime        *ort.Runtime
	settings       onnxkernel.Settings
	imagePaths     []string
	maxOutputBytes int
}

// Build needs Go, and a working directory inside this module. After an error OutputDirectory does not exist.
func Build(ctx context.Context, options Options) (err error) {
	b := &builder{Options: options}
	if err := errors.Join(record.ValidateName(b.Name), b.checkPrecision()); err != nil {
		return err
	}
	if b.MaxNamedInputs > record.MaxNamedInputs {
		return fmt.Errorf("--max-inputs is %d, above the limit of %d", b.MaxNamedInputs, record.MaxNamedInputs)
	}
	if _, err := os.Lstat(b.OutputDirectory); err == nil {
		return fmt.Errorf("%s exists; give each version a new directory", b.OutputDirectory)
	}
	if b.imagePaths, err = userkernel.ListInputs(b.ImageDirectory, maxInputBytes); err != nil {
		return err
	} else if len(b.imagePaths) < userkernel.MinComparedInputs {
		return fmt.Errorf("%s has %d images, expected at least %d", b.ImageDirectory, len(b.imagePaths), userkernel.MinComparedInputs)
	}
	// A worker ignores a hidden directory.
	if b.directory, err = os.MkdirTemp(filepath.Dir(filepath.Clean(b.OutputDirectory)), ".tallyport-onnx-"); err != nil {
		return err
	}
	defer os.RemoveAll(b.directory)
	if err := b.fillDirectory(ctx); err != nil {
		return err
	}
	return errors.Join(os.Chmod(b.directory, 0o755), os.Rename(b.directory, b.OutputDirectory))
}

func (b *builder) fillDirectory(ctx context.Context) error {
	original, err := b.readModel()
	if err != nil {
		return err
	}
	if err := b.installRuntime(ctx); err != nil {
		return err
	}
	if b.runtime, err = ort.Load(filepath.Join(b.directory, runtime.GOARCH, onnxkernel.LibraryFileName)); err != nil {
		return err
	}
	converted, err := b.convertModel(ctx, original)
	if err != nil {
		return err
	}
	modelBytes, err := b.writeModel(converted)
	if err := errors.Join(err, b.buildPrograms(ctx)); err != nil {
		return err
	}
	return b.writeDefinition(modelBytes)
}

// writeModel also writes the settings.
func (b *builder) writeModel(model *onnxv1.Model) (modelBytes int, err error) {
	content, modelError := proto.Marshal(model)
	settings, settingsError := json.MarshalIndent(&b.settings, "", "  ")
	return len(content), errors.Join(modelError, settingsError, b.writeFile(onnxkernel.ModelFileName, content), b.writeFile(onnxkernel.SettingsFileName, settings))
}

func (b *builder) writeFile(name string, content []byte) error {
	return os.WriteFile(filepath.Join(b.directory, name), content, 0o644)
}

// writeDefinition writes kernel.toml, with the first images as its vectors and the cost that they had.
func (b *builder) writeDefinition(modelBytes int) error {
	kernel, err := onnxkernel.Open(b.directory)
	if err != nil {
		return err
	}
	defer kernel.Close()
	definition := config.KernelFile{
		Name: b.Name, Version: b.Version, Command: []string{"./${ARCH}/" + onnxkernel.ProgramFileName},
		TimeoutMs: 10_000, MemoryMiB: baseMemoryMiB + 4*uint32(modelBytes>>20), MaxInputBytes: maxInputBytes, MaxNamedInputs: b.MaxNamedInputs,
	}
	if b.maxOutputBytes > record.MaxOutputBytes {
		definition.MaxOutputBytes = uint32(b.maxOutputBytes)
	}
	var runTime, decodeTime time.Duration
	var imageBytes int
	for index, path := range b.imagePaths[:vectorCount] {
		var output []byte
		image, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		runTime += measureShortest(func() { output, err = kernel.Run("", image) })
		decodeTime += measureShortest(func() { _, _ = b.settings.PrepareInput(image) })
		vector := config.KernelVector{InputFile: fmt.Sprint("vector-", index, filepath.Ext(path)), Output: string(output)}
		definition.Vectors, imageBytes = append(definition.Vectors, vector), imageBytes+len(image)
		if err := errors.Join(err, b.writeFile(vector.InputFile, image)); err != nil {
			return err
		}
	}
	definition.CostMs = uint32(max(runTime-decodeTime, 0).Milliseconds()/vectorCount + 1)
	definition.InputCostMsPerMiB = uint16(min(decodeTime.Seconds()*1000*(1<<20)/float64(imageBytes), math.MaxUint16))
	content, err := toml.Marshal(&definition)
	if err == nil {
		err = b.writeFile("kernel.toml", content)
	}
	if err == nil {
		_, err = userkernel.Load(b.directory)
	}
	return err
}

// measureShortest omits the time of warming up, and most of that of other programs.
func measureShortest(run func()) time.Duration {
	shortest := time.Duration(math.MaxInt64)
	for range 3 {
		startTime := time.Now()
		run()
		shortest = min(shortest, time.Since(startTime))
	}
	return shortest
}
