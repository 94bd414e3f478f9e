package labcli

import (
	"fmt"
	"math"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/kaldmark-port/tallyport/internal/lab/faults"
	"github.com/kaldmark-port/tallyport/internal/lab/host"
	"github.com/kaldmark-port/tallyport/internal/lab/workload"
	"github.com/kaldmark-port/tallyport/internal/localcluster"
)

func addSpecFlags(command *cobra.Command, spec *host.Spec) {
	spec.Compute = workload.ComputeTimed
	flags := command.Flags()
	flags.IntVar(&spec.WorkerCount, "workers", 240, "workers of all owners")
	flags.IntVar(&spec.Slots, "slots", 64, "slots of each worker")
	flags.Var(&spec.Compute, "compute", "timed holds a slot for cost_ms; cpu runs the real kernels")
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
