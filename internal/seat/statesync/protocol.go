package statesync

import (
	"context"
	"fmt"
	"time"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/ledger"
	"github.com/kaldmark-port/tallyport/internal/transport"
)

// Protocol is the ALPN name. A connection carries one request, then chunks, then an end frame.
// It does not depend on the rules version, so that a seat can fetch the snapshot with which its staged binary starts.
const Protocol = "tallyport-sync/2"

// The frame kinds.
const (
	// kindSnapshotRequest has no body. The chunks are the snapshot file.
	kindSnapshotRequest uint8 = iota + 1
	// kindEntriesRequest holds a heightRange. Each chunk holds consecutive ledger entries.
	kindEntriesRequest
	kindChunk
	kindEnd
)

const (
	chunkBytes      = 1 << 20
	maxRequestBytes = 16
	// frameTimeout bounds the wait for each frame.
	frameTimeout = 5 * time.Second
)

type heightRange ledger.Range

func (r *heightRange) Code(c *codec.Codec) {
	c.SafeInteger("first height", &r.First)
	c.SafeInteger("last height", &r.Last)
}

func receiveFrame(conn *transport.Conn, maxBodyBytes int) (uint8, []byte, error) {
	if err := conn.SetReadDeadline(time.Now().Add(frameTimeout)); err != nil {
		return 0, nil, err
	}
	return conn.Receive(maxBodyBytes)
}

func sendFrame(ctx context.Context, conn *transport.Conn, kind uint8, body []byte) error {
	ctx, cancel := context.WithTimeout(ctx, frameTimeout)
	defer cancel()
	if err := conn.SendBlocking(ctx, kind, body); err != nil {
		return fmt.Errorf("sending a frame of %d bytes: %w", len(body), err)
	}
	return nil
}
