package phases

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/kaldmark-port/tallyport/internal/lab/faults"
)

// A machine is slow above maxStolenPercent, and busy below minIdlePercent.
const (
	maxStolenPercent = 15
	minIdlePercent   = 10
)

// findCauses gives each of the slowest jobs to the phase that exceeds its typical time the most.
func (a *analysis) findCauses() {
	var typical [phaseCount]time.Duration
	for _, path := range a.getTypicalPaths() {
		for current, duration := range path.durations {
			typical[current] += duration / time.Duration(len(a.getTypicalPaths()))
		}
	}
	var byPhase [phaseCount][]*criticalPath
	for _, path := range a.getSlowestPaths() {
		var worst phase
		for current := range phaseCount {
			if path.durations[current]-typical[current] > path.durations[worst]-typical[worst] {
				worst = current
			}
		}
		byPhase[worst] = append(byPhase[worst], path)
	}
	for current, paths := range byPhase {
		if len(paths) == 0 {
			continue
		}
		var total time.Duration
		counts := map[string]int{}
		cause := Cause{Phase: phaseTexts[current].name, Percent: computePercent(len(paths), a.report.SlowestJobs)}
		for _, path := range paths {
			if total += path.durations[current]; path.processes[current] != nil {
				name := path.processes[current].name
				if counts[name]++; counts[name] > counts[cause.Process] {
					cause.Process = name
				}
			}
		}
		cause.MeanMs, cause.ProcessPercent = convertToMs(total/time.Duration(len(paths))), computePercent(counts[cause.Process], len(paths))
		a.report.Causes = append(a.report.Causes, cause)
	}
	slices.SortStableFunc(a.report.Causes, func(first, second Cause) int { return cmp.Compare(second.Percent, first.Percent) })
}

// compareConditions lists what held for some of the slowest jobs, those that set them apart the most first.
func (a *analysis) compareConditions() {
	var sizes []int64
	var costs []time.Duration
	for _, path := range a.paths {
		sizes, costs = append(sizes, path.inputBytes), append(costs, path.cost)
	}
	largeBytes, largeCost := selectPercentile(sizes, 90), selectPercentile(costs, 90)
	allCounts, slowestCounts := map[string]int{}, map[string]int{}
	for index, path := range a.paths {
		conditions := a.findConditions(path)
		conditions["an input among the largest 10%"], conditions["a cost among the highest 10%"] = path.inputBytes > largeBytes, path.cost > largeCost
		for name, holds := range conditions {
			if !holds {
				continue
			}
			if allCounts[name]++; index >= len(a.paths)-a.report.SlowestJobs {
				slowestCounts[name]++
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(slowestCounts)) {
		a.report.Conditions = append(a.report.Conditions, Condition{
			Name: name, SlowestPercent: computePercent(slowestCounts[name], a.report.SlowestJobs), AllPercent: computePercent(allCounts[name], len(a.paths)),
		})
	}
	slices.SortStableFunc(a.report.Conditions, func(first, second Condition) int {
		return cmp.Compare(second.SlowestPercent-second.AllPercent, first.SlowestPercent-first.AllPercent)
	})
}

// findConditions looks at the job's steps, and at the processes on its path while it was open.
func (a *analysis) findConditions(path *criticalPath) map[string]bool {
	conditions := map[string]bool{}
	for name, isTaken := range path.findDetours() {
		conditions["a "+strings.ReplaceAll(name, "_", " ")] = isTaken
	}
	// A relay tries its owner's seat first, which leaves no span if it is down.
	targets := []faults.Target{faults.NewSeatTarget(path.owner)}
	for _, source := range path.processes {
		if source == nil {
			continue
		}
		if source.target != (faults.Target{}) {
			targets = append(targets, source.target)
		}
		endNs := path.endNs - int64(source.recording.offset)
		if shares, found := computeCPUShares(source.recording.samples, endNs-int64(path.total), endNs); found && shares.Stolen > maxStolenPercent {
			conditions["a machine over 15% stolen"] = true
		} else if found && shares.Idle+shares.Disk < minIdlePercent {
			conditions["a machine over 90% busy"] = true
		}
	}
	for index := range a.Faults {
		fault := &a.Faults[index]
		if start, end := fault.GetInterval(a.TraceDuration); start <= path.offset+path.total && path.offset < end && slices.ContainsFunc(targets, fault.Target.Includes) {
			conditions["fault "+string(fault.Action)+" on "+fault.Target.String()] = true
		}
	}
	return conditions
}
