package e2e

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/localcluster"
	"github.com/kaldmark-port/tallyport/placement"
	"github.com/kaldmark-port/tallyport/record"
)

// copyDevice returns the name of a second directory with the ready-made device's key and state.
func (c *testCluster) copyDevice(name string) string {
	destination := filepath.Join(c.Directory, name)
	require.NoError(c.t, os.CopyFS(destination, os.DirFS(c.GetCredentialDirectory(record.RoleDevice))))
	require.NoError(c.t, filepath.WalkDir(destination, func(path string, _ os.DirEntry, _ error) error { return os.Chmod(path, 0o700) }))
	return name
}

func TestConcurrentSubmitsOfOneIDHaveOneWinner(t *testing.T) {
	c := startCluster(t, localcluster.Spec{})
	inputs := []string{c.writeInput(1), c.writeInput(2)}
	directories := make([]string, 6)
	for index := range directories {
		directories[index] = c.copyDevice(fmt.Sprintf("copy-%d", index))
	}
	results := runConcurrently(len(directories), func(index int) commandResult {
		return c.submit(directories[index], "--job-id", "owner0/device/1", inputs[index%2])
	})
	require.ElementsMatch(t, []int{0, 4}, []int{results[0].exitCode, results[1].exitCode}, "%v", results)
	for index, result := range results {
		require.Equal(t, results[index%2].parseJob(t), result.requireExitCode(t, results[index%2].exitCode).parseJob(t))
		require.Equal(t, results[0].parseJob(t).Assignment, result.parseJob(t).Assignment)
	}
	require.Equal(t, "owner0/device/2", c.submit("device", inputs[0]).requireExitCode(t, 0).parseJob(t).JobID)
}

func TestConcurrentSubmitsOnOneDeviceDirectory(t *testing.T) {
	c := startCluster(t, localcluster.Spec{})
	var inputs, expectedIDs, actualIDs []string
	for index := range uint64(6) {
		inputs, expectedIDs = append(inputs, c.writeInput(index)), append(expectedIDs, fmt.Sprintf("owner0/device/%d", index+1))
	}
	results := runConcurrently(len(inputs), func(index int) commandResult {
		return c.submit("device", "--output", inputs[index]+".json", inputs[index])
	})
	for index, result := range results {
		actualIDs = append(actualIDs, result.requireExitCode(t, 0).parseJob(t).JobID)
		runCommand(c.ctx, c.Directory, "verify", "--manifest", "consortium.toml", "--input", inputs[index], inputs[index]+".json").requireExitCode(t, 0)
	}
	require.ElementsMatch(t, expectedIDs, actualIDs)
}

func TestSubmitResumesItsOutboxAfterAKill(t *testing.T) {
	c := startCluster(t, localcluster.Spec{})
	c.submit("device", c.writeInput(1)).requireExitCode(t, 0)
	require.NoError(t, c.Pause("seat:4", "seat:5", "seat:6"))
	interrupted := startBackground(c.ctx, t, c.Directory, append([]string{executable}, buildSubmitArguments("device", c.writeInput(2))...)...)
	interrupted.waitForOutput(c.ctx, t, "retry-after")
	interrupted.kill()
	require.NoError(t, os.Remove(c.writeInput(2)))
	require.NoError(t, c.Resume("seat:4", "seat:5", "seat:6"))

	resumeArguments := []string{"submit", "--manifest", "consortium.toml", "--device", "device", "--resume", "--json"}
	job := runCommand(c.ctx, c.Directory, resumeArguments...).requireExitCode(t, 0).parseJob(t)
	require.Equal(t, "owner0/device/2", job.JobID)
	require.Equal(t, "certified", job.Status)
	require.Empty(t, runCommand(c.ctx, c.Directory, resumeArguments...).requireExitCode(t, 0).stdout)
}

func TestSeatsWithDifferentPoliciesAgree(t *testing.T) {
	c := startCluster(t, localcluster.Spec{EditSeat: func(node localcluster.Node, file *config.SeatFile) {
		file.Placement.Policy = []string{placement.NameLoadAware, placement.NameRandom}[node.Owner%2]
	}})
	for owner := range record.Owner(4) {
		device, identity := c.enrollDevice(owner, fmt.Sprintf("camera-%d", owner))
		result := c.runJob(device, uint64(owner))
		expected := c.fetchJob(identity, result.JobID, owner).Ack.Record
		for seat := range record.Owner(record.OwnerCount) {
			state := c.fetchJob(identity, result.JobID, seat)
			require.Equal(t, expected, state.Ack.Record)
			requireSameOutcome(t, result.Certificate, state.Result.Certificate)
		}
	}
}

// readCounter returns the value of a metric at seat. name includes the labels.
func (c *testCluster) readCounter(seat record.Owner, name string) int {
	return c.readMetric(c.OperatorAddresses[seat], name)
}

func (c *testCluster) readMetric(address, name string) (value int) {
	request, err := http.NewRequestWithContext(c.ctx, http.MethodGet, "http://"+address+"/metrics", nil)
	require.NoError(c.t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(c.t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(c.t, err)
	_, sample, _ := strings.Cut(string(body), "\n"+name+" ")
	_, err = fmt.Sscan(sample, &value)
	require.NoError(c.t, err, name)
	return value
}
