package e2e

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/localcluster"
	"github.com/kaldmark-port/tallyport/record"
)

func TestOwnerRotatesAnOfflineRootKeyAndListsFromAnotherMachine(t *testing.T) {
	p := startPort(beginClusterTest(t), t)
	owner := p.owners[0]
	owner.run(0, "owner rotate-keys --directory . --root")
	owner.run(0, "manifest amend --manifest consortium.toml --owner-file owner.toml --output keys.toml")
	owner.enactAmendment("keys.toml", p.owners[:5]...)
	p.waitForSeats(1, owner)

	owner.sendFile("seat.toml", owner, "remote.toml")
	owner.editFile("remote.toml", "'data'", "'absent'")
	require.Contains(t, owner.run(0, "device list --config remote.toml").stdout, "gate")
}

func TestInterruptedCreationOfCredentialsCanBeRepeated(t *testing.T) {
	c := startCluster(t, localcluster.Spec{WorkerCount: 7})
	names := []string{"name"}
	for index := range 300 {
		names = append(names, fmt.Sprint("camera-", index))
	}
	require.NoError(t, os.WriteFile(filepath.Join(c.Directory, "names.csv"), []byte(strings.Join(names, "\n")), 0o600))
	arguments := []string{"device", "enroll", "--config", c.GetConfigPath(c.Nodes[0]), "--csv", "names.csv", "--create-in", "cameras"}
	// The limit on file sizes ends each creation at its first write.
	interrupted := exec.CommandContext(c.ctx, "sh", append([]string{"-c", `ulimit -f 0 && exec "$@"`, "sh", executable}, arguments...)...)
	interrupted.Dir = c.Directory
	require.Error(t, interrupted.Run())
	require.DirExists(t, filepath.Join(c.Directory, "cameras"))
	require.Contains(t, runCommand(c.ctx, c.Directory, arguments...).requireExitCode(t, 0).stdout, "300 enrolled")
}

func TestCurlExampleUploadsWithAndWithoutARelay(t *testing.T) {
	c := startCluster(t, localcluster.Spec{WorkerCount: 7})
	content, err := os.ReadFile(c.GetManifestPath())
	require.NoError(t, err)
	crlfManifestPath := filepath.Join(t.TempDir(), "consortium.toml")
	require.NoError(t, os.WriteFile(crlfManifestPath, []byte(strings.ReplaceAll(string(content), "\n", "\r\n")), 0o600))
	inputPath := filepath.Join(t.TempDir(), "log[1]{a}.csv") // These are patterns for curl.
	require.NoError(t, os.Rename(c.writeInput(1), inputPath))
	runExample := func(manifestPath string) (hasRelay bool) {
		var ack strings.Builder
		command := exec.CommandContext(c.ctx, "../../examples/submit/submit.sh", manifestPath, c.GetCredentialDirectory(record.RoleDevice), "cold-chain", inputPath)
		command.Stderr = &ack
		output, err := command.Output()
		require.NoError(t, err, ack.String())
		require.Contains(t, string(output), `"status": "certified"`)
		return strings.Contains(ack.String(), `"relay"`)
	}
	require.True(t, runExample(c.GetManifestPath()))
	require.NoError(t, c.Terminate(testTimeout, c.ListNames(localcluster.RoleWorker, 0)...))
	waitUntil(c.ctx, t, func() error {
		if runExample(crlfManifestPath) {
			return errors.New("the job still has a relay")
		}
		return nil
	})
}
