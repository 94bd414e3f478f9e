package transfer

import (
	"context"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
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

// startReceiver returns a function that stops the receiver.
func startReceiver(t *testing.T, layout *localcluster.Layout, index int, network transport.Network) (stop func()) {
	workerConfig, err := config.LoadWorker(layout.GetConfigPath(layout.ListWorkers()[index]))
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	var receiver sync.WaitGroup
	receiver.Go(func() {
		assert.NoError(t, RunReceiver(ctx, layout, workerConfig, network, slog.New(slog.DiscardHandler)))
	})
	t.Cleanup(receiver.Wait)
	return func() { cancel(); receiver.Wait() }
}

func createLayout(t *testing.T, workerCount int) *localcluster.Layout {
	layout, err := localcluster.Create(t.TempDir(), localcluster.Spec{WorkerCount: workerCount})
	require.NoError(t, err)
	return layout
}

// startReceivers returns a link for each worker, which counts what that worker forwards.
func startReceivers(t *testing.T, workerCount int) (layout *localcluster.Layout, links []*uplink.Link) {
	layout = createLayout(t, workerCount)
	for index := range workerCount {
		links = append(links, uplink.New(transport.TCP{}, 0))
		startReceiver(t, layout, index, links[index])
	}
	return layout, links
}

func TestSenderCompletesWithoutAWorkerThatNeverListensAndOneThatEnds(t *testing.T) {
	layout, trace := createLayout(t, 5), createTrace(t, 1000, 1000, 1000, 1000, 1000, 1000, 1000)
	stopFirst := startReceiver(t, layout, 0, transport.TCP{})
	for index := 1; index < 4; index++ {
		startReceiver(t, layout, index, transport.TCP{})
	}
	shard, err := Replay(t.Context(), Options{
		Layout: layout, Trace: trace, ShardCount: 1, WarmUpDeadline: time.Now().Add(time.Minute), settleTime: 500 * time.Millisecond,
		SelectStart: func() (time.Time, error) {
			stopFirst()
			return time.Now(), nil
		},
	})
	require.NoError(t, err)
	report, err := ComputeReport(trace, nil, []*Shard{shard})
	require.NoError(t, err)
	require.Equal(t, report.Offered, report.Completed, report.Notes)
	require.Regexp(t, "could not reach worker:4:0 .*refused", report.Notes[0])
}

func TestSlowWorkerIsKnownToASenderThatNeverProbedIt(t *testing.T) {
	const slowWorker = 3
	workers := []localcluster.Node{{Owner: 0}, {Owner: 1}, {Owner: 2}, {Owner: 3}, {Owner: 4}}
	slow, healthy, prober, other := newRatings(5), newRatings(5), newRatings(5), newRatings(5)
	exchange := func(sender, receiver *ratings, worker int, reportPercent uint64) {
		receiver.addReport(worker, receiver.mergeMessage(sender.encodeMessage(reportPercent)))
		sender.mergeMessage(receiver.encodeMessage(0))
	}
	b, err := newBalancer(workers, listWorkerOwners(nil, 0))
	require.NoError(t, err)
	for _, reportPercent := range []uint64{1000, usualPercent} {
		for range 4 * ratingReportCount {
			exchange(prober, slow, slowWorker, reportPercent)
		}
		exchange(prober, healthy, 0, 120)
		exchange(other, healthy, 0, 120)
		b.setWeights(other.computeWeights(b.listCandidates()))
		usesSlowWorker := false
		for range 100 {
			selected := b.acquireChain(10)
			b.addBytes(-10, selected[:]...)
			usesSlowWorker = usesSlowWorker || slices.Contains(selected[:], slowWorker)
		}
		require.Equal(t, reportPercent == usualPercent, usesSlowWorker)
	}
}

func TestProbesRateEveryWorker(t *testing.T) {
	layout, _ := startReceivers(t, 3)
	s, err := newSender(Options{Layout: layout, Trace: createTrace(t, 1), ShardCount: 1})
	require.NoError(t, err)
	p := &prober{sender: s, candidates: s.balancer.listCandidates(), ratings: newRatings(3), isProbing: make([]atomic.Bool, 3)}
	for worker := range uint16(3) {
		require.Eventually(t, func() bool {
			p.probeWorker(t.Context(), worker)
			return p.ratings.entries[worker]>>16 > 0
		}, time.Minute, time.Millisecond)
	}
	require.Equal(t, []int64{0, 0, 0}, s.balancer.bytesInFlight)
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
	b, err := newBalancer(workers, listWorkerOwners(byzantineOwner1, 0))
	require.NoError(t, err)
	b.bytesInFlight = []int64{2, 1, 0, 5, 4, 3}
	first := b.acquireChain(100)
	require.Equal(t, chain{1, 5, 4}, first)
	require.Equal(t, chain{0, 3, 5}, b.acquireChain(10))
	b.addBytes(-100, first[:]...)
	require.Equal(t, []int64{12, 1, 0, 15, 4, 13}, b.bytesInFlight)

	_, err = newBalancer(workers[:4], listWorkerOwners(byzantineOwner1, 0))
	require.ErrorContains(t, err, "2 honest owners")
	require.Equal(t, []record.Owner{0, 2, 3, 4, 5}, listWorkerOwners(byzantineOwner1, 5))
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

	report, err = ComputeReport(trace, nil, shards[:1])
	require.NoError(t, err)
	require.Equal(t, []int{0}, report.MissingShards)
	require.Equal(t, []int{3, 0}, []int{report.Offered, report.Completed})
	_, err = ComputeReport(trace, nil, append(shards, shards[0]))
	require.ErrorContains(t, err, "at most once")
	_, err = ComputeReport(createTrace(t, 1, 1, 2), nil, shards)
	require.ErrorContains(t, err, "another trace")
}
