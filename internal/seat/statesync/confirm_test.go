package statesync

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/certificate"
	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/epochs"
	"github.com/kaldmark-port/tallyport/internal/ledger"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// Epoch 0 has heights 1 to 10, and its amendment retires three signing keys. The peers take their turns in order.
func TestBackfillStoresNoForgeryUnderRetiredKeys(t *testing.T) {
	var rotations []func(*manifest.Definition)
	for seat := range record.Owner(3) {
		rotations = append(rotations, testconsortium.RotateSeatKeys(seat, fmt.Sprint("rotated ", seat)))
	}
	chain := newChain(9)
	amended, last := testconsortium.New().Enact(chain[8], rotations...)
	chain = append(chain, last, amended.NewEntry(last))
	chain = append(chain, amended.NewEntry(chain[10]))
	forged := []*record.LedgerEntry{consortium.NewEntry(nil, &record.Enrollment{Principal: record.Principal{Role: record.RoleDevice, Name: "forged"}})}
	for len(forged) < 9 {
		forged = append(forged, consortium.NewEntry(forged[len(forged)-1]))
	}
	spliced := slices.Concat(forged, chain[9:])

	type peerLedgers = [record.OwnerCount - 1][]*record.LedgerEntry
	for name, test := range map[string]struct {
		own                  []*record.LedgerEntry
		peers                peerLedgers
		expectedMissingCount uint64
	}{
		"two peers have a forged chain":           {chain[11:], peerLedgers{forged, forged, chain[:9], chain[:9], chain}, 0},
		"genuine entries follow a forged chain":   {chain[11:], peerLedgers{spliced, spliced, chain}, 0},
		"a forged chain precedes a stored entry":  {chain[9:], peerLedgers{forged, forged}, 9},
		"one peer's chain ends with the epoch":    {chain[11:], peerLedgers{forged, chain[:10]}, 1},
		"one peer's chain reaches a stored entry": {chain[9:], peerLedgers{forged, chain}, 0},
		"three peers have the start of the gap":   {chain[11:], peerLedgers{forged, forged, chain[:5], chain[:5], chain[:5]}, 6},
	} {
		t.Run(name, func(t *testing.T) {
			var handlers [record.OwnerCount - 1]transport.Handler
			for index, entries := range test.peers {
				handlers[index] = serveEntries(t, entries...)
			}
			client := startPeers(t, handlers)
			require.NoError(t, certificate.NewVerifier(client.Manifest).VerifyEntry(last))
			stored, err := ledger.Open(vfs.NewMem(), "ledger", client.Manifest, ledger.Options{})
			require.NoError(t, err)
			defer func() { require.NoError(t, stored.Close()) }()
			require.NoError(t, stored.Backfill(test.own))

			for index := range record.Owner(len(handlers)) {
				require.NoError(t, client.backfillGaps(t.Context(), index+1, stored, stored.ListGaps()))
			}
			for _, expected := range chain {
				if entry, err := stored.ReadEntry(expected.Checkpoint.Height); err == nil {
					require.Equal(t, expected.Checkpoint, entry.Checkpoint)
				}
			}
			require.Equal(t, test.expectedMissingCount, ledger.RangeSet(stored.ListGaps()).CountHeights())
		})
	}
}

// The seat has height 1 of another chain than its peers, and the last entry of their epoch.
func TestBackfillReportsAForgedPredecessorOnlyOnProof(t *testing.T) {
	chain := newChain(9)
	_, last := testconsortium.New().Enact(chain[8], testconsortium.RotateSeatKeys(1, "rotated"))
	other := consortium.NewEntry(nil, &record.Enrollment{Principal: record.Principal{Role: record.RoleDevice, Name: "other"}})
	for holderCount, expectedErr := range map[int]error{record.MaxFaultyOwners: nil, record.VoteQuorum: epochs.ErrForgedHistory} {
		var handlers [record.OwnerCount - 1]transport.Handler
		for index := range handlers {
			if handlers[index] = serveEntries(t); index < holderCount {
				handlers[index] = serveEntries(t, chain[:5]...)
			}
		}
		client, stored := startPeers(t, handlers), openLedger(t, other, last)
		require.NoError(t, certificate.NewVerifier(client.Manifest).VerifyEntry(last))
		require.ErrorIs(t, client.backfillGaps(t.Context(), 1, stored, stored.ListGaps()), expectedErr)
		require.Equal(t, []ledger.Range{{First: 2, Last: 9}}, stored.ListGaps())
	}
}

// The seat learns of the epoch's end only when it asks, after the download.
func TestOnlyTheLastSnapshotOfAnEpochWithARetiredKeyIsAccepted(t *testing.T) {
	draft := testconsortium.Draft(consortium.Manifest, testconsortium.RotateSeatKeys(1, "rotated"))
	newLastSnapshot := func(height uint64) *Snapshot {
		snapshot, entry := newSnapshot(height, 10), consortium.NewEntry(nil, draft)
		entry.Checkpoint.Height, entry.Checkpoint.StateDigest = height, snapshot.Entry.Checkpoint.StateDigest
		entry.SignedCheckpoint = consortium.SignCheckpoint(entry.Checkpoint)
		return &Snapshot{Entry: entry, Body: snapshot.Body}
	}
	genuine := newLastSnapshot(10)
	for _, snapshot := range []*Snapshot{newSnapshot(5, 10), newSnapshot(10, 10), newSnapshot(20, 10), newLastSnapshot(5), genuine} {
		client := &Client{Manifest: consortium.CopyFoundingManifest()}
		client.UpdateEpochs = func(context.Context) error {
			return certificate.NewVerifier(client.Manifest).VerifyEntry(genuine.Entry)
		}
		_, err := client.decodeDownload(t.Context(), codec.Append(nil, snapshot))
		require.Equal(t, snapshot == genuine, err == nil, "height %d: %v", snapshot.Entry.Checkpoint.Height, err)
		require.EqualValues(t, 10, client.Manifest.GetLatest().GetBaseHeight())
	}
}
