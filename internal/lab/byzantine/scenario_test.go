package byzantine_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/lab/check"
	"github.com/kaldmark-port/tallyport/internal/lab/faults"
	"github.com/kaldmark-port/tallyport/internal/lab/labcli"
	"github.com/kaldmark-port/tallyport/internal/localcluster/clustertest"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	traceDurationMs = 4000
	jobIntervalMs   = 10
	devicesPerOwner = 4
	// coresPerScenario limits the scenarios that run at once.
	coresPerScenario = 8
)

var (
	colluders     = []record.Owner{2, 5}
	scenarioSlots = make(chan struct{}, max(runtime.GOMAXPROCS(0)/coresPerScenario, 1))
)

// TestMain lets the test binary act as a seat or a worker.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && os.Args[1] == "node" {
		os.Exit(labcli.Main(os.Args[1:], os.Stdout, os.Stderr))
	}
	os.Exit(clustertest.RunExclusively(m))
}

type scenario struct {
	name      string
	behaviors []faults.Behavior
	// template holds the times, probability and victim of each behavior's fault.
	template faults.Fault
	// earlyBehaviors are also active in earlyTemplate, before the others make the colluders idle.
	earlyBehaviors []faults.Behavior
	earlyTemplate  faults.Fault
	// inputBytes defaults to a size that travels in one frame.
	inputBytes int
	// usesSeats keeps the devices off their relays.
	usesSeats bool
	// hasOnlyHonestDevices leaves out the jobs that the colluders' spent credit would keep refused.
	hasOnlyHonestDevices bool
	// variants must be among the fault counts, besides the behaviors.
	variants []string
	// sanctions must have hit a colluder.
	sanctions []string
	// evidenceKinds must be in the log against each colluder.
	evidenceKinds []record.EvidenceKind
}

// availabilityBehaviors would suppress the messages in which other behaviors take effect.
var availabilityBehaviors = []faults.Behavior{
	faults.PrivateChain, faults.LargeTwins, faults.InventParents, faults.ServeSlowly, faults.StaySilent, faults.ProbeTimeouts, faults.ForwardBlocks,
}

// selectiveBehaviors act on few votes, of which the other behaviors would leave them none.
var selectiveBehaviors = []faults.Behavior{faults.WithholdCostly, faults.WithholdCautiously}

// relayBehaviors would each get too few of the colluders' own jobs among all the others.
var relayBehaviors = []faults.Behavior{
	faults.WithholdUnlessSpare, faults.DelayReplies, faults.NameUnaskedWorkers, faults.HoldBatches, faults.ReplayBatches, faults.IgnoreRelays,
	faults.OverstateWaits, faults.FloodHedges, faults.FalsifyReplies,
}

var scenarios = []scenario{
	{
		name:      "selective withholding",
		behaviors: selectiveBehaviors,
		variants:  []string{"withhold_cautiously.other_job", "withhold_cautiously.relayed", "withhold_costly.relayed"},
	},
	{
		name:          "forgery",
		behaviors:     []faults.Behavior{faults.ForgeOutput, faults.SteerToSelf, faults.LieAboutTime, faults.DelayBlocks},
		variants:      []string{"forge_output.relayed", "forge_output.torsion", "lie_about_time.future", "lie_about_time.past"},
		sanctions:     []string{"penalized", "restricted"},
		evidenceKinds: []record.EvidenceKind{record.EvidenceForgedVote},
	},
	{
		name:          "equivocation",
		behaviors:     []faults.Behavior{faults.Equivocate, faults.WithholdOutput},
		variants:      []string{"equivocate.block", "equivocate.checkpoint", "withhold_output.relayed"},
		evidenceKinds: []record.EvidenceKind{record.EvidenceConflictingBlocks},
	},
	{
		name:       "large inputs",
		behaviors:  []faults.Behavior{faults.WithholdInput, faults.CorruptInput, faults.ReportIdle, faults.DelayOutput},
		inputBytes: 200_000,
		variants:   []string{"report_idle.reply", "delay_output.relayed", "delay_output.busy"},
	},
	{
		name:       "forwarding",
		behaviors:  []faults.Behavior{faults.TrickleInput, faults.FrameReplica, faults.PullInputs, faults.FalsifyReceipts},
		inputBytes: 200_000,
		variants:   []string{"pull_inputs.false_complaint", "pull_inputs.copy", "falsify_receipts.early"},
	},
	{
		name:                 "invented offers",
		behaviors:            []faults.Behavior{faults.StealRuns, faults.AbandonOffers, faults.DelayReplies, faults.WithholdUnlessSpare},
		hasOnlyHonestDevices: true,
		variants:             []string{"steal_runs.vote", "steal_runs.refused", "abandon_offers.accepted", "withhold_unless_spare.relayed"},
	},
	{
		name:      "carriers",
		behaviors: []faults.Behavior{faults.HoldBatches, faults.ReplayBatches, faults.NameUnaskedWorkers, faults.FloodHedges, faults.OverstateWaits},
		variants: []string{
			"hold_batches.before_expiry", "hold_batches.after_expiry", "replay_batches.before_expiry", "replay_batches.after_expiry",
			"overstate_waits.wait",
		},
	},
	{
		name:      "flood of the links",
		behaviors: []faults.Behavior{faults.FloodLinks},
		variants:  []string{"flood_links.acked_job"},
	},
	{
		name:      "lies to devices",
		behaviors: []faults.Behavior{faults.LieToDevice, faults.WithholdBlocks, faults.ReportBusy, faults.SteerToVictim},
		variants:  []string{"report_busy.reply"},
	},
	{
		name:      "censorship",
		behaviors: []faults.Behavior{faults.Censor},
		variants:  []string{"censor.request", "censor.unlinked_block"},
	},
	{
		name:      "flood",
		behaviors: []faults.Behavior{faults.Flood},
		variants:  []string{"flood.bad_signature", "flood.unenrolled_devices", "flood.acked_job", "flood.carried_votes"},
	},
	{
		name:      "flood with inputs",
		behaviors: []faults.Behavior{faults.FloodWithInputs},
		variants:  []string{"flood_with_inputs.acked_job", "flood_with_inputs.certified_job"},
	},
	{
		name:      "private chains",
		behaviors: []faults.Behavior{faults.PrivateChain},
		variants:  []string{"private_chain.relayed"},
	},
	{
		name:          "twins and invented parents",
		behaviors:     []faults.Behavior{faults.LargeTwins, faults.InventParents, faults.StaySilent},
		variants:      []string{"large_twins.twins", "invent_parents.suspended"},
		evidenceKinds: []record.EvidenceKind{record.EvidenceConflictingBlocks},
	},
	{
		name:      "slow serving",
		behaviors: []faults.Behavior{faults.ServeSlowly, faults.WithholdBlocks, faults.IgnoreRelays},
		variants:  []string{"ignore_relays.dropped_votes", "ignore_relays.unanswered_batch"},
	},
	{
		name:      "timed blocks",
		behaviors: []faults.Behavior{faults.ProbeTimeouts, faults.ForwardBlocks, faults.FalsifyReplies},
		variants:  []string{"falsify_replies.full", "falsify_replies.held", "falsify_replies.has_input", "forward_blocks.forwarded"},
	},
	{
		name:      "fallback",
		usesSeats: true,
		behaviors: []faults.Behavior{faults.ForgeOutput, faults.DelayOutput, faults.WithholdOutput, faults.SteerToSelf, faults.LieToDevice, faults.Censor},
		// A client leaves a seat at its first lie, and that seat then has no request to steer.
		template:       faults.Fault{AtMs: 500},
		earlyBehaviors: []faults.Behavior{faults.ForgeOutput, faults.DelayOutput, faults.WithholdOutput, faults.SteerToSelf},
		earlyTemplate:  faults.Fault{DurationMs: new(500.0)},
		variants:       []string{"censor.request"},
		evidenceKinds:  []record.EvidenceKind{record.EvidenceForgedVote},
	},
	{
		name: "one victim",
		behaviors: []faults.Behavior{
			faults.ForgeOutput, faults.DelayOutput, faults.SteerToSelf, faults.SteerToVictim, faults.WithholdInput,
			faults.WithholdBlocks, faults.DelayBlocks, faults.Censor,
		},
		template:      faults.Fault{VictimOwner: new(record.Owner(3))},
		evidenceKinds: []record.EvidenceKind{record.EvidenceForgedVote},
	},
	{
		name: "all but floods, on and off",
		behaviors: slices.DeleteFunc(slices.Clone(faults.Behaviors), func(behavior faults.Behavior) bool {
			return behavior.IsFlood() || behavior.NeedsStreamedInputs() ||
				slices.Contains(slices.Concat(availabilityBehaviors, selectiveBehaviors, relayBehaviors), behavior)
		}),
		template: faults.Fault{AtMs: 2000, DurationMs: new(1500.0), Probability: new(0.7)},
		earlyBehaviors: []faults.Behavior{
			faults.SteerToSelf, faults.SteerToVictim, faults.WithholdInput, faults.CorruptInput,
			faults.ForgeOutput, faults.WithholdOutput, faults.DelayOutput,
		},
		earlyTemplate: faults.Fault{DurationMs: new(1500.0), Probability: new(0.5)},
	},
}

func TestScenariosCoverEveryBehavior(t *testing.T) {
	for _, behavior := range faults.Behaviors {
		require.True(t, slices.ContainsFunc(scenarios, func(s scenario) bool {
			return s.template.Probability == nil && s.template.VictimOwner == nil && slices.Contains(s.behaviors, behavior)
		}), behavior)
	}
}

func TestPromisesHoldUnderAttack(t *testing.T) {
	for _, s := range scenarios {
		t.Run(s.name, func(t *testing.T) {
			t.Parallel()
			scenarioSlots <- struct{}{}
			defer func() { <-scenarioSlots }()
			s.checkReport(t, s.runLab(t))
		})
	}
}

func (s *scenario) checkReport(t *testing.T, report *check.Report) {
	require.Empty(t, report.Violations)
	require.Equal(t, traceDurationMs/jobIntervalMs, report.Offered)
	require.Equal(t, report.HonestOffered, report.HonestCertified)
	if !slices.ContainsFunc(s.behaviors, faults.Behavior.IsFlood) {
		require.Equal(t, report.Offered, report.Certified)
	}
	for _, behavior := range s.behaviors {
		require.Positive(t, report.FaultCounts[string(behavior)], behavior)
	}
	for _, variant := range s.variants {
		require.Positive(t, report.FaultCounts[variant], variant)
	}
	for _, sanction := range s.sanctions {
		require.NotEmpty(t, report.Sanctions[sanction], sanction)
	}
	if slices.Contains(s.behaviors, faults.StealRuns) {
		require.Positive(t, report.ByWorkerOwner[0].UnloggedSeconds)
	}
	require.Len(t, report.Evidence, record.OwnerCount)
	for owner, counts := range report.Evidence {
		if !slices.Contains(colluders, record.Owner(owner)) {
			require.Empty(t, counts, "evidence against honest owner %d", owner)
			continue
		}
		if slices.Contains(s.evidenceKinds, record.EvidenceForgedVote) {
			require.Positive(t, report.ByWorkerOwner[owner].SuspectRows, "suspect rows of owner %d", owner)
		}
		for _, kind := range s.evidenceKinds {
			require.Positive(t, counts[kind.String()], "%s against owner %d", kind, owner)
		}
	}
}

func (s *scenario) runLab(t *testing.T) *check.Report {
	directory := t.TempDir()
	tracePath, faultsPath := filepath.Join(directory, "trace.csv"), filepath.Join(directory, "faults.json")
	require.NoError(t, os.WriteFile(tracePath, s.formatTrace(), 0o600))
	encodedFaults, err := json.Marshal(append(listFaults(s.template, s.behaviors), listFaults(s.earlyTemplate, s.earlyBehaviors)...))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(faultsPath, encodedFaults, 0o600))

	var summary, log bytes.Buffer
	exitCode := labcli.Main([]string{
		"run", "--trace", tracePath, "--faults", faultsPath, "--workers", "14", "--slots", "8", "--compute", "timed",
		"--min-round-duration", "5ms", "--warm-up", "2s", "--output-directory", directory, fmt.Sprint("--direct-upload=", s.usesSeats),
	}, &summary, &log)
	t.Log(summary.String())
	require.Zero(t, exitCode, log.String())

	content, err := os.ReadFile(filepath.Join(directory, "report.json"))
	require.NoError(t, err)
	report := new(check.Report)
	require.NoError(t, json.Unmarshal(content, report))
	return report
}

// formatTrace keeps about half of the slots busy, with jobs of every owner in turn.
func (s *scenario) formatTrace() []byte {
	trace := []byte("offset_ms,owner,device,kernel,cost_ms,input_bytes\n")
	for index := range traceDurationMs / jobIntervalMs {
		device := index % (devicesPerOwner * record.OwnerCount)
		if s.hasOnlyHonestDevices && slices.Contains(colluders, record.Owner(device%record.OwnerCount)) {
			device++
		}
		trace = fmt.Appendf(trace, "%d,%d,%d,damage-check,%d,%d\n",
			index*jobIntervalMs, device%record.OwnerCount, device, 50+index%5*60, max(s.inputBytes, 2000))
	}
	return trace
}

func listFaults(fault faults.Fault, behaviors []faults.Behavior) (list []faults.Fault) {
	for _, owner := range colluders {
		for _, behavior := range behaviors {
			fault.Action, fault.Target, fault.Behavior = faults.Byzantine, faults.Target{Kind: faults.TargetOwner, Owner: owner}, behavior
			list = append(list, fault)
		}
	}
	return list
}
