package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/feed/feedtest"
	"github.com/kaldmark-port/tallyport/internal/localcluster"
	"github.com/kaldmark-port/tallyport/internal/seat/operator"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/record"
)

// feedLine is one line of job watch.
type feedLine struct {
	jobOutput
	Cursor string
}

// parseFeed skips the lines that are not JSON objects, and requires that no job is repeated.
func (r commandResult) parseFeed(t *testing.T) (lines []feedLine) {
	t.Helper()
	isListed := map[string]bool{}
	for text := range strings.Lines(r.stdout) {
		if strings.HasPrefix(text, "{") {
			var line feedLine
			require.NoError(t, json.Unmarshal([]byte(text), &line), text)
			require.False(t, isListed[line.JobID], line.JobID)
			lines, isListed[line.JobID] = append(lines, line), true
		}
	}
	return lines
}

func TestWatchMissesNothingThroughKillsAndEndsAtARevocation(t *testing.T) {
	c := startCluster(t, localcluster.Spec{})
	device, _ := c.enrollDevice(0, "camera")
	rival, _ := c.enrollDevice(1, "crane")
	watch := []string{"job", "watch", "--manifest", "consortium.toml", "--device", "reader", "--json"}
	watcher := startBackground(c.ctx, t, c.Directory, append([]string{executable}, watch...)...)
	var expected []string
	runJobs := func() {
		for seed := range uint64(2) {
			expected = append(expected, c.Manifest.FormatJobID(c.runJob(device, seed).JobID))
			c.runJob(rival, seed)
		}
		watcher.waitForOutput(c.ctx, t, `"`+expected[len(expected)-1]+`"`)
	}
	runJobs()
	// Whichever seat is the source dies in one of these rounds.
	for _, seats := range [][]string{{"seat:0", "seat:1"}, {"seat:2", "seat:3"}, {"seat:4", "seat:5"}, {"seat:6"}} {
		require.NoError(t, c.Kill(seats...))
		runJobs()
		require.NoError(t, c.Restart(seats...))
		require.NoError(t, c.WaitUntilReady(c.ctx))
	}
	require.NoError(t, watcher.Process.Signal(syscall.SIGINT))
	require.NoError(t, watcher.Wait())
	lines := commandResult{stdout: watcher.output.String()}.parseFeed(t)
	require.Len(t, lines, len(expected))
	for index, line := range lines {
		require.Equal(t, expected[index], line.JobID)
		require.Equal(t, "certified", line.Status)
		require.NotEmpty(t, line.Output)
	}
	require.NotContains(t, watcher.output.String(), "false feed")
	resumed := runCommand(c.ctx, c.Directory, append(watch, "--cursor", lines[2].Cursor, "--device-name", "owner0/camera", "--limit", "4")...)
	require.Equal(t, lines[3:7], resumed.requireExitCode(t, 0).parseFeed(t))
	require.Contains(t, runCommand(c.ctx, c.Directory, append(watch, "--cursor", lines[2].Cursor+"0")...).requireExitCode(t, 2).stderr, "checksum")

	watcher = startBackground(c.ctx, t, c.Directory, append(append([]string{executable}, watch...), "--cursor", lines[len(lines)-1].Cursor)...)
	runJobs()
	endpoint, err := c.NewOperatorClient(0)
	require.NoError(t, err)
	_, err = endpoint.Enroll(c.ctx, operator.EnrollRequest{Role: record.RoleReader, Entries: []operator.Entry{{Name: "reader"}}, Revoke: true})
	require.NoError(t, err)
	c.runJob(device, 0)
	require.Error(t, watcher.Wait())
	require.Contains(t, watcher.output.String(), "not authorized")
	require.Len(t, commandResult{stdout: watcher.output.String()}.parseFeed(t), 2)
}

// redirectingDialer replaces some addresses.
type redirectingDialer map[string]string

func (d redirectingDialer) Dial(ctx context.Context, address string) (net.Conn, error) {
	if replacement, found := d[address]; found {
		address = replacement
	}
	return transport.TCP{}.Dial(ctx, address)
}

// startFeedLiar returns an address at which the seat of owner, under its own TLS key, lies about its feed.
func (c *testCluster) startFeedLiar(owner record.Owner, lie feedtest.Lie) string {
	seatConfig, err := config.LoadSeat(c.GetConfigPath(c.Nodes[owner]))
	require.NoError(c.t, err)
	listener, err := transport.TCP{}.Listen("127.0.0.1:0")
	require.NoError(c.t, err)
	server := transport.NewServer(seatConfig.TLSKey)
	server.HandleHTTP(feedtest.NewLiar(c.Manifest, owner, transport.TCP{}, c.Manifest.Owners[owner].SeatAddress, lie))
	var running sync.WaitGroup
	running.Go(func() { assert.NoError(c.t, server.Serve(c.t.Context(), listener)) })
	c.t.Cleanup(running.Wait)
	return listener.Addr().String()
}

func TestTwoLyingSeatsDropNoResultWhileTwoOthersAreDown(t *testing.T) {
	c := startCluster(t, localcluster.Spec{})
	device, identity := c.enrollDevice(0, "camera")
	require.NoError(t, c.Kill("seat:5", "seat:6"))
	dialer := redirectingDialer{}
	for owner := range record.Owner(record.MaxFaultyOwners) {
		dialer[c.Manifest.Owners[owner].SeatAddress] = c.startFeedLiar(owner, feedtest.DropResults(2))
	}
	var log lockedBuffer
	consumer := client.New(c.Manifest, client.Options{Dialer: dialer, Logger: slog.New(slog.NewTextHandler(&log, nil))})
	defer consumer.Close()
	expected := c.runJob(device, 0)
	for batch, err := range consumer.WatchResults(c.ctx, identity, client.WatchOptions{Kernel: newJob(0).Kernel}) {
		require.NoError(t, err)
		if len(batch.Results) == 0 {
			continue
		}
		require.Len(t, batch.Results, 1)
		requireSameOutcome(t, expected.Certificate, batch.Results[0].Certificate)
		// A liar is named only if its statement arrives before the third honest one.
		if expected.JobID.Sequence >= 4 && strings.Contains(log.String(), "false feed") {
			break
		}
		expected = c.runJob(device, expected.JobID.Sequence)
	}
	require.NotRegexp(t, fmt.Sprintf("false feed.*seat=owner[%d-6]", record.MaxFaultyOwners), log.String())
}
