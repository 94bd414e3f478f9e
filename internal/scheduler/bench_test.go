package scheduler_test

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/scheduler"
)

// recordPeak runs the model for 3 s at 12,000 jobs/s, and returns the snapshot after 1 s and the
// commits from then on.
func recordPeak(b *testing.B, workerCount, deviceCount int) (m *model, snapshot []byte, commits []scheduler.Commit) {
	s := newPeakScenario(240, 3000, 1)
	s.workerCount, s.deviceCount = workerCount, deviceCount
	s.onCommit = func(running *model, commit scheduler.Commit, _ *scheduler.Result) {
		if m = running; m.nowMs == 1000 {
			snapshot = m.scheduler.AppendSnapshot(nil)
		} else if m.nowMs > 1000 && m.nowMs < s.durationMs {
			commits = append(commits, commit)
		}
	}
	runModel(b, s)
	return m, snapshot, commits
}

// BenchmarkApply replays commits whose payloads are decoded and verified, as a seat's are.
func BenchmarkApply(b *testing.B) {
	for _, size := range [][2]int{{240, 30_000}, {1000, 300_000}} {
		b.Run(fmt.Sprintf("workers_%d/devices_%d", size[0], size[1]), func(b *testing.B) {
			m, snapshot, commits := recordPeak(b, size[0], size[1])
			var jobCount uint64
			for b.Loop() {
				b.StopTimer()
				s, err := scheduler.Restore(m.manifest, snapshot)
				require.NoError(b, err)
				runtime.GC()
				b.StartTimer()
				for _, commit := range commits {
					s.Apply(commit)
				}
				jobCount += s.GetStats().Assignments
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(jobCount), "ns/job")
		})
	}
}

func BenchmarkAppendSnapshot(b *testing.B) {
	m, snapshot, _ := recordPeak(b, 240, 30_000)
	s, err := scheduler.Restore(m.manifest, snapshot)
	require.NoError(b, err)
	for b.Loop() {
		snapshot = s.AppendSnapshot(snapshot[:0])
	}
	b.ReportMetric(float64(len(snapshot)), "bytes")
	b.ReportMetric(float64(s.GetOpenJobCount()), "jobs")
}
