package finalizer_test

import (
	"context"
	"io"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/checkpoint"
	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/consensus"
	"github.com/kaldmark-port/tallyport/internal/executor"
	"github.com/kaldmark-port/tallyport/internal/ledger"
	"github.com/kaldmark-port/tallyport/internal/seat/finalizer"
	"github.com/kaldmark-port/tallyport/internal/seat/statesync"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/record"
)

// The seat crashed after the entry of a fetched snapshot reached its ledger, and before the snapshot was saved. It
// then caught up by blocks. Two faulty seats have not signed the height in the gap, so its peers need this seat's signature.
func TestHeightInALedgerGapIsSignedAfterItsReplay(t *testing.T) {
	consortium, fs := testconsortium.New(), vfs.NewMem()
	m := consortium.Manifest
	stored, err := ledger.Open(fs, "ledger", m, ledger.Options{})
	require.NoError(t, err)
	defer stored.Close()
	state := executor.New(m)
	skipped := state.Apply(&consensus.Commit{Index: 1, Position: []byte("first")})
	fetched := state.Apply(&consensus.Commit{Index: 2, Position: []byte("second")})
	anchor := consortium.SignCheckpoint(fetched.Entry.Checkpoint)
	require.NoError(t, stored.Append(&record.LedgerEntry{SignedCheckpoint: anchor}))

	peers := &stubPeers{sent: make(chan []byte, 100)}
	restarted := finalizer.New(finalizer.Config{
		Manifest: m, SigningKey: consortium.SigningKeys[0], Peers: peers, Ledger: stored,
		Snapshots: &statesync.Store{FS: fs, Directory: "ledger", Manifest: m}, ReportSnapshot: func([]byte) error { return io.EOF },
	})
	restarted.EnableSigning()
	require.NoError(t, restarted.Add(skipped))
	require.NoError(t, restarted.Add(fetched))
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	require.ErrorIs(t, restarted.Run(ctx), io.EOF)

	request := checkpoint.Message{RequestHeight: 1, Anchor: &anchor, Ancestors: []record.Checkpoint{skipped.Entry.Checkpoint}}
	require.NoError(t, peers.handler(1, codec.Append(nil, &request)))
	var sent []record.SignedCheckpoint
	for len(peers.sent) > 0 {
		var response checkpoint.Message
		require.NoError(t, codec.Decode(<-peers.sent, &response))
		sent = append(sent, response.Signed...)
	}
	expected := consortium.SignCheckpoint(skipped.Entry.Checkpoint)
	expected.Signatures = expected.Signatures[:1]
	require.Contains(t, sent, expected)
}

// In an idle log the only later heights are snapshots, which the peer does not sign before it has stored this
// one. So its anchor must come from this seat's ledger.
func TestRequestForAHeightInALedgerGapGetsAnAnchor(t *testing.T) {
	consortium := testconsortium.New()
	stored, err := ledger.Open(vfs.NewMem(), "ledger", consortium.Manifest, ledger.Options{})
	require.NoError(t, err)
	defer stored.Close()
	fetched := consortium.NewEntry(consortium.NewEntry(nil))
	require.NoError(t, stored.Append(fetched))
	peers := &stubPeers{sent: make(chan []byte, 1)}
	restarted := finalizer.New(finalizer.Config{Manifest: consortium.Manifest, Peers: peers, Ledger: stored, Snapshots: &statesync.Store{FS: vfs.NewMem()}})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	var group sync.WaitGroup
	defer group.Wait()
	defer cancel()
	group.Go(func() { _ = restarted.Run(ctx) })

	require.NoError(t, peers.handler(1, codec.Append(nil, &checkpoint.Message{RequestHeight: 1})))
	select {
	case body := <-peers.sent:
		require.Equal(t, codec.Append(nil, &checkpoint.Message{Signed: []record.SignedCheckpoint{fetched.SignedCheckpoint}}), body)
	case <-ctx.Done():
		require.Fail(t, "the request got no answer")
	}
}
