package labcli

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/kaldmark-port/tallyport/internal/lab/coordinator"
	"github.com/kaldmark-port/tallyport/internal/lab/faults"
	"github.com/kaldmark-port/tallyport/internal/lab/host"
	"github.com/kaldmark-port/tallyport/internal/lab/load"
	"github.com/kaldmark-port/tallyport/internal/lab/node"
	"github.com/kaldmark-port/tallyport/internal/lab/workload"
	"github.com/kaldmark-port/tallyport/internal/localcluster"
)

func addFleetFlags(command *cobra.Command, spec *host.Spec) {
	spec.Compute = workload.ComputeTimed
	flags := command.Flags()
	flags.IntVar(&spec.WorkerCount, "workers", 240, "workers of all owners")
	flags.IntVar(&spec.Slots, "slots", 64, "slots of each worker")
	flags.Var(&spec.Compute, "compute", "timed holds a slot for cost_ms; cpu runs the real kernels")
}

func addSpecFlags(command *cobra.Command, spec *host.Spec) {
	addFleetFlags(command, spec)
	flags := command.Flags()
	flags.Var((*shareList)(&spec.Shares), "shares", "each owner's weight in the division of the fleet")
	flags.StringVar(&spec.Policy, "policy", "", "placement policy of all seats (default: the product's)")
	flags.DurationVar(&spec.MinRoundTime, "min-round-duration", 0, "least time between a seat's blocks (default: the product's)")
	flags.Uint8Var(&spec.LeadersPerRound, "leaders-per-round", 0, "leaders in each round (default: the product's)")
}

// experiment holds the paths that the replaying and the checking commands share.
type experiment struct{ tracePath, faultsPath, outputDirectory string }

func (e *experiment) addFlags(command *cobra.Command, outputUsage string) {
	addRequiredFlag(command, &e.tracePath, "trace", "trace.csv")
	command.Flags().StringVar(&e.faultsPath, "faults", "", "faults.json (default: no faults)")
	addRequiredFlag(command, &e.outputDirectory, "output-directory", outputUsage)
}

func (e *experiment) loadFiles(compute workload.Compute) (*workload.Trace, []faults.Fault, error) {
	list, err := faults.Load(e.faultsPath)
	if err != nil {
		return nil, nil, err
	}
	trace, err := workload.LoadTrace(e.tracePath, compute)
	return trace, list, err
}

// loadWithCluster is loadFiles for an existing cluster directory.
func (e *experiment) loadWithCluster(clusterDirectory string) (*localcluster.Layout, *workload.Trace, []faults.Fault, error) {
	layout, err := localcluster.Open(clusterDirectory)
	if err != nil {
		return nil, nil, nil, err
	}
	trace, list, err := e.loadFiles(workload.GetCompute(layout.Manifest))
	return layout, trace, list, err
}

// shardFlags places one load process among those that replay a trace against a running cluster.
type shardFlags struct {
	runFlags
	index, count int
	start        startTime
}

func (f *shardFlags) addFlags(command *cobra.Command) {
	flags := command.Flags()
	f.runFlags.addFlags(command)
	flags.IntVar(&f.index, "shard", 0, "this shard's index, from 0")
	flags.IntVar(&f.count, "shards", 1, "number of shards")
	flags.Var(&f.start, "start-time", "without a coordinator: time of offset 0, in Unix seconds or RFC 3339 (default: after the warm-up)")
}

func (f *shardFlags) validate() error {
	if start := f.start.value; start.IsZero() && f.count > 1 && !f.isCoordinated() || !start.IsZero() && time.Until(start) <= 0 {
		return usageError{errors.New("--start-time must be in the future, and --shards above 1 needs it or --coordinator")}
	}
	return f.runFlags.validate(f.start.value)
}

// getStart returns the instant of offset 0, for a shard without a coordinator that has just warmed up.
func (f *shardFlags) getStart() time.Time {
	return cmp.Or(f.start.value, time.Now().Add(node.StartNotice))
}

// describeShard returns what a shard must have in common with the coordinator.
func (f *shardFlags) describeShard(layout *localcluster.Layout, trace *workload.Trace, list []faults.Fault) (coordinator.Identity, error) {
	identity, err := f.describeRun(layout, list)
	addShardSettings(identity, trace, f.count)
	return identity, err
}

// startTime is a flag in Unix seconds or RFC 3339. Its value is on the monotonic clock, so a later
// step of the wall clock does not move it.
type startTime struct{ value time.Time }

func (s *startTime) String() string { return "" }

func (*startTime) Type() string { return "time" }

func (s *startTime) Set(text string) error {
	instant, err := time.Parse(time.RFC3339Nano, text)
	if seconds, numberErr := strconv.ParseFloat(text, 64); numberErr == nil && seconds > 0 && seconds < math.MaxUint32 {
		instant = time.UnixMicro(int64(seconds * 1e6))
	} else if err != nil {
		return fmt.Errorf("expected Unix seconds or an RFC 3339 time such as %s", time.RFC3339)
	}
	now := time.Now()
	s.value = now.Add(instant.Sub(now))
	return nil
}

// maxDeviceRoundTripMs leaves a job time for its round trips.
const maxDeviceRoundTripMs = 5000

// deviceFlags describes the devices' connections.
type deviceFlags struct {
	clientMode                       load.ClientMode
	uplinkMbitPerSecond, roundTripMs float64
}

func (f *deviceFlags) addFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.Var(&f.clientMode, "clients", "one client for each device, or for each owner (default per-device if inputs average 200 KB or more, or with --uplink-mbit-s)")
	flags.Float64Var(&f.roundTripMs, "device-rtt-ms", 0, "milliseconds added to the round trip between a device and any server")
	addUplinkFlag(command, &f.uplinkMbitPerSecond)
	command.PreRunE = func(*cobra.Command, []string) error { return f.validate() }
}

func (f *deviceFlags) validate() error {
	if inRange := f.roundTripMs >= 0 && f.roundTripMs <= maxDeviceRoundTripMs; !inRange {
		return usageError{fmt.Errorf("--device-rtt-ms is %v, expected 0 to %d", f.roundTripMs, maxDeviceRoundTripMs)}
	}
	if f.clientMode == load.ClientsGateway && f.uplinkMbitPerSecond > 0 {
		return usageError{errors.New("--uplink-mbit-s limits each device's own connections, so it excludes --clients gateway")}
	}
	return nil
}

// minUplinkMbitPerSecond still carries a TLS handshake within its timeout.
const minUplinkMbitPerSecond = 0.01

// uplinkRate is a flag in Mbit/s. Zero means no limit.
type uplinkRate float64

func addUplinkFlag(command *cobra.Command, mbitPerSecond *float64) {
	command.Flags().Var((*uplinkRate)(mbitPerSecond), "uplink-mbit-s", "limit on what each device sends, over connections of its own (default: none)")
}

func (r *uplinkRate) String() string { return fmt.Sprint(float64(*r)) }

func (*uplinkRate) Type() string { return "float" }

func (r *uplinkRate) Set(text string) error {
	value, err := strconv.ParseFloat(text, 64)
	if valid := err == nil && (value == 0 || value >= minUplinkMbitPerSecond && !math.IsInf(value, 1)); !valid {
		return fmt.Errorf("expected 0, or at least %v Mbit/s", minUplinkMbitPerSecond)
	}
	*r = uplinkRate(value)
	return nil
}
