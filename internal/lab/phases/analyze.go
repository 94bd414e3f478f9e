package phases

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/kaldmark-port/tallyport/internal/lab/faults"
)

// Input describes a finished run.
type Input struct {
	// Directories hold the recordings, at any depth.
	Directories   []string
	ConsortiumID  string
	Faults        []faults.Fault
	TraceDuration time.Duration
}

type analysis struct {
	Input
	report     Report
	recordings []*storedRecording
	processes  map[string]*process
	// paths are those of the honest owners' certified jobs, by ascending added latency.
	paths []*criticalPath
}

// Analyze returns where the time went. What it cannot read gives a note, since the promises do not depend on it.
func Analyze(input Input) *Report {
	a := &analysis{Input: input, processes: map[string]*process{}}
	a.report = Report{Phases: []Phase{}, Machines: []MachineGroup{}, Causes: []Cause{}, Conditions: []Condition{}, Notes: []string{}}
	a.report.Detours, a.report.RefusedOffers = map[string]float64{}, map[string]int{}
	if err := a.readRecordings(input.Directories, input.ConsortiumID); err != nil {
		a.addNote("recordings are left out: %v", err)
	}
	if len(a.recordings) == 0 {
		a.addNote("found no %s of this cluster", headerFileName)
		return &a.report
	}
	a.report.SampleRatio = slices.MinFunc(a.recordings, func(first, second *storedRecording) int { return cmp.Compare(first.SampleRatio, second.SampleRatio) }).SampleRatio
	a.computePaths(a.readJobs())
	a.measureMachines()
	if len(a.paths) > 0 {
		a.measurePhases()
		a.measureDetours()
		a.findCauses()
		a.compareConditions()
	}
	return &a.report
}

func (a *analysis) addNote(format string, arguments ...any) {
	a.report.Notes = append(a.report.Notes, fmt.Sprintf(format, arguments...))
}

func (a *analysis) computePaths(jobs map[string]*tracedJob) {
	for _, traceID := range slices.Sorted(maps.Keys(jobs)) {
		job := jobs[traceID]
		if !job.hasRoot || job.offset < 0 || !faults.IsHonest(a.Faults, job.owner) {
			continue
		}
		path := computePath(job)
		if path == nil {
			a.report.UncertifiedJobs++
			continue
		}
		if a.paths = append(a.paths, path); path.processes[phaseUntraced] != nil {
			a.report.UntracedJobs++
		}
	}
	slices.SortStableFunc(a.paths, func(first, second *criticalPath) int { return cmp.Compare(first.added, second.added) })
	a.report.Jobs, a.report.SlowestJobs = len(a.paths), len(a.getSlowestPaths())
	if a.report.UncertifiedJobs > 0 {
		a.addNote("%d sampled jobs have no certificate and are left out, so the tail is worse than shown", a.report.UncertifiedJobs)
	}
	if a.report.UntracedJobs > 0 {
		a.addNote("%d sampled jobs lack the span of a voter or of a seat: a kill lost it, or a host's directory is missing", a.report.UntracedJobs)
	}
}

// getTypicalPaths returns those from the 45th to the 55th percentile.
func (a *analysis) getTypicalPaths() []*criticalPath {
	return a.paths[len(a.paths)*45/100 : (len(a.paths)*55+99)/100]
}

func (a *analysis) getSlowestPaths() []*criticalPath { return a.paths[len(a.paths)*99/100:] }

func (a *analysis) measurePhases() {
	for current := range phaseCount {
		if current != phaseUntraced || a.report.UntracedJobs > 0 {
			row := a.measureRow(func(path *criticalPath) (time.Duration, *process) {
				return path.durations[current], path.processes[current]
			})
			row.Name, row.Description = phaseTexts[current].name, phaseTexts[current].description
			a.report.Phases = append(a.report.Phases, row)
		}
	}
	added := a.measureRow(func(path *criticalPath) (time.Duration, *process) {
		return path.added, cmp.Or(path.processes[phaseReturn], path.processes[phaseUntraced])
	})
	added.Name, added.Description = "added", "all phases, by load process"
	a.report.Added = &added
}

func (a *analysis) measureRow(getValue func(*criticalPath) (time.Duration, *process)) (row Phase) {
	computeMeanMs := func(paths []*criticalPath) float64 {
		var total time.Duration
		for _, path := range paths {
			duration, _ := getValue(path)
			total += duration
		}
		return convertToMs(total / time.Duration(len(paths)))
	}
	row.TypicalMs, row.SlowestMs = computeMeanMs(a.getTypicalPaths()), computeMeanMs(a.getSlowestPaths())
	byProcess := map[string][]time.Duration{}
	for _, path := range a.paths {
		if duration, source := getValue(path); source != nil {
			byProcess[source.name] = append(byProcess[source.name], duration)
		}
	}
	var tails []time.Duration
	for _, name := range slices.Sorted(maps.Keys(byProcess)) {
		tail := selectPercentile(byProcess[name], 99)
		if tails = append(tails, tail); row.Spread == nil || convertToMs(tail) > row.Spread.LastMs {
			row.Spread = &Spread{Processes: len(byProcess), LastMs: convertToMs(tail), Last: name}
		}
	}
	if row.Spread != nil {
		row.Spread.HalfMs, row.Spread.P90Ms = convertToMs(selectPercentile(tails, 50)), convertToMs(selectPercentile(tails, 90))
	}
	return row
}

// measureMachines groups the machines by the roles of their processes.
func (a *analysis) measureMachines() {
	startNs := int64(math.MaxInt64)
	recordings, roles := map[string]*storedRecording{}, map[string][]string{}
	for _, stored := range a.recordings {
		if stored.StartNs != 0 {
			startNs = min(startNs, stored.StartNs+int64(stored.offset))
		}
		if earlier := recordings[stored.Machine]; earlier == nil || len(stored.samples) > len(earlier.samples) {
			recordings[stored.Machine] = stored
		}
		for _, name := range stored.Nodes {
			roles[stored.Machine] = append(roles[stored.Machine], getRole(name))
		}
	}
	if startNs == math.MaxInt64 {
		return
	}
	groups := map[string]*MachineGroup{}
	for _, machine := range slices.Sorted(maps.Keys(recordings)) {
		localNs := startNs - int64(recordings[machine].offset)
		shares, found := computeCPUShares(recordings[machine].samples, localNs, localNs+int64(a.TraceDuration))
		if !found {
			continue
		}
		name := strings.Join(slices.Compact(slices.Sorted(slices.Values(roles[machine]))), "+")
		groups[name] = cmp.Or(groups[name], &MachineGroup{Roles: name})
		groups[name].addMachine(machine, shares)
	}
	for _, name := range slices.Sorted(maps.Keys(groups)) {
		groups[name].Percent = groups[name].Percent.round(10)
		a.report.Machines = append(a.report.Machines, *groups[name])
	}
}

func (g *MachineGroup) addMachine(machine string, shares cpuTimes) {
	g.Count++
	g.Percent.addScaled(g.Percent, -1/float64(g.Count))
	g.Percent.addScaled(shares, 1/float64(g.Count))
	if g.Count == 1 || shares.Idle < g.BusiestPercent.Idle {
		g.Busiest, g.BusiestPercent = machine, shares.round(10)
	}
}

// selectPercentile returns the nearest rank of values, which it sorts, and which must not be empty.
func selectPercentile[T cmp.Ordered](values []T, percent int) T {
	slices.Sort(values)
	return values[(len(values)*percent+99)/100-1]
}

func roundTo(value, stepsPerUnit float64) float64 {
	return math.Round(value*stepsPerUnit) / stepsPerUnit
}

func convertToMs(duration time.Duration) float64 { return roundTo(duration.Seconds()*1000, 100) }

func computePercent(count, total int) float64 { return roundTo(100*float64(count)/float64(total), 10) }
