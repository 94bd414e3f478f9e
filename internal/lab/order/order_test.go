package order

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/lab/faults"
	"github.com/kaldmark-port/tallyport/internal/localcluster/clustertest"
	"github.com/kaldmark-port/tallyport/record"
)

// TestMain lets the test binary act as a seat.
func TestMain(m *testing.M) {
	if len(os.Args) < 2 || os.Args[1] != "order" {
		os.Exit(clustertest.RunExclusively(m))
	}
	command := NewCommand()
	command.SetArgs(os.Args[2:])
	if command.Execute() != nil {
		os.Exit(1)
	}
}

func TestEveryRequestIsOrderedUnderFaults(t *testing.T) {
	list, err := faults.Parse([]byte(`[
		{"at_ms": 200, "duration_ms": 500, "action": "kill", "disk": "empty", "target": "seat:1"},
		{"at_ms": 300, "duration_ms": 500, "action": "pause", "target": "owner:2"},
		{"at_ms": 1000, "duration_ms": 500, "action": "isolate", "target": "seat:3"},
		{"at_ms": 1000, "action": "delay", "delay_ms": 30, "target": "seat:4"},
		{"at_ms": 0, "action": "slow", "factor": 2, "target": "all"}
	]`))
	require.NoError(t, err)
	directory := t.TempDir()
	_, err = Run(t.Context(), Options{RatePerSecond: 100, Duration: 3 * time.Second, Faults: list, OutputDirectory: directory, MinRoundDuration: 5 * time.Millisecond})
	require.NoError(t, err)
	content, err := os.ReadFile(filepath.Join(directory, "report.json"))
	require.NoError(t, err)
	var report Report
	require.NoError(t, json.Unmarshal(content, &report))
	require.Equal(t, 300, report.Offered)
	require.Equal(t, 300, report.Ordered)
	require.Positive(t, *report.CommitMs.P50)
	require.Len(t, report.FaultCounts, 5)
}

func TestTrackerTimesTheThirdSeatAndDetectsDisagreement(t *testing.T) {
	events := newTracker(1)
	for step, seat := range []record.Owner{0, 0, 1, 2, 3} {
		commit := &commitEvent{Index: 1, HostTime: time.Duration(step), RequestIndexes: []uint32{0}, Digest: record.Digest{byte(seat / 3)}}
		events.recordEvent(seat, seatEvent{Commit: commit})
	}
	require.Equal(t, 1, events.completedCount)
	require.Equal(t, []time.Duration{3}, events.commitTimes)
	require.Equal(t, []string{"commit 1 of seat 3 differs from that of another seat"}, events.violations)
}

func TestSeatsRejectAnAlteredRequest(t *testing.T) {
	load := generateWorkload(&Options{RatePerSecond: 5, Duration: time.Second})
	require.True(t, verifyRequests(load.data))
	require.False(t, verifyRequests(load.data[1:]))
	load.getRequest(9)[bodyOffset] ^= 1
	require.False(t, verifyRequests(load.data))
	require.False(t, verifyRequests(load.getRequest(9)))
}

func TestInvalidOptionsAreNamed(t *testing.T) {
	for expected, options := range map[string]Options{
		"--rate 0":             {Duration: time.Second},
		"--rate 1e+09":         {RatePerSecond: 1e9, Duration: time.Second},
		"--min-round-duration": {RatePerSecond: 1, Duration: time.Second, MinRoundDuration: time.Hour},
		"neither workers":      {RatePerSecond: 1, Duration: time.Second, Faults: []faults.Fault{{Action: faults.Byzantine}}},
	} {
		_, err := Run(t.Context(), options)
		require.ErrorContains(t, err, expected)
	}
}
