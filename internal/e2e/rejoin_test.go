package e2e

import (
	"context"
	"fmt"
	"net"
	"os"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/localcluster"
	"github.com/kaldmark-port/tallyport/internal/seat"
	"github.com/kaldmark-port/tallyport/internal/seat/operator"
	"github.com/kaldmark-port/tallyport/record"
)

func TestSeatThatWasMovedWhileDownStartsAtItsNewAddress(t *testing.T) {
	p := startPort(beginClusterTest(t), t)
	drafter, moved := p.owners[0], p.owners[6]
	seatConfig, err := config.LoadSeat(moved.getPath("seat.toml"))
	require.NoError(t, err)
	oldAddress := seatConfig.ListenAddress
	reservation, err := localcluster.ReservePorts(1)
	require.NoError(t, err)
	defer reservation.Release()
	moved.seat.kill()
	drafter.run(0, "manifest amend --manifest consortium.toml --output move.toml")
	drafter.editFile("move.toml", oldAddress, reservation.Addresses[0])
	drafter.enactAmendment("move.toml", p.owners[:5]...)
	// Like an address of another host, this one cannot be bound.
	listener, err := net.Listen("tcp", oldAddress)
	require.NoError(t, err)
	defer listener.Close()
	moved.startSeat(executable)
	p.waitForSeats(1, moved)
	moved.seat.kill()
	require.NoError(t, os.RemoveAll(moved.getPath("data")))
	moved.run(0, "seat recover --config seat.toml")
}

func TestRecoveredSeatIsNotReadyBeforeItsSignedEpochIsStored(t *testing.T) {
	p := startPort(beginClusterTest(t), t)
	wiped := p.owners[6]
	wiped.seat.kill()
	require.NoError(t, os.RemoveAll(wiped.getPath("data")))
	seatConfig, err := config.LoadSeat(wiped.getPath("seat.toml"))
	require.NoError(t, err)
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithCancel(p.ctx)
	defer cancel()
	blocked, reportBlocked := context.WithCancel(ctx)
	unblocked, unblock := context.WithCancel(ctx)
	defer unblock()
	disk := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpRename && strings.Contains(operation.Path, "signed-epoch") {
			reportBlocked()
			<-unblocked.Done()
		}
		return nil
	}))
	running.Go(func() { _ = seat.Run(ctx, seatConfig, seat.Options{FS: disk}) })
	<-blocked.Done()

	rounds := map[uint64]bool{}
	waitUntil(ctx, t, func() error {
		status, err := operator.NewClient(seatConfig.OperatorAddress, "").GetStatus(ctx)
		require.NotEqual(t, operator.PhaseReady, status.Phase)
		if rounds[status.Round] = true; err == nil && len(rounds) < 5 {
			err = fmt.Errorf("the seat has made %d rounds", len(rounds))
		}
		return err
	})
	unblock()
	p.waitForSeats(0, wiped)
}

// getPort returns the seats of the released consortium, none of which runs.
func (u *upgradeTest) getPort() *testPort {
	p := &testPort{t: u.t, ctx: u.ctx}
	for owner := range record.Owner(record.OwnerCount) {
		p.owners = append(p.owners, &testOwner{t: u.t, ctx: u.ctx, name: u.Manifest.Owners[owner].Name, directory: u.GetOwnerDirectory(owner)})
	}
	return p
}

func startSeats(owners ...*testOwner) {
	for _, owner := range owners {
		owner.startSeat(executable)
	}
}

// Seat 5 stays down, and seat 6 stopped below the base.
func TestDiskLossDirectlyAfterTheUpgradeDoesNotEndTheLog(t *testing.T) {
	p := beginUpgradeTest(t).getPort()
	converted, behind := p.owners[:5:5], p.owners[6]
	startSeats(converted...)
	p.waitForSeats(0, converted...)
	for _, owner := range converted {
		owner.seat.kill()
	}
	require.NoError(t, os.RemoveAll(converted[0].getPath("data")))
	startSeats(append(converted, behind)...)
	p.waitForSeats(0, append(converted, behind)[1:]...)
}

func TestSeatsThatMissedTheUpgradeAndAnAmendmentNeedNoFence(t *testing.T) {
	u := beginUpgradeTest(t)
	p := u.getPort()
	startSeats(p.owners[:5]...)
	p.waitForSeats(0, p.owners[:5]...)
	u.requireSuccess("manifest", "amend", "--output", "empty.toml")
	for index, owner := range p.owners[:5] {
		require.NoError(t, config.WriteOwner(owner.getPath("owner.toml"), u.Manifest.Owners[index]))
		u.requireSuccess("manifest", "sign", "--amendment", "empty.toml", "--directory", owner.directory)
	}
	p.owners[0].run(0, "manifest submit --config seat.toml ../../empty.toml")
	p.waitForSeats(1, p.owners[:5]...)
	p.owners[0].seat.kill()
	startSeats(p.owners[5:]...)
	p.waitForSeats(1, p.owners[1:]...)
}
