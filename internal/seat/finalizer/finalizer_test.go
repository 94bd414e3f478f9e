package finalizer_test

import (
	"context"
	"io"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/consensus"
	"github.com/kaldmark-port/tallyport/internal/executor"
	"github.com/kaldmark-port/tallyport/internal/ledger"
	"github.com/kaldmark-port/tallyport/internal/seat/finalizer"
	"github.com/kaldmark-port/tallyport/internal/seat/statesync"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/record"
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
		return finalizer.New(finalizer.Config{Manifest: consortium.Manifest, Peers: peers, Ledger: stored, Snapshots: &statesync.Store{FS: vfs.NewMem()}})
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

// The seat crashed after the checkpoint of a snapshot reached its ledger, and before the snapshot was saved.
func TestReplayedSnapshotIsSavedAndReported(t *testing.T) {
	consortium, fs := testconsortium.New(), vfs.NewMem()
	m := consortium.Manifest
	stored, err := ledger.Open(fs, "ledger", m, ledger.Options{})
	require.NoError(t, err)
	defer stored.Close()
	position := []byte("position")
	replayed := executor.New(m).Apply(&consensus.Commit{Index: 1, Position: position})
	require.NoError(t, stored.Append(&record.LedgerEntry{SignedCheckpoint: consortium.SignCheckpoint(replayed.Entry.Checkpoint)}))

	snapshots, reported := &statesync.Store{FS: fs, Directory: "ledger", Manifest: m}, make(chan []byte, 1)
	restarted := finalizer.New(finalizer.Config{
		Manifest: m, Peers: transport.NewMesh(m, 0, nil, nil, slog.New(slog.DiscardHandler)), Ledger: stored, Snapshots: snapshots,
		ReportSnapshot: func(position []byte) error {
			reported <- position
			return io.EOF
		},
	})
	require.NoError(t, restarted.Add(replayed))
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	require.ErrorIs(t, restarted.Run(ctx), io.EOF)
	require.Equal(t, position, <-reported)
	loaded, err := snapshots.Load()
	require.NoError(t, err)
	require.Equal(t, replayed.Entry.Checkpoint, loaded.Entry.Checkpoint)
}
