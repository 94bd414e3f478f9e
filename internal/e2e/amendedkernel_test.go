package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/record"
)

func TestOwnersAddAndRetireAKernelVersionUnderLoad(t *testing.T) {
	p := startPort(beginClusterTest(t), t)
	drafter := p.owners[0]
	p.startLoad(drafter)
	drafter.writeFile("quick.sh", []byte("true"))
	for version := 1; version <= 2; version++ {
		name := fmt.Sprint("shell-", version)
		require.NoError(t, os.CopyFS(drafter.getPath(name), os.DirFS(shellKernelDirectory)))
		drafter.editFile(name+"/kernel.toml", "cost_ms", fmt.Sprintf("version = %d\ncost_ms", version), "timeout_ms = 3000", "timeout_ms = 10000")
		require.Contains(t, drafter.run(1, "manifest amend --manifest consortium.toml --add-kernel %s --output %[1]s.toml", name).stderr, "no record of a comparison")
		drafter.editFile(name+"/kernel.toml", "memory_mib", "skip_cpu_comparison = 'a test'\nmemory_mib")
		for _, owner := range p.owners {
			owner.installKernel(drafter.getPath(name), version)
		}
		for _, owner := range p.owners {
			owner.worker.waitForOutput(p.ctx, t, fmt.Sprintf("kernel=shell version=%d", version))
		}
		drafter.run(0, "manifest amend --manifest consortium.toml --add-kernel %s --output %[1]s.toml", name)
		shown := drafter.run(0, "manifest show --manifest consortium.toml --amendment %s.toml", name).stdout
		require.Contains(t, shown, fmt.Sprintf("shell version %d: WARNING: CPU classes were not compared", version))
		drafter.enactAmendment(name+".toml", p.owners[:5]...)
		p.waitForSeats(uint32(version), p.owners...)
		drafter.run(0, "submit --manifest consortium.toml --device gate --kernel shell quick.sh")
		require.NoError(t, os.Remove(drafter.getPath("gate/epochs.json"))) // The batch must learn of the kernel itself.
		drafter.run(0, "submit --manifest consortium.toml --device gate --kernel shell --output-directory certificates quick.sh")
	}

	drafter.run(0, "manifest amend --manifest consortium.toml --retire-kernel shell/1 --output retire.toml")
	drafter.collectSignatures("retire.toml", p.owners[:5]...)
	device, err := p.client.OpenDevice(p.ctx, p.owners[1].getPath("gate"))
	require.NoError(t, err)
	open, err := device.Submit(p.ctx, client.Job{Kernel: "shell", KernelVersion: 1, Input: []byte("sleep 2")})
	require.NoError(t, err)
	drafter.enactAmendment("retire.toml")
	result, err := open.Collect(p.ctx)
	require.NoError(t, err)
	require.Equal(t, record.StatusCertified, result.Status)

	require.Contains(t, drafter.run(0, "submit --manifest consortium.toml --device gate --kernel shell --json --output new.json quick.sh").stdout, `"kernel_version":2`)
	require.Nil(t, p.client.UpdateManifest(p.ctx).FindKernel("shell", 1))
	output, err := exec.CommandContext(p.ctx, "node", "../../js/cli.js", "--manifest", drafter.getPath("consortium.toml"), drafter.getPath("new.json")).CombinedOutput()
	require.NoError(t, err, "%s", output)
	p.finishLoad(drafter)
}

// installKernel renames a whole copy of source into the worker's kernel directory.
func (o *testOwner) installKernel(source string, version int) {
	directory := filepath.Join(o.workerDirectory, "kernels")
	require.NoError(o.t, os.CopyFS(filepath.Join(directory, ".copy"), os.DirFS(source)))
	require.NoError(o.t, os.Rename(filepath.Join(directory, ".copy"), filepath.Join(directory, fmt.Sprint("shell-", version))))
}
