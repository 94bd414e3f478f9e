package devices

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/kaldmark-port/tallyport/client"
)

const (
	connectConcurrency = 64
	// maxConnectTime ends the measurement before the SDK closes the first idle stream, after 60 s.
	maxConnectTime = 50 * time.Second
	// spareFileCount is the number of file descriptors beyond the two of each device.
	spareFileCount = 1000
)

// ConnectionCost is what the open connections of DeviceCount devices cost, after one job each.
type ConnectionCost struct {
	DeviceCount     int     `json:"devices"`
	SeatKiB         float64 `json:"seat_kib_per_device"`
	WorkerKiB       float64 `json:"worker_kib_per_device"`
	SeatSetupCPUMs  float64 `json:"seat_setup_cpu_ms_per_device"`
	SeatResidentMiB float64 `json:"seat_rss_mib"`
	IdleCores       Usage   `json:"idle_cores"`
}

func (e *experiment) measureConnections(ctx context.Context) (*ConnectionCost, error) {
	var limit unix.Rlimit
	if expected := uint64(2*e.DeviceCount + spareFileCount); unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) == nil && limit.Cur < expected {
		return nil, fmt.Errorf("%d devices need %d open files, and the limit is %d", e.DeviceCount, expected, limit.Cur)
	}
	identities, err := e.enrollDevices(ctx, e.DeviceCount)
	if err != nil {
		return nil, err
	}
	clients := make([]*client.Client, len(identities))
	for index := range clients {
		clients[index] = client.New(e.cluster.Manifest, client.Options{ConnectionsPerSeat: 1})
		defer clients[index].Close()
	}
	cost, deviceCount := &ConnectionCost{DeviceCount: e.DeviceCount}, float64(e.DeviceCount)
	memory, err := e.measureGrowth(readResidentKiB, deviceCount, func() error {
		cpu, err := e.measureGrowth(readCPUMs, deviceCount, func() error { return e.connectDevices(ctx, clients, identities) })
		if cost.SeatSetupCPUMs = cpu.getSeatExcess(); err == nil {
			cost.IdleCores, err = e.measureIdleCores()
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	cost.SeatKiB, cost.WorkerKiB = memory.getSeatExcess(), memory.OwnWorkers
	resident, err := e.sumUsage(readResidentKiB)
	cost.SeatResidentMiB = roundValue(resident.OwnSeat / 1024)
	return cost, err
}

func (e *experiment) connectDevices(ctx context.Context, clients []*client.Client, identities []client.Identity) error {
	ctx, cancel := context.WithTimeout(ctx, maxConnectTime)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(connectConcurrency)
	for index, sdk := range clients {
		group.Go(func() error { return e.runJob(ctx, sdk, identities[index]) })
	}
	if err := group.Wait(); err != nil {
		return fmt.Errorf("connecting %d devices within %v: %w", len(clients), maxConnectTime, err)
	}
	return nil
}
