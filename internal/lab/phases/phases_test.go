package phases

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/jobtrace"
	"github.com/kaldmark-port/tallyport/internal/lab/faults"
	"github.com/kaldmark-port/tallyport/internal/localcluster"
	"github.com/kaldmark-port/tallyport/record"
)

const costMs = 1000

// scriptedStep is a step at offsetMs after the job's submission.
type scriptedStep struct {
	node     string
	kind     jobtrace.Kind
	offsetMs int
	value    int
}

func listRunSteps(node string, taskMs, inputMs, startMs, endMs int) []scriptedStep {
	return []scriptedStep{
		{node, jobtrace.TaskReceived, taskMs, 0}, {node, jobtrace.InputReceived, inputMs, 0}, {node, jobtrace.RunQueued, inputMs, 0},
		{node, jobtrace.RunStarted, startMs, 0}, {node, jobtrace.RunEnded, endMs, 0},
	}
}

// listRelayedSteps describes a job whose relay collects the votes. Owner 3's worker is named extensionMs late, unless that is 0.
func listRelayedSteps(extensionMs int) []scriptedStep {
	const device, relay = "load:0", "worker:0:0"
	steps := []scriptedStep{
		{device, jobtrace.RequestSent, 100, 0}, {relay, jobtrace.Admitted, 300, 0}, {relay, jobtrace.InputReceived, 1000, 0},
		{relay, jobtrace.VoteReceived, 2200, 1}, {relay, jobtrace.VoteReceived, 2200, 2},
	}
	steps = append(steps, listRunSteps("worker:1:0", 400, 1100, 1100, 2100)...)
	steps = append(steps, listRunSteps("worker:2:0", 400, 1100, 1100, 2100)...)
	if extensionMs > 0 {
		steps = append(steps, scriptedStep{"worker:4:0", jobtrace.TaskReceived, 400, 0},
			scriptedStep{"seat:1", jobtrace.Extended, 300 + extensionMs, int(record.ReasonOverdue)},
			scriptedStep{"seat:0", jobtrace.Extended, 400 + extensionMs, int(record.ReasonOverdue)})
	}
	for _, next := range append(listRunSteps("worker:3:0", 600, 1500, 2100, 3800), []scriptedStep{
		{"seat:3", jobtrace.VoteReceived, 4000, 3}, {"seat:3", jobtrace.VoteSubmitted, 4000, 3}, {"seat:3", jobtrace.Decided, 9000, 1},
		{relay, jobtrace.VoteReceived, 4600, 3}, {relay, jobtrace.VoteSubmitted, 5500, 3}, {relay, jobtrace.VoteSubmitted, 5500, 2}, {relay, jobtrace.VoteSubmitted, 5501, 1},
		{"seat:1", jobtrace.Decided, 6500, 1}, {"seat:0", jobtrace.Decided, 9000, 1}, {relay, jobtrace.Delivered, 7600, 0}, {device, jobtrace.Certified, 8800, 0b1110},
	}...) {
		next.offsetMs += extensionMs
		steps = append(steps, next)
	}
	return steps
}

// testRun has real recordings for the seats, the workers and a load process, each with another clock.
type testRun struct {
	Input
	start      time.Time
	exporters  map[string]jobtrace.Exporter
	recordings []*Recording
	stops      []func()
	jobCount   int
}

func startTestRun(t *testing.T) *testRun {
	layout, err := localcluster.Create(t.TempDir(), localcluster.Spec{WorkerCount: 7})
	require.NoError(t, err)
	r := &testRun{start: time.Now(), exporters: map[string]jobtrace.Exporter{}}
	r.ConsortiumID, r.TraceDuration = layout.Manifest.ID().String(), time.Minute
	newConfig := func(skew time.Duration) Config {
		r.Directories = append(r.Directories, t.TempDir())
		return Config{Options: Options{SampleRatio: new(1.0), ClockSkew: skew}, OutputDirectory: r.Directories[len(r.Directories)-1], Name: HostName, Layout: layout}
	}
	for index, nodes := range [][]localcluster.Node{layout.Nodes[:7], layout.Nodes[7:]} {
		config := newConfig([]time.Duration{time.Hour, -3 * time.Second}[index])
		for _, node := range nodes {
			config.Nodes = append(config.Nodes, node.GetName())
		}
		recording, err := Start(config)
		require.NoError(t, err)
		r.recordings, r.stops = append(r.recordings, recording), append(r.stops, recording.Stop)
		for _, name := range config.Nodes {
			tracer, err := OpenTracer(config.OutputDirectory, HostName, name)
			require.NoError(t, err)
			r.exporters[name], r.stops = tracer.GetExporter(), append(r.stops, tracer.Close)
		}
	}
	load, err := StartLoad(newConfig(40*time.Hour), 0)
	require.NoError(t, err)
	require.NoError(t, load.SetStart(r.start))
	r.exporters["load:0"], r.recordings, r.stops = load.GetExporter(), append(r.recordings, load.recording), append(r.stops, load.Stop)
	return r
}

func (r *testRun) addJob(owner record.Owner, offset time.Duration, steps []scriptedStep) {
	r.jobCount++
	digest, submittedAt := sha256.Sum256(fmt.Append(nil, r.jobCount)), r.start.Add(offset)
	request := &record.Request{JobID: record.JobID{Device: record.DeviceID{Owner: owner}}, CostMs: costMs}
	r.exporters["load:0"].AddEvent(digest, jobtrace.Event{Kind: jobtrace.Submitted, Time: submittedAt, Request: request})
	for _, next := range append(steps, scriptedStep{"worker:0:0", jobtrace.TaskEnded, 30_000, 0}) {
		r.exporters[next.node].AddEvent(digest, jobtrace.Event{Kind: next.kind, Time: submittedAt.Add(time.Duration(next.offsetMs) * time.Millisecond), Value: next.value})
	}
}

// stop waits until each recording has a precise reading of seat 0's clock.
func (r *testRun) stop(t *testing.T) {
	for _, recording := range r.recordings {
		require.Eventually(t, func() bool {
			a := analysis{}
			_ = a.readRecordings([]string{recording.directory}, r.ConsortiumID)
			_, maxError, found := estimateOffset(a.recordings[0].samples, 0, recording.header.readClockNs())
			return found && maxError < 10*time.Millisecond
		}, time.Minute, 50*time.Millisecond)
	}
	for _, stop := range r.stops {
		stop()
	}
}

func TestPhasesAcrossSkewedClocks(t *testing.T) {
	r := startTestRun(t)
	var err error
	r.Faults, err = faults.Parse([]byte(`[{"at_ms":30000,"duration_ms":500,"action":"pause","target":"worker:4:0"},
		{"at_ms":0,"action":"byzantine","behavior":"forge_output","target":"owner:6"}]`))
	require.NoError(t, err)
	for range 198 {
		r.addJob(0, time.Second, listRelayedSteps(0))
	}
	r.addJob(0, 30*time.Second, listRelayedSteps(5000))
	r.addJob(0, 30*time.Second, listRelayedSteps(5000))
	r.addJob(0, -time.Second, listRelayedSteps(9000)) // The warm-up.
	r.addJob(6, time.Second, listRelayedSteps(9000))  // A liar's job.
	r.addJob(0, time.Second, []scriptedStep{{"load:0", jobtrace.Failed, 30_000, 0}})
	r.stop(t)

	report := Analyze(r.Input)
	require.Equal(t, []int{200, 2, 0, 1}, []int{report.Jobs, report.SlowestJobs, report.UntracedJobs, report.UncertifiedJobs}, report)
	require.InDelta(t, (39 * time.Hour).Milliseconds(), report.MaxClockOffsetMs, 20)
	for index, expectedMs := range []float64{100, 0, 200, 0, 300, 400, 500, 600, 700, 800, 900, 1000, 1100, 1200} {
		require.InDelta(t, expectedMs, report.Phases[index].TypicalMs, 2*report.MaxClockErrorMs+0.1, report.Phases[index].Name)
	}
	require.Less(t, report.MaxClockErrorMs, 20.0)
	require.Equal(t, []float64{7800, 12_800}, []float64{report.Added.TypicalMs, report.Added.SlowestMs})
	require.Len(t, report.Causes, 1)
	require.Equal(t, Cause{Phase: "extension", Percent: 100, MeanMs: report.Causes[0].MeanMs, Process: "worker:4:0", ProcessPercent: 100}, report.Causes[0])
	require.InDelta(t, 5000, report.Causes[0].MeanMs, 40)
	require.Subset(t, report.Conditions, []Condition{{"a hedge", 100, 1}, {"fault pause on worker:4:0", 100, 1}})
	require.Len(t, report.Notes, 1)

	// A cut file keeps its whole messages, and the time of a job without its workers' spans goes to no phase.
	paths, err := filepath.Glob(filepath.Join(r.Directories[1], DirectoryName, HostName, "worker-3-0.*"))
	require.NoError(t, err)
	require.NoError(t, os.Truncate(paths[0], 100))
	report = Analyze(r.Input)
	require.Equal(t, 200, report.UntracedJobs)
	require.Equal(t, []float64{100, 7700}, []float64{report.Phases[phaseSDK].TypicalMs, report.Phases[phaseUntraced].TypicalMs})

	r.ConsortiumID = "another"
	require.Contains(t, Analyze(r.Input).String(), "found no recording.json of this cluster")
}

// In each case, owner 3's worker runs from 5,000 ms on, and its vote is the last.
func TestDetoursOfARelayedJob(t *testing.T) {
	const device, relay, sibling = "load:0", "worker:0:0", "worker:0:1"
	sent, admitted := scriptedStep{device, jobtrace.RequestSent, 0, 0}, scriptedStep{relay, jobtrace.Admitted, 10, 0}
	for name, test := range map[string]struct {
		steps           []scriptedStep
		expectedMs      map[phase]time.Duration
		expectedDetours []string
	}{
		"refused offer and slow carrier": {
			[]scriptedStep{
				sent, admitted, {relay, jobtrace.OfferRefused, 20, 4}, {relay, jobtrace.TaskSent, 30, 3}, {relay, jobtrace.Bound, 4900, 3},
				{relay, jobtrace.SentToCarrier, 4901, 0}, {relay, jobtrace.SentToCarrier, 4950, 1}, {device, jobtrace.Acked, 5000, 0}, {"seat:2", jobtrace.Admitted, 5100, 0},
			},
			map[phase]time.Duration{phaseAdmission: 10, phaseTask: 4890, phaseUpload: 100}, []string{detourRefusedOffer, detourCarrierChange},
		},
		"hedge before its extension": {
			[]scriptedStep{
				sent, admitted, {relay, jobtrace.Bound, 30, 3}, {"worker:4:0", jobtrace.TaskReceived, 20, 0}, {relay, jobtrace.TaskSent, 4700, 3},
				{relay, jobtrace.Bound, 4900, 4}, {"seat:1", jobtrace.Extended, 5500, int(record.ReasonOverdue)},
			},
			map[phase]time.Duration{phaseAdmission: 10, phaseExtension: 4690, phaseTask: 100, phaseUpload: 200}, []string{detourHedge},
		},
		"slow upload": {
			[]scriptedStep{
				sent, admitted, {relay, jobtrace.Bound, 30, 3}, {relay, jobtrace.Bound, 530, 0}, {relay, jobtrace.InputReceived, 4700, 0},
				{relay, jobtrace.TaskSent, 4701, 3}, {relay, jobtrace.Bound, 4900, 3},
			},
			map[phase]time.Duration{phaseAdmission: 10, phaseUpload: 4690, phaseTask: 200, phaseForwarding: 100}, nil,
		},
		"relay change": {
			[]scriptedStep{sent, admitted, {device, jobtrace.RequestSent, 4000, 0}, {sibling, jobtrace.Admitted, 4700, 0}},
			map[phase]time.Duration{phaseRetry: 4000, phaseAdmission: 700, phaseTask: 100, phaseUpload: 200}, []string{detourRelayChange},
		},
		"refusal and fallback": {
			[]scriptedStep{sent, {device, jobtrace.Refused, 20, 0}, {device, jobtrace.RequestSent, 4000, 0}, {"seat:0", jobtrace.Admitted, 4700, 0}},
			map[phase]time.Duration{phaseRetry: 4000, phaseAdmission: 700, phaseTask: 100, phaseUpload: 200}, []string{detourFallback, detourRefusal},
		},
	} {
		job, processes := &tracedJob{cost: costMs * time.Millisecond}, map[string]*process{}
		for _, next := range slices.Concat(test.steps, listRunSteps("worker:3:0", 4800, 5000, 5000, 6000), []scriptedStep{
			{device, jobtrace.Submitted, 0, 0}, {"seat:1", jobtrace.Decided, 6000, 1}, {device, jobtrace.Certified, 6000, 0b1000},
		}) {
			processes[next.node] = cmp.Or(processes[next.node], &process{name: next.node})
			_ = processes[next.node].target.UnmarshalText([]byte(next.node)) // A load process has no target.
			job.steps = append(job.steps, step{kind: next.kind, timeNs: int64(next.offsetMs) * 1e6, value: next.value, process: processes[next.node]})
		}
		slices.SortStableFunc(job.steps, func(a, b step) int { return cmp.Compare(a.timeNs, b.timeNs) })
		path := computePath(job)
		for current, duration := range path.durations {
			require.Equal(t, test.expectedMs[phase(current)]*time.Millisecond, duration, "%s: %s", name, phaseTexts[current].name)
		}
		for detour, isTaken := range path.findDetours() {
			require.Equal(t, slices.Contains(test.expectedDetours, detour), isTaken, "%s: %s", name, detour)
		}
	}
}

func TestOffsetPrefersPreciseReadingsAndFollowsDrift(t *testing.T) {
	var samples []sample
	for second := range time.Duration(600) {
		// The clock drifts by 40 µs a second, and 9 readings in 10 waited 20 ms in one direction.
		reading := clockReading{Offset: second * 40 * time.Microsecond, RoundTrip: time.Millisecond}
		if second%10 != 0 {
			reading.Offset, reading.RoundTrip = reading.Offset+10*time.Millisecond, 21*time.Millisecond
		}
		samples = append(samples, sample{TimeNs: int64(second * time.Second), Clocks: map[record.Owner]clockReading{2: reading}})
	}
	for second := range time.Duration(600) {
		offset, maxError, found := estimateOffset(samples, 2, int64(second*time.Second))
		require.True(t, found)
		require.LessOrEqual(t, (offset - second*40*time.Microsecond).Abs(), maxError)
		require.Less(t, maxError, time.Millisecond)
	}
}

func TestCPUSharesCoverTheIntervalAndSkipAReboot(t *testing.T) {
	samples := []sample{
		{TimeNs: 0, CPU: &cpuTimes{}}, {TimeNs: 10, CPU: &cpuTimes{Computing: 50}}, {TimeNs: 20, CPU: &cpuTimes{51, 2, 0, 1, 1}},
		{TimeNs: 30, CPU: &cpuTimes{Computing: 1}}, {TimeNs: 40, CPU: &cpuTimes{2, 0, 1, 0, 3}}, {TimeNs: 50, CPU: &cpuTimes{90, 0, 1, 0, 3}},
	}
	shares, found := computeCPUShares(samples, 11, 39)
	require.True(t, found)
	require.Equal(t, cpuTimes{Computing: 20, Kernel: 20, Disk: 10, Stolen: 10, Idle: 40}, shares.round(10))
	_, found = computeCPUShares(samples, 60, 70)
	require.False(t, found)
}
