package e2e

import (
	"context"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/epochs"
	"github.com/kaldmark-port/tallyport/internal/ledger"
	"github.com/kaldmark-port/tallyport/internal/seat"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/record"
)

// appendForgedEntry adds an entry above the heights that the WAL of the stopped seat yields.
func appendForgedEntry(t *testing.T, seatConfig *config.Seat, forgers *testconsortium.Consortium) {
	stored, err := ledger.Open(vfs.Default, seat.GetLedgerDirectory(seatConfig.DataDirectory), seatConfig.Manifest, ledger.Options{})
	require.NoError(t, err)
	entry := new(record.LedgerEntry)
	entry.SignedCheckpoint = forgers.SignCheckpoint(record.Checkpoint{Height: 40, ClockMs: 1 << 40, RecordsRoot: entry.ComputeRoot(forgers.Manifest.ID())})
	require.NoError(t, stored.Append(entry))
	require.NoError(t, stored.Close())
}

func TestSeatsThatMissedARotationNeitherFollowNorServeTheRetiredKey(t *testing.T) {
	const unusedKind = 200
	p := startPort(beginClusterTest(t), t)
	rotating, deceived, returning := p.owners[0], p.owners[5], p.owners[6]
	configs := map[*testOwner]*config.Seat{}
	forgers := new(testconsortium.Consortium)
	for _, owner := range p.owners {
		seatConfig, err := config.LoadSeat(owner.getPath("seat.toml"))
		require.NoError(t, err)
		configs[owner] = seatConfig
		forgers.Manifest, forgers.SigningKeys[seatConfig.Owner] = seatConfig.Manifest, seatConfig.SigningKey
	}
	deceived.seat.kill()
	returning.seat.kill()
	appendForgedEntry(t, configs[deceived], forgers)
	p.startLoad(rotating)
	p.waitForJobs()
	p.waitForJobs()
	rotating.run(0, "owner rotate-keys --directory .")
	rotating.run(0, "manifest amend --manifest consortium.toml --owner-file owner.toml --output keys.toml")
	rotating.enactAmendment("keys.toml", p.owners[:5]...)

	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithCancel(p.ctx)
	defer cancel()
	group.Go(func() {
		for target := configs[returning]; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
			conn, err := transport.Dial(ctx, transport.TCP{}, target.ListenAddress, transport.MeshProtocol, configs[rotating].TLSKey, record.GetPublicKey(target.TLSKey))
			if err == nil {
				_, _, _ = conn.Send(unusedKind, []byte{0}), conn.Flush(ctx), conn.Close()
			}
		}
	})
	var deliveredCount atomic.Int32
	group.Go(func() {
		assert.NoError(t, seat.Run(ctx, configs[returning], seat.Options{WrapPeers: func(peers transport.Peers) transport.Peers {
			peers.Handle(unusedKind, func(record.Owner, []byte) error {
				deliveredCount.Add(1)
				return nil
			})
			return peers
		}}))
	})
	p.waitForSeats(1, returning)
	assert.Zero(t, deliveredCount.Load())

	for _, expectedDetail := range []string{"the stored entry at height", "forged-history"} {
		err := seat.Run(ctx, configs[deceived], seat.Options{})
		require.ErrorIs(t, err, epochs.ErrForgedHistory)
		require.ErrorContains(t, err, expectedDetail)
	}
	require.NoError(t, os.RemoveAll(deceived.getPath("data")))
	deceived.startSeat(executable)
	p.waitForSeats(1, deceived)
	p.finishLoad(deceived)
}
