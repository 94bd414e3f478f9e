package config_test

import (
	"context"
	"fmt"
	"net"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/epochs"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/manifest"
)

func TestNewcomersWorkerNeedsOnlyItsSeatOrStoredProofs(t *testing.T) {
	directory, founding := writeOwnerDirectory(t), testconsortium.New()
	require.NoError(t, config.WriteManifest(filepath.Join(directory, "consortium.toml"), founding.Manifest))
	next, _ := founding.Enact(nil, testconsortium.ReplaceOwner(2, "rail"))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := transport.NewServer(next.TLSKeys[2])
	server.Handle(epochs.Protocol, func(ctx context.Context, conn *transport.Conn) {
		_, _ = epochs.ExchangeProofs(ctx, conn, next.Manifest, epochs.Hello{})
	})
	go func() { _ = server.Serve(t.Context(), listener) }()

	path := writeText(t, directory, strings.Replace(workerText, "owner2", "rail", 1)+fmt.Sprintf("seat_address = %q", listener.Addr()))
	_, err = config.LoadAmended(t.Context(), path, config.Loader.LoadWorker)
	require.NoError(t, err)

	_, err = config.LoadWorker(path)
	require.ErrorContains(t, err, "rail")
	require.NoError(t, config.WriteEpochFile(directory, next.Manifest))
	_, err = config.LoadWorker(path)
	require.NoError(t, err)
}

func TestWorkerReadsProofsFromItsStateDirectory(t *testing.T) {
	directory, stateDirectory, founding := writeOwnerDirectory(t), t.TempDir(), testconsortium.New()
	require.NoError(t, config.WriteManifest(filepath.Join(directory, "consortium.toml"), founding.Manifest))
	next, _ := founding.Enact(nil, func(d *manifest.Definition) { d.Owners[2].SeatAddress = "moved.example:7000" })
	require.NoError(t, config.WriteEpochFile(stateDirectory, next.Manifest))
	t.Setenv("STATE_DIRECTORY", stateDirectory)
	worker, err := config.LoadWorker(writeText(t, directory, workerText))
	require.NoError(t, err)
	require.Equal(t, "moved.example:7000", worker.GetSeatAddress())
	require.Equal(t, []string{directory, stateDirectory}, worker.EpochDirectories)
}
