package epochs_test

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/epochs"
	"github.com/kaldmark-port/tallyport/internal/knownbug"
	"github.com/kaldmark-port/tallyport/internal/seat/deviceapi/deviceapitest"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/record"
)

// countingNetwork sums the bytes that its dialed connections read.
type countingNetwork struct {
	transport.Network
	net.Conn
	receivedBytes *atomic.Int64
}

func (n countingNetwork) Dial(ctx context.Context, address string) (_ net.Conn, err error) {
	n.Conn, err = n.Network.Dial(ctx, address)
	return n, err
}

func (n countingNetwork) Read(buffer []byte) (int, error) {
	byteCount, err := n.Conn.Read(buffer)
	n.receivedBytes.Add(int64(byteCount))
	return byteCount, err
}

func TestPollDownloadsEachProofAboutOnce(t *testing.T) {
	amended, proofBytes := testconsortium.New(), 0
	var last *record.LedgerEntry
	for range 25 {
		amended, last = amended.Enact(last)
		proofBytes += len(codec.Append(nil, amended.Manifest.GetProof()))
	}
	var receivedBytes atomic.Int64
	synctest.Test(t, func(t *testing.T) {
		consortium := deviceapitest.Start(t)
		for _, seat := range consortium.Seats {
			seat.SetFaults(deviceapitest.Faults{EpochProofs: amended.Manifest})
		}
		client := epochs.Client{Manifest: consortium.CopyFoundingManifest(), Network: countingNetwork{Network: consortium.Network, receivedBytes: &receivedBytes}}
		client.PollSeats(t.Context())
		require.Equal(t, amended.Manifest.Epoch, client.Manifest.GetLatest().Epoch)
	})
	var violation error
	if receivedBytes.Load() > 2*int64(proofBytes) {
		violation = fmt.Errorf("the poll received %d bytes for %d bytes of proofs", receivedBytes.Load(), proofBytes)
	}
	knownbug.ExpectFailure(t, "N13-3", violation)
}
