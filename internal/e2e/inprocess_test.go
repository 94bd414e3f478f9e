package e2e

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/consensus"
	"github.com/kaldmark-port/tallyport/internal/localcluster"
	"github.com/kaldmark-port/tallyport/internal/seat"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

var frequentSnapshots = localcluster.Spec{EditManifest: func(definition *manifest.Definition) { definition.SnapshotIntervalMs = 500 }}

// runSeatInProcess replaces the process of owner's seat by a goroutine, and returns once that seat is
// ready. The channel gets the result of seat.Run.
func (c *testCluster) runSeatInProcess(owner record.Owner, options seat.Options) <-chan error {
	node := c.Nodes[owner]
	require.NoError(c.t, c.Kill(node.GetName()))
	seatConfig, err := config.LoadSeat(c.GetConfigPath(node))
	require.NoError(c.t, err)
	ctx, cancel := context.WithCancel(c.ctx)
	result := make(chan error, 1)
	var running sync.WaitGroup
	running.Go(func() { result <- seat.Run(ctx, seatConfig, options) })
	c.t.Cleanup(func() {
		cancel()
		running.Wait()
	})
	waitUntil(c.ctx, c.t, func() error {
		if len(result) > 0 {
			require.FailNow(c.t, "seat stopped before it was ready", "%v", <-result)
		}
		status, err := c.client.GetSeatStatus(c.ctx, owner)
		if err == nil && !status.Ready {
			err = fmt.Errorf("seat %d is in phase %s", owner, status.Phase)
		}
		return err
	})
	return result
}

// The failing seat is one of only five, so every ack has its signature. It restarts without its
// unsynced writes, and must then serve each of those acks.
func TestDiskFailureStopsTheSeatAndLosesNoAck(t *testing.T) {
	writes, syncs := []errorfs.OpKind{errorfs.OpFileWrite, errorfs.OpFileWriteAt}, []errorfs.OpKind{errorfs.OpFileSync, errorfs.OpFileSyncData}
	for name, fault := range map[string]struct {
		pathPart string
		kinds    []errorfs.OpKind
		err      error
	}{
		"full disk":            {"/", writes, syscall.ENOSPC},
		"failed WAL sync":      {"/wal/", syncs, syscall.EIO},
		"failed ledger sync":   {".segment", syncs, syscall.EIO},
		"failed snapshot sync": {"/snapshot", syncs, syscall.EIO},
	} {
		t.Run(name, func(t *testing.T) {
			const owner = 3
			c := startCluster(t, frequentSnapshots)
			device, identity := c.enrollDevice(owner, "camera")
			disk := vfs.NewCrashableMem()
			var failing atomic.Bool
			stopped := c.runSeatInProcess(owner, seat.Options{FS: errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if failing.Load() && slices.Contains(fault.kinds, operation.Kind) && strings.Contains(operation.Path, fault.pathPart) {
					return fault.err
				}
				return nil
			}))})
			require.NoError(t, c.Kill("seat:5", "seat:6"))
			c.runJob(device, 0)

			var handles []*client.Handle
			for len(handles) < 6 {
				handle, err := device.Start(newJob(0))
				require.NoError(t, err)
				if handles = append(handles, handle); len(handles) <= 3 {
					_, err = handle.WaitAck(c.ctx)
					require.NoError(t, err)
				}
			}
			failing.Store(true)
			require.ErrorIs(t, <-stopped, fault.err)

			c.runSeatInProcess(owner, seat.Options{FS: disk.CrashClone(vfs.CrashCloneCfg{})})
			for _, handle := range handles {
				ack, err := handle.WaitAck(c.ctx)
				require.NoError(t, err)
				result, err := handle.Collect(c.ctx)
				require.NoError(t, err)
				requireCorrect(t, newJob(0), result)
				stored := c.fetchJob(identity, result.JobID, owner)
				require.Equal(t, ack.Record, stored.Ack.Record)
				require.Equal(t, ack.Checkpoint.Checkpoint, stored.Ack.Checkpoint.Checkpoint)
				requireSameOutcome(t, result.Certificate, stored.Result.Certificate)
			}
			status, err := c.client.GetStatus(c.ctx)
			require.NoError(t, err)
			require.Zero(t, status.Owners[owner].EvidenceCount)
		})
	}
}

// pruningLiar claims in each proposal that it has pruned every round.
type pruningLiar struct{ transport.Peers }

func (p pruningLiar) Send(to record.Owner, kind uint8, body []byte) {
	if kind == consensus.KindProposal {
		// The first stored round follows the one byte of relay authors.
		body = slices.Clone(body)
		binary.BigEndian.PutUint64(body[1:], codec.MaxSafeInteger)
	}
	p.Peers.Send(to, kind, body)
}

// During an outage the claim makes the waiting seats ask for a newer snapshot, which no seat can
// have until they apply commits again.
func TestFalsePruningClaimDoesNotProlongAnOutage(t *testing.T) {
	c := startCluster(t, frequentSnapshots)
	device, _ := c.enrollDevice(4, "camera")
	c.runSeatInProcess(6, seat.Options{WrapPeers: func(peers transport.Peers) transport.Peers { return pruningLiar{peers} }})
	c.runJob(device, 0)
	require.NoError(t, c.Pause("seat:0", "seat:1", "seat:2"))
	time.Sleep(2 * time.Second)
	require.NoError(t, c.Resume("seat:0", "seat:1", "seat:2"))
	c.runJob(device, 1)
}

// Three of five running seats decide the median wall time.
func TestWallClockStepsNeitherStopNorExpireJobs(t *testing.T) {
	const yearMs = 365 * 24 * 3600 * 1000
	c := startCluster(t, localcluster.Spec{})
	device, _ := c.enrollDevice(0, "camera")
	var offsetMs atomic.Int64
	for owner := range record.Owner(3) {
		c.runSeatInProcess(owner, seat.Options{WrapSigner: func(sign consensus.Signer) consensus.Signer {
			return func(header record.BlockHeader, payload []byte) *consensus.Block {
				header.WallTimeMs += uint64(offsetMs.Load())
				return sign(header, payload)
			}
		}})
	}
	require.NoError(t, c.Kill("seat:5", "seat:6"))
	for _, steppedMs := range []int64{yearMs, -yearMs} {
		job := newJob(0)
		job.Cost = 500 * time.Millisecond
		handle, err := device.Submit(c.ctx, job)
		require.NoError(t, err)
		offsetMs.Store(steppedMs)
		result, err := handle.Collect(c.ctx)
		require.NoError(t, err)
		require.Equal(t, record.StatusCertified, result.Status)

		wallTimeMs := c.runJob(device, 0).Certificate.Outcome.Checkpoint.Checkpoint.WallTimeMs
		require.InDelta(t, time.Now().UnixMilli()+steppedMs, wallTimeMs, yearMs/2)
	}
}
