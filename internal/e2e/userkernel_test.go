package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/localcluster"
	"github.com/kaldmark-port/tallyport/internal/userkernel"
	"github.com/kaldmark-port/tallyport/record"
)

// shellKernelDirectory holds a kernel that evaluates its input as shell commands.
const shellKernelDirectory = "../userkernel/testdata/shell"

// startKernelCluster pins the kernels in directories, and installs them for the first ownerCount owners.
func startKernelCluster(t *testing.T, ownerCount record.Owner, directories ...string) *testCluster {
	spec := localcluster.Spec{WorkerCount: record.OwnerCount, Slots: 4, EditWorker: func(node localcluster.Node, file *config.WorkerFile) {
		if node.Owner >= ownerCount {
			file.KernelDirectory = ""
		}
	}}
	for _, directory := range directories {
		bundle, err := userkernel.Load(directory)
		require.NoError(t, err)
		spec.Kernels = append(spec.Kernels, bundle)
	}
	return startCluster(t, spec)
}

// submitAndVerify requires the same exit code from submit and both verifiers.
func (c *testCluster) submitAndVerify(kernelName, relativeInputPath string, exitCode int) commandResult {
	inputPath, err := filepath.Abs(relativeInputPath)
	require.NoError(c.t, err)
	proofPath := filepath.Join(c.t.TempDir(), "proof.json")
	result := c.submit("device", "--kernel", kernelName, "--output", proofPath, inputPath).requireExitCode(c.t, exitCode)
	runCommand(c.ctx, c.Directory, "verify", "--manifest", "consortium.toml", "--input", inputPath, proofPath).requireExitCode(c.t, exitCode)
	verifier := exec.CommandContext(c.ctx, "node", "../../js/cli.js", "--manifest", c.GetManifestPath(), "--input", inputPath, proofPath)
	output, err := verifier.CombinedOutput()
	require.Equal(c.t, exitCode, verifier.ProcessState.ExitCode(), "%v\n%s", err, output)
	return result
}

func TestExampleKernelsAreCertifiedByTheOwnersThatOfferThem(t *testing.T) {
	for _, example := range []struct{ name, program, inputPath, expected string }{
		{"line-count", "/usr/bin/python3", "../../samples/reefer.csv", `{"lines":289}`},
		{"container-number", "/usr/bin/tesseract", "../../examples/kernels/container-door.jpg", `"text":"KLDU4815161","check_digit":"valid"`},
	} {
		t.Run(example.name, func(t *testing.T) {
			if _, err := os.Stat(example.program); err != nil {
				t.Skipf("the example needs a program that .ci/run installs: %v", err)
			}
			c := startKernelCluster(t, record.VoteQuorum, "../../examples/kernels/"+example.name)
			for range 3 {
				result := c.submitAndVerify(example.name, example.inputPath, 0)
				require.Contains(t, result.stdout, example.expected)
				require.ElementsMatch(t, []any{"owner0/0", "owner1/0", "owner2/0"}, result.parseJob(t).Assignment["replicas"])
			}
		})
	}
}

func TestJobFailsAtOnceIfTwoOwnersOfferItsKernel(t *testing.T) {
	c := startKernelCluster(t, record.VoteQuorum-1, shellKernelDirectory)
	failed := c.submitAndVerify("shell", shellKernelDirectory+"/vector.sh", 3)
	require.Contains(t, failed.stderr, "kernel_unavailable: fewer than three owners offer")
	require.Contains(t, failed.stdout, fmt.Sprintf(`"replicas":[]},"height":%v,`, failed.parseJob(t).Assignment["height"]))
}

func TestFaultyKernelFailsOnlyItsJobAndNamesTheCause(t *testing.T) {
	c := startKernelCluster(t, record.OwnerCount, shellKernelDirectory)
	device, _ := c.enrollDevice(2, "camera")
	for script, expected := range map[string]record.Status{
		"exit 1":    record.StatusKernelCrashed,
		"sleep 600": record.StatusKernelTimeout,
		"(head -c 64M /dev/zero; sleep 600) | tail": record.StatusKernelMemoryExceeded,
		"cat /dev/zero":         record.StatusKernelOutputInvalid,
		`output="{\"pid\":$$}"`: record.StatusNoAgreement,
	} {
		faulty, err := device.Submit(c.ctx, client.Job{Kernel: "shell", Input: []byte(script)})
		require.NoError(t, err)
		c.runJob(device, 1)
		healthy, err := device.Run(c.ctx, client.Job{Kernel: "shell", Input: []byte("true")})
		require.NoError(t, err)
		require.Equal(t, "{}", string(healthy.Output), "status %s beside %q", healthy.Status, script)
		result, err := faulty.Collect(c.ctx)
		require.NoError(t, err)
		require.Equal(t, expected.String(), result.Status.String())
	}
}
