package metrics

import (
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus/testutil/promlint"
	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/gen/devicev1"
	"github.com/kaldmark-port/tallyport/internal/histogram"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/record"
)

func newSnapshot() *Snapshot {
	snapshot := &Snapshot{Status: &devicev1.Status{WorkerLinks: []*devicev1.WorkerLink{{Worker: "w0", State: "down"}}, Seat: "owner0", Phase: "ready"}, Disk: vfs.DiskUsage{TotalBytes: 1}}
	snapshot.Status.KernelAgreements = []*devicev1.KernelAgreement{{Name: "model", Version: 2, DisputedJobs: 6}}
	for index := range record.OwnerCount {
		owner := &devicev1.OwnerStatus{Name: fmt.Sprint("owner", index)}
		for range record.OwnerCount {
			owner.Standing = append(owner.Standing, new(devicev1.Standing))
		}
		snapshot.Status.Owners = append(snapshot.Status.Owners, owner)
	}
	return snapshot
}

// gatherValues returns the values of the counters and gauges, and the counts of the histograms, by
// metric name followed by " label=value" for each label.
func gatherValues(t *testing.T, snapshot *Snapshot) map[string]float64 {
	families, err := NewRegistry(func() *Snapshot { return snapshot }).Gather()
	require.NoError(t, err)
	values := map[string]float64{}
	for _, family := range families {
		for _, metric := range family.Metric {
			key := family.GetName()
			for _, label := range metric.Label {
				key += " " + label.GetName() + "=" + label.GetValue()
			}
			values[key] = metric.GetCounter().GetValue() + metric.GetGauge().GetValue() + float64(metric.GetHistogram().GetSampleCount())
		}
	}
	return values
}

func readRepositoryFile(t *testing.T, path string) string {
	content, err := os.ReadFile("../../../" + path)
	require.NoError(t, err)
	return string(content)
}

func TestValuesReachTheirSeries(t *testing.T) {
	snapshot := newSnapshot()
	snapshot.Scheduler.Outcomes[record.StatusDeadlineExceeded] = 3
	snapshot.Scheduler.Extensions[record.ReasonMismatch] = 4
	snapshot.Status.Owners[1].Standing[6].Score = 2.5
	snapshot.Status.Build, snapshot.Status.RulesVersion = "v9", 9
	snapshot.AckLatency.Observe(time.Millisecond)
	values := gatherValues(t, snapshot)
	for key, expected := range map[string]float64{
		"outcomes_total status=deadline_exceeded":                3,
		"extensions_total reason=mismatch":                       4,
		"standing_score device_owner=owner1 worker_owner=owner6": 2.5,
		"standing_score device_owner=owner6 worker_owner=owner1": 0,
		"build_info build=v9 rules_version=9":                    1,
		"kernel_disputed_jobs_total kernel=model version=2":      6,
		"phase phase=ready":                                      1,
		"phase phase=stalled":                                    0,
		"ack_latency_seconds":                                    1,
	} {
		require.Contains(t, values, namePrefix+key)
		require.Equal(t, expected, values[namePrefix+key], key)
	}
	snapshot.Disk = vfs.DiskUsage{}
	require.NotContains(t, gatherValues(t, snapshot), namePrefix+"disk_available_bytes")
}

func TestNamesPassLint(t *testing.T) {
	families, err := NewRegistry(newSnapshot).Gather()
	require.NoError(t, err)
	problems, err := promlint.NewWithMetricFamilies(families).Lint()
	require.NoError(t, err)
	require.Empty(t, problems)
}

func TestRulesAndDocumentationNameExistingMetrics(t *testing.T) {
	exported := map[string]bool{}
	for key := range gatherValues(t, newSnapshot()) {
		exported[strings.Fields(key)[0]] = true
	}
	for _, path := range []string{"deploy/alerts.yml", "deploy/alerts_test.yml", "docs/monitoring.md"} {
		names := regexp.MustCompile(`tallyport_\w+`).FindAllString(readRepositoryFile(t, path), -1)
		require.NotEmpty(t, names, path)
		for _, name := range names {
			if strings.HasPrefix(name, "tallyport_worker_") || strings.HasPrefix(name, "tallyport_gateway_") {
				continue // Package e2e queries a running worker and gateway for those of the alerts.
			}
			require.True(t, exported[strings.TrimSuffix(name, "_bucket")], "%s names %s, which the seat does not export", path, name)
		}
	}
}

func TestEveryAlertIsDocumented(t *testing.T) {
	alertName := regexp.MustCompile(`Tallyport[A-Z]\w+`)
	ruleNames := alertName.FindAllString(readRepositoryFile(t, "deploy/alerts.yml"), -1)
	require.NotEmpty(t, ruleNames)
	require.Equal(t, ruleNames, alertName.FindAllString(readRepositoryFile(t, "docs/monitoring.md"), -1))
}

func TestAckTimerWaitsForFinality(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var timer AckTimer
		requireLatency := func(count uint64, sumSeconds float64) {
			latency := timer.GetLatency()
			require.Equal(t, count, latency.GetCount())
			require.InDelta(t, sumSeconds, latency.GetSumSeconds(), 1e-9)
		}
		start := time.Now()
		timer.AddLogged(1, []time.Time{start, start})
		timer.AddLogged(2, []time.Time{start})
		time.Sleep(time.Second)
		requireLatency(0, 0)
		timer.MarkFinal(newEntry(1))
		requireLatency(2, 2)
		time.Sleep(time.Second)
		timer.MarkFinal(newEntry(3))
		requireLatency(3, 4)
		timer.AddLogged(3, []time.Time{start})
		requireLatency(4, 6)
	})
}

// BenchmarkAckTimer reports the cost per job, at 4 of this seat's jobs in each height.
func BenchmarkAckTimer(b *testing.B) {
	const jobsPerHeight = 4
	var timer AckTimer
	var receivedTimes []time.Time
	start := time.Now()
	for height := uint64(1); b.Loop(); height++ {
		receivedTimes = receivedTimes[:0]
		for range jobsPerHeight {
			receivedTimes = append(receivedTimes, start)
		}
		timer.AddLogged(height, receivedTimes)
		timer.MarkFinal(newEntry(height))
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*jobsPerHeight), "ns/job")
}

func BenchmarkScrape(b *testing.B) {
	registry := NewRegistry(newSnapshot)
	for b.Loop() {
		_, err := registry.Gather()
		require.NoError(b, err)
	}
}

func newEntry(height uint64, records ...record.Record) *record.LedgerEntry {
	return &record.LedgerEntry{SignedCheckpoint: record.SignedCheckpoint{Checkpoint: record.Checkpoint{Height: height}}, Records: records}
}

func TestAckTimerSamplesRelayedRequestsAndDropsSkippedOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var timer AckTimer
		carryRequest := func(sequence uint64) *record.Assignment {
			request := record.Request{JobID: record.JobID{Sequence: sequence}}
			batch := payload.RelayBatch{Submissions: make([]payload.Submission, 1)}
			batch.Submissions[0].Request = request
			timer.SampleCarried([]payload.RelayBatch{batch})
			return &record.Assignment{Request: request}
		}
		skipped := carryRequest(1)
		time.Sleep(2 * maxCarriedAge)
		sampled, omitted := carryRequest(2), carryRequest(3)
		time.Sleep(40 * time.Millisecond)
		timer.MarkFinal(newEntry(1, skipped, sampled, omitted))
		var expected histogram.Histogram
		expected.Observe(40 * time.Millisecond)
		require.Equal(t, expected, timer.GetLatency())
		require.Empty(t, timer.carried)
	})
}
