package transfer

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/lab/faults"
	"github.com/kaldmark-port/tallyport/internal/lab/uplink"
	"github.com/kaldmark-port/tallyport/internal/lab/workload"
	"github.com/kaldmark-port/tallyport/internal/localcluster"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/record"
)

var byzantineOwner1 = []faults.Fault{{Action: faults.Byzantine, Target: faults.NewSeatTarget(1)}}

// createTrace returns a row for each size, 10 ms apart. Row i belongs to owner i.
func createTrace(t *testing.T, sizes ...int) *workload.Trace {
	content := "offset_ms,owner,device,kernel,cost_ms,input_bytes\n"
	for index, inputBytes := range sizes {
		content += fmt.Sprintf("%d,%d,%d,plate-read,50,%d\n", 10*index, index, index, inputBytes)
	}
	trace, err := workload.ParseTrace(strings.NewReader(content), workload.ComputeTimed)
	require.NoError(t, err)
	return trace
}

// startReceivers returns a link for each worker, which counts what that worker forwards.
func startReceivers(t *testing.T, workerCount int) (layout *localcluster.Layout, links []*uplink.Link) {
	layout, err := localcluster.Create(t.TempDir(), localcluster.Spec{WorkerCount: workerCount})
	require.NoError(t, err)
	var receivers sync.WaitGroup
	t.Cleanup(receivers.Wait)
	for _, worker := range layout.ListWorkers() {
		workerConfig, err := config.LoadWorker(layout.GetConfigPath(worker))
		require.NoError(t, err)
		link := uplink.New(transport.TCP{}, 0)
		links = append(links, link)
		receivers.Go(func() { assert.NoError(t, RunReceiver(t.Context(), layout, workerConfig, link)) })
	}
	return layout, links
}

func TestEachInputIsForwardedTwiceAndHashedByThreeWorkers(t *testing.T) {
	layout, links := startReceivers(t, 4)
	sumForwardedBytes := func() (total int64) {
		for _, link := range links {
			sentBytes, _ := link.GetByteCounts()
			total += sentBytes
		}
		return total
	}
	trace, warmUpBytes := createTrace(t, 0, 1, chunkBytes, chunkBytes+1, 5_000_000), int64(0)
	shard, err := Replay(t.Context(), Options{
		Layout: layout, Trace: trace, ShardCount: 1, WarmUpDeadline: time.Now().Add(time.Minute),
		SelectStart: func() (time.Time, error) {
			warmUpBytes = sumForwardedBytes()
			return time.Now(), nil
		},
	})
	require.NoError(t, err)
	report, err := ComputeReport(trace, nil, []*Shard{shard})
	require.NoError(t, err)
	require.Equal(t, 5, report.Completed, report.Notes)
	require.InEpsilon(t, 2*trace.SumInputBytes(), sumForwardedBytes()-warmUpBytes, 0.02)
}

func TestWrongDigestIsAnError(t *testing.T) {
	s := &sender{inputs: workload.NewInputs(createTrace(t, 100), workload.ComputeTimed), transfers: []Transfer{{Duration: 1}}}
	digest := sha256.Sum256(s.inputs.GetInput(0))
	s.digests = [][]byte{slices.Repeat(digest[:], record.VoteQuorum)}
	require.NoError(t, s.compareDigests())
	s.digests[0][2*sha256.Size] ^= 1
	require.ErrorContains(t, s.compareDigests(), "digests of row 0")
}

func TestChainHasTheLeastLoadedWorkersOfDistinctHonestOwners(t *testing.T) {
	workers := []localcluster.Node{{Owner: 0}, {Owner: 0}, {Owner: 1}, {Owner: 2}, {Owner: 3}, {Owner: 4}}
	b, err := newBalancer(workers, byzantineOwner1)
	require.NoError(t, err)
	b.bytesInFlight = []int64{2, 1, 0, 5, 4, 3}
	first := b.acquireChain(100)
	require.Equal(t, chain{1, 5, 4}, first)
	require.Equal(t, chain{0, 3, 5}, b.acquireChain(10))
	b.releaseChain(first, 100)
	require.Equal(t, []int64{12, 1, 0, 15, 4, 13}, b.bytesInFlight)

	_, err = newBalancer(workers[:4], byzantineOwner1)
	require.ErrorContains(t, err, "2 honest owners")
}

func TestReportMergesShards(t *testing.T) {
	trace := createTrace(t, 1, 1, 1)
	shards := []*Shard{
		{TraceChecksum: trace.Checksum, Index: 1, Count: 2, FirstError: "EOF", Transfers: []Transfer{{Row: 1}}},
		{TraceChecksum: trace.Checksum, Count: 2, Transfers: []Transfer{{Duration: 4 * time.Millisecond}, {Row: 2, Duration: 6 * time.Millisecond}}},
	}
	report, err := ComputeReport(trace, append([]faults.Fault{{Action: faults.Kill}}, byzantineOwner1...), shards)
	require.NoError(t, err)
	require.Equal(t, []int{3, 2}, []int{report.Offered, report.Completed})
	require.InDelta(t, 1/0.021, report.CompletedPerSecond, 1e-9)
	require.Nil(t, report.AddedMs.P99)
	require.Equal(t, []float64{4, 6}, []float64{*report.HonestAddedMs.P50, *report.HonestAddedMs.P99})
	require.Len(t, report.Notes, 2)

	_, err = ComputeReport(trace, nil, shards[1:])
	require.ErrorContains(t, err, "expected each shard once")
	_, err = ComputeReport(createTrace(t, 1, 1, 2), nil, shards)
	require.ErrorContains(t, err, "another trace")
}
