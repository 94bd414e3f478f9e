package onnxkernel

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/kaldmark-port/tallyport/internal/onnxkernel/ort"
)

// Usage is what a process needs to run both graphs of a kernel.
type Usage struct {
	PeakMemoryMiB uint32
	// PreciseMs is the longest run of the precise graph, which includes loading it.
	PreciseMs int64
}

// PrintUsage runs each graph on the image at imagePath, and writes the Usage of this process as JSON.
func (k *Kernel) PrintUsage(imagePath string, output io.Writer) error {
	// onnxruntime plans its memory in the first run, and allocates that plan in the second.
	const runCount = 3
	var usage Usage
	file, err := os.ReadFile(imagePath)
	if err != nil {
		return err
	}
	input, err := k.settings.PrepareInput(file)
	for run := 0; run < runCount && err == nil; run++ {
		_, err = k.settings.RunGraph(k.session, &k.settings.Guard, input)
		if startTime := time.Now(); err == nil && k.settings.Optimization == ort.OptimizeNothing {
			_, err = k.runPreciseGraph(input)
			usage.PreciseMs = max(usage.PreciseMs, time.Since(startTime).Milliseconds())
		}
	}
	if err != nil {
		return err
	}
	// The maximum of getrusage would include the memory of the parent before exec.
	status, err := os.ReadFile("/proc/self/status")
	if err != nil {
		return err
	}
	var peakKiB uint32
	_, field, _ := strings.Cut(string(status), "VmHWM:")
	if _, err := fmt.Sscan(field, &peakKiB); err != nil {
		return fmt.Errorf("VmHWM in /proc/self/status: %w", err)
	}
	usage.PeakMemoryMiB = peakKiB >> 10
	return json.NewEncoder(output).Encode(usage)
}
