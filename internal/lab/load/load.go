// Package load replays one shard of a trace through the public SDK, and records what came back.
//
// The replay is open loop: a job is sent at its offset whatever happened to earlier ones. A job costs
// no goroutine and no timer, and its record is a preallocated history.Job. Outputs are compared, and
// files written, only after the last outcome.
package load

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"log/slog"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/descriptors"
	"github.com/kaldmark-port/tallyport/internal/lab/faults"
	"github.com/kaldmark-port/tallyport/internal/lab/history"
	"github.com/kaldmark-port/tallyport/internal/lab/phases"
	"github.com/kaldmark-port/tallyport/internal/lab/workload"
	"github.com/kaldmark-port/tallyport/internal/localcluster"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// DefaultDevicePrefix starts the name of each device of a trace.
	DefaultDevicePrefix = "d"
	// maxInputMemoryBytes is far above the open inputs of a fleet that keeps up. Beyond it, jobs wait to be sent.
	maxInputMemoryBytes = 2 << 30
)

// Options configures a Generator.
type Options struct {
	Layout *localcluster.Layout
	Trace  *workload.Trace
	// Faults says how long to wait, and which seats must answer after the run.
	Faults []faults.Fault
	// The generator replays the devices whose index in Trace.Devices is Shard modulo ShardCount.
	Shard, ShardCount int
	DevicePrefix      string
	// KeySecret determines the devices' keys.
	KeySecret    []byte
	DirectUpload bool
	// ClientMode defaults to ClientsPerDevice with inputs of real size or an uplink limit, and otherwise to ClientsGateway.
	ClientMode ClientMode
	// UplinkMbitPerSecond, if not 0, limits what each device's own client sends.
	UplinkMbitPerSecond float64
	// DeviceRoundTrip is added to the round trip of each connection of a device or a gateway.
	DeviceRoundTrip time.Duration
	// ProfileDirectory, if set, receives this process's profiles.
	ProfileDirectory string
	// MayLackWorkers lets the warm-up start without a third of the workers, also on loopback.
	MayLackWorkers bool
	// ShareProgress, if set, takes this shard's count of acks and outcomes, and returns a count that grows while any shard's does.
	ShareProgress func(ownCount int64) int64
	Logger        *slog.Logger
	// Recording, if set, traces sampled jobs. The Generator stops it.
	Recording *phases.LoadRecording
}

// Generator replays one shard. Call Enroll, WarmUp, Replay and Finish in that order, and then Close.
type Generator struct {
	Options
	inputs         *workload.Inputs
	meanInputBytes int64
	// inputMemory bounds the bytes that were allocated for the inputs of open jobs.
	inputMemory *semaphore.Weighted
	network     sharedHost
	// clients holds each owner's gateway, and then the devices' own clients.
	clients []*client.Client
	// connectionCounts holds each client's number of shards.
	connectionCounts [record.OwnerCount]int
	// devices is indexed like the trace's, and is nil for those of other shards.
	devices []*client.Device
	// isHonest is indexed by owner.
	isHonest [record.OwnerCount]bool
	// deviceShards numbers the SDK's shard of each device, across the clients.
	deviceShards  []int
	warmUpDevices []*client.Device
	start         time.Time

	// Each element of jobs, outputHashes and sendLags belongs to the job's sender, then to its observer,
	// and to Finish once the clients are closed.
	jobs         []history.Job
	outputHashes []uint64
	sendLags     []time.Duration

	endedCount atomic.Int64
	// progressCount counts the acks and outcomes.
	progressCount atomic.Int64
	maxHeight     atomic.Uint64
	// closed makes the observers ignore the errors that closing the clients causes.
	closed atomic.Bool
	prober *prober

	mutex sync.Mutex
	// load is guarded by mutex until the clients are closed.
	load history.Load
}

// New allocates the history, and creates a key for each device.
func New(options Options) (*Generator, error) {
	rowIndexes, err := options.Trace.ListShardRows(options.Shard, options.ShardCount)
	if err != nil {
		return nil, err
	}
	trace, m := options.Trace, options.Layout.Manifest
	g := &Generator{Options: options, inputs: workload.NewInputs(trace, workload.GetCompute(m)), devices: make([]*client.Device, len(trace.Devices))}
	g.load = history.Load{
		FormatVersion: history.FormatVersion, ConsortiumID: m.ID().String(), TraceChecksum: trace.Checksum, Mask: history.FullMask,
		Shard: options.Shard, ShardCount: options.ShardCount, DevicePrefix: options.DevicePrefix, Errors: map[uint32]string{},
		RefusalReasons: map[string]int{},
	}
	for owner := range record.Owner(record.OwnerCount) {
		g.isHonest[owner] = faults.IsHonest(g.Faults, owner)
	}
	g.meanInputBytes, g.inputMemory = trace.SumInputBytes()/int64(len(trace.Rows)), semaphore.NewWeighted(maxInputMemoryBytes)
	g.ClientMode = cmp.Or(g.ClientMode, g.selectDefaultClientMode())
	g.load.Summary.Clients = string(g.ClientMode)
	g.jobs = make([]history.Job, len(rowIndexes))
	for index, rowIndex := range rowIndexes {
		g.jobs[index].Row = rowIndex
	}
	g.outputHashes, g.sendLags = make([]uint64, len(g.jobs)), make([]time.Duration, len(g.jobs))
	var openFiles unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &openFiles); err != nil {
		return nil, err
	}
	if err := g.checkOpenFileLimit(openFiles.Cur); err != nil {
		return nil, err
	}
	descriptors.GrowTable(2 * len(g.Trace.Devices)) // Real devices share no table.
	g.network.Network = transport.TCP{}
	g.createGateways()
	g.prober = newProber(g)
	if err := g.createDevices(); err != nil {
		g.Close()
		return nil, err
	}
	return g, nil
}

func createDevice(sdk *client.Client, id record.DeviceID, key ed25519.PrivateKey) (*client.Device, error) {
	return sdk.NewDevice(client.Identity{Principal: record.Principal{Owner: id.Owner, Role: record.RoleDevice, Name: id.Name}, Key: key})
}

// createDevices relies, for speed only, on a client dealing its devices out to its shards in turn.
func (g *Generator) createDevices() (err error) {
	ids := g.listDeviceIDs(g.Shard)
	var deviceCounts [record.OwnerCount]int
	g.deviceShards, g.warmUpDevices = make([]int, len(g.devices)), make([]*client.Device, record.OwnerCount)
	for position, key := range g.deriveKeys(ids) {
		if id, index := ids[position], g.Shard+position*g.ShardCount; index < len(g.devices) {
			g.deviceShards[index] = deviceCounts[id.Owner]%g.connectionCounts[id.Owner]*record.OwnerCount + int(id.Owner)
			deviceCounts[id.Owner]++
			g.devices[index], err = createDevice(g.assignClient(id.Owner), id, key)
		} else {
			g.warmUpDevices[id.Owner], err = createDevice(g.clients[id.Owner], id, key)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// runInParallel calls action with each index below count, on all cores.
func runInParallel(count int, action func(index int) error) error {
	var group errgroup.Group
	threadCount := runtime.GOMAXPROCS(0)
	for thread := range threadCount {
		group.Go(func() (err error) {
			for index := thread * count / threadCount; index < (thread+1)*count/threadCount && err == nil; index++ {
				err = action(index)
			}
			return err
		})
	}
	return group.Wait()
}

// retryUntilDone returns nil once attempt does, or the last error when ctx ends.
func retryUntilDone(ctx context.Context, delay time.Duration, attempt func() error) error {
	var lastErr error
	for {
		err := attempt()
		if err == nil || lastErr == nil || ctx.Err() == nil {
			lastErr = err
		}
		if err == nil {
			return nil
		}
		select {
		case <-ctx.Done():
			return lastErr
		case <-time.After(delay):
		}
	}
}

func (g *Generator) closeClients() {
	g.closed.Store(true)
	for _, current := range g.clients {
		current.Close()
	}
}

// Close ends all connections.
func (g *Generator) Close() {
	defer g.Recording.Stop()
	g.closeClients()
	g.prober.close()
}
