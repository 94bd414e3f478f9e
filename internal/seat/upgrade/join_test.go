package upgrade_test

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/consensus"
	"github.com/kaldmark-port/tallyport/internal/durable"
	"github.com/kaldmark-port/tallyport/internal/knownbug"
	"github.com/kaldmark-port/tallyport/internal/seat/statesync"
	"github.com/kaldmark-port/tallyport/internal/seat/upgrade"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/internal/wal"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

const markerPath = "/data/wal/000000000000.wal"

// serveConvertedPeers lets each of owners serve the base, and say that it has converted it.
func (f *fixture) serveConvertedPeers(owners ...record.Owner) {
	for _, owner := range owners {
		f.serveProtocols(owner, map[string]transport.Handler{
			upgrade.Protocol: f.settled.ServeConn, upgrade.ConvertedProtocol: f.settled.ServeConn,
			statesync.Protocol: statesync.NewServer(f.newStore(f.copyDisk(owner)), nil).ServeConn,
		})
	}
}

// extendDisk returns the disk of settledSeat after roundCount further rounds of a quorum, whose clocks are clockStepMs later.
func (f *fixture) extendDisk(roundCount int, clockStepMs uint32) vfs.FS {
	disk := f.copyDisk(settledSeat)
	log, err := wal.Open(disk, "/data/wal", wal.Identity{Consortium: f.Manifest.ID(), Owner: settledSeat})
	require.NoError(f.t, err)
	rounds := log.ListRounds()
	parents := log.ListBlocks(rounds[len(rounds)-2]) // The last round has no quorum.
	encoding, err := log.ReadBlock(parents[0])
	require.NoError(f.t, err)
	last, err := consensus.DecodeStoredBlock(f.Manifest, encoding)
	require.NoError(f.t, err)
	for range roundCount {
		header := record.BlockHeader{Round: parents[0].Round + 1, ClockMs: last.Header.ClockMs + uint64(clockStepMs), Parents: parents}
		parents = nil
		for _, seat := range f.seats[:record.Quorum] {
			header.Author = seat.Owner
			block := consensus.NewBlock(f.Manifest, seat.SigningKey, header, nil)
			log.Append(block.Reference, block.Encoding)
			parents = append(parents, block.Reference)
		}
	}
	require.NoError(f.t, log.Sync())
	require.NoError(f.t, log.Close())
	return disk
}

// requireUpgrade requires the first attempt to succeed.
func (f *fixture) requireUpgrade(disk vfs.FS, owner record.Owner) *upgrade.Directory {
	directory := f.inspectDisk(disk, owner)
	f.runUntilLogged(owner, func(ctx context.Context, client *statesync.Client) {
		require.NoError(f.t, directory.Upgrade(ctx, client))
	})
	require.NoError(f.t, directory.Close())
	directory = f.inspectDisk(disk, owner)
	require.NoError(f.t, directory.Close())
	require.True(f.t, directory.HasConverted())
	require.Equal(f.t, f.settled, directory.GetAnnouncement())
	return directory
}

func TestSeatWithAWholeWALJoinsABaseThatThreeSeatsConverted(t *testing.T) {
	f := newFixture(t)
	f.serveConvertedPeers(1, 2)
	behindDisk := f.copyDisk(behindSeat)
	directory, files := f.inspectDisk(behindDisk, behindSeat), behindDisk.String()
	f.requireWaiting(directory, behindSeat)
	require.Equal(t, files, behindDisk.String())
	require.NoError(t, directory.Close())

	f.serveConvertedPeers(3)
	f.requireUpgrade(behindDisk, behindSeat)
	// A restart needs no quorum either.
	require.Equal(t, f.settled.BaseHeight, f.requireUpgrade(behindDisk, behindSeat).GetSignedHeight())
}

// Seats 1 and 2 have converted on a quorum's announcements. The fifth settled seat then lost its disk, before the other two saw it.
func TestDiskLossAfterTwoConversionsDoesNotStopTheUpgrade(t *testing.T) {
	f := newFixture(t)
	f.serveConvertedPeers(1, 2)
	f.serveProtocols(3, map[string]transport.Handler{upgrade.Protocol: f.settled.ServeConn})
	for _, owner := range []record.Owner{4, 5, 6} {
		f.serveProtocols(owner, map[string]transport.Handler{upgrade.Protocol: upgrade.Announcement{RulesVersion: manifest.RulesVersion}.ServeConn})
	}
	directory := f.inspectDisk(f.copyDisk(settledSeat), settledSeat)
	require.Equal(t, f.settled, directory.GetAnnouncement())
	var violation error
	f.runUntilLogged(settledSeat, func(ctx context.Context, client *statesync.Client) {
		if err := directory.Upgrade(ctx, client); err != nil {
			require.ErrorIs(t, err, context.Canceled)
			violation = fmt.Errorf("seat %d waits for a fifth settled seat or a third conversion", settledSeat)
		}
	})
	knownbug.ExpectFailure(t, "O0", violation)
}

func TestSeatThatMayHaveSignedAboveTheBaseDoesNotConvertIt(t *testing.T) {
	f := newFixture(t)
	f.serveConvertedPeers(1, 2, 3, 4)
	for _, disk := range []vfs.FS{vfs.NewMem(), f.extendDisk(4, f.Manifest.SnapshotIntervalMs)} {
		f.requireWaiting(f.inspectDisk(disk, settledSeat), settledSeat)
	}
}

func TestIdleRoundsDoNotDelayAnUnsettledSeat(t *testing.T) {
	f := newFixture(t)
	f.serveConvertedSnapshot()
	// Only the second new round is both a snapshot point and confirmed.
	disk := f.extendDisk(4, f.Manifest.SnapshotIntervalMs)
	require.Equal(t, f.settled.BaseHeight+1, f.requireUpgrade(disk, settledSeat).GetSignedHeight())
}

func TestDamagedMarkerIsWrittenAgain(t *testing.T) {
	f := newFixture(t)
	f.serveConvertedSnapshot()
	disk := f.copyDisk(behindSeat)
	f.requireUpgrade(disk, behindSeat)
	require.NoError(t, durable.ReplaceFile(disk, markerPath, strings.NewReader(strings.Repeat("damaged", 20))))
	require.Equal(t, f.settled.BaseHeight+1, f.requireUpgrade(disk, behindSeat).GetSignedHeight())
}

func TestDirectoryThatALaterReleaseConvertedNeedsAnAmendment(t *testing.T) {
	f := newFixture(t)
	disk := f.copyDisk(settledSeat)
	inspector, err := wal.Inspect(disk, "/data/wal", wal.Identity{})
	require.NoError(t, err)
	require.NoError(t, inspector.WriteMarker(wal.Marker{RulesVersion: manifest.RulesVersion - 1}))
	require.NoError(t, inspector.Close())
	require.True(t, f.inspectDisk(disk, settledSeat).NeedsAmendment())
	require.False(t, f.inspectDisk(f.copyDisk(settledSeat), settledSeat).NeedsAmendment())
}
