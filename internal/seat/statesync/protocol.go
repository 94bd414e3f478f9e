package statesync

import (
	"cmp"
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
	// kindSnapshotRequest holds the peer's rulesVersion, or nothing before version 51. The chunks are a snapshot file.
	kindSnapshotRequest uint8 = iota + 1
	// kindEntriesRequest holds a heightRange. Each chunk holds consecutive ledger entries.
	kindEntriesRequest
	kindChunk
	kindEnd
)

const (
	chunkBytes      = 1 << 20
	maxRequestBytes = 16
	// progressTimeout bounds the wait for a frame's header, and for each pieceBytes of its body.
	progressTimeout = 5 * time.Second
	pieceBytes      = 8 << 10
)

type rulesVersion uint16

func (v *rulesVersion) Code(c *codec.Codec) { c.Uint16((*uint16)(v)) }

type heightRange ledger.Range

func (r *heightRange) Code(c *codec.Codec) {
	c.SafeInteger("first height", &r.First)
	c.SafeInteger("last height", &r.Last)
}

// progressHandler takes the part of a frame's body that has arrived, of which addedBytes are new.
type progressHandler func(prefix []byte, addedBytes int) error

func ignoreProgress([]byte, int) error { return nil }

func receiveFrame(conn *transport.Conn, maxBodyBytes int) (uint8, []byte, error) {
	return receiveFrameInPieces(conn, maxBodyBytes, ignoreProgress)
}

func receiveFrameInPieces(conn *transport.Conn, maxBodyBytes int, handleProgress progressHandler) (uint8, []byte, error) {
	if err := conn.SetReadDeadline(time.Now().Add(progressTimeout)); err != nil {
		return 0, nil, err
	}
	kind, bodyBytes, err := conn.ReceiveHeader(maxBodyBytes)
	body := make([]byte, bodyBytes)
	for offset := 0; err == nil && offset < bodyBytes; offset += pieceBytes {
		end := min(offset+pieceBytes, bodyBytes)
		if err = cmp.Or(conn.SetReadDeadline(time.Now().Add(progressTimeout)), conn.ReceiveBody(body[offset:end])); err == nil {
			err = handleProgress(body[:end], end-offset)
		}
	}
	return kind, body, err
}

func sendFrame(ctx context.Context, conn *transport.Conn, kind uint8, body []byte) error {
	ctx, cancel := context.WithTimeout(ctx, time.Duration(1+len(body)/pieceBytes)*progressTimeout)
	defer cancel()
	if err := conn.SendBlocking(ctx, kind, body); err != nil {
		return fmt.Errorf("sending a frame of %d bytes: %w", len(body), err)
	}
	return nil
}
