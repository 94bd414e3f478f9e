package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/feed"
	"github.com/kaldmark-port/tallyport/internal/localcluster"
	"github.com/kaldmark-port/tallyport/internal/testconsortium/released"
	"github.com/kaldmark-port/tallyport/record"
)

// testGateway runs in the directory of a consortium.
type testGateway struct {
	*backgroundProcess
	t                         *testing.T
	ctx                       context.Context
	directory, address, token string
}

// startTestGateway puts keys above the table [http] of the configuration, and tables below.
func startTestGateway(ctx context.Context, t *testing.T, directory, keys, tables string) *testGateway {
	ports, err := localcluster.ReservePorts(1)
	require.NoError(t, err)
	t.Cleanup(ports.Release)
	g := &testGateway{t: t, ctx: ctx, directory: directory, address: ports.Addresses[0]}
	configuration := fmt.Sprintf("manifest = 'consortium.toml'\nowner = 'owner0'\n%s\n[http]\nlisten_address = '%s'\nplaintext = true\n%s", keys, g.address, tables)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "gateway.toml"), []byte(configuration), 0o644))
	g.backgroundProcess = startBackground(ctx, t, directory, executable, "gateway", "run", "--config", "gateway.toml")
	g.waitForOutput(ctx, t, "listening")
	return g
}

func (g *testGateway) requireSuccess(arguments ...string) string {
	return strings.TrimSpace(runCommand(g.ctx, g.directory, arguments...).requireExitCode(g.t, 0).stdout)
}

// sendRequest sends a POST, or a GET if input is nil.
func (g *testGateway) sendRequest(target string, input []byte) (statusCode int, body []byte) {
	g.t.Helper()
	method := http.MethodPost
	if input == nil {
		method = http.MethodGet
	}
	request, err := http.NewRequestWithContext(g.ctx, method, "http://"+g.address+target, bytes.NewReader(input))
	require.NoError(g.t, err)
	request.Header.Set("Authorization", "Bearer "+g.token)
	response, err := http.DefaultClient.Do(request)
	require.NoError(g.t, err)
	defer response.Body.Close()
	body, err = io.ReadAll(response.Body)
	require.NoError(g.t, err)
	return response.StatusCode, body
}

func (g *testGateway) requireResponse(expectedStatusCode int, target string, input []byte) []byte {
	g.t.Helper()
	statusCode, body := g.sendRequest(target, input)
	require.Equal(g.t, expectedStatusCode, statusCode, "%s", body)
	return body
}

func TestGatewayAnswersARetryAfterItsKernelIsRetired(t *testing.T) {
	c := startCluster(t, localcluster.Spec{WorkerCount: record.OwnerCount})
	g, input := startTestGateway(c.ctx, t, c.Directory, "device_directory = '.'", ""), newJob(1).Input
	g.token = g.requireSuccess("gateway", "add", "--config", "gateway.toml", "--name", "device", "--kernel", "cold-chain")
	expected := g.requireResponse(http.StatusOK, "/v1/jobs?wait=2m&key=a", input)

	g.requireSuccess("manifest", "amend", "--manifest", "consortium.toml", "--output", "amendment.toml", "--retire-kernel", "cold-chain/1")
	for owner := range record.Quorum {
		g.requireSuccess("manifest", "sign", "--manifest", "consortium.toml", "--amendment", "amendment.toml", "--directory", fmt.Sprint("owners/", owner))
	}
	g.requireSuccess("manifest", "submit", "--config", c.GetConfigPath(c.Nodes[0]), "amendment.toml")
	// An unknown kernel makes the gateway ask for amendments, and its refusal lists the known ones.
	// If the seats do not confirm the manifest in time, the job is accepted and then fails with 424.
	requestCount := 0
	waitForRefusal := func(kernel string) {
		waitUntil(c.ctx, t, func() error {
			requestCount++
			statusCode, body := g.sendRequest(fmt.Sprintf("/v1/jobs?wait=2m&kernel=%s&key=new%d", kernel, requestCount), input)
			require.Contains(t, []int{http.StatusBadRequest, http.StatusFailedDependency}, statusCode, "%s", body)
			if statusCode != http.StatusBadRequest || kernel == "absent" && bytes.Contains(body, []byte("cold-chain")) {
				return fmt.Errorf("the gateway has not confirmed the amendment: %d %s", statusCode, body)
			}
			return nil
		})
	}
	waitForRefusal("absent")
	require.Equal(t, expected, g.requireResponse(http.StatusOK, "/v1/jobs?key=a", input))
	g.requireResponse(http.StatusConflict, "/v1/jobs?key=a", newJob(2).Input)
	waitForRefusal("cold-chain")
}

// Three seats have pruned the result, and two of the four that hold it are down.
func TestWebhookWaitsAfterAnInconclusiveDenial(t *testing.T) {
	c := startCluster(t, localcluster.Spec{WorkerCount: record.OwnerCount})
	run := func(arguments ...string) { runCommand(c.ctx, c.Directory, arguments...).requireExitCode(t, 0) }
	require.NoError(t, os.WriteFile(filepath.Join(c.Directory, "input"), newJob(1).Input, 0o644))
	run("submit", "--manifest", "consortium.toml", "--device", "device", "--kernel", "cold-chain", "input")
	for _, seat := range c.Nodes[:record.OwnerCount] {
		waitForSuccess(c.ctx, t, c.Directory, "job", "get", "--manifest", "consortium.toml", "--device", "device", "--seat", fmt.Sprint(seat.Owner), "--wait", "owner0/device/1")
	}
	for _, seat := range c.Nodes[:feed.ConfirmationCount] {
		waitUntil(c.ctx, t, func() error {
			run("ledger", "archive", "--config", c.GetConfigPath(seat), "--directory", "archive")
			run("ledger", "prune", "--config", c.GetConfigPath(seat), "--directory", "archive")
			if read := runCommand(c.ctx, c.Directory, "job", "get", "--manifest", "consortium.toml", "--device", "reader", "--seat", fmt.Sprint(seat.Owner), "owner0/device/1"); !strings.Contains(read.stderr, "archived") {
				return fmt.Errorf("seat %d has not pruned the job: %s", seat.Owner, read.stderr)
			}
			return nil
		})
	}
	require.NoError(t, c.Kill("seat:5", "seat:6"))

	events := make(chan string, 10)
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		var event struct{ Type, ID string }
		if json.NewDecoder(request.Body).Decode(&event) == nil {
			events <- event.Type + " " + event.ID
		}
	}))
	defer receiver.Close()
	cursor := feed.FormatCursor(c.Manifest.ID(), feed.Origin)
	g := startTestGateway(c.ctx, t, c.Directory, "", fmt.Sprintf("[[webhooks]]\nname = 'a'\nurl = '%s'\nreader_directory = 'reader'\nfirst_cursor = '%s'\n", receiver.URL, cursor))
	g.waitForOutput(c.ctx, t, "the seats have pruned")
	require.NoError(t, c.Restart("seat:5", "seat:6"))
	select {
	case event := <-events:
		require.Equal(t, "tallyport.job.certified owner0/device/1", event)
	case <-c.ctx.Done():
		require.FailNow(t, "no event arrived before the timeout")
	}
}

// scripts/write-released-gateway describes the state of each key.
func TestGatewayContinuesTheReleasedStore(t *testing.T) {
	u := &upgradeTest{ctx: beginClusterTest(t), t: t, Layout: released.ExtractGateway(t)}
	readFile := func(name string) []byte {
		content, err := os.ReadFile(filepath.Join(u.Directory, name))
		require.NoError(t, err)
		return content
	}
	dev, _ := startDev(u.ctx, t, u.Directory)
	g := startTestGateway(u.ctx, t, u.Directory, "", "")
	g.token = strings.TrimSpace(string(readFile("token")))
	require.Equal(t, readFile("certificates/finished.json"), g.requireResponse(http.StatusOK, "/v1/jobs/finished", nil))
	g.requireResponse(http.StatusNotFound, "/v1/jobs/dormant", nil)
	for key, sequence := range map[string]int{"finished": 1, "restarted-2": 4, "restarted-1": 5, "logged": 6, "dormant": 7, "inline": 8, "file": 9} {
		if key != "dormant" {
			g.requireResponse(http.StatusOK, "/v1/jobs/"+key+"?wait=2m", nil) // It needs no retry.
		}
		file := g.requireResponse(http.StatusOK, "/v1/jobs?wait=2m&key="+key+"&reference="+key, readFile("inputs/"+key))
		require.NoError(t, os.WriteFile(filepath.Join(u.Directory, "answer.json"), file, 0o644))
		require.Equal(t, fmt.Sprint("owner0/gate/", sequence), u.requireSuccess("verify", "--json", "--input", "inputs/"+key, "answer.json").parseJob(t).JobID, key)
	}
	// The log has no job beside those and the two that failed.
	require.Contains(t, string(g.requireResponse(http.StatusOK, "/v1/jobs?wait=2m", readFile("inputs/inline"))), `"owner0/gate/10"`)
	require.NoError(t, dev.Process.Signal(syscall.SIGTERM))
	require.NoError(t, dev.Wait())
}
