package phases

import (
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
)

// maxPrintedRowCount limits the causes and the conditions that String lists.
const maxPrintedRowCount = 4

// Report is the key phases of report.json. docs/lab.md defines each key.
type Report struct {
	SampleRatio float64 `json:"sample_ratio"`
	// Jobs counts the sampled, certified jobs of honest owners. It includes SlowestJobs and UntracedJobs.
	Jobs            int `json:"jobs"`
	SlowestJobs     int `json:"slowest_jobs"`
	UntracedJobs    int `json:"untraced_jobs"`
	UncertifiedJobs int `json:"uncertified_jobs"`

	MaxClockOffsetMs float64 `json:"max_clock_offset_ms"`
	MaxClockErrorMs  float64 `json:"max_clock_error_ms"`

	Phases []Phase `json:"by_phase"`
	// Added is the sum of Phases, or nil without jobs.
	Added      *Phase         `json:"added"`
	Machines   []MachineGroup `json:"machines"`
	Causes     []Cause        `json:"causes"`
	Conditions []Condition    `json:"conditions"`
	// Detours has the percentage of Jobs that took each. RefusedOffers counts their offers by the owner that refused.
	Detours       map[string]float64 `json:"detour_percent"`
	RefusedOffers map[string]int     `json:"refused_offers"`
	Notes         []string           `json:"notes"`
}

// Phase has the means over the jobs from the 45th to the 55th percentile of added latency, and over the slowest 1%.
type Phase struct {
	Name        string  `json:"name"`
	Description string  `json:"description"`
	TypicalMs   float64 `json:"typical_ms"`
	SlowestMs   float64 `json:"slowest_ms"`
	// Spread is nil if no job had the phase.
	Spread *Spread `json:"spread"`
}

// Spread ranks the processes that a phase waited for, each by the p99 of its own jobs.
type Spread struct {
	Processes int     `json:"processes"`
	HalfMs    float64 `json:"half_ms"`
	P90Ms     float64 `json:"p90_ms"`
	LastMs    float64 `json:"last_ms"`
	Last      string  `json:"last"`
}

// MachineGroup has the mean CPU time during the trace of the machines with the same roles, and that of the least idle one.
type MachineGroup struct {
	Roles          string   `json:"roles"`
	Count          int      `json:"count"`
	Percent        cpuTimes `json:"percent"`
	Busiest        string   `json:"busiest"`
	BusiestPercent cpuTimes `json:"busiest_percent"`
}

// Cause describes those of the slowest jobs that lost the most in one phase.
type Cause struct {
	Phase   string  `json:"phase"`
	Percent float64 `json:"percent"`
	MeanMs  float64 `json:"mean_ms"`
	// Process is the one that most of them waited for, or empty.
	Process        string  `json:"process"`
	ProcessPercent float64 `json:"process_percent"`
}

// Condition compares how often something held for the slowest jobs and for all.
type Condition struct {
	Name           string  `json:"name"`
	SlowestPercent float64 `json:"slowest_percent"`
	AllPercent     float64 `json:"all_percent"`
}

// String returns the tables for a terminal.
func (r *Report) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "\nWhere the time goes: %d sampled jobs of honest owners (%.3g%%). Clocks differed by up to %.1f ms, corrected to within %.1f ms.\n",
		r.Jobs, 100*r.SampleRatio, r.MaxClockOffsetMs, r.MaxClockErrorMs)
	for _, write := range []func(io.Writer){r.writePhases, r.writeDetours, r.writeMachines, r.writeCauses} {
		table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
		write(table)
		_ = table.Flush() // A strings.Builder does not fail.
	}
	for _, note := range r.Notes {
		fmt.Fprintf(&text, "note: %s\n", note)
	}
	return text.String()
}

func (r *Report) writePhases(table io.Writer) {
	if r.Added == nil {
		return
	}
	fmt.Fprintf(table, "\nphase, ms\t\t%8s\t%10s\tp99 by process: half\t%8s\t%8s\n", "typical", "slowest 1%", "90%", "last")
	for _, row := range append(r.Phases[:len(r.Phases):len(r.Phases)], *r.Added) {
		fmt.Fprintf(table, "%s\t%s\t%8.1f\t%10.1f\t", row.Name, row.Description, row.TypicalMs, row.SlowestMs)
		if spread := row.Spread; spread != nil {
			fmt.Fprintf(table, "%20.1f\t%8.1f\t%8.1f  %s of %d\n", spread.HalfMs, spread.P90Ms, spread.LastMs, spread.Last, spread.Processes)
		} else {
			fmt.Fprintf(table, "%20s\t%8s\t%8s\n", "-", "-", "-")
		}
	}
}

func (r *Report) writeDetours(table io.Writer) {
	if len(r.Detours) == 0 {
		return
	}
	fmt.Fprint(table, "\njobs with a")
	for _, name := range detourNames {
		fmt.Fprintf(table, " %s %.4g%%,", name, r.Detours[name])
	}
	fmt.Fprintf(table, " offers refused by owner %v\n", r.RefusedOffers)
}

func (r *Report) writeMachines(table io.Writer) {
	if len(r.Machines) > 0 {
		fmt.Fprint(table, "\nmachine time, %\tcomputing\tkernel, mostly sending\tdisk\tstolen\tidle\n")
	}
	writeRow := func(label string, percent cpuTimes) {
		fmt.Fprintf(table, "%s\t%9.0f\t%22.0f\t%4.0f\t%6.0f\t%4.0f\n", label, percent.Computing, percent.Kernel, percent.Disk, percent.Stolen, percent.Idle)
	}
	for _, group := range r.Machines {
		if writeRow(fmt.Sprintf("%d with %s", group.Count, group.Roles), group.Percent); group.Count > 1 {
			writeRow("  the least idle, "+group.Busiest, group.BusiestPercent)
		}
	}
}

func (r *Report) writeCauses(table io.Writer) {
	if len(r.Causes) > 0 {
		fmt.Fprintf(table, "\nthe slowest 1%% (%d sampled)\n", r.SlowestJobs)
	}
	for _, cause := range r.Causes[:min(len(r.Causes), maxPrintedRowCount)] {
		fmt.Fprintf(table, "%4.0f%% lost the most in %s, %.0f ms on average", cause.Percent, cause.Phase, cause.MeanMs)
		if cause.Process != "" {
			fmt.Fprintf(table, "; %.0f%% of those at %s", cause.ProcessPercent, cause.Process)
		}
		fmt.Fprintln(table)
	}
	for _, condition := range r.Conditions[:min(len(r.Conditions), maxPrintedRowCount)] {
		fmt.Fprintf(table, "%4.0f%% had %s, against %.0f%% of all jobs\n", condition.SlowestPercent, condition.Name, condition.AllPercent)
	}
}
