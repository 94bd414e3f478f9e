package upgrade_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/consensus"
	"github.com/kaldmark-port/tallyport/internal/durable"
	"github.com/kaldmark-port/tallyport/internal/executor"
	"github.com/kaldmark-port/tallyport/internal/localcluster"
	"github.com/kaldmark-port/tallyport/internal/seat/statesync"
	"github.com/kaldmark-port/tallyport/internal/seat/upgrade"
	"github.com/kaldmark-port/tallyport/internal/testconsortium/released"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/internal/wal"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	settledSeat = 0
	behindSeat  = 6
)

// fixture holds copies of the released consortium's data directories in memory, each at /data.
type fixture struct {
	*localcluster.Layout
	t     *testing.T
	seats [record.OwnerCount]*config.Seat
	// settled is the announcement of settledSeat.
	settled upgrade.Announcement
}

func newFixture(t *testing.T) *fixture {
	t.Parallel()
	f := &fixture{Layout: released.Extract(t), t: t}
	for owner := range f.seats {
		var err error
		f.seats[owner], err = config.LoadSeat(f.GetConfigPath(f.Nodes[owner]))
		require.NoError(t, err)
	}
	f.settled = f.inspectDisk(f.copyDisk(settledSeat), settledSeat).GetAnnouncement()
	require.True(t, f.settled.Settled)
	return f
}

func (f *fixture) copyDisk(owner record.Owner) *vfs.MemFS {
	disk := vfs.NewCrashableMem()
	_, err := vfs.Clone(vfs.Default, disk, f.GetDataDirectory(owner), "/data", vfs.CloneSync)
	require.NoError(f.t, errors.Join(err, durable.SyncDirectory(disk, "/")))
	return disk
}

func (f *fixture) newStore(disk vfs.FS) *statesync.Store {
	return &statesync.Store{FS: disk, Directory: "/data", Manifest: f.Manifest}
}

func (f *fixture) inspectDisk(disk vfs.FS, owner record.Owner) *upgrade.Directory {
	directory, err := upgrade.Inspect(f.newStore(disk), "/data/wal", owner, false)
	require.NoError(f.t, err)
	return directory
}

func (f *fixture) newClient(owner record.Owner) *statesync.Client {
	return &statesync.Client{Manifest: f.Manifest, Owner: owner, TLSKey: f.seats[owner].TLSKey, Network: transport.TCP{}, Logger: slog.New(slog.DiscardHandler)}
}

func (f *fixture) servePeer(owner record.Owner, protocol string, handler transport.Handler) {
	f.serveProtocols(owner, map[string]transport.Handler{protocol: handler})
}

func (f *fixture) serveProtocols(owner record.Owner, handlers map[string]transport.Handler) {
	listener, err := net.Listen("tcp", f.Nodes[owner].Address)
	require.NoError(f.t, err)
	server := transport.NewServer(f.seats[owner].TLSKey)
	for protocol, handler := range handlers {
		server.Handle(protocol, handler)
	}
	var group sync.WaitGroup
	f.t.Cleanup(group.Wait)
	group.Go(func() { _ = server.Serve(f.t.Context(), listener) })
}

func (f *fixture) signSnapshot(height uint64, body []byte) *statesync.Snapshot {
	id, entry := f.Manifest.ID(), new(record.LedgerEntry)
	entry.Checkpoint = record.Checkpoint{Height: height, RecordsRoot: entry.ComputeRoot(id), StateDigest: executor.ComputeStateDigest(id, body)}
	for _, seat := range f.seats[:record.Quorum] {
		entry.Signatures = append(entry.Signatures, record.SeatSignature{Seat: seat.Owner, Signature: id.Sign(seat.SigningKey, &entry.Checkpoint)})
	}
	return &statesync.Snapshot{Entry: entry, Body: body}
}

func (f *fixture) loadBase() *statesync.Snapshot {
	base, err := f.newStore(f.copyDisk(settledSeat)).Load()
	require.NoError(f.t, err)
	return base
}

// serveConvertedSnapshot lets seat 1 serve the first snapshot of the current rules.
func (f *fixture) serveConvertedSnapshot() (store *statesync.Store, body []byte) {
	base := f.loadBase()
	state, position, err := executor.Restore(f.Manifest, &base.Entry.Checkpoint, base.Body)
	require.NoError(f.t, err)
	store, body = f.newStore(f.copyDisk(1)), slices.Concat(state.Apply(&consensus.Commit{Position: position}).SnapshotParts...)
	require.NoError(f.t, store.Save(f.signSnapshot(f.settled.BaseHeight+1, body)))
	f.servePeer(1, statesync.Protocol, statesync.NewServer(store, nil).ServeConn)
	return store, body
}

// firstLine is a log's writer. It keeps the first line and then cancels a context.
type firstLine struct {
	text   string
	cancel context.CancelFunc
}

func (l *firstLine) Write(data []byte) (int, error) {
	l.text = cmp.Or(l.text, string(data))
	l.cancel()
	return len(data), nil
}

func (f *fixture) runUntilLogged(owner record.Owner, run func(context.Context, *statesync.Client)) string {
	ctx, cancel := context.WithCancel(f.t.Context())
	line, client := &firstLine{cancel: cancel}, f.newClient(owner)
	client.Logger = slog.New(slog.NewTextHandler(line, nil))
	run(ctx, client)
	return line.text
}

// requireWaiting returns what the seat logs instead of upgrading.
func (f *fixture) requireWaiting(directory *upgrade.Directory, owner record.Owner) string {
	return f.runUntilLogged(owner, func(ctx context.Context, client *statesync.Client) {
		require.ErrorIs(f.t, directory.Upgrade(ctx, client), context.Canceled)
	})
}

func TestConversionNeedsFourPeersWithTheSameBase(t *testing.T) {
	f := newFixture(t)
	for peer := range record.Owner(3) {
		f.servePeer(1+peer, upgrade.Protocol, f.settled.ServeConn)
	}
	f.servePeer(5, "tallyport-mesh/1", nil)
	f.servePeer(behindSeat, upgrade.Protocol, f.inspectDisk(f.copyDisk(behindSeat), behindSeat).GetAnnouncement().ServeConn)
	disk := f.copyDisk(settledSeat)
	directory, files := f.inspectDisk(disk, settledSeat), disk.String()
	require.Regexp(t, "owner4 unreachable, owner5 runs rules version 1, owner6 settled on height .*"+upgrade.Remedy, f.requireWaiting(directory, settledSeat))
	require.Equal(t, files, disk.String())

	f.servePeer(4, upgrade.Protocol, f.settled.ServeConn)
	require.NoError(t, directory.Upgrade(t.Context(), f.newClient(settledSeat)))
	marker, err := disk.CrashClone(vfs.CrashCloneCfg{}).Open("/data/wal/000000000000.wal")
	require.NoError(t, err)
	prefix, err := io.ReadAll(io.LimitReader(marker, 6))
	require.NoError(t, err)
	require.Equal(t, "TPWAL\x02", string(prefix), "the header on which the released build exits")
}

func TestSeatWithAnUntrustedDiskIsNotSettled(t *testing.T) {
	f := newFixture(t)
	for expected, path := range map[string]string{"snapshot is invalid": "/data/snapshot", "WAL is corrupt": "/data/wal/000000000001.wal"} {
		disk := f.copyDisk(settledSeat)
		require.NoError(t, durable.ReplaceFile(disk, path, strings.NewReader("damaged")))
		require.ErrorContains(t, f.inspectDisk(disk, settledSeat).Obstacle, expected)
	}
	restored, err := upgrade.Inspect(f.newStore(f.copyDisk(settledSeat)), "/data/wal", settledSeat, true)
	require.NoError(t, err)
	require.False(t, restored.GetAnnouncement().Settled)
}

// A staged upgrade restores such a snapshot, but only because the log has stopped at the epoch's end.
func TestSnapshotOfEarlierRulesWithJobsIsNotSettled(t *testing.T) {
	f := newFixture(t)
	schedulerState, err := os.ReadFile("../../scheduler/testdata/released/staged-upgrade-06d8b20.snapshot")
	require.NoError(t, err)
	base := f.loadBase().Body
	_, state, err := executor.SplitSnapshot(base)
	require.NoError(t, err)
	// The header has body version 2, the previous rules version, and no base.
	header := append([]byte{2, 0, manifest.RulesVersion - 1}, make([]byte, 16)...)
	disk := f.copyDisk(settledSeat)
	require.NoError(t, f.newStore(disk).Save(f.signSnapshot(f.settled.BaseHeight, slices.Concat(base[:len(base)-len(state)], header, schedulerState))))
	require.ErrorContains(t, f.inspectDisk(disk, settledSeat).Obstacle, "has unfinished jobs")
}

func TestJoinSurvivesPowerLossAtEveryOperation(t *testing.T) {
	f := newFixture(t)
	f.serveConvertedSnapshot()
	disk := f.copyDisk(behindSeat)
	var crashedDisks []*vfs.MemFS
	directory := f.inspectDisk(errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			crashedDisks = append(crashedDisks, disk.CrashClone(vfs.CrashCloneCfg{}))
		}
		return nil
	})), behindSeat)
	behind := directory.GetAnnouncement()
	require.NoError(t, directory.Upgrade(t.Context(), f.newClient(behindSeat)))

	var states []string
	for _, crashed := range append(crashedDisks, disk.CrashClone(vfs.CrashCloneCfg{})) {
		restarted := f.inspectDisk(crashed, behindSeat)
		states = append(states, fmt.Sprint(restarted.GetAnnouncement(), restarted.IsUpgraded()))
		require.NoError(t, restarted.Upgrade(t.Context(), f.newClient(behindSeat)))
		require.Equal(t, f.settled, restarted.GetAnnouncement())
		require.Equal(t, f.settled.BaseHeight, restarted.GetSignedHeight())
	}
	require.Equal(t, []string{fmt.Sprint(behind, false), fmt.Sprint(f.settled, false), fmt.Sprint(f.settled, true)}, slices.Compact(states))
}

func TestUnsettledSeatJoinsAboveEveryHeightThatItCanHaveSigned(t *testing.T) {
	f := newFixture(t)
	store, body := f.serveConvertedSnapshot()
	disk := f.copyDisk(settledSeat)
	require.NoError(t, disk.Remove("/data/snapshot"))
	directory := f.inspectDisk(disk, settledSeat)
	require.Contains(t, f.requireWaiting(directory, settledSeat), "waiting for their next snapshot")

	require.NoError(t, store.Save(f.signSnapshot(f.settled.BaseHeight+100, body)))
	require.NoError(t, directory.Upgrade(t.Context(), f.newClient(settledSeat)))
	require.NoError(t, directory.Close())
	require.NoError(t, wal.Reset(disk, "/data/wal", wal.Identity{Consortium: f.Manifest.ID(), Owner: settledSeat}))
	require.Greater(t, f.inspectDisk(disk, settledSeat).GetSignedHeight(), f.settled.BaseHeight+1)
}

func TestDataOfOtherBuildsIsRefused(t *testing.T) {
	f := newFixture(t)
	store := f.newStore(f.copyDisk(settledSeat))
	body := f.loadBase().Body
	require.NoError(t, store.Save(f.signSnapshot(f.settled.BaseHeight, body[:len(body)-8])))
	_, err := upgrade.Inspect(store, "/data/wal", settledSeat, false)
	require.ErrorContains(t, err, "written by a build before the first release")

	inspector, err := wal.Inspect(store.FS, "/data/wal", wal.Identity{})
	require.NoError(t, err)
	require.NoError(t, errors.Join(inspector.WriteMarker(wal.Marker{RulesVersion: manifest.RulesVersion + 1}), inspector.Close()))
	_, err = upgrade.Inspect(store, "/data/wal", settledSeat, false)
	require.ErrorContains(t, err, "start the later build")
}

func TestRunningSeatNamesAPeerThatItRefuses(t *testing.T) {
	f := newFixture(t)
	f.servePeer(1, "tallyport-mesh/1", nil)
	f.servePeer(2, upgrade.Protocol, upgrade.Announcement{RulesVersion: 99}.ServeConn)
	f.servePeer(3, upgrade.Protocol, upgrade.Announcement{RulesVersion: manifest.RulesVersion, Settled: true, BaseHeight: 1}.ServeConn)
	for peer, expected := range map[record.Owner]string{1: "runs rules version 1", 2: "runs rules version 99", 3: "settled on height 1"} {
		line := f.runUntilLogged(settledSeat, func(ctx context.Context, client *statesync.Client) {
			upgrade.ReportRefusedPeers(ctx, client, f.settled, func(other record.Owner) bool { return other != peer })
		})
		require.Contains(t, line, fmt.Sprintf("peer=owner%d peer_state=%q", peer, expected))
	}
}

func FuzzAnnouncement(f *testing.F) {
	f.Add(codec.Append(nil, &upgrade.Announcement{RulesVersion: 2, Settled: true, BaseHeight: 7}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if announcement := new(upgrade.Announcement); codec.Decode(data, announcement) == nil {
			require.Equal(t, data, codec.Append(nil, announcement))
		}
	})
}

func TestPeerOfAnotherEpochIsNotBlamedForItsRules(t *testing.T) {
	for epoch, baseOffset := range []int{1, -1} {
		t.Run(fmt.Sprint("epoch ", epoch), func(t *testing.T) {
			f := newFixture(t)
			other := f.settled
			other.BaseHeight = uint64(int(other.BaseHeight) + baseOffset)
			f.servePeer(1, upgrade.Protocol, other.ServeConn)
			f.servePeer(2, upgrade.Protocol, upgrade.Announcement{RulesVersion: 99}.ServeConn)
			line := f.runUntilLogged(settledSeat, func(ctx context.Context, client *statesync.Client) {
				client.Manifest = client.Manifest.Fork()
				client.Manifest.Epoch = uint32(epoch)
				upgrade.ReportRefusedPeers(ctx, client, f.settled, func(peer record.Owner) bool { return peer != 1 && peer != 2 })
			})
			require.Contains(t, line, "peer=owner2")
		})
	}
}
