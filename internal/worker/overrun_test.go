package worker_test

import (
	"crypto/sha256"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/knownbug"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/internal/userkernel"
	"github.com/kaldmark-port/tallyport/internal/worker/seatlink"
	"github.com/kaldmark-port/tallyport/internal/worker/workertest"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// startShellWorker returns a worker with one slot and the shell kernel, and a function that submits a job to it.
// Each of amendments gives one further epoch.
func startShellWorker(t *testing.T, amendments ...func(*manifest.Definition)) (*member, func(kernelName, input string, edits ...func(*job)) *job) {
	t.Parallel()
	bundle, err := userkernel.Load("../userkernel/testdata/shell")
	require.NoError(t, err)
	bundle.MaxCostMs = 10_000
	amended := testconsortium.New(func(definition *manifest.Definition) { userkernel.PinBundles(definition, []*userkernel.Bundle{bundle}) })
	pinned := amended.Manifest
	var lastEntry *record.LedgerEntry
	for _, amend := range amendments {
		amended, lastEntry = amended.Enact(lastEntry, amend)
	}
	m := startFleet(t, 1, func(_ int, m *member) {
		m.Config.Manifest, m.Config.Slots, m.Config.Kernels.Directory, m.Options.Runner = pinned, 1, "../userkernel/testdata", nil
	})[0]
	d := newDevice(t)
	return m, func(kernelName, input string, edits ...func(*job)) *job {
		j := newJob(1, len(input), nil, m)
		j.input = []byte(input)
		j.Request.Kernel, j.Request.InputDigest = kernelName, sha256.Sum256(j.input)
		for _, edit := range edits {
			edit(j)
		}
		j.RequestDigest = pinned.ID().Hash(j.Request)
		d.requireUpload(j.assignTo(m), m)
		return j
	}
}

func TestHangingKernelDoesNotKeepTheSlot(t *testing.T) {
	m, submitInput := startShellWorker(t)
	hanging, deferred := submitInput("shell", "sleep 600"), submitInput("shell", "exit 1")
	m.waitForReport(submitInput("cold-chain", "1,2"), seatlink.ReportOutput)
	require.Empty(t, m.listReports(hanging, seatlink.ReportDecline), "the built-in kernel waited for the timeout")
	require.Empty(t, m.listReports(deferred, seatlink.ReportDecline))
	// The deferred run may get the slot only after that output.
	workertest.WaitUntil(t, "one run is suspended", func() bool { return m.GetStats().Suspensions == 1 })

	m.endTask(hanging)
	require.Equal(t, record.StatusKernelCrashed, m.waitForReport(deferred, seatlink.ReportDecline).KernelFault)
	require.Empty(t, m.listReports(deferred, seatlink.ReportOutput))
	require.Zero(t, m.GetStats().ActiveRuns)
}

func TestBacklogOfACrashingKernelDoesNotDelayItsOwnersOtherKernel(t *testing.T) {
	m, submitInput := startShellWorker(t)
	const backlogCount = 200
	for range backlogCount {
		submitInput("shell", "sleep 0.05; exit 1", func(j *job) { j.Request.CostMs = 5 })
	}
	m.waitForReport(submitInput("cold-chain", "1,2"), seatlink.ReportOutput)
	require.Less(t, m.GetStats().RunsStarted, uint64(backlogCount))
}

// A valid slow run cannot be told from a spinning one, and would miss its deadline behind the other runs.
func TestComputingOverrunDoesNotWaitForOtherRuns(t *testing.T) {
	m, submitInput := startShellWorker(t)
	slow := submitInput("shell", "sleep 1 & while kill -0 $! 2>/dev/null; do :; done")
	submitInput("shell", "sleep 600", func(j *job) { j.Request.JobID.Device.Owner, j.Request.CostMs = 2, 10_000 })
	m.waitForReport(slow, seatlink.ReportOutput)
	require.Zero(t, m.GetStats().Suspensions)
}

func TestSpinningRunsDoNotOutnumberTheSlots(t *testing.T) {
	m, submitInput := startShellWorker(t)
	submitInput("shell", "while :; do :; done")
	submitInput("shell", "while :; do :; done", func(j *job) { j.Request.JobID.Device.Owner = 2 })
	workertest.WaitUntil(t, "both runs have started", func() bool { return m.GetStats().RunsStarted == 2 })
	var violation error
	if activeCount := m.GetStats().ActiveRuns; activeCount > 1 {
		violation = fmt.Errorf("%d runs compute, and slots is 1", activeCount)
	}
	knownbug.ExpectFailure(t, "K17", violation)
}

func TestFirstFaultIsReportedIfItsRepetitionWouldMissTheDeadline(t *testing.T) {
	m, submitInput := startShellWorker(t)
	m.waitForReport(submitInput("shell", "is_reused=1"), seatlink.ReportOutput)
	j := submitInput("shell", `[ "$is_reused" ] && exit 1; sleep 600`, func(j *job) { j.AgeMs = 23_000 })
	require.Equal(t, record.StatusKernelCrashed, m.waitForReport(j, seatlink.ReportDecline).KernelFault)
}

func TestHangingRunsOfOneOwnerDeferNoOtherOwnersRun(t *testing.T) {
	m, submitInput := startShellWorker(t)
	hanging := submitInput("shell", "sleep 600")
	m.waitForReport(submitInput("shell", "true", func(j *job) { j.Request.JobID.Device.Owner = 2 }), seatlink.ReportOutput)
	require.Empty(t, m.listReports(hanging, seatlink.ReportDecline))
}
