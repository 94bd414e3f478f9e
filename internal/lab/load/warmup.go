package load

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/lab/workload"
	"github.com/kaldmark-port/tallyport/internal/localcluster"
	"github.com/kaldmark-port/tallyport/internal/upload"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// warmUpJobsPerWorkerPair makes the warm-up outlast the workers' connecting to each other.
	warmUpJobsPerWorkerPair = 2
	minWarmUpJobCount       = 10 * record.OwnerCount
	// deviceRoundCount gives each device one input of each kind.
	deviceRoundCount = 2
	// All shards together have maxWarmUpConcurrency jobs open, but each may have minShardConcurrency.
	maxWarmUpConcurrency = 256
	minShardConcurrency  = 16
	inlineWarmUpBytes    = 1000
	warmUpCost           = 5 * time.Millisecond
	warmUpJobTimeout     = 35 * time.Second
	warmUpMargin         = 2 * time.Second
	workerPollInterval   = 100 * time.Millisecond
	workerSettleTime     = 5 * time.Second
)

// warmUp runs short jobs in a closed loop, to open connections. The owners take turns, with equal jobs, so
// the seats learn nothing about the trace's shares, costs or sizes.
type warmUp struct {
	*Generator
	stopTime time.Time
	// inputs holds one input for each kind of upload connection that the trace uses.
	inputs        [][]byte
	finishedCount atomic.Int64
}

// WarmUp waits for the workers. It then connects the gateways, the workers and the devices' own
// clients, for at most maxDuration. It starts no job shortly before ctx's deadline. A real kernel rejects
// the inputs at once. WarmUp returns the number of jobs. An error also goes into the history.
func (g *Generator) WarmUp(ctx context.Context, maxDuration time.Duration) (_ int, err error) {
	defer func() {
		if err != nil {
			g.load.WarmUpError = err.Error()
		}
	}()
	if err := g.waitForWorkers(ctx); err != nil {
		return 0, err
	}
	w := &warmUp{Generator: g, stopTime: time.Now().Add(maxDuration), inputs: listWarmUpInputs(g.Trace)}
	if deadline, found := ctx.Deadline(); found && deadline.Add(-warmUpMargin).Before(w.stopTime) {
		w.stopTime = deadline.Add(-warmUpMargin)
	}
	for index, devices := range g.planWarmUpRounds() {
		if err := w.runRound(ctx, index, devices); err != nil {
			return 0, fmt.Errorf("warm-up round %d, after %d jobs: %w", index, w.finishedCount.Load(), cmp.Or(g.network.checkExhaustion(), err))
		}
		g.Logger.Info("finished a warm-up round", "round", index, "jobs", w.finishedCount.Load())
	}
	return int(w.finishedCount.Load()), nil
}

func listWarmUpInputs(trace *workload.Trace) (inputs [][]byte) {
	for _, inputBytes := range []uint32{inlineWarmUpBytes, upload.MaxInlineBytes + 1} {
		if slices.ContainsFunc(trace.Rows, func(row workload.Row) bool {
			return row.InputBytes > upload.MaxInlineBytes == (inputBytes > upload.MaxInlineBytes)
		}) {
			inputs = append(inputs, make([]byte, inputBytes))
		}
	}
	return inputs
}

// planWarmUpRounds returns the device of each job of each round. The first round uses the gateways. In each
// further round, every device with its own client has one job, and the gateways fill up the owners with fewer devices.
func (g *Generator) planWarmUpRounds() [][]*client.Device {
	var ownDevices [record.OwnerCount][]*client.Device
	planRound := func(jobsPerOwner int) (devices []*client.Device) {
		for index := range jobsPerOwner {
			for owner, device := range g.warmUpDevices {
				if index < len(ownDevices[owner]) {
					device = ownDevices[owner][index]
				}
				devices = append(devices, device)
			}
		}
		return devices
	}
	workerCount := len(g.Layout.ListWorkers())
	jobCount := minWarmUpJobCount + min(warmUpJobsPerWorkerPair*workerCount*workerCount/2, 4*len(g.Trace.Rows))/g.ShardCount
	rounds := [][]*client.Device{planRound(jobCount / record.OwnerCount)}
	if g.ClientMode == ClientsGateway {
		return rounds
	}
	maxDeviceCount := 0
	for index := g.Shard; index < len(g.devices); index += g.ShardCount {
		owner := g.Trace.Devices[index].Owner
		ownDevices[owner] = append(ownDevices[owner], g.devices[index])
		maxDeviceCount = max(maxDeviceCount, len(ownDevices[owner]))
	}
	return append(rounds, slices.Repeat([][]*client.Device{planRound(maxDeviceCount)}, deviceRoundCount)...)
}

// runRound stops only between two turns of all owners.
func (w *warmUp) runRound(ctx context.Context, roundIndex int, devices []*client.Device) error {
	group, ctx := errgroup.WithContext(ctx)
	halfFleetJobCount := len(w.Layout.ListWorkers()) * w.Layout.Slots / (2 * record.VoteQuorum)
	group.SetLimit(max(1, min(halfFleetJobCount/w.ShardCount, max(maxWarmUpConcurrency/w.ShardCount, minShardConcurrency))))
	for index, device := range devices {
		if ctx.Err() != nil || index%record.OwnerCount == 0 && time.Now().After(w.stopTime) {
			break
		}
		group.Go(func() error {
			return w.runJob(ctx, device, w.inputs[(roundIndex+index/record.OwnerCount)%len(w.inputs)])
		})
	}
	return group.Wait()
}

func (w *warmUp) runJob(ctx context.Context, device *client.Device, input []byte) error {
	ctx, cancel := context.WithTimeout(ctx, warmUpJobTimeout)
	defer cancel()
	kernel := &w.Layout.Manifest.Kernels[0]
	result, err := device.Run(ctx, client.Job{Kernel: kernel.Name, Cost: max(warmUpCost, time.Duration(kernel.MinCostMs)*time.Millisecond), Input: input})
	if err := cmp.Or(err, w.network.checkExhaustion()); err != nil {
		return err
	}
	if w.finishedCount.Add(1); result.Status != record.StatusCertified {
		return errors.New(result.Status.String())
	}
	return nil
}

func computeTwoThirds(count int) int { return (2*count + 2) / 3 }

// countRequiredWorkers returns all workers of a cluster on loopback, and two thirds of any other. Between machines,
// the seats take a worker with a slow link out of service, and that belongs to the measurement.
func countRequiredWorkers(workers []localcluster.Node) int {
	for _, worker := range workers {
		if address, err := netip.ParseAddrPort(worker.Address); err != nil || !address.Addr().IsLoopback() {
			return computeTwoThirds(len(workers))
		}
	}
	return len(workers)
}

// waitForWorkers returns once all workers are up, or the required ones are and no more have come for workerSettleTime.
func (g *Generator) waitForWorkers(ctx context.Context) error {
	expected, maxUpCount, increasedAt := len(g.Layout.ListWorkers()), 0, time.Now()
	requiredCount := countRequiredWorkers(g.Layout.ListWorkers())
	if g.MayLackWorkers {
		requiredCount = computeTwoThirds(expected)
	}
	return retryUntilDone(ctx, workerPollInterval, func() error {
		status, err := g.clients[0].GetSeatStatus(ctx, 0)
		if err != nil {
			return err
		}
		upCount := 0
		for _, owner := range status.Owners {
			upCount += int(owner.WorkersUp)
		}
		if upCount > maxUpCount {
			maxUpCount, increasedAt = upCount, time.Now()
		}
		if upCount >= expected {
			return nil
		}
		if upCount < requiredCount || time.Since(increasedAt) < workerSettleTime {
			return fmt.Errorf("%d of %d workers are up", upCount, expected)
		}
		g.Logger.Warn("starting the warm-up without some workers", "up", upCount, "workers", expected)
		return nil
	})
}
