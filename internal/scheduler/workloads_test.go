package scheduler_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/placement"
	"github.com/kaldmark-port/tallyport/record"
)

// ruleWorkloads together fire every rule. scripts/test-rules checks that by statement coverage.
var ruleWorkloads = map[string]func(*testing.T, observer){
	"deadlines":           runDeadlines,
	"delegations":         runDelegations,
	"late-forgery":        runLateForgery,
	"relay-batches":       runRelayBatches,
	"relay-hedges":        runRelayHedges,
	"relay-borrowed":      runRelayBorrowed,
	"waiting-requests":    runWaitingRequests,
	"relay-without-seats": runRelayWithoutSeats,
	"revocations":         runRevocations,
	"attacks":             runAttacks,
	"flood":               runFlood,
	"stragglers":          runStragglers,
	"late-inputs":         runLateInputs,
	"slow-fleet":          runSlowFleet,
	"oversubscribed":      runOversubscribed,
	"random":              runRandomEntries,
	"invalid-entries":     runInvalidEntries,
	"user-kernel":         runUserKernel,
	"rollbacks":           runRollbacks,
	"retained-offers":     runRetainedOffers,
	"releases":            runReleases,
	"approval-limits":     runApprovalLimits,
	"large-outputs":       runLargeOutputs,
	"output-charges":      runOutputCharges,
	"kernel-subset":       runKernelSubset,
	"slow-uploads":        runSlowUploads,
	"stalled-jobs":        func(t *testing.T, observe observer) { checkStalledJobsAfterSeatCrash(t, observe) },
	"declines":            runDeclines,
	"small-fleet":         runSmallFleet,
	"silent-seats":        runSilentSeats,
	"large-inputs":        runLargeInputs,
	"direct-upload":       runDirectUpload,
	"declarations":        runDeclarations,
	"failure-labels":      runFailureLabels,
	"long-jobs":           runLongJobs,
	"longest-jobs":        runLongestJobs,
	"seat-restart":        runLongJobWithSilentSeat,
	"evidence":            runRepeatedEvidence,
	"suspect-flood":       runWithholdingFlood,
}

func runObserved(t *testing.T, s scenario, observe observer) *report {
	s.observers = []observer{observe}
	return runModel(t, s)
}

func runAttacks(t *testing.T, observe observer) {
	s := newSteadyScenario(14, 4, 3000, 50)
	s.deviceCount, s.slowUploadMs, s.runNoise = 21, 40, 0.1
	s.faults = []fault{
		{behavior: withhold, owners: attackers, probability: 0.5},
		{behavior: forge, owners: attackers, probability: 0.3, fromMs: 1500},
		{behavior: declineLate, owners: attackers, probability: 0.2},
		{behavior: floodPhantoms, owners: attackers[:1], amount: 1, costMs: 300, periodMs: 10_000, onMs: 10},
		{behavior: killOwner, owners: []record.Owner{3}, fromMs: 2000},
	}
	r := runObserved(t, s, observe)
	requireAllCertified(t, r)
	for _, reason := range []record.ExtensionReason{record.ReasonMismatch, record.ReasonDeclined, record.ReasonSeatSilent, record.ReasonOverdue} {
		require.Positive(t, r.stats.Extensions[reason], "no extension for reason %s", reason)
	}
}

func runFlood(t *testing.T, observe observer) {
	s := newSteadyScenario(14, 8, 3500, 90)
	s.deviceCount = 70
	s.faults = []fault{{behavior: floodJobs, owners: attackers[:1], fromMs: 2500, amount: 1, costMs: 250}}
	throttled := false
	s.onCommit = func(m *model, _ scheduler.Commit, _ *scheduler.Result) {
		throttled = throttled || m.scheduler.GetStatus().Owners[attackers[0]].Throttled
	}
	requireAllCertified(t, runObserved(t, s, observe))
	require.True(t, throttled)
}

// runStragglers has enough workers for each owner to isolate a straggler, and to end a search early.
func runStragglers(t *testing.T, observe observer) {
	s := newSteadyScenario(56, 2, 8000, 110)
	s.deviceCount, s.extra, s.runNoise = 70, 1, 0.05
	s.faults = []fault{
		{behavior: slowWorker, owners: []record.Owner{1}, amount: 4, untilMs: 5000},
		{behavior: withhold, owners: attackers, fromMs: 3000, untilMs: 5000},
		{behavior: stallLog, owners: []record.Owner{0}, fromMs: 6000, untilMs: 6500},
	}
	r := runObserved(t, s, observe)
	requireAllCertified(t, r)
	require.Positive(t, r.stats.Extensions[record.ReasonShadow])
}

func runLateInputs(t *testing.T, observe observer) {
	s := newSteadyScenario(14, 20, 8000, 100)
	s.deviceCount = 70
	s.faults = []fault{
		{behavior: withholdInput, owners: attackers[:1], amount: 1500},
		{behavior: floodPhantoms, owners: attackers[1:], fromMs: 4000, untilMs: 6000, amount: 1, costMs: 100, probability: 0.1},
	}
	requireAllCertified(t, runObserved(t, s, observe))
}

func runSmallFleet(t *testing.T, observe observer) {
	s := newSteadyScenario(14, 2, 8000, 22)
	s.deviceCount = 21
	requireAllCertified(t, runObserved(t, s, observe))
}

func runSlowFleet(t *testing.T, observe observer) {
	s := newSteadyScenario(14, 4, 10_000, 8)
	s.deviceCount, s.coreCount = 70, 2
	s.faults = []fault{{behavior: withhold, owners: attackers}}
	r := runObserved(t, s, observe)
	requireAllCertified(t, r)
	require.Positive(t, r.refusalCount)
}

// runOversubscribed stays limited to its certified cost after its slowdown has fallen below the value that began the limit.
func runOversubscribed(t *testing.T, observe observer) {
	s := newSteadyScenario(14, 10, 4000, 64)
	s.deviceCount, s.coreCount, s.drainMs = 70, 10, 30_000
	r := runObserved(t, s, observe)
	requireAllCertified(t, r)
	require.Positive(t, r.refusalCount)
}

func runRandomEntries(t *testing.T, observe observer) {
	script := make([]byte, 60_000)
	_, _ = rand.NewChaCha8([32]byte{1}).Read(script) // Never fails.
	c := newCluster(t, 14, 2, observe)
	runScript(c, script)
	stats := c.scheduler.GetStats()
	// Random entries rarely give one job three dissenting votes, so runFailureLabels requires StatusNoAgreement.
	require.NotContains(t, stats.Outcomes[1:record.StatusNoAgreement], uint64(0))
	require.Positive(t, stats.Outcomes[record.StatusDeadlineExceeded])
	require.NotContains(t, slices.Delete(stats.Extensions[:], int(record.ReasonSuspect), int(record.ReasonShadow)+1)[1:], uint64(0))
}

func runInvalidEntries(t *testing.T, observe observer) {
	c := newCluster(t, 14, 2, observe)
	unknown, unchained, unsigned := c.newRequest(0), c.newRequest(0), c.signRequest(1, c.newRequest(0))
	unknown.JobID.Device.Name, unchained.PreviousDigest = "unknown", record.Digest{1}
	c.submit(c.signRequest(0, unknown), c.signRequest(0, unchained))
	c.submit(unsigned)
	gapped := c.newRequest(0)
	gapped.JobID.Sequence++
	c.submit(c.signRequest(0, gapped))

	enrollments := []payload.Enrollment{
		newEnrollment(1, record.RoleDevice, "foreign", deviceKey), newEnrollment(0, record.RoleReader, "reader", deviceKey),
		c.newKeyChange(0, record.RoleDevice, "d0", record.PublicKey{}),
	}
	for index := range c.Manifest.Owners[0].MaxWorkers {
		enrollments = append(enrollments, newEnrollment(0, record.RoleWorker, fmt.Sprint("extra", index), getWorkerKey(record.WorkerID{Index: 100 + index})))
	}
	c.apply(0, payload.Payload{Enrollments: enrollments, WorkerStatuses: []payload.WorkerStatus{newStatus(record.WorkerID{Owner: 1}, payload.WorkerUp, 1)}})
	c.submit(c.signRequest(0, c.newRequest(0)))

	evidence := c.newConflictingCheckpoints(6, 1)
	framed := evidence
	framed.Accused = 0
	// Each repetition costs its author budget, until all sections are deferred.
	entries := payload.Payload{
		Enrollments: enrollments[:1], WorkerStatuses: []payload.WorkerStatus{{}}, Votes: newUnsignedVotes([]record.Vote{{}}),
		InputReports: []payload.InputReport{{}}, Submissions: []payload.Submission{unsigned}, Evidence: []record.Evidence{framed, evidence, evidence},
	}
	for range 15 {
		c.applyBlocks(5, c.newBlock(2, entries), scheduler.Block{Author: 3, Payload: payload.Parse(c.Manifest, 3, malformedPayload)})
	}
	stats := c.scheduler.GetStats()
	require.Positive(t, stats.Deferrals[2])
	require.Positive(t, stats.JunkEntries[3])
	require.EqualValues(t, 1, c.scheduler.GetStatus().Owners[6].EvidenceCount)
}

// runDeclines has every worker decline one job until its deadline, as if none had its kernel.
func runDeclines(t *testing.T, observe observer) {
	c := newCluster(t, 42, 2, observe)
	digest := c.startJob()
	for step := 0; c.scheduler.GetOpenJobCount() > 0; step++ {
		state, _ := c.scheduler.FindJob(digest)
		var blocks []scheduler.Block
		for _, id := range listWorkers(state.Replicas) {
			entries := payload.Payload{
				Declines: []payload.Decline{{RequestDigest: digest, Worker: id}}, InputReports: []payload.InputReport{{RequestDigest: digest, State: payload.InputPresentWithoutKernel}},
			}
			if step == 200 {
				entries.WorkerStatuses = []payload.WorkerStatus{newStatus(id, payload.WorkerDraining, 2)}
			}
			blocks = append(blocks, c.newBlock(id.Owner, entries))
		}
		c.applyBlocks(100, blocks...)
	}
	require.EqualValues(t, 1, c.scheduler.GetStats().Outcomes[record.StatusInvalidRequest])
}

// runDeadlines has every worker slow down while jobs lack their inputs or some of their votes.
func runDeadlines(t *testing.T, observe observer) {
	c := newCluster(t, 7, 40, observe)
	var digests []record.Digest
	for range 3 {
		digests = append(digests, c.startJob())
	}
	for range 16 {
		request := c.newRequest(1)
		request.CostMs = 2000
		c.submit(c.signRequest(0, request))
	}
	for _, digest := range digests {
		c.vote(0, digest, correctOutput)
	}
	c.advanceClock(3000)
	lastDigest := c.submit(c.signRequest(0, c.newRequest(2), listFirstWorkers(0, 1, 2, 3)...)).NewTasks[0].RequestDigest
	for owner := range record.Owner(record.OwnerCount) {
		status := newStatus(record.WorkerID{Owner: owner}, payload.WorkerUp, 40)
		status.SlowdownPercent = 20_000
		c.apply(owner, payload.Payload{WorkerStatuses: []payload.WorkerStatus{status}})
		c.vote(owner%record.VoteQuorum, lastDigest, correctOutput)
	}
	for c.scheduler.GetOpenJobCount() > 0 {
		c.applyBlocks(100)
	}
	require.Equal(t, [record.OwnerCount]bool{1: true}, c.scheduler.GetPenalizedOwners())
}

// runSilentSeats has two seats fail after a suspect has begun to vote in time again.
func runSilentSeats(t *testing.T, observe observer) {
	s := newSteadyScenario(14, 16, 7000, 200)
	s.deviceCount, s.getCostMs = 70, func(*rand.Rand) int { return 50 }
	s.faults = []fault{
		{behavior: withhold, owners: []record.Owner{1}, untilMs: 2500, probability: 0.15},
		{behavior: killOwner, owners: attackers, fromMs: 3000, untilMs: 6000},
	}
	requireAllCertified(t, runObserved(t, s, observe))
}

// runLargeInputs fills the pool's input bytes before its slots.
func runLargeInputs(t *testing.T, observe observer) {
	c := newCluster(t, 14, 2, observe)
	for range 40 {
		request := c.newRequest(0)
		request.InputBytes = 5 << 20
		if result := c.submit(c.signRequest(0, request)); len(result.Skips) > 0 {
			require.Equal(t, scheduler.SkipRefused, result.Skips[0].Reason)
			return
		}
	}
	t.Fatal("40 jobs of 5 MiB were admitted on 28 slots")
}

// runDirectUpload has two seats propose no relay. Only that of the device's owner may.
func runDirectUpload(t *testing.T, observe observer) {
	c := newCluster(t, 14, 2, observe)
	for deviceOwner := range record.Owner(2) {
		const entrySeat = 0
		submission := c.signRequest(entrySeat, c.newRequest(deviceOwner), listFirstWorkers(0, 1, 2)...)
		submission.Proposal.RelayIndex = placement.NoRelay
		assignment := findOnly[*record.Assignment](t, c.submit(submission).Records)
		require.Equal(t, deviceOwner == entrySeat, assignment.Relay == nil, "device owner %d", deviceOwner)
	}
}
