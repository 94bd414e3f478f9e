package devices

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/record"
)

// maxConnectTime ends the measurement before the SDK closes the first idle connection to a relay.
const maxConnectTime = 230 * time.Second

const lagPollInterval = 100 * time.Millisecond

// ConnectionCost is what DeviceCount devices cost that start together, run one job each, and stay connected.
type ConnectionCost struct {
	DeviceCount    int     `json:"devices"`
	StartSeconds   float64 `json:"start_s"`
	SeatKiB        float64 `json:"seat_kib_per_device"`
	WorkerKiB      float64 `json:"worker_kib_per_device"`
	SeatSetupCPUMs float64 `json:"seat_setup_cpu_ms_per_device"`
	// PeakMiB has the largest process of each kind.
	PeakMiB   Usage `json:"peak_rss_mib"`
	IdleCores Usage `json:"idle_cores"`
}

func (e *experiment) measureConnections(ctx context.Context) (*ConnectionCost, error) {
	for owner := record.Owner(1); owner < record.OwnerCount; owner++ {
		if _, err := e.enrollDevices(ctx, owner, e.OtherDeviceCount/(record.OwnerCount-1)); err != nil {
			return nil, err
		}
	}
	identities, err := e.enrollDevices(ctx, 0, e.DeviceCount)
	if err != nil {
		return nil, err
	}
	clients := make([]*client.Client, len(identities))
	for index := range clients {
		clients[index] = client.New(e.cluster.Manifest, client.Options{ConnectionsPerSeat: 1})
		defer clients[index].Close()
	}
	cost, deviceCount := &ConnectionCost{DeviceCount: e.DeviceCount}, float64(e.DeviceCount)
	memory, err := e.measureGrowth(readMemoryKiB("VmRSS"), deviceCount, func() error {
		startedAt := time.Now()
		cpu, err := e.measureGrowth(readCPUMs, deviceCount, func() error { return e.connectDevices(ctx, clients, identities) })
		if cost.SeatSetupCPUMs, cost.StartSeconds = cpu.getSeatExcess(), roundValue(time.Since(startedAt).Seconds()); err == nil {
			cost.IdleCores, err = e.measureIdleCores()
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	cost.SeatKiB, cost.WorkerKiB = memory.getSeatExcess(), memory.OwnWorkers
	peak, err := e.combineUsage(readMemoryKiB("VmHWM"), math.Max)
	cost.PeakMiB = peak.computeGrowth(Usage{}, 1024)
	return cost, err
}

func (e *experiment) connectDevices(ctx context.Context, clients []*client.Client, identities []client.Identity) error {
	ctx, cancel := context.WithTimeout(ctx, maxConnectTime)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(e.Concurrency)
	for index, sdk := range clients {
		group.Go(func() error {
			if err := e.runJob(ctx, sdk, identities[index]); err != nil || !e.ReadsJobs {
				return err
			}
			return readFirstJob(ctx, sdk, identities[index])
		})
	}
	if err := group.Wait(); err != nil {
		return fmt.Errorf("connecting %d devices within %v, with an open file for each connection: %w", len(clients), maxConnectTime, err)
	}
	return nil
}

// readFirstJob asks only the own seat, which may lag behind the one that has carried the job.
func readFirstJob(ctx context.Context, sdk *client.Client, identity client.Identity) error {
	id := record.JobID{Device: record.DeviceID{Owner: identity.Principal.Owner, Name: identity.Principal.Name}, Sequence: 1}
	for ; ; time.Sleep(lagPollInterval) {
		if _, err := sdk.GetJob(ctx, identity, id, client.ReadOptions{Seat: &id.Device.Owner, Wait: true}); !errors.Is(err, client.ErrNotFound) {
			return err
		}
	}
}
