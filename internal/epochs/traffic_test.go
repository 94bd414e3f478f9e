package epochs_test

import (
	"context"
	"fmt"
	"io"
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

// truncatingNetwork ends each dialed connection after maxReadBytes.
type truncatingNetwork struct {
	transport.Network
	net.Conn
	reader       io.Reader
	maxReadBytes int64
}

func (n truncatingNetwork) Dial(ctx context.Context, address string) (_ net.Conn, err error) {
	n.Conn, err = n.Network.Dial(ctx, address)
	n.reader = io.LimitReader(n.Conn, n.maxReadBytes)
	return n, err
}

func (n truncatingNetwork) Read(buffer []byte) (int, error) { return n.reader.Read(buffer) }

func TestPollIsNotCaughtUpAfterAPartialDownload(t *testing.T) {
	amended := testconsortium.New()
	var last *record.LedgerEntry
	for range 25 {
		amended, last = amended.Enact(last)
	}
	synctest.Test(t, func(t *testing.T) {
		consortium := deviceapitest.Start(t)
		for _, seat := range consortium.Seats {
			seat.SetFaults(deviceapitest.Faults{EpochProofs: amended.Manifest})
		}
		var caughtUpEpochs []uint32
		client := epochs.Client{Manifest: consortium.CopyFoundingManifest(), Network: truncatingNetwork{Network: consortium.Network, maxReadBytes: 32 << 10}}
		client.OnCaughtUp = func() { caughtUpEpochs = append(caughtUpEpochs, client.Manifest.GetLatest().Epoch) }
		client.PollQuorum(t.Context())
		require.Equal(t, []uint32{amended.Manifest.Epoch}, caughtUpEpochs)
	})
}
