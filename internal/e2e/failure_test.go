package e2e

import (
	"crypto/sha256"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/kernel"
	"github.com/kaldmark-port/tallyport/internal/localcluster"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// logFirstRequest enrolls owner4/camera, and logs a request for input 1 without uploading that input.
func (c *testCluster) logFirstRequest(costMs uint32) {
	_, identity := c.enrollDevice(4, "camera")
	job := newJob(1)
	_, err := c.submitToSeat(identity, &record.Request{
		JobID:  record.JobID{Device: record.DeviceID{Owner: 4, Name: "camera"}, Sequence: 1},
		Kernel: job.Kernel, KernelVersion: kernel.Version, CostMs: costMs, InputDigest: sha256.Sum256(job.Input), InputBytes: uint32(len(job.Input)),
	}, 4)
	require.NoError(c.t, err)
}

func TestSubmitReportsAnAcceptedJobAtItsTimeout(t *testing.T) {
	c := startCluster(t, localcluster.Spec{})
	c.logFirstRequest(kernel.MinCostMs)
	workers := c.ListNames(localcluster.RoleWorker)
	require.NoError(t, c.Pause(workers...))
	pending := c.submit("camera", "--job-id", "owner4/camera/1", "--timeout", "3s", c.writeInput(1)).requireExitCode(t, 1)
	require.Contains(t, pending.stdout, `{"job_id":"owner4/camera/1","status":"pending","output":null,"owners":[]`)
	require.NoError(t, c.Resume(workers...))
	c.submit("camera", "--job-id", "owner4/camera/1", c.writeInput(1)).requireExitCode(t, 0)
}

// TestSubmitReportsAProvenFailure logs a request with a cost out of range, which fails at once. Every
// other failure takes the 25 s of the deadline.
func TestSubmitReportsAProvenFailure(t *testing.T) {
	c := startCluster(t, localcluster.Spec{})
	c.logFirstRequest(kernel.MinCostMs - 1)

	failed := c.submit("camera", "--job-id", "owner4/camera/1", "--output", "failure.json", c.writeInput(1)).requireExitCode(t, 3)
	require.Contains(t, failed.stdout, `{"job_id":"owner4/camera/1","status":"failed","output":null,"owners":[],"reason":"invalid_request"`)
	require.Contains(t, failed.stderr, "failed with invalid_request")
	runCommand(c.ctx, c.Directory, "verify", "--manifest", "consortium.toml", "--input", c.writeInput(1), "failure.json").requireExitCode(t, 3)
	runCommand(c.ctx, c.Directory, "job", "get", "--manifest", "consortium.toml", "--device", "camera", "owner4/camera/1").requireExitCode(t, 3)
	require.Equal(t, "owner4/camera/2", c.submit("camera", c.writeInput(2)).requireExitCode(t, 0).parseJob(t).JobID)
}

func TestKernelVersionThatNoWorkerHasIsAnInvalidRequest(t *testing.T) {
	c := startCluster(t, localcluster.Spec{EditManifest: func(definition *manifest.Definition) {
		definition.FindKernel(kernel.ColdChain, kernel.Version).Version++
	}})
	failed := c.submit("device", c.writeInput(1)).requireExitCode(t, 3)
	require.Contains(t, failed.stdout, `"reason":"invalid_request"`)
	require.Contains(t, failed.stderr, "the workers lack its kernel version")
	keptPath := c.listOutbox("device")[0]["input_path"]
	require.Contains(t, failed.stderr, "is kept as "+keptPath)
	require.Contains(t, failed.stdout, `"input_path":"`+keptPath)
}
