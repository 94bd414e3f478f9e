package seat_test

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/gen/devicev1/devicev1connect"
	"github.com/kaldmark-port/tallyport/internal/localcluster"
	"github.com/kaldmark-port/tallyport/internal/seat"
	"github.com/kaldmark-port/tallyport/internal/seat/operator"
	"github.com/kaldmark-port/tallyport/internal/testconsortium/released"
	"github.com/kaldmark-port/tallyport/record"
)

const testTimeout = 2 * time.Minute

func loadConfig(t *testing.T, layout *localcluster.Layout, owner record.Owner) *config.Seat {
	seatConfig, err := config.LoadSeat(layout.GetConfigPath(layout.Nodes[owner]))
	require.NoError(t, err)
	return seatConfig
}

// startSeat runs a seat in this process, until the end of the test.
func startSeat(t *testing.T, seatConfig *config.Seat) {
	var group sync.WaitGroup
	group.Go(func() { assert.NoError(t, seat.Run(t.Context(), seatConfig, seat.Options{})) })
	t.Cleanup(group.Wait)
}

// waitForPhase returns the first phase that the seat reports.
func waitForPhase(t *testing.T, seatConfig *config.Seat) (phase operator.Phase) {
	require.Eventually(t, func() bool {
		status, err := operator.NewClient(seatConfig.OperatorAddress, "").GetStatus(t.Context())
		phase = status.Phase
		return err == nil
	}, testTimeout, 10*time.Millisecond)
	return phase
}

// requireRefusedStart returns the error of a start that must change no file.
func requireRefusedStart(t *testing.T, seatConfig *config.Seat, unreadablePath string) error {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	disk := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		switch operation.Kind {
		case errorfs.OpRemove, errorfs.OpRemoveAll, errorfs.OpRename, errorfs.OpFileWrite, errorfs.OpFileWriteAt:
			t.Errorf("the start changed %s", operation.Path)
			cancel()
		case errorfs.OpFileRead, errorfs.OpFileReadAt:
			if operation.Path == unreadablePath {
				return syscall.EIO
			}
		default:
		}
		return nil
	}))
	err := seat.Run(ctx, seatConfig, seat.Options{FS: disk, MarkRecovering: true})
	require.Error(t, err)
	return err
}

func TestReadErrorStopsTheStart(t *testing.T) {
	layout := released.ExtractAmended(t, released.Second, released.IdleInEpoch1)
	for _, name := range []string{"signed-epoch", "epochs.json", "ledger/epochs.json", "snapshot", "wal-1/000000000002.wal"} {
		require.ErrorIs(t, requireRefusedStart(t, loadConfig(t, layout, 0), filepath.Join(layout.GetDataDirectory(0), name)), syscall.EIO, name)
	}
}

func TestDirectoryOfAnotherSeatOrProcessIsRefused(t *testing.T) {
	layout := released.ExtractAmended(t, released.Second, released.IdleInEpoch1)
	for _, foreign := range []*config.Seat{loadConfig(t, layout, 1), loadConfig(t, released.Extract(t), 0)} {
		foreign.DataDirectory = layout.GetDataDirectory(0)
		require.ErrorContains(t, requireRefusedStart(t, foreign, ""), "belongs to seat 0")
	}
	startSeat(t, loadConfig(t, layout, 0))
	waitForPhase(t, loadConfig(t, layout, 0))
	require.ErrorContains(t, requireRefusedStart(t, loadConfig(t, layout, 0), ""), "another process may be using")
}

func readOperatorPath(t *testing.T, seatConfig *config.Seat, path string) string {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+seatConfig.OperatorAddress+path, nil)
	require.NoError(t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	body, err := io.ReadAll(response.Body)
	require.NoError(t, errors.Join(err, response.Body.Close()))
	return string(body)
}

func TestEarlyBinaryWaitsForTheAmendmentAndSaysSo(t *testing.T) {
	seatConfig := loadConfig(t, released.ExtractAmended(t, released.Second, released.IdleInEpoch0), 0)
	startSeat(t, seatConfig)
	require.Equal(t, operator.PhaseJoining, waitForPhase(t, seatConfig))
	_, err := net.Dial("tcp", seatConfig.ListenAddress)
	require.ErrorIs(t, err, syscall.ECONNREFUSED, "the seat announces nothing to its peers")
	assert.Contains(t, readOperatorPath(t, seatConfig, "/metrics"), `tallyport_seat_phase{phase="joining"} 1`)
	assert.Contains(t, readOperatorPath(t, seatConfig, "/"), "phase joining")
}

func TestUpgradingSeatRefusesWithRetryAfter(t *testing.T) {
	seatConfig := loadConfig(t, released.Extract(t), 0)
	startSeat(t, seatConfig)
	require.Equal(t, operator.PhaseUpgrading, waitForPhase(t, seatConfig))
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "https://"+seatConfig.ListenAddress+devicev1connect.DeviceServiceSubmitProcedure, strings.NewReader("{}"))
	require.NoError(t, err)
	request.Header.Set("Content-Type", "application/json")
	response, err := (&http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, DisableKeepAlives: true}).RoundTrip(request)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusServiceUnavailable, response.StatusCode)
	require.Equal(t, []string{"1", "1000"}, []string{response.Header.Get("Retry-After"), response.Header.Get("Retry-After-Ms")})
}
