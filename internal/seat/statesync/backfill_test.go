package statesync

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/ledger"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/record"
)

// newChain returns final entries. Index i has height i + 1.
func newChain(entryCount int) []*record.LedgerEntry {
	chain := []*record.LedgerEntry{consortium.NewEntry(nil)}
	for len(chain) < entryCount {
		chain = append(chain, consortium.NewEntry(chain[len(chain)-1]))
	}
	return chain
}

// serveHeights answers a request with one chunk for each list of heights that choose returns.
func serveHeights(chain []*record.LedgerEntry, choose func(gap heightRange) [][]uint64) transport.Handler {
	return func(ctx context.Context, conn *transport.Conn) {
		var gap heightRange
		if _, body, err := receiveFrame(conn, maxRequestBytes); err != nil || codec.Decode(body, &gap) != nil {
			return
		}
		for _, heights := range choose(gap) {
			var chunk []byte
			for _, height := range heights {
				chunk = codec.Append(chunk, chain[height-1])
			}
			_ = sendFrame(ctx, conn, kindChunk, chunk)
		}
		_ = sendFrame(ctx, conn, kindEnd, nil)
		_, _, _ = receiveFrame(conn, 0) // It returns when the client closes the connection.
	}
}

func listHeights(first, last, step uint64) (heights []uint64) {
	for height := first; height <= last; height += step {
		heights = append(heights, height)
	}
	return heights
}

// requireBackfill runs the backfill until stored holds chain.
func requireBackfill(t *testing.T, client *Client, stored *ledger.Ledger, chain []*record.LedgerEntry) {
	ctx, cancel := context.WithCancel(t.Context())
	var backfill sync.WaitGroup
	backfill.Go(func() { assert.NoError(t, client.RunBackfill(ctx, stored)) })
	defer backfill.Wait()
	defer cancel()
	require.Eventually(t, func() bool { return len(stored.ListGaps()) == 0 }, time.Minute, 10*time.Millisecond)
	for _, expected := range chain {
		entry, err := stored.ReadEntry(expected.Checkpoint.Height)
		require.NoError(t, err)
		require.Equal(t, codec.Append(nil, expected), codec.Append(nil, entry))
	}
}

func serveEntries(t *testing.T, entries ...*record.LedgerEntry) transport.Handler {
	return NewServer(&Store{Manifest: consortium.Manifest}, openLedger(t, entries...)).ServeConn
}

// One peer answers one backfill request with valid entries at even heights only.
func TestNonconsecutiveBackfillLeavesLedgerUsable(t *testing.T) {
	t.Parallel()
	const gapHeights = 40_000
	chain := newChain(gapHeights + 2)
	serveEvenHeights := serveHeights(chain, func(heightRange) [][]uint64 { return [][]uint64{listHeights(2, gapHeights, 2)} })
	client := startPeers(t, [...]transport.Handler{serveEvenHeights, serveSilence, serveSilence, serveSilence, serveSilence, serveSilence})
	stored := openLedger(t, chain[gapHeights])

	require.NoError(t, client.backfillGaps(t.Context(), 1, stored, stored.ListGaps()))
	require.NoError(t, stored.Append(chain[gapHeights+1]))
	require.NoError(t, stored.Sync())
	require.Equal(t, 1, stored.GetStats().SegmentCount)
	require.Equal(t, []ledger.Range{{First: 1, Last: gapHeights}}, stored.ListGaps())
}

// Two liars have many turns before any honest peer has one. Then no honest peer holds the whole gap.
func TestLiarsCannotFragmentTheLedger(t *testing.T) {
	t.Parallel()
	const turnCount, gapHeights = 5 * maxPeerFragments, 500
	chain := newChain(gapHeights + 100)
	for name, choose := range map[string]func(gap heightRange) [][]uint64{
		"first height":  func(gap heightRange) [][]uint64 { return [][]uint64{{gap.First}} },
		"last height":   func(gap heightRange) [][]uint64 { return [][]uint64{{gap.Last}} },
		"middle height": func(gap heightRange) [][]uint64 { return [][]uint64{{(gap.First + gap.Last) / 2}} },
		"both ends":     func(gap heightRange) [][]uint64 { return [][]uint64{{gap.First, gap.Last}} },
		"above the gap": func(heightRange) [][]uint64 { return [][]uint64{{gapHeights + 50}} },
		"empty chunks":  func(heightRange) [][]uint64 { return make([][]uint64, 100) },
		"one in a chunk": func(gap heightRange) (chunks [][]uint64) {
			for _, height := range listHeights(gap.First, gap.Last, 2) {
				chunks = append(chunks, []uint64{height})
			}
			return chunks
		},
	} {
		t.Run(name, func(t *testing.T) {
			liar := serveHeights(chain, choose)
			client := startPeers(t, [...]transport.Handler{
				liar, liar, serveEntries(t), serveEntries(t, chain[:100]...), serveEntries(t, chain[90:410]...), serveEntries(t, chain[400:]...),
			})
			stored := openLedger(t, chain[gapHeights])
			for turn := range record.Owner(turnCount) {
				require.NoError(t, client.backfillGaps(t.Context(), 1+turn%2, stored, stored.ListGaps()))
			}
			require.LessOrEqual(t, stored.GetStats().SegmentCount, 1+2*maxPeerFragments)
			require.LessOrEqual(t, len(stored.ListGaps()), 1+2*maxPeerFragments)
			require.EqualValues(t, gapHeights+1, stored.GetLastHeight())
			requireBackfill(t, client, stored, chain[:gapHeights])
		})
	}
}

func serveOversizedChunk(ctx context.Context, conn *transport.Conn) {
	_ = sendFrame(ctx, conn, kindChunk, make([]byte, initialLimitBytes+1))
	serveSilence(ctx, conn)
}

// serveKeepalives sends a few bytes every millisecond, and never a chunk.
func serveKeepalives(ctx context.Context, conn *transport.Conn) {
	conn.EnableKeepalive(time.Millisecond, 0)
	serveSilence(ctx, conn)
}

func TestBackfillCompletesBesideSlowAndOversizedAnswers(t *testing.T) {
	t.Parallel()
	chain := newChain(6000) // About three chunks.
	honest := serveEntries(t, chain...)
	client := startPeers(t, [...]transport.Handler{serveOversizedChunk, serveKeepalives, honest, honest, honest, honest})
	stored := openLedger(t, chain[len(chain)-1])
	require.ErrorIs(t, client.backfillGap(t.Context(), 1, stored, stored.ListGaps()[0]), transport.ErrFrameTooLarge)
	require.NoError(t, client.backfillGaps(t.Context(), 2, stored, stored.ListGaps()))
	requireBackfill(t, client, stored, chain)
	require.Equal(t, initialLimitBytes, client.entryChunkLimit.getBytes())
	require.Zero(t, client.fragmentCounts, "an answer for a whole gap has no fragment")
}
