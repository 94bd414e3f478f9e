package statesync

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"

	"golang.org/x/time/rate"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/ledger"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// peerBytesPerSecond bounds what serving one peer can cost, at about a third of a core.
const peerBytesPerSecond = 64 << 20

// Server answers other seats' requests for the snapshot and for ledger entries.
type Server struct {
	store  *Store
	ledger *ledger.Ledger
	peers  [record.OwnerCount]peerState
}

type peerState struct {
	limiter                   *rate.Limiter
	snapshotSlot, entriesSlot requestSlot
}

// requestSlot holds a peer's one request of a kind. A peer on a slow link may take minutes to read a chunk, so a
// request whose connection has failed silently ends only when the next one replaces it.
type requestSlot struct {
	cancel atomic.Pointer[context.CancelFunc]
}

func (s *requestSlot) replaceRequest(cancel context.CancelFunc) {
	if previous := s.cancel.Swap(&cancel); previous != nil {
		(*previous)()
	}
}

// NewServer returns a server of what store and seatLedger hold.
func NewServer(store *Store, seatLedger *ledger.Ledger) *Server {
	server := &Server{store: store, ledger: seatLedger}
	for index := range server.peers {
		server.peers[index].limiter = rate.NewLimiter(peerBytesPerSecond, 8*chunkBytes)
	}
	return server
}

// ServeConn is the transport.Handler of Protocol. A failure closes the connection, and the client
// turns to another seat.
func (s *Server) ServeConn(ctx context.Context, conn *transport.Conn) {
	key, _ := conn.GetPeerKey()
	index := slices.IndexFunc(s.store.Manifest.GetLatest().Owners[:], func(owner manifest.Owner) bool { return owner.SeatTLSKey == key })
	if index < 0 {
		return
	}
	peer := &s.peers[index]
	kind, body, err := receiveFrame(conn, maxRequestBytes)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var heights heightRange
	var peerRules rulesVersion
	switch {
	case err == nil && kind == kindSnapshotRequest && (len(body) == 0 || codec.Decode(body, &peerRules) == nil):
		peer.snapshotSlot.replaceRequest(cancel)
	case err == nil && kind == kindEntriesRequest && codec.Decode(body, &heights) == nil:
		peer.entriesSlot.replaceRequest(cancel)
	default:
		return
	}
	conn.GetLease().Authenticate(transport.AccountExempt) // The two slots bound the connections of peer.
	// Every chunk is charged in full before it is read, so that small or replaced requests are not free.
	if peer.limiter.WaitN(ctx, chunkBytes) != nil {
		return
	}
	sendChunk := func(chunk []byte) error {
		if err := sendFrame(ctx, conn, kindChunk, chunk); err != nil || len(chunk) < chunkBytes {
			return err
		}
		return peer.limiter.WaitN(ctx, chunkBytes)
	}
	if kind == kindSnapshotRequest {
		err = s.store.readChunks(s.store.findPathForPeer(uint16(peerRules)), sendChunk)
	} else {
		err = s.sendEntries(ledger.Range(heights), sendChunk)
	}
	if err == nil {
		_ = sendFrame(ctx, conn, kindEnd, nil) // The client treats a missing end as a failure.
	}
}

// sendEntries sends the first run of consecutive entries that the ledger has within heights.
func (s *Server) sendEntries(heights ledger.Range, sendChunk func([]byte) error) error {
	absent := slices.Concat(s.ledger.ListPruned(), s.ledger.ListGaps())
	slices.SortFunc(absent, func(a, b ledger.Range) int { return cmp.Compare(a.First, b.First) })
	for _, skipped := range absent {
		if skipped.First <= heights.First && heights.First <= skipped.Last {
			heights.First = skipped.Last + 1
		}
	}
	heights.Last = min(heights.Last, s.ledger.GetLastHeight())
	if heights.First == 0 || heights.First > heights.Last {
		return nil
	}
	var chunk []byte
	for entry, err := range s.ledger.ReadRange(heights) {
		if err != nil {
			break
		}
		if chunk = codec.Append(chunk, entry); len(chunk) >= chunkBytes {
			if err := sendChunk(chunk); err != nil {
				return err
			}
			chunk = chunk[:0]
		}
	}
	return sendChunk(chunk)
}
