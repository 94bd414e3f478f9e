// Package builder turns an ONNX model and sample images into a kernel's directory.
package builder

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"os/exec"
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
	// baseMemoryMiB allows for decoding the largest image.
	baseMemoryMiB = 1024
	timeoutMs     = 10_000
	// maxModelTime limits the graphs' time in one job. The rest of timeoutMs is for decoding and for slower workers.
	maxModelTime = timeoutMs / 2 * time.Millisecond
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
	// preciseModel is nil for PrecisionFloat32. It computes preciseImageCount of the images that measured the error.
	preciseModel      *onnxv1.Model
	preciseImageCount int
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
	if err := errors.Join(b.writeModel(converted), b.buildPrograms(ctx)); err != nil {
		return err
	}
	return b.writeDefinition(ctx)
}

// writeModel also writes the precise model and the settings.
func (b *builder) writeModel(model *onnxv1.Model) error {
	content, modelError := proto.Marshal(model)
	if b.preciseModel != nil {
		preciseContent, err := proto.Marshal(b.preciseModel)
		modelError = errors.Join(modelError, err, b.writeFile(onnxkernel.PreciseModelFileName, preciseContent))
	}
	return errors.Join(modelError, b.writeFile(onnxkernel.ModelFileName, content), b.writeSettings())
}

func (b *builder) writeSettings() error {
	settings, err := json.MarshalIndent(&b.settings, "", "  ")
	return errors.Join(err, b.writeFile(onnxkernel.SettingsFileName, settings))
}

func (b *builder) writeFile(name string, content []byte) error {
	return os.WriteFile(filepath.Join(b.directory, name), content, 0o644)
}

// fitTimeout limits the runs of the precise graph so that every job fits in maxModelTime, and returns the longest time of one image.
// The cost must include the precise graph, because the need for it is correlated: at night every image has it.
func (b *builder) fitTimeout(usage onnxkernel.Usage) (costMs uint32, _ error) {
	imageCount, imageTime := max(int(b.MaxNamedInputs), 1), usage.FastTime
	spareTime := maxModelTime - time.Duration(imageCount)*usage.FastTime
	if spareTime < 0 {
		return 0, fmt.Errorf("the model takes %d ms for each of a job's %d images, but timeout_ms allows %d ms for all; lower --max-inputs, or use a smaller model",
			usage.FastTime.Milliseconds(), imageCount, maxModelTime.Milliseconds())
	}
	if usage.PreciseTime > 0 {
		b.settings.MaxPreciseImages = 0
		if spareTime -= usage.LoadTime; spareTime >= usage.PreciseTime {
			// A job can be split, unlike an image, so further runs must fit in half of maxModelTime.
			b.settings.MaxPreciseImages = min(max(int((spareTime-maxModelTime/2)/usage.PreciseTime), 1), imageCount)
			imageTime += usage.PreciseTime
		}
	}
	if b.preciseModel != nil {
		fmt.Fprintf(b.Progress, "%d of %d images need the precise graph, which takes %d ms\n", b.preciseImageCount, len(b.imagePaths)/2, cmp.Or(usage.PreciseTime, usage.FastTime).Milliseconds())
	}
	if b.settings.MaxPreciseImages < imageCount {
		fmt.Fprintf(b.Progress, "to fit timeout_ms, the kernel rejects a job in which more than %d images need it\n", b.settings.MaxPreciseImages)
	}
	return uint32(imageTime.Milliseconds() + 1), b.writeSettings()
}

// writeDefinition writes kernel.toml, with the first images as its vectors.
func (b *builder) writeDefinition(ctx context.Context) error {
	usage, err := b.measureUsage(ctx)
	if err != nil {
		return err
	}
	costMs, err := b.fitTimeout(usage)
	if err != nil {
		return err
	}
	kernel, err := onnxkernel.Open(b.directory)
	if err != nil {
		return err
	}
	defer kernel.Close()
	definition := config.KernelFile{
		Name: b.Name, Version: b.Version, Command: []string{"./${ARCH}/" + onnxkernel.ProgramFileName},
		CostMs: costMs, TimeoutMs: timeoutMs, MemoryMiB: baseMemoryMiB + usage.PeakMemoryMiB*5/4, MaxInputBytes: maxInputBytes, MaxNamedInputs: b.MaxNamedInputs,
	}
	if b.maxOutputBytes > record.MaxOutputBytes {
		definition.MaxOutputBytes = uint32(b.maxOutputBytes)
	}
	var decodeTime time.Duration
	var imageBytes int
	for index, path := range b.imagePaths[:vectorCount] {
		image, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		output, err := kernel.Run("", image)
		decodeTime += measureShortest(func() { _, _ = b.settings.PrepareInput(image) })
		vector := config.KernelVector{InputFile: fmt.Sprint("vector-", index, filepath.Ext(path)), Output: string(output)}
		definition.Vectors, imageBytes = append(definition.Vectors, vector), imageBytes+len(image)
		if err := errors.Join(err, b.writeFile(vector.InputFile, image)); err != nil {
			return err
		}
	}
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

// measureUsage runs the kernel's program, since this process also holds the memory of the conversion.
func (b *builder) measureUsage(ctx context.Context) (usage onnxkernel.Usage, _ error) {
	imagePath, err := filepath.Abs(b.imagePaths[0])
	if err != nil {
		return usage, err
	}
	program := exec.CommandContext(ctx, "./"+runtime.GOARCH+"/"+onnxkernel.ProgramFileName, imagePath)
	program.Dir, program.Stderr = b.directory, b.Progress
	output, err := program.Output()
	if err != nil {
		return usage, fmt.Errorf("measuring the kernel's memory on %s: %w", imagePath, err)
	}
	err = json.Unmarshal(output, &usage)
	return usage, err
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
