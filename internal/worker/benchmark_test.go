package worker_test

import (
	"encoding/binary"
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"context"

	"github.com/kaldmark-port/tallyport/internal/kernel"
	"github.com/kaldmark-port/tallyport/internal/worker/seatlink"
	"github.com/kaldmark-port/tallyport/internal/worker/workertest"
	"github.com/kaldmark-port/tallyport/record"
)

func measureCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkJob runs one job at a time, so nothing is batched: 3 tasks, an upload, 2 pushes and 3
// reports, with a kernel that does nothing. Its CPU time covers the device and the fake seats too.
func BenchmarkJob(b *testing.B) {
	for _, inputBytes := range []int{1000, 8000, 25_000, 800_000, 5_000_000} {
		b.Run(fmt.Sprint(inputBytes), func(b *testing.B) {
			outputs := make(chan struct{}, record.VoteQuorum)
			fleet := startFleet(b, record.VoteQuorum, func(_ int, m *member) {
				m.Options.Runner = workertest.RunnerFunc(func(context.Context, kernel.Job) ([]byte, error) { return []byte("{}"), nil })
				m.onReport = func(report *seatlink.Report) {
					if report.Kind == seatlink.ReportOutput {
						outputs <- struct{}{}
					}
				}
			})
			j, d := newJob(0, inputBytes, fleet[0], fleet...), newDevice(b)
			b.SetBytes(int64(inputBytes))
			b.ReportAllocs()
			startCPUTime := measureCPUTime(b)
			for count := uint64(0); b.Loop(); count++ {
				previous := j.RequestDigest
				binary.BigEndian.PutUint64(j.RequestDigest[:], count)
				for _, m := range fleet {
					m.sendTask(j, true, previous)
				}
				d.requireUpload(j, fleet[0])
				for range fleet {
					<-outputs
				}
			}
			b.ReportMetric(float64((measureCPUTime(b)-startCPUTime).Microseconds())/float64(b.N), "cpu-µs/op")
		})
	}
}
