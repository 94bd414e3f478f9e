package statesync

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/certificate"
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
				client.backfillGaps(t.Context(), index+1, stored, stored.ListGaps())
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
