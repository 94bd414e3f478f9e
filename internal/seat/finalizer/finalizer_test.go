package finalizer_test

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/executor"
	"github.com/kaldmark-port/tallyport/internal/ledger"
	"github.com/kaldmark-port/tallyport/internal/seat/finalizer"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/internal/transport"
)

func TestReplayThatDiffersFromTheLedgerStopsTheSeat(t *testing.T) {
	consortium := testconsortium.New()
	stored, err := ledger.Open(vfs.NewMem(), "ledger", consortium.Manifest, ledger.Options{})
	require.NoError(t, err)
	defer stored.Close()
	first := consortium.NewEntry(nil)
	require.NoError(t, stored.Append(first))
	require.NoError(t, stored.Append(consortium.NewEntry(first)))
	newFinalizer := func() *finalizer.Finalizer {
		peers := transport.NewMesh(consortium.Manifest, 0, nil, nil, slog.New(slog.DiscardHandler))
		return finalizer.New(finalizer.Config{Manifest: consortium.Manifest, Peers: peers, Ledger: stored})
	}
	replayed := consortium.NewEntry(first)
	require.NoError(t, newFinalizer().Add(executor.Step{Entry: first}))
	require.NoError(t, newFinalizer().Add(executor.Step{Entry: replayed}))

	tooLate := consortium.NewEntry(nil)
	tooLate.Checkpoint.ClockMs = replayed.Checkpoint.ClockMs + 1
	require.ErrorContains(t, newFinalizer().Add(executor.Step{Entry: tooLate}), "another checkpoint at height 1")

	replayed.Checkpoint.PreviousDigest[0]++
	diverged := newFinalizer()
	require.ErrorContains(t, diverged.Add(executor.Step{Entry: replayed}), "another checkpoint at height 2")
	require.ErrorContains(t, diverged.Run(t.Context()), "another checkpoint at height 2")
}
