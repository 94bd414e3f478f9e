package onnxkernel

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"strings"
	"syscall"
	"time"
)

// Usage is what a process needs to run both graphs of a kernel.
type Usage struct {
	PeakMemoryMiB uint32
	// FastTime and PreciseTime are the CPU times of each graph for one image. PreciseTime is 0 without a second graph.
	FastTime, PreciseTime time.Duration
	// LoadTime is what the first run of the precise graph in a process adds.
	LoadTime time.Duration
}

// PrintUsage runs each graph on the image at imagePath, and writes the Usage of this process as JSON.
func (k *Kernel) PrintUsage(imagePath string, output io.Writer) error {
	// onnxruntime plans its memory in the first run, and allocates that plan in the second.
	const runCount = 3
	var usage Usage
	var longestPreciseTime time.Duration
	file, err := os.ReadFile(imagePath)
	if err != nil {
		return err
	}
	input, err := k.settings.PrepareInput(file)
	for run := 0; run < runCount && err == nil; run++ {
		usage.FastTime = measureCPUTime(func() { _, err = k.settings.RunGraph(k.session, &k.settings.Guard, input) })
		if err == nil && k.settings.HasSecondGraph() {
			usage.PreciseTime = measureCPUTime(func() { _, err = k.runPreciseGraph(input) })
			longestPreciseTime = max(longestPreciseTime, usage.PreciseTime)
		}
	}
	usage.LoadTime = longestPreciseTime - usage.PreciseTime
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

// measureCPUTime omits the time in which other processes have the core.
func measureCPUTime(run func()) time.Duration {
	var before, after syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &before) // It fails only for invalid arguments.
	run()
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &after)
	return time.Duration(after.Utime.Nano() + after.Stime.Nano() - before.Utime.Nano() - before.Stime.Nano())
}
