package worker_test

import (
	"crypto/sha256"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/internal/userkernel"
	"github.com/kaldmark-port/tallyport/internal/worker/seatlink"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

func TestHangingKernelDoesNotKeepTheSlot(t *testing.T) {
	t.Parallel()
	bundle, err := userkernel.Load("../userkernel/testdata/shell")
	require.NoError(t, err)
	bundle.MaxCostMs = 10_000
	pinned := testconsortium.New(func(definition *manifest.Definition) { userkernel.PinBundles(definition, []*userkernel.Bundle{bundle}) }).Manifest
	m := startFleet(t, 1, func(_ int, m *member) {
		m.Config.Manifest, m.Config.Slots, m.Config.Kernels.Directory, m.Options.Runner = pinned, 1, "../userkernel/testdata", nil
	})[0]
	d := newDevice(t)
	submitInput := func(kernelName, input string) *job {
		j := newJob(1, len(input), nil, m)
		j.input = []byte(input)
		j.Request.Kernel, j.Request.InputDigest = kernelName, sha256.Sum256(j.input)
		j.RequestDigest = pinned.ID().Hash(j.Request)
		d.requireUpload(j.assignTo(m), m)
		return j
	}

	hanging, deferred := submitInput("shell", "sleep 600"), submitInput("shell", "exit 1")
	m.waitForReport(submitInput("cold-chain", "1,2"), seatlink.ReportOutput)
	require.Empty(t, m.listReports(hanging, seatlink.ReportDecline), "the built-in kernel waited for the timeout")
	require.Empty(t, m.listReports(deferred, seatlink.ReportDecline))
	require.EqualValues(t, 1, m.GetStats().Suspensions)

	m.endTask(hanging)
	require.Equal(t, record.StatusKernelCrashed, m.waitForReport(deferred, seatlink.ReportDecline).KernelFault)
	require.Empty(t, m.listReports(deferred, seatlink.ReportOutput))
	require.Zero(t, m.GetStats().ActiveRuns)
}
