package e2e

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/localcluster"
)

func (c *testCluster) runOutbox(deviceDirectory string, arguments ...string) commandResult {
	return runCommand(c.ctx, c.Directory, slices.Concat([]string{"outbox"}, arguments, []string{"--manifest", "consortium.toml", "--device", deviceDirectory})...)
}

func (c *testCluster) listOutbox(deviceDirectory string) (jobs []map[string]string) {
	require.NoError(c.t, json.Unmarshal([]byte(c.runOutbox(deviceDirectory, "list", "--json").requireExitCode(c.t, 0).stdout), &jobs))
	return jobs
}

// A copy of the directory signs IDs that the original has used. Unlike other failures, that needs no deadline.
func TestOutboxCommandsListRetryAndDiscardFailedJobs(t *testing.T) {
	c := startCluster(t, localcluster.Spec{})
	c.submit("device", c.writeInput(0)).requireExitCode(t, 0)
	require.NoError(t, os.CopyFS(filepath.Join(c.Directory, "copy"), os.DirFS(filepath.Join(c.Directory, "device"))))
	require.NoError(t, os.Chmod(filepath.Join(c.Directory, "copy", "key.pem"), 0o600))
	for seed := range uint64(4) {
		usedID := c.submit("device", c.writeInput(0)).requireExitCode(t, 0).parseJob(t).JobID
		repeated := c.submit("copy", "--job-id", usedID, c.writeInput(seed))
		kept := c.listOutbox("copy")
		require.Len(t, kept, int(seed), "input 0 has a certificate")
		if seed > 0 {
			require.Subset(t, kept[seed-1], map[string]string{"job_id": usedID, "state": "failed"})
			require.Contains(t, repeated.requireExitCode(t, 4).stderr, "is kept as "+kept[seed-1]["input_path"])
		}
	}
	kept := c.listOutbox("copy")
	c.runOutbox("copy", "discard").requireExitCode(t, 2)
	c.runOutbox("copy", "discard", kept[0]["name"], "no-such-job").requireExitCode(t, 1)
	retriedID := c.runOutbox("copy", "retry", "--json", kept[0]["job_id"]).requireExitCode(t, 0).parseJob(t).JobID
	c.submit("copy", "--job-id", retriedID, c.writeInput(1)).requireExitCode(t, 0)

	c.runOutbox("copy", "discard", kept[1]["name"]).requireExitCode(t, 0)
	require.Equal(t, kept[2:], c.listOutbox("copy"))
	require.Contains(t, c.runOutbox("copy", "list").requireExitCode(t, 0).stdout, kept[2]["name"])
	c.runOutbox("copy", "discard", "--all").requireExitCode(t, 0)
	require.Empty(t, c.listOutbox("copy"))
	require.NoFileExists(t, filepath.Join(c.Directory, kept[2]["input_path"]))
}
