package check

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/audit"
	"github.com/kaldmark-port/tallyport/internal/kernel"
	"github.com/kaldmark-port/tallyport/internal/lab/faults"
	"github.com/kaldmark-port/tallyport/internal/lab/history"
	"github.com/kaldmark-port/tallyport/internal/lab/workload"
	"github.com/kaldmark-port/tallyport/internal/localcluster"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/record"
)

const testTrace = `offset_ms,owner,device,kernel,cost_ms,input_bytes
0,1,5,plate-read,100,1000
1000,1,5,plate-read,100,1000
1999,1,5,plate-read,100,2000
`

var testDevice = record.DeviceID{Owner: 1, Name: "d5"}

// run is an Input with direct access to its only load.
type run struct {
	Input
	load *history.Load
	jobs []history.Job
}

// newValidRun acks job i after 10(i+1) ms, and certifies it 120 ms later.
func newValidRun(t *testing.T) *run {
	trace, err := workload.ParseTrace(strings.NewReader(testTrace), workload.ComputeTimed)
	require.NoError(t, err)
	layout := &localcluster.Layout{Manifest: testconsortium.New().Manifest, Slots: 1}
	for _, role := range []localcluster.Role{localcluster.RoleSeat, localcluster.RoleWorker} {
		for owner := range record.Owner(record.OwnerCount) {
			layout.Nodes = append(layout.Nodes, localcluster.Node{Role: role, Owner: owner})
		}
	}
	id := layout.Manifest.ID().String()
	load := &history.Load{ConsortiumID: id, ShardCount: 1, DevicePrefix: "d", EndTime: 3 * time.Second, MaxHeight: 3, Mask: history.FullMask}
	var stored []history.LedgerJob
	for index, row := range trace.Rows {
		ackTime := row.Offset + time.Duration(index+1)*10*time.Millisecond
		stored = append(stored, history.LedgerJob{Assignment: history.Fingerprint(10 + index), Outcome: history.Fingerprint(20 + index)})
		load.Jobs = append(load.Jobs, history.Job{
			Row: uint32(index), Sequence: uint64(index + 1), AckTime: ackTime, OutcomeTime: ackTime + 120*time.Millisecond,
			Assignment: stored[index].Assignment, Outcome: stored[index].Outcome, Status: record.StatusCertified, Voters: 0b111, OutputCorrect: true,
		})
	}
	for _, kind := range []history.ProbeKind{history.ProbeResubmit, history.ProbeRead} {
		load.Probes = append(load.Probes, history.Probe{Kind: kind, AfterRun: true, Assignment: 10, HasOutcome: true, Outcome: 20})
	}
	r := &run{Input{Layout: layout, Trace: trace, Records: history.Records{Loads: []*history.Load{load}, Hosts: []*history.Host{{}}}}, load, load.Jobs}
	for seat := range record.Owner(record.OwnerCount) {
		r.Ledgers = append(r.Ledgers, &history.Ledger{
			ConsortiumID: id, Seat: seat, Checkpoints: []uint64{7, 8, 9}, Mask: history.FullMask,
			Jobs: map[record.DeviceID][]history.LedgerJob{testDevice: slices.Clone(stored)},
		})
	}
	return r
}

func (r *run) judge(t *testing.T, faultsJSON string) *Report {
	var err error
	r.Faults, err = faults.Parse([]byte("[" + faultsJSON + "]"))
	require.NoError(t, err)
	report, err := Judge(r.Input)
	require.NoError(t, err)
	return report
}

func delayOutcome(r *run) { r.jobs[0].OutcomeTime, r.load.EndTime = 45*time.Second, 46*time.Second }

func failJob(r *run) {
	r.jobs[0].Status, r.jobs[0].OutcomeTime, r.load.EndTime = record.StatusDeadlineExceeded, 25*time.Second, 26*time.Second
}

func truncateLedger(r *run) {
	r.Ledgers[4].Checkpoints, r.Ledgers[4].Jobs[testDevice] = []uint64{7}, nil
}

func accuseOwner(r *run) { r.Ledgers[0].Evidence[2] = map[string]int{"forged_vote": 1} }

func setCounter(node, name string, value uint64) func(*run) {
	return func(r *run) {
		r.Hosts[0].Nodes = []history.Node{{Name: node, Counters: map[string]uint64{name: value}}}
	}
}

// completeRuns logs 16 s of owner 2's runs on owner 3's worker, which completes as much as its credit allows, plus excessMs.
func completeRuns(excessMs uint64) func(*run) {
	return func(r *run) {
		for _, digest := range r.Ledgers {
			digest.Runs[3][2].CostMs = 16_000
		}
		setCounter("worker:3:0", "cost_ms_of_owner_2", 16_000+1000+1000+kernel.MaxCostMs+excessMs)(r)
	}
}

const (
	twoSeatsAway = `{"at_ms":0,"duration_ms":20000,"action":"kill","target":"seat:0"},{"at_ms":0,"duration_ms":20000,"action":"pause","target":"owner:1"}`
	rotateSeat2  = `{"at_ms":0,"action":"rotate_keys","target":"seat:2"}`
	liarOwner2   = `{"at_ms":0,"action":"byzantine","behavior":"forge_output","target":"owner:2"}`
)

func TestEachCheckFindsItsPlantedViolation(t *testing.T) {
	for name, test := range map[string]struct {
		plant      func(*run)
		faultsJSON string
		// expected is empty if the run must pass.
		expected Promise
	}{
		"valid run":                  {func(*run) {}, "", ""},
		"acked job is lost":          {func(r *run) { r.Ledgers[4].Jobs[testDevice] = r.Ledgers[4].Jobs[testDevice][:2] }, "", P1},
		"acked assignment changed":   {func(r *run) { r.Ledgers[4].Jobs[testDevice][1].Assignment ^= 1 << 20 }, "", P1},
		"gap in a ledger":            {func(r *run) { r.Ledgers[4].Checkpoints[1], r.Ledgers[4].Jobs = 0, nil }, "", P1},
		"restarted seat lags":        {truncateLedger, `{"at_ms":0,"action":"kill","target":"seat:4"}`, P1},
		"dead seat lags":             {truncateLedger, `{"at_ms":0,"duration_ms":99000,"action":"kill","target":"seat:4"}`, ""},
		"seat lags at an abort":      {func(r *run) { truncateLedger(r); r.load.CutOff = true }, "", ""},
		"certificate is not served":  {func(r *run) { r.load.Probes[1].HasOutcome, r.load.Probes[1].Error = false, "not found" }, "", P1},
		"corrupt ledger":             {func(r *run) { r.Ledgers[1].Violations = []audit.Violation{{Kind: audit.CorruptData}} }, "", P1},
		"second assignment":          {func(r *run) { r.load.Probes[0].Assignment++ }, "", P2},
		"second outcome":             {func(r *run) { r.load.Probes[0].Outcome++ }, "", P2},
		"two outcomes in a ledger":   {func(r *run) { r.Ledgers[1].Violations = []audit.Violation{{Kind: audit.JobNotOpen}} }, "", P2},
		"two owners":                 {func(r *run) { r.jobs[1].Voters = 0b101 }, "", P3},
		"wrong output":               {func(r *run) { r.jobs[1].OutputCorrect = false }, "", P3},
		"fork":                       {func(r *run) { r.Ledgers[2].Checkpoints[2]++ }, "", P4},
		"fork of a liar":             {func(r *run) { r.Ledgers[2].Checkpoints[2]++ }, liarOwner2, ""},
		"other outcome in a ledger":  {func(r *run) { r.Ledgers[6].Jobs[testDevice][0].Outcome++ }, "", P4},
		"other outcome is served":    {func(r *run) { r.load.Probes[1].Outcome++ }, "", P4},
		"late outcome":               {delayOutcome, "", P6},
		"missing outcome":            {func(r *run) { r.jobs[1].Status, r.load.EndTime = 0, time.Minute }, "", P6},
		"late with two seats away":   {delayOutcome, twoSeatsAway, P6},
		"late with a short outage":   {delayOutcome, twoSeatsAway + `,{"at_ms":0,"duration_ms":9000,"action":"isolate","target":"seat:2"}`, P6},
		"late with a long outage":    {delayOutcome, twoSeatsAway + `,{"at_ms":0,"duration_ms":19000,"action":"isolate","target":"seat:2"}`, ""},
		"late with a cut link":       {delayOutcome, twoSeatsAway + `,{"at_ms":0,"duration_ms":19000,"action":"partition","target":"seat:2","peers":[3]}`, ""},
		"late with a wiped seat":     {delayOutcome, twoSeatsAway + `,{"at_ms":0,"duration_ms":10,"action":"kill","target":"seat:2","disk":"empty"}`, ""},
		"dropped job":                {func(r *run) { r.load.Jobs = r.jobs[:2] }, "", P7},
		"refused job":                {func(r *run) { r.jobs[2] = history.Job{Row: 2, RefusalCount: 1, RefusalTime: 3 * time.Second} }, "", ""},
		"error of the SDK":           {func(r *run) { r.load.Errors = map[uint32]string{1: "conflict"} }, "", P7},
		"honest job failed":          {failJob, liarOwner2, NoHonestFailure},
		"job of a liar failed":       {failJob, strings.Replace(liarOwner2, ":2", ":1", 1), ""},
		"failed above capacity":      {func(r *run) { failJob(r); r.Trace.Rows[1].Cost = time.Minute }, "", ""},
		"failed without workers":     {failJob, `{"at_ms":0,"duration_ms":25000,"action":"slow","factor":500,"target":"all"}`, ""},
		"evidence against an honest": {accuseOwner, "", NoHonestEvidence},
		"evidence against a liar":    {accuseOwner, liarOwner2, ""},
		"honest owner penalized":     {setCounter("seat:0", "penalized_owner_2", 1), "", NoHonestPenalty},
		"honest seat restricted":     {setCounter("seat:0", "restricted_owner_2", 1), "", NoHonestPenalty},
		"liar restricted":            {setCounter("seat:0", "restricted_owner_2", 1), liarOwner2, ""},
		"work within the credit":     {completeRuns(0), liarOwner2, ""},
		"work beyond the credit":     {completeRuns(1), liarOwner2, NoUnloggedWork},
		"unlogged work of a liar":    {completeRuns(1), strings.Replace(liarOwner2, ":2", ":3", 1), ""},
		"crash":                      {func(r *run) { r.Hosts[0].Crashes = []string{"seat:1 ended"} }, "", NoCrash},
		"enacted amendment":          {func(r *run) { r.Ledgers[3].AmendmentCount = 1 }, rotateSeat2, ""},
		"missing amendment":          {func(*run) {}, rotateSeat2, AmendmentsEnacted},
		"amendment enacted twice":    {func(r *run) { r.Ledgers[3].AmendmentCount = 2 }, rotateSeat2, AmendmentsEnacted},
		"jobs out of order": {func(r *run) {
			r.jobs[1], r.jobs[2] = r.jobs[2], r.jobs[1]
			r.jobs[1].Row, r.jobs[2].Row = 1, 2
		}, "", P5},
	} {
		t.Run(name, func(t *testing.T) {
			r := newValidRun(t)
			test.plant(r)
			report := r.judge(t, test.faultsJSON)
			if test.expected == "" {
				require.Empty(t, report.Violations)
			} else {
				require.Equal(t, []Promise{test.expected}, slices.Collect(maps.Keys(report.ViolationCounts)), report.Violations)
			}
		})
	}
}

func TestReportFigures(t *testing.T) {
	r := newValidRun(t)
	r.jobs[1].Status = record.StatusNoAgreement
	for _, current := range r.Layout.Nodes {
		measured := history.Node{Name: current.GetName(), Counters: map[string]uint64{history.CounterCPUNs: 1e8, "fault:delay": 1}}
		if current.Role == localcluster.RoleWorker {
			measured.Counters[history.CounterRuns], measured.Counters[history.CounterInputBytes] = 1, 2000
			measured.Counters[history.CounterOwnerRunsPrefix+"1"], measured.Counters[history.CounterOwnerRunsPrefix+"2"] = 2, 5
			measured.Runs = []history.Run{{Device: "d5", Sequence: 1, CPUTime: 105 * time.Millisecond}}
		}
		r.Hosts[0].Nodes = append(r.Hosts[0].Nodes, measured)
	}
	report := r.judge(t, liarOwner2)
	require.Equal(t, "owner1/d5/2", report.Violations[0].JobID)
	require.Equal(t, []int{3, 2, 1, 0}, []int{report.Offered, report.Certified, report.Failed, report.Unresolved})
	require.Equal(t, []float64{0.5, 1, 20, 50, 30, 120}, []float64{
		report.CertifiedPerSecond, report.OrderedPerSecond, *report.AckMs.P50, *report.HonestAddedMs.P50, report.MaxAckGapMs, report.MaxOutcomeMs,
	})
	require.Nil(t, report.AddedMs.P99)
	require.Equal(t, report.Totals, report.ByOwner[1].Totals)
	require.Equal(t, []float64{3.5, 3.5}, []float64{*report.RunsPerJob, *report.TransfersPerJob})
	require.Equal(t, 7.0, *report.HonestRunsPerJob, "the runs of owner 2's jobs do not count")
	require.InDelta(t, 3*0.105/1.4, *report.KernelCPUShare, 1e-9)
	require.Equal(t, map[string]uint64{"delay": 14, "forge_output": 0}, report.FaultCounts)
	require.Equal(t, Second{Second: 1, Offered: 2, Acked: 1, Failed: 1, AddedP50Ms: new(50.0)}, report.Timeline[1])
}

func TestUsageByWorkerOwner(t *testing.T) {
	r := newValidRun(t)
	r.Layout.Slots, r.load.SuspectRows[2] = 5, 4
	r.Layout.Nodes = append(r.Layout.Nodes, localcluster.Node{Role: localcluster.RoleWorker, Owner: 2, Index: 1})
	for _, name := range []string{"worker:2:0", "worker:2:1", "worker:3:0"} {
		r.Hosts[0].Nodes = append(r.Hosts[0].Nodes, history.Node{Name: name, Counters: map[string]uint64{
			history.CounterSlotNs: 2.5e9, history.CounterSentBytes: 10, history.CounterReceivedBytes: 30,
		}})
	}
	usages := r.judge(t, "").ByWorkerOwner
	require.Equal(t, &WorkerOwnerUsage{Owner: 2, SlotUtilization: 0.25, SentBytes: 20, ReceivedBytes: 60, SuspectRows: 4, slotCount: 10}, usages[2])
	require.Equal(t, &WorkerOwnerUsage{Owner: 6, slotCount: 5}, usages[6])
}

func TestJobsOfAMissingShardAreUnresolved(t *testing.T) {
	r := newValidRun(t)
	r.load.Shard, r.load.ShardCount, r.load.Jobs, r.load.Probes, r.load.EndTime = 1, 2, nil, nil, time.Minute
	report := r.judge(t, "")
	require.Empty(t, report.Violations)
	require.True(t, report.Incomplete)
	require.Equal(t, []int{0}, report.MissingShards)
	require.Equal(t, []int{3, 3}, []int{report.Offered, report.Unresolved})
	require.Nil(t, report.HonestAddedMs.P50)
	require.Zero(t, report.MaxAckGapMs)
	require.Contains(t, report.Notes[0], "Their 3 jobs count as unresolved")
}

func TestShardThatWasCutOffIsCheckedUntilItsEnd(t *testing.T) {
	r := newValidRun(t)
	r.jobs[1].Status, r.jobs[2] = 0, history.Job{Row: 2}
	r.load.CutOff, r.load.EndTime = true, 1500*time.Millisecond
	report := r.judge(t, "")
	require.Empty(t, report.Violations)
	require.True(t, report.Incomplete)
	require.Equal(t, []int{0}, report.CutOffShards)
	require.Equal(t, []int{1, 2}, []int{report.Certified, report.Unresolved})

	r.jobs[0].OutputCorrect, r.load.EndTime = false, time.Minute
	require.Equal(t, map[Promise]int{P3: 1, P6: 1}, r.judge(t, "").ViolationCounts)
}

func TestShardsOfDifferentRunsAreAnError(t *testing.T) {
	for _, other := range []struct{ shard, count int }{{0, 1}, {1, 2}, {1, 1}, {-1, 1}} {
		r := newValidRun(t)
		second := *r.load
		second.Shard, second.ShardCount = other.shard, other.count
		r.Loads = append(r.Loads, &second)
		_, err := Judge(r.Input)
		require.ErrorContains(t, err, "at most once", other)
	}
}
