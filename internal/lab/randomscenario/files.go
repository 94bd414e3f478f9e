package randomscenario

import (
	"io"
	"math/rand/v2"

	"github.com/kaldmark-port/tallyport/internal/lab/faults"
	"github.com/kaldmark-port/tallyport/internal/lab/workload"
	"github.com/kaldmark-port/tallyport/record"
)

// devicesPerOwner keeps a load process with a client for each device within its file descriptors, even in an overload.
const devicesPerOwner = 100

// WriteTrace writes run as a trace.csv, with the port's input sizes.
func (s *Scenario) WriteTrace(output io.Writer, run Run) error {
	random := rand.New(rand.NewPCG(s.Seed, 0))
	writer, drawInputBytes := workload.NewTraceWriter(output), workload.NewPortInputSampler(random)
	for _, arrival := range run.Arrivals {
		device := int(arrival.Owner) + record.OwnerCount*random.IntN(devicesPerOwner)
		if err := writer.WriteRow(faults.ConvertMs(arrival.OffsetMs), device, arrival.CostMs, drawInputBytes()); err != nil {
			return err
		}
	}
	return writer.Flush()
}

// ListLabFaults returns the faults of run, and those that give the lab's workers the scenario's speeds.
func (s *Scenario) ListLabFaults(run Run) []faults.Fault {
	list := append([]faults.Fault{}, run.Faults...)
	for owner, slowdown := range s.Slowdowns {
		if slowdown > 1 || s.RunNoise > 0 {
			target := faults.Target{Kind: faults.TargetWorkers, Owner: record.Owner(owner)}
			list = append(list, faults.Fault{Action: faults.Slow, Target: target, Factor: slowdown, Noise: s.RunNoise})
		}
	}
	return list
}
