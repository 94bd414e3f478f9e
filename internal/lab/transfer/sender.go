package transfer

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kaldmark-port/tallyport/internal/lab/counters"
	"github.com/kaldmark-port/tallyport/internal/lab/faults"
	"github.com/kaldmark-port/tallyport/internal/lab/history"
	"github.com/kaldmark-port/tallyport/internal/lab/uplink"
	"github.com/kaldmark-port/tallyport/internal/lab/workload"
	"github.com/kaldmark-port/tallyport/internal/localcluster"
	"github.com/kaldmark-port/tallyport/internal/precisetimer"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// maxOpenTransfers bounds a sender's streams under overload. A further input waits, and its clock runs.
	maxOpenTransfers = 1024
	// A sender opens enough streams for transfers of plannedTransferTime, and minSenderStreams more to each worker.
	plannedTransferTime = 100 * time.Millisecond
	minSenderStreams    = 4
	// drainTimeout is how long a sender waits, after the trace and its last completed transfer.
	drainTimeout       = 35 * time.Second
	transferRetryDelay = 10 * time.Millisecond
)

// Options configures Replay.
type Options struct {
	Layout *localcluster.Layout
	Trace  *workload.Trace
	// Faults names the Byzantine owners, whose workers get no input.
	Faults []faults.Fault
	// OwnerCount, if not 0, limits the chains to the workers of that many honest owners.
	OwnerCount uint8
	// AvoidsSlowWorkers weights each worker's bytes in flight by how slow all senders find it. Beside slow workers that
	// cuts the p99 severalfold. It is off because the plain floor is the reference of earlier figures, and sends no
	// probes. Turn it on wherever the machines differ in speed. See journal/lab-at-full-size.md.
	AvoidsSlowWorkers bool
	// The sender replays the devices whose index in Trace.Devices is Shard modulo ShardCount.
	Shard, ShardCount int
	// UplinkMbitPerSecond, if not 0, limits what each device sends.
	UplinkMbitPerSecond float64
	DeviceRoundTrip     time.Duration
	// WarmUpDeadline is when all streams must be open. SelectStart is called then, and returns the instant of offset 0.
	WarmUpDeadline time.Time
	SelectStart    func() (time.Time, error)

	// settleTime defaults to defaultSettleTime.
	settleTime time.Duration
}

// sender replays one shard. Its devices share the streams, so that each input finds a warm one.
type sender struct {
	Options
	inputs   *workload.Inputs
	pools    []*pool
	balancer *balancer
	// uplinks is indexed like the trace's devices.
	uplinks []*uplink.Link
	// Each element of transfers and digests belongs to its transfer's goroutine, until that has ended.
	transfers []Transfer
	digests   [][]byte
	// timeout closes the streams. From traceEnd on, each completed transfer postpones it.
	timeout    *time.Timer
	traceEnd   time.Time
	retryCount atomic.Int64
	firstError atomic.Pointer[string]
}

// Replay opens the streams, sends the inputs of one shard, open loop, and compares the digests. If ctx ends during
// the trace, it returns the shard as cut off.
func Replay(ctx context.Context, options Options) (*Shard, error) {
	s, err := newSender(options)
	if err != nil {
		return nil, err
	}
	var background sync.WaitGroup
	defer background.Wait()
	streamContext, closeStreams := context.WithCancel(ctx)
	defer closeStreams()
	s.timeout = time.AfterFunc(time.Until(s.WarmUpDeadline), closeStreams)
	defer s.timeout.Stop()
	shard := &Shard{FormatVersion: history.FormatVersion, TraceChecksum: s.Trace.Checksum, Index: s.Shard, Count: s.ShardCount, Transfers: s.transfers}
	if shard.UnreachableWorkers, err = s.openStreams(streamContext, &background); err != nil {
		return nil, fmt.Errorf("before the start of the trace: %w", err)
	}
	s.timeout.Stop()
	if s.AvoidsSlowWorkers {
		background.Go(func() { s.probeWorkers(streamContext, &background) })
		precisetimer.SleepUnlessCanceled(ctx, probeWarmUpTime)
	}
	start, err := s.SelectStart()
	if err != nil {
		return nil, err
	}
	s.traceEnd = start.Add(s.Trace.GetDuration())
	s.timeout.Reset(time.Until(s.traceEnd) + drainTimeout)
	cpuBefore := counters.GetProcessCPUTime()
	if err := s.sendInputs(streamContext, start); err != nil {
		return nil, err
	}
	shard.CPUSeconds, shard.CutOff = (counters.GetProcessCPUTime() - cpuBefore).Seconds(), ctx.Err() != nil
	shard.RetryCount, shard.FirstError = s.retryCount.Load(), *cmp.Or(s.firstError.Load(), new(string))
	closeStreams()
	return shard, s.compareDigests()
}

func newSender(options Options) (s *sender, err error) {
	s = &sender{Options: options, inputs: workload.NewInputs(options.Trace, workload.ComputeTimed)}
	rowIndexes, err := s.Trace.ListShardRows(s.Shard, s.ShardCount)
	if err != nil {
		return nil, err
	}
	for _, rowIndex := range rowIndexes {
		s.transfers = append(s.transfers, Transfer{Row: rowIndex})
	}
	s.digests = make([][]byte, len(rowIndexes))
	for range s.Trace.Devices {
		s.uplinks = append(s.uplinks, uplink.New(nil, s.UplinkMbitPerSecond))
	}
	if s.balancer, err = newBalancer(s.Layout.ListWorkers(), listWorkerOwners(s.Faults, int(s.OwnerCount))); err != nil {
		return nil, err
	}
	s.pools, err = newPools(s.Layout, uplink.AddRoundTrip(transport.TCP{}, s.DeviceRoundTrip))
	return s, err
}

// openStreams returns once the sender and the receivers have their streams. It leaves out the workers that it cannot
// reach, and describes them.
func (s *sender) openStreams(ctx context.Context, background *sync.WaitGroup) (unreachable []string, err error) {
	rate := float64(len(s.transfers)) / max(1, s.Trace.GetDuration().Seconds())
	openCount := min(int(rate*(plannedTransferTime+s.DeviceRoundTrip).Seconds()), maxOpenTransfers)
	// A new stream takes three round trips.
	w := &warmUp{streamCount: minSenderStreams + openCount/len(s.pools), settleTime: cmp.Or(s.settleTime, defaultSettleTime) + 3*s.DeviceRoundTrip, waitsForWorkers: true}
	for _, index := range s.balancer.listCandidates() {
		w.pools = append(w.pools, s.pools[index])
	}
	if err := w.run(ctx, background); err != nil {
		return nil, err
	}
	return listFailures(w.pools), s.balancer.removeCandidates(func(index uint16) bool { return !s.pools[index].isConnected.Load() })
}

func (s *sender) sendInputs(ctx context.Context, start time.Time) error {
	timer, err := precisetimer.New()
	if err != nil {
		return err
	}
	defer timer.Close()
	defer context.AfterFunc(ctx, timer.Close)()
	var group errgroup.Group
	group.SetLimit(maxOpenTransfers)
	for index := 0; index < len(s.transfers) && ctx.Err() == nil; index++ {
		dueTime := start.Add(s.Trace.Rows[s.transfers[index].Row].Offset)
		if delay := time.Until(dueTime); delay > 0 {
			timer.Set(delay)
			timer.Wait()
		}
		group.Go(func() error {
			s.sendInput(ctx, index, dueTime)
			return nil
		})
	}
	return group.Wait()
}

// sendInput repeats a failed transfer through other workers until ctx ends, and its clock keeps running.
func (s *sender) sendInput(ctx context.Context, index int, dueTime time.Time) {
	transfer := &s.transfers[index]
	transfer.SendLag = time.Since(dueTime)
	for ; ctx.Err() == nil; precisetimer.SleepUnlessCanceled(ctx, transferRetryDelay) {
		err := s.sendThroughChain(ctx, index)
		if now := time.Now(); err == nil {
			if transfer.Duration = now.Sub(dueTime); now.After(s.traceEnd) {
				s.timeout.Reset(drainTimeout)
			}
			return
		}
		if ctx.Err() == nil {
			s.retryCount.Add(1)
			s.firstError.CompareAndSwap(nil, new(err.Error()))
		}
	}
}

func (s *sender) sendThroughChain(ctx context.Context, index int) (err error) {
	rowIndex := s.transfers[index].Row
	row := &s.Trace.Rows[rowIndex]
	chain := s.balancer.acquireChain(row.InputBytes)
	defer s.balancer.addBytes(-int64(row.InputBytes), chain[:]...)
	request := header{InputBytes: row.InputBytes}
	request.NextCount = uint16(copy(request.NextWorkers[:], chain[1:]))
	s.digests[index], err = s.pools[chain[0]].sendRequest(ctx, request, func(output io.Writer) error {
		_, err := s.uplinks[row.Device].SendBytes(ctx, output, s.inputs.GetInput(int(rowIndex)))
		return err
	})
	if err != nil {
		s.balancer.recordFailure(chain)
		return fmt.Errorf("row %d through workers %v: %w", rowIndex, chain, err)
	}
	return nil
}

// compareDigests requires each completed transfer's three digests to be that of its input.
func (s *sender) compareDigests() error {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index, transfer := range s.transfers {
		if transfer.Duration == 0 {
			continue
		}
		group.Go(func() error {
			expected := sha256.Sum256(s.inputs.GetInput(int(transfer.Row)))
			if !bytes.Equal(s.digests[index], slices.Repeat(expected[:], record.VoteQuorum)) {
				return fmt.Errorf("the digests of row %d are %x, expected %x from each worker", transfer.Row, s.digests[index], expected)
			}
			return nil
		})
	}
	return group.Wait()
}
