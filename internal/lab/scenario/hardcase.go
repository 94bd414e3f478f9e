package scenario

import (
	"errors"
	"fmt"
	"io"
	"math"
	"path/filepath"
	"slices"

	"github.com/kaldmark-port/tallyport/internal/lab/check"
	"github.com/kaldmark-port/tallyport/internal/lab/faults"
	"github.com/kaldmark-port/tallyport/internal/lab/history"
	"github.com/kaldmark-port/tallyport/internal/lab/workload"
)

const (
	traceFileName, faultsFileName = "trace.csv", "faults.json"
	// The names of a hard case's replays, and of their directories.
	referenceName, trialName = "reference", "trial"
)

// HardCase is a scenario with targets for speed or fairness, at the limits of one machine of 32 cores.
type HardCase struct {
	Name string

	writeTrace func(io.Writer) error
	// reference, unless it has no flags, replays the same trace before trial, for comparison.
	reference, trial replay
	// computeFigures gets a Reference only if the case has one.
	computeFigures func(*Results) []Figure
}

type replay struct {
	isFloor bool
	flags   []string
	faults  []faults.Fault
}

// Results holds the outcome of a hard case. Of a floor's report, it has the keys that a run's shares.
type Results struct {
	Reference, Trial *check.Report
	Trace            *workload.Trace
	// Jobs is the trial's history.
	Jobs []history.Job
}

// Figure is one measured value beside its target.
type Figure struct {
	Label, Unit   string
	Value, Target float64
	// IsMinimum is whether Target is the least acceptable Value, rather than the greatest.
	IsMinimum bool
}

// IsMet is false if the target follows from a reference whose jobs did not end.
func (f Figure) IsMet() bool {
	return !math.IsInf(f.Target, 0) && (f.IsMinimum && f.Value >= f.Target || !f.IsMinimum && f.Value <= f.Target)
}

func (f Figure) String() string {
	relation := "most"
	if f.IsMinimum {
		relation = "least"
	}
	return fmt.Sprintf("%s: %.0f%s, target at %s %.0f%s", f.Label, f.Value, f.Unit, relation, f.Target, f.Unit)
}

// WriteFiles writes the trace and each replay's faults under directory, and returns the arguments of each replay's command, in order.
func (c *HardCase) WriteFiles(directory string) (commands [][]string, err error) {
	tracePath := filepath.Join(directory, traceFileName)
	err = history.WriteFile(tracePath, c.writeTrace)
	for index, current := range []replay{c.reference, c.trial} {
		if current.flags == nil {
			continue
		}
		verb, outputDirectory := "run", filepath.Join(directory, []string{referenceName, trialName}[index])
		if current.isFloor {
			verb = "transfer"
		}
		faultsPath := filepath.Join(outputDirectory, faultsFileName)
		err = errors.Join(err, history.WriteJSON(faultsPath, append([]faults.Fault{}, current.faults...)))
		commands = append(commands, slices.Concat([]string{verb, "--trace", tracePath, "--faults", faultsPath, "--output-directory", outputDirectory}, current.flags))
	}
	return commands, err
}

// ReadResults reads what the commands of WriteFiles left under directory.
func (c *HardCase) ReadResults(directory string) (r *Results, err error) {
	r = new(Results)
	if c.reference.flags != nil {
		if r.Reference, err = check.ReadReport(filepath.Join(directory, referenceName)); err != nil {
			return nil, err
		}
	}
	if r.Trial, err = check.ReadReport(filepath.Join(directory, trialName)); err != nil {
		return nil, err
	}
	if r.Trace, err = workload.LoadTrace(filepath.Join(directory, traceFileName), workload.ComputeTimed); err != nil {
		return nil, err
	}
	records, err := history.ReadRecords(r.Trace, filepath.Join(directory, trialName))
	if err != nil {
		return nil, err
	}
	for _, load := range records.Loads {
		r.Jobs = append(r.Jobs, load.Jobs...)
	}
	return r, nil
}

// Judge returns the case's figures, and then the number of broken promises.
func (c *HardCase) Judge(r *Results) []Figure {
	broken := Figure{Label: "broken promises"}
	for _, report := range []*check.Report{r.Reference, r.Trial} {
		if report != nil {
			broken.Value += float64(len(report.Violations))
		}
	}
	return append(c.computeFigures(r), broken)
}
