package kernel_test

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/kaldmark-port/tallyport/internal/kernel"
	"github.com/kaldmark-port/tallyport/internal/kernel/sample"
)

// BenchmarkCalibration reports the thread CPU time of a run over its cost, which should be near 1.
func BenchmarkCalibration(b *testing.B) {
	photo, _ := sample.DrawContainer(1, 4032, 3024, 2)
	sample.AddNoise(photo, 1, 10)
	jpegPhoto := sample.EncodeJPEG(photo, 90)
	for _, name := range kernelNames {
		for _, sizeBytes := range []int{1 << 10, 5 << 20} {
			for _, costMs := range []uint32{kernel.MinCostMs, 250, kernel.MaxCostMs} {
				measureCostRatio(b, fmt.Sprintf("generated-%d", sizeBytes), newJob(name, costMs, sample.Generate(name, 1, sizeBytes)))
			}
		}
		label, input := "12-megapixel-jpeg", jpegPhoto
		if name == kernel.ColdChain {
			label, input = "200000-rows", sample.GenerateTemperatureLog(1, 200_000)
		}
		measureCostRatio(b, label, newJob(name, kernel.EstimateCostMs(name, input), input))
	}
}

func measureCostRatio(b *testing.B, label string, job kernel.Job) {
	b.Run(fmt.Sprintf("%s/%s/%dms", job.Kernel, label, job.CostMs), func(b *testing.B) {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		b.ReportAllocs()
		startNs := readThreadCPUNs(b)
		for b.Loop() {
			require.NotContains(b, runJob(b, job), `"error"`)
		}
		b.ReportMetric(float64(readThreadCPUNs(b)-startNs)/float64(b.N)/1e6/float64(job.CostMs), "cpu/cost")
	})
}

func readThreadCPUNs(b *testing.B) int64 {
	var now unix.Timespec
	require.NoError(b, unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now))
	return now.Nano()
}
