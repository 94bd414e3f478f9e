package worker_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/worker/seatlink"
	"github.com/kaldmark-port/tallyport/manifest"
)

func retireUserKernels(definition *manifest.Definition) {
	definition.Kernels = slices.DeleteFunc(slices.Clone(definition.Kernels), func(kernel manifest.Kernel) bool { return kernel.IsUserKernel() })
}

func TestRetiredKernelRunsWithItsPinnedFiles(t *testing.T) {
	m, submitInput := startShellWorker(t, retireUserKernels)
	m.waitForReport(submitInput("shell", "true"), seatlink.ReportOutput)
}

func TestRetiredKernelDoesNotRunWithOtherFiles(t *testing.T) {
	pinOtherFiles := func(definition *manifest.Definition) {
		definition.Kernels = slices.Clone(definition.Kernels)
		definition.FindKernel("shell", 1).Digest[0]++
	}
	m, submitInput := startShellWorker(t, pinOtherFiles, retireUserKernels)
	declined := submitInput("shell", "true")
	m.waitForReport(declined, seatlink.ReportDecline)
	require.Empty(t, m.listReports(declined, seatlink.ReportOutput))
}
