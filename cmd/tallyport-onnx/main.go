// Command tallyport-onnx builds a kernel from an ONNX model. It is apart from tallyport, which loads no shared library.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/kaldmark-port/tallyport/internal/onnxkernel/builder"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := newCommand().ExecuteContext(ctx)
	if stop(); err != nil {
		os.Exit(1)
	}
}

func newCommand() *cobra.Command {
	var options builder.Options
	command := &cobra.Command{
		Use:   "tallyport-onnx --name NAME --model FILE --images DIR --mean M --std S OUTPUT_DIR",
		Short: "Build a kernel whose outputs are bit-identical on every CPU from an ONNX model; see docs/onnx.md",
		Args:  cobra.ExactArgs(1), SilenceUsage: true,
		RunE: func(command *cobra.Command, arguments []string) error {
			options.OutputDirectory, options.Progress = arguments[0], command.OutOrStdout()
			if err := builder.Build(command.Context(), options); err != nil {
				return err
			}
			_, err := fmt.Fprintf(options.Progress, "wrote %s; next run: tallyport kernel test --inputs %s --record %[1]s\n", options.OutputDirectory, options.ImageDirectory)
			return err
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.Name, "name", "", "the kernel's `NAME`")
	flags.Uint16Var(&options.Version, "version", 1, "the kernel's version")
	flags.StringVar(&options.ModelPath, "model", "", "the float32 ONNX `FILE`, whose only input is an image")
	flags.StringVar(&options.ImageDirectory, "images", "", "a `DIR` of real PNG or JPEG inputs; the first 3 are copied into the kernel")
	flags.Float32SliceVar(&options.Mean, "mean", nil, "the model gets (value / 255 - mean) / std; one number, or one for each channel")
	flags.Float32SliceVar(&options.StandardDeviation, "std", nil, "see --mean")
	flags.BoolVar(&options.IsBGR, "bgr", false, "the model's first channel is blue")
	flags.BoolVar(&options.ShouldCrop, "crop", false, "take the image's center with the model's aspect ratio, instead of stretching it")
	flags.Int64Var(&options.Width, "width", 0, "the input's width, if the model leaves it variable")
	flags.Int64Var(&options.Height, "height", 0, "the input's height, if the model leaves it variable")
	flags.StringVar(&options.LabelsPath, "labels", "", "a `FILE` with a line for each class")
	flags.Uint8Var(&options.MaxNamedInputs, "max-inputs", 0, "let one job have up to this many named images, at most 16")
	flags.StringVar(&options.Precision, "precision", builder.PrecisionAuto, "int8, wide, auto for the first of them within --max-error, or float32, which is not bit-identical")
	flags.Float64Var(&options.MaxError, "max-error", 0.02, "the limit on the relative error against the float32 model, and on the share of images with another answer")
	flags.StringVar(&options.RuntimeArchivePath, "runtime", "", "the npm archive `FILE` of onnxruntime (default: download it with npm)")
	for _, name := range []string{"name", "model", "images", "mean", "std"} {
		_ = command.MarkFlagRequired(name) // The flags exist.
	}
	return command
}
