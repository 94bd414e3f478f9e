package kernel

import (
	"context"
	"crypto/sha256"
	"embed"
	"fmt"
	"io/fs"
	"path"
	"runtime"
	"strings"

	"github.com/kaldmark-port/tallyport/internal/kernel/raster"
	"github.com/kaldmark-port/tallyport/internal/kernel/work"
)

var (
	// selfTestInputs has a directory for each kernel, and "decode" with an image of each accepted layout.
	//go:embed selftest/*/*
	selfTestInputs embed.FS
	//go:embed selftest/answers.txt
	selfTestAnswers string
)

// RunSelfTest returns an error if this build, on this machine, does not compute the known answers of
// Revision. Its votes would then be evidence against its owner.
func RunSelfTest() error { return checkAnswers(selfTestAnswers) }

func checkAnswers(expected string) error {
	actual, err := computeAnswers()
	if err != nil {
		return fmt.Errorf("kernel self-test: %w", err)
	}
	for line := range strings.Lines(actual) {
		if !strings.Contains(expected, line) {
			return fmt.Errorf("kernel self-test: this build (%s, %s) differs from kernel revision %d; install a released binary; unexpected answer: %s",
				runtime.Version(), runtime.GOARCH, Revision, strings.TrimSpace(line))
		}
	}
	return nil
}

// computeAnswers returns one line for each of selfTestInputs.
func computeAnswers() (string, error) {
	var answers strings.Builder
	err := fs.WalkDir(selfTestInputs, ".", func(inputPath string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		answer, err := computeAnswer(inputPath)
		if err != nil {
			return fmt.Errorf("%s: %w", inputPath, err)
		}
		fmt.Fprintf(&answers, "%s\t%s\n", inputPath, answer)
		return nil
	})
	return answers.String(), err
}

// computeAnswer returns the output of the kernel that the input's directory names, or else the digest of its pixels.
func computeAnswer(inputPath string) ([]byte, error) {
	input, err := selfTestInputs.ReadFile(inputPath)
	if err != nil {
		return nil, err
	}
	if prepare, isKernel := preparers[path.Base(path.Dir(inputPath))]; isKernel {
		prepared, err := prepare(input, "")
		if err != nil {
			return encodeOutput(nil, err)
		}
		return encodeOutput(prepared.run(context.Background(), work.NewMeter(0))) // A budget of 0 buys one round.
	}
	header, err := raster.Inspect(input)
	if err != nil {
		return nil, err
	}
	plane, err := header.Decode(context.Background(), input, raster.MaxSide)
	return fmt.Appendf(nil, "%x", sha256.Sum256(plane.Pixels)), err
}
