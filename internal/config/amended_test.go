package config_test

import (
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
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

func TestStoringProofsKeepsOnlyAFileWithUnknownOnes(t *testing.T) {
	foreign, _ := testconsortium.New(func(d *manifest.Definition) { d.Name = "staging" }).Enact(nil, testconsortium.RotateSeatKeys(1, "rotated"))
	foreignContent := epochs.EncodeFile(foreign.Manifest)
	for name, storeProofs := range map[string]func(string, *manifest.Manifest) error{
		"device or worker": config.WriteEpochFile,
		"seat":             func(directory string, m *manifest.Manifest) error { return epochs.SaveFile(vfs.Default, directory, m) },
	} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			require.NoError(t, os.WriteFile(filepath.Join(directory, epochs.FileName), foreignContent, 0o600))
			first, last := testconsortium.New().Enact(nil, testconsortium.RotateSeatKeys(1, "first"))
			require.NoError(t, storeProofs(directory, first.Manifest))
			second, _ := first.Enact(last, testconsortium.RotateSeatKeys(1, "second"))
			require.NoError(t, storeProofs(directory, second.Manifest))
			keptPaths, err := filepath.Glob(filepath.Join(directory, "*.corrupt"))
			require.NoError(t, err)
			require.Len(t, keptPaths, 1)
			for path, expected := range map[string][]byte{keptPaths[0]: foreignContent, filepath.Join(directory, epochs.FileName): epochs.EncodeFile(second.Manifest)} {
				content, err := os.ReadFile(path)
				require.NoError(t, err)
				require.Equal(t, expected, content)
			}
		})
	}
}
