package statesync

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// Client fetches from the other seats.
type Client struct {
	Manifest *manifest.Manifest
	Owner    record.Owner
	TLSKey   ed25519.PrivateKey
	Network  transport.Network
	Logger   *slog.Logger
	// UpdateEpochs, unless nil, returns once Manifest knows which keys are retired. It precedes each use of a peer's data.
	UpdateEpochs func(context.Context) error
	// RulesVersion, unless 0, asks for the last snapshot of those rules, if the newest epoch continues from that.
	RulesVersion uint16

	// entryChunkLimit grows for a chunk that is one very large entry.
	snapshotLimit, entryChunkLimit sizeLimit
	// isSnapshotKnown is set by RaiseSnapshotLimit, whose calls must not overlap those of FetchSnapshot.
	isSnapshotKnown bool
	// fetchTimeout applies to the fetches above fetchHeight.
	fetchTimeout time.Duration
	fetchHeight  uint64
	// fragmentCounts is indexed by peer. Only the goroutine of RunBackfill uses it.
	fragmentCounts [record.OwnerCount]int
}

func (c *Client) waitForEpochs(ctx context.Context) error {
	if c.UpdateEpochs == nil {
		return nil
	}
	return c.UpdateEpochs(ctx)
}

// shufflePeers returns the other seats in random order.
func (c *Client) shufflePeers() []record.Owner {
	var peers []record.Owner
	for _, index := range rand.Perm(record.OwnerCount) {
		if peer := record.Owner(index); peer != c.Owner {
			peers = append(peers, peer)
		}
	}
	return peers
}

// sendRequest sends one request to peer and passes each chunk of the answer to handleChunk. Only the
// last may be shorter than chunkBytes, which with progressTimeout sets a minimum rate.
func (c *Client) sendRequest(ctx context.Context, peer record.Owner, kind uint8, body []byte, maxChunkBytes int,
	handleProgress progressHandler, handleChunk func([]byte) error) error {
	owner := &c.Manifest.Owners[peer]
	conn, err := transport.Dial(ctx, c.Network, owner.SeatAddress, Protocol, c.TLSKey, owner.SeatTLSKey)
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	if err := conn.Send(kind, body); err != nil {
		return err
	}
	for short := false; ; {
		kind, chunk, err := receiveFrameInPieces(conn, maxChunkBytes, handleProgress)
		if err != nil || kind == kindEnd {
			return err
		}
		if short {
			return fmt.Errorf("the answer continues after a chunk of less than %d bytes", chunkBytes)
		}
		short = len(chunk) < chunkBytes
		if err := handleChunk(chunk); err != nil {
			return err
		}
	}
}

// RaiseSnapshotLimit doubles the size limit of a snapshot if any peer has exceeded it. That peer may be a liar,
// so the caller must know that the snapshot exists, and must call ever more rarely.
func (c *Client) RaiseSnapshotLimit() {
	c.isSnapshotKnown = true
	c.snapshotLimit.doubleIfExceeded()
}
