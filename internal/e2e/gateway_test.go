package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/feed"
	"github.com/kaldmark-port/tallyport/internal/localcluster"
	"github.com/kaldmark-port/tallyport/record"
)

// The tests of internal/gateway share one cluster, and so can neither stop its seats nor prune its ledger.
func TestGatewayRepeatsNoArchivedJobAndReportsTheGapInItsFeed(t *testing.T) {
	c := startCluster(t, localcluster.Spec{WorkerCount: record.OwnerCount})
	run := func(arguments ...string) string {
		return strings.TrimSpace(runCommand(c.ctx, c.Directory, arguments...).requireExitCode(t, 0).stdout)
	}
	ports, err := localcluster.ReservePorts(1)
	require.NoError(t, err)
	defer ports.Release()
	configuration := fmt.Sprintf("manifest = 'consortium.toml'\nowner = 'owner0'\ndevice_directory = '.'\n[http]\nlisten_address = '%s'\nplaintext = true\n", ports.Addresses[0])
	startGateway := func(keys, tables string) *backgroundProcess {
		require.NoError(t, os.WriteFile(filepath.Join(c.Directory, "gateway.toml"), []byte(keys+configuration+tables), 0o644))
		process := startBackground(c.ctx, t, c.Directory, executable, "gateway", "run", "--config", "gateway.toml")
		process.waitForOutput(c.ctx, t, "listening")
		return process
	}
	process := startGateway("", "")
	token := run("gateway", "add", "--config", "gateway.toml", "--name", "device", "--kernel", "cold-chain")
	post := func(expectedStatusCode int, query string) string {
		request, err := http.NewRequestWithContext(c.ctx, http.MethodPost, "http://"+ports.Addresses[0]+"/v1/jobs?"+query, bytes.NewReader(newJob(1).Input))
		require.NoError(t, err)
		request.SetBasicAuth("device", token)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.Equal(t, expectedStatusCode, response.StatusCode, "%s", body)
		return string(body)
	}
	post(http.StatusOK, "wait=2m")

	seats := c.ListNames(localcluster.RoleSeat)
	require.NoError(t, c.Kill(seats...))
	post(http.StatusAccepted, "key=a&wait=1s")
	process.kill()
	require.NoError(t, os.CopyFS(filepath.Join(c.Directory, "old-data"), os.DirFS(filepath.Join(c.Directory, "data"))))
	process = startGateway("", "")
	require.NoError(t, c.Restart(seats...))
	require.Contains(t, post(http.StatusOK, "key=a&wait=2m"), "owner0/device/2")
	process.kill()
	for _, seat := range c.Nodes[:record.OwnerCount] {
		waitForSuccess(c.ctx, t, c.Directory, "job", "get", "--manifest", "consortium.toml", "--device", "device", "--seat", fmt.Sprint(seat.Owner), "--wait", "owner0/device/2")
		// A prune keeps a job while one of its runs may still vote, as after a hedge.
		waitUntil(c.ctx, t, func() error {
			run("ledger", "archive", "--config", c.GetConfigPath(seat), "--directory", "archive")
			run("ledger", "prune", "--config", c.GetConfigPath(seat), "--directory", "archive")
			read := runCommand(c.ctx, c.Directory, "job", "get", "--manifest", "consortium.toml", "--device", "device", "--seat", fmt.Sprint(seat.Owner), "owner0/device/2")
			if !strings.Contains(read.stderr, "archived") {
				return fmt.Errorf("seat %d still serves the job: %s", seat.Owner, read.stderr)
			}
			return nil
		})
	}
	require.NoError(t, c.Kill(seats...))
	require.NoError(t, c.Restart(seats...))
	require.NoError(t, c.WaitUntilReady(c.ctx))

	process = startGateway("data_directory = 'old-data'\n", "")
	require.Contains(t, post(http.StatusFailedDependency, "key=a&wait=2m"), "may have run as sequence 2")
	process.kill()

	events := make(chan string, 10)
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		var event struct{ Type, ID string }
		if json.NewDecoder(request.Body).Decode(&event) == nil {
			events <- event.Type + " " + event.ID
		}
	}))
	defer receiver.Close()
	cursor := feed.FormatCursor(c.Manifest.ID(), feed.Origin)
	process = startGateway("data_directory = 'new-data'\n", fmt.Sprintf("[[webhooks]]\nname = 'a'\nurl = '%s'\nreader_directory = 'reader'\nfirst_cursor = '%s'\n", receiver.URL, cursor))
	require.Contains(t, post(http.StatusOK, "wait=2m"), "owner0/device/3")
	receiveEvent := func() (event string) {
		select {
		case event = <-events:
		case <-c.ctx.Done():
			require.FailNow(t, "no event arrived before the timeout")
		}
		return event
	}
	// The log may advance between the seats' prunes. A gap then ends where the first five answers agree, and another follows.
	event := receiveEvent()
	for hasGap := true; hasGap; hasGap = strings.HasPrefix(event, "tallyport.feed.gap") {
		require.Contains(t, event, "tallyport.feed.gap "+cursor+"..")
		_, cursor, _ = strings.Cut(event, "..")
		event = receiveEvent()
	}
	require.Contains(t, event, "tallyport.job.certified owner0/device/3")
	process.kill()

	// A job that has only waited for its device's enrollment cannot be the archived one.
	require.NoError(t, os.RemoveAll(filepath.Join(c.Directory, "device")))
	token = run("gateway", "add", "--config", "gateway.toml", "--name", "device", "--kernel", "cold-chain")
	process = startGateway("data_directory = 'rekeyed-data'\n", "")
	require.Contains(t, post(http.StatusAccepted, "key=b&wait=2m"), "not authorized")
	process.kill()
	keys := run("gateway", "list", "--config", "gateway.toml")
	require.NoError(t, os.WriteFile(filepath.Join(c.Directory, "keys.csv"), []byte(keys), 0o644))
	run("device", "enroll", "--config", c.GetConfigPath(c.Nodes[0]), "--csv", "keys.csv", "--replace")
	for _, seat := range c.Nodes[:record.OwnerCount] {
		waitForSuccess(c.ctx, t, c.Directory, "job", "get", "--manifest", "consortium.toml", "--device", "device", "--seat", fmt.Sprint(seat.Owner), "owner0/device/3")
	}
	startGateway("data_directory = 'rekeyed-data'\n", "")
	require.Contains(t, post(http.StatusOK, "key=b&wait=2m"), "owner0/device/4")
}
