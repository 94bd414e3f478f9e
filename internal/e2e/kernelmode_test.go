package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/knownbug"
	"github.com/kaldmark-port/tallyport/record"
)

// writeKernelWithSlowVectors returns the directory of a kernel whose vectors take 4 s each while the file at flagPath exists.
func writeKernelWithSlowVectors(t *testing.T, flagPath string, vectorCount int) string {
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS(shellKernelDirectory)))
	settings := "name = 'shell'\ncommand = ['sh', 'kernel.sh']\ncost_ms = 1000\ntimeout_ms = 10000\n"
	for index := range vectorCount {
		settings += fmt.Sprintf("[[vectors]]\ninput_file = 'vector.sh'\nparameters = 'index=%d'\noutput = '{}'\n", index)
	}
	for name, content := range map[string]string{"kernel.toml": settings, "vector.sh": "[ ! -e " + flagPath + " ] || sleep 4"} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
	}
	return directory
}

// runJobDuringKernelChange applies change to the kernel's script during the first runs of a job, and returns an error
// unless that job is certified. Each later run takes rerunSeconds more.
func runJobDuringKernelChange(t *testing.T, vectorCount, rerunSeconds int, change func(path string) error) error {
	slowFlagPath, releaseFlagPath := filepath.Join(t.TempDir(), "slow"), filepath.Join(t.TempDir(), "release")
	c := startKernelCluster(t, record.OwnerCount, writeKernelWithSlowVectors(t, slowFlagPath, vectorCount))
	device, _ := c.enrollDevice(0, "camera")
	control, err := device.Run(c.ctx, client.Job{Kernel: "shell", Input: []byte("true")})
	require.NoError(t, err)
	require.Equal(t, record.StatusCertified, control.Status)

	script := fmt.Sprintf("[ ! -e %[1]s ] || sleep %[2]d; until [ -e %[1]s ]; do sleep 0.05; done", releaseFlagPath, rerunSeconds)
	accepted, err := device.Submit(c.ctx, client.Job{Kernel: "shell", Input: []byte(script)})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(slowFlagPath, nil, 0o600))
	require.NoError(t, change(filepath.Join(c.Directory, "kernels", "shell-1", "kernel.sh")))
	require.NoError(t, os.WriteFile(releaseFlagPath, nil, 0o600))
	result, err := accepted.Collect(c.ctx)
	require.NoError(t, err)
	if result.Status != record.StatusCertified {
		return fmt.Errorf("the accepted job ended as %s", result.Status)
	}
	return nil
}

func TestAcceptedJobSurvivesAModeChangeOfAKernelWithSlowVectors(t *testing.T) {
	knownbug.ExpectFailure(t, "N15-2", runJobDuringKernelChange(t, 8, 0, func(path string) error { return os.Chmod(path, 0o755) }))
}

// The vectors take 16 s, which is within the deadline, but not together with 4 s before the change and a run of 6 s.
func TestAcceptedJobSurvivesATouchOfAKernelWhoseVectorsFitTheDeadline(t *testing.T) {
	knownbug.ExpectFailure(t, "N27-4", runJobDuringKernelChange(t, 4, 6, func(path string) error {
		time.Sleep(4 * time.Second)
		return os.Chtimes(path, time.Time{}, time.Now())
	}))
}
