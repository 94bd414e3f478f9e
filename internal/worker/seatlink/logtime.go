package seatlink

import (
	"context"
	"encoding/binary"
	"fmt"
	"time"

	"github.com/kaldmark-port/tallyport/internal/transport"
)

const (
	// LogTimeProtocol is the ALPN name of a connection on which a seat sends its worker one frame: the wall time of its
	// last commit. That is a median of the seats' clocks, and is stale while the seat applies no commits.
	LogTimeProtocol = "tallyport-log-time/1"
	logTimeKind     = 1
	logTimeBytes    = 8
)

// SendLogTime returns once the frame is written.
func SendLogTime(ctx context.Context, conn *transport.Conn, wallTimeMs uint64) error {
	return conn.SendBlocking(ctx, logTimeKind, binary.BigEndian.AppendUint64(nil, wallTimeMs))
}

// ReceiveLogTime returns the time from SendLogTime.
func ReceiveLogTime(conn *transport.Conn) (time.Time, error) {
	kind, body, err := conn.Receive(logTimeBytes)
	if err != nil {
		return time.Time{}, err
	}
	if kind != logTimeKind || len(body) != logTimeBytes {
		return time.Time{}, fmt.Errorf("frame has kind %d and %d bytes, expected kind %d and %d bytes", kind, len(body), logTimeKind, logTimeBytes)
	}
	return time.UnixMilli(int64(binary.BigEndian.Uint64(body))), nil
}
