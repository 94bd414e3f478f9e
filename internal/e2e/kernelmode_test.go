package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/knownbug"
	"github.com/kaldmark-port/tallyport/record"
)

// writeKernelWithSlowVectors returns the directory of a kernel whose vectors take 32 s while the file at flagPath exists.
func writeKernelWithSlowVectors(t *testing.T, flagPath string) string {
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS(shellKernelDirectory)))
	settings := "name = 'shell'\ncommand = ['sh', 'kernel.sh']\ncost_ms = 1000\ntimeout_ms = 10000\n"
	for index := range 8 {
		settings += fmt.Sprintf("[[vectors]]\ninput_file = 'vector.sh'\nparameters = 'index=%d'\noutput = '{}'\n", index)
	}
	for name, content := range map[string]string{"kernel.toml": settings, "vector.sh": "[ ! -e " + flagPath + " ] || sleep 4"} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
	}
	return directory
}

func TestAcceptedJobSurvivesAModeChangeOfAKernelWithSlowVectors(t *testing.T) {
	slowFlagPath, releaseFlagPath := filepath.Join(t.TempDir(), "slow"), filepath.Join(t.TempDir(), "release")
	c := startKernelCluster(t, record.OwnerCount, writeKernelWithSlowVectors(t, slowFlagPath))
	device, _ := c.enrollDevice(0, "camera")
	control, err := device.Run(c.ctx, client.Job{Kernel: "shell", Input: []byte("true")})
	require.NoError(t, err)
	require.Equal(t, record.StatusCertified, control.Status)

	accepted, err := device.Submit(c.ctx, client.Job{Kernel: "shell", Input: []byte("until [ -e " + releaseFlagPath + " ]; do sleep 0.05; done")})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(slowFlagPath, nil, 0o600))
	require.NoError(t, os.Chmod(filepath.Join(c.Directory, "kernels", "shell-1", "kernel.sh"), 0o755))
	require.NoError(t, os.WriteFile(releaseFlagPath, nil, 0o600))
	result, err := accepted.Collect(c.ctx)
	require.NoError(t, err)
	var violation error
	if result.Status != record.StatusCertified {
		violation = fmt.Errorf("the accepted job ended as %s", result.Status)
	}
	knownbug.ExpectFailure(t, "N15-2", violation)
}
