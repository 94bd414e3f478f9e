package builder

import (
	"cmp"
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/kernel/work"
	"github.com/kaldmark-port/tallyport/internal/onnxkernel"
	"github.com/kaldmark-port/tallyport/internal/userkernel"
)

var benchmarkedKernel = flag.String("kernel", "", "the `DIR` of the kernel for BenchmarkAddedTime, instead of the tests' own")

// BenchmarkAddedTime alternates a worker's run of the kernel with a call of its model in this process.
func BenchmarkAddedTime(b *testing.B) {
	bundle, err := userkernel.Load(cmp.Or(*benchmarkedKernel, mobileNet.OutputDirectory))
	require.NoError(b, err)
	kernel, err := onnxkernel.Open(bundle.Directory)
	require.NoError(b, err)
	defer kernel.Close()
	pool, ctx, input := userkernel.NewPool(bundle, config.KernelHost{}), work.WithGate(b.Context(), new(work.Gate)), bundle.KnownAnswers[0].Input
	defer pool.Close()
	var directTimes, addedTimes []time.Duration
	for b.Loop() {
		startTime := time.Now()
		expected, directError := kernel.Run("", input)
		directTime := time.Since(startTime)
		actual, err := pool.Run(ctx, &bundle.Kernel, "", input)
		directTimes, addedTimes = append(directTimes, directTime), append(addedTimes, time.Since(startTime)-2*directTime)
		require.NoError(b, directError)
		require.NoError(b, err)
		require.Equal(b, expected, actual)
	}
	for unit, durations := range map[string][]time.Duration{"direct-p50-µs": directTimes, "added-p50-µs": addedTimes} {
		slices.Sort(durations)
		b.ReportMetric(float64(durations[len(durations)/2].Microseconds()), unit)
	}
}
