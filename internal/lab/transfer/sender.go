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
	// drainTimeout is how long after the trace a sender waits for its transfers.
	drainTimeout = 35 * time.Second
)

// Options configures Replay.
type Options struct {
	Layout *localcluster.Layout
	Trace  *workload.Trace
	// Faults names the Byzantine owners, whose workers get no input.
	Faults []faults.Fault
	// The sender replays the devices whose index in Trace.Devices is Shard modulo ShardCount.
	Shard, ShardCount int
	// UplinkMbitPerSecond, if not 0, limits what each device sends.
	UplinkMbitPerSecond float64
	DeviceRoundTrip     time.Duration
	// WarmUpDeadline is when all streams must be open. SelectStart is called then, and returns the instant of offset 0.
	WarmUpDeadline time.Time
	SelectStart    func() (time.Time, error)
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
}

// Replay opens the streams, sends the inputs of one shard, open loop, and compares the digests.
func Replay(ctx context.Context, options Options) (*Shard, error) {
	s, err := newSender(options)
	if err != nil {
		return nil, err
	}
	streamContext, closeStreams := context.WithCancel(ctx)
	defer closeStreams()
	timeout := time.AfterFunc(time.Until(s.WarmUpDeadline), closeStreams)
	defer timeout.Stop()
	if err := s.openStreams(streamContext); err != nil {
		return nil, fmt.Errorf("before the start of the trace: %w", err)
	}
	start, err := s.SelectStart()
	if err != nil {
		return nil, err
	}
	timeout.Reset(time.Until(start) + s.Trace.GetDuration() + drainTimeout)
	shard, err := s.sendInputs(streamContext, start)
	if err := cmp.Or(err, ctx.Err()); err != nil {
		return nil, err
	}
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
	if s.balancer, err = newBalancer(s.Layout.ListWorkers(), s.Faults); err != nil {
		return nil, err
	}
	s.pools, err = newPools(s.Layout, uplink.AddRoundTrip(transport.TCP{}, s.DeviceRoundTrip))
	return s, err
}

// openStreams returns once the sender and every receiver have their streams.
func (s *sender) openStreams(ctx context.Context) error {
	rate := float64(len(s.transfers)) / max(1, s.Trace.GetDuration().Seconds())
	openCount := min(int(rate*(plannedTransferTime+s.DeviceRoundTrip).Seconds()), maxOpenTransfers)
	if err := warmUpPools(ctx, s.pools, minSenderStreams+openCount/len(s.pools)); err != nil {
		return err
	}
	var group errgroup.Group
	for _, p := range s.pools {
		group.Go(func() error {
			if _, err := p.sendRequest(ctx, header{}, func(io.Writer) error { return nil }); err != nil {
				return fmt.Errorf("waiting for %s to connect to the other workers: %w", p.worker.GetName(), err)
			}
			return nil
		})
	}
	return group.Wait()
}

func (s *sender) sendInputs(ctx context.Context, start time.Time) (*Shard, error) {
	timer, err := precisetimer.New()
	if err != nil {
		return nil, err
	}
	defer timer.Close()
	defer context.AfterFunc(ctx, timer.Close)()
	cpuBefore := counters.GetProcessCPUTime()
	var group errgroup.Group
	group.SetLimit(maxOpenTransfers)
	for index := 0; index < len(s.transfers) && ctx.Err() == nil; index++ {
		dueTime := start.Add(s.Trace.Rows[s.transfers[index].Row].Offset)
		if delay := time.Until(dueTime); delay > 0 {
			timer.Set(delay)
			timer.Wait()
		}
		group.Go(func() error { return s.sendInput(ctx, index, dueTime) })
	}
	shard := &Shard{FormatVersion: history.FormatVersion, TraceChecksum: s.Trace.Checksum, Index: s.Shard, Count: s.ShardCount, Transfers: s.transfers}
	if err := group.Wait(); err != nil {
		shard.FirstError = err.Error()
	}
	shard.CPUSeconds = (counters.GetProcessCPUTime() - cpuBefore).Seconds()
	return shard, s.compareDigests()
}

func (s *sender) sendInput(ctx context.Context, index int, dueTime time.Time) (err error) {
	transfer := &s.transfers[index]
	transfer.SendLag = time.Since(dueTime)
	row := &s.Trace.Rows[transfer.Row]
	chain := s.balancer.acquireChain(row.InputBytes)
	defer s.balancer.releaseChain(chain, row.InputBytes)
	request := header{InputBytes: row.InputBytes}
	request.NextCount = uint16(copy(request.NextWorkers[:], chain[1:]))
	s.digests[index], err = s.pools[chain[0]].sendRequest(ctx, request, func(output io.Writer) error {
		_, err := s.uplinks[row.Device].SendBytes(ctx, output, s.inputs.GetInput(int(transfer.Row)))
		return err
	})
	if err != nil {
		return fmt.Errorf("row %d through workers %v: %w", transfer.Row, chain, err)
	}
	transfer.Duration = time.Since(dueTime)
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
