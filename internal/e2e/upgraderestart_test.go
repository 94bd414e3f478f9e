package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/knownbug"
	"github.com/kaldmark-port/tallyport/internal/testconsortium/released"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// restartSeats kills all seats, as a power cut does, and starts those of owners with binaryPath.
func (p *testPort) restartSeats(binaryPath string, epoch uint32, owners ...*testOwner) {
	for _, owner := range p.owners {
		owner.seat.kill()
	}
	for _, owner := range owners {
		owner.startSeat(binaryPath)
	}
	p.waitForSeats(epoch, owners...)
}

func (o *testOwner) requireNoQuarantinedSegment() {
	paths, err := filepath.Glob(o.getPath("data/ledger/*.corrupt"))
	require.NoError(o.t, err)
	require.Empty(o.t, paths)
}

// The units start the previous binary until the last step. One seat misses the switch, and returns with the others.
func runUpgradeWithRestarts(t *testing.T, previous, current build) {
	p := startPortOfBuild(beginClusterTest(t), t, previous.commandPath)
	drafter, early, late := p.owners[0], p.owners[5], p.owners[6]
	device := newLoadedDevice(drafter, "cold-chain", newJob(1).Input)
	device.restart(current)
	for _, owner := range p.owners {
		owner.binaryPath = executable
		waitForSuccess(p.ctx, t, owner.directory, "seat", "stage", "--config", "seat.toml")
	}
	p.restartSeats(previous.commandPath, 0, p.owners...)
	drafter.run(0, "manifest amend --manifest consortium.toml --rules-version %d --output rules.toml", manifest.RulesVersion)
	drafter.collectSignatures("rules.toml", p.owners[:5]...)
	waitForCertificates(device)
	p.drainWorkers()
	p.restartWorkers()
	p.restartSeats(previous.commandPath, 0, p.owners[:5]...)
	early.startSeat(executable)
	drafter.run(0, "manifest submit --config seat.toml --allow-unstaged rules.toml")
	p.waitForSeats(1, p.owners[:6]...)
	waitForCertificates(device)
	p.waitForSnapshots(p.owners[:6])
	p.restartSeats(previous.commandPath, 1, p.owners...)
	waitForCertificates(device)

	// Without the last snapshot of its own rules, the previous binary exits and changes no data.
	p.waitForSnapshots([]*testOwner{late})
	late.seat.kill()
	require.NoError(t, os.Remove(late.getPath("data/snapshot")))
	late.startSeat(previous.commandPath)
	require.Error(t, late.seat.Wait())
	require.Contains(t, late.seat.output.String(), fmt.Sprintf("upgraded to rules version %d", manifest.RulesVersion))

	for _, owner := range p.owners {
		owner.requireNoQuarantinedSegment()
	}
	p.restartSeats(executable, 1, p.owners...)
	waitForCertificates(device)
	p.requireEachJobCertifiedOnce(late, []*loadedDevice{device})
}

// This is the state in which OP9 left a consortium of adaefac2: every snapshot precedes the epoch's end, whose blocks are gone.
func TestLogContinuesAfterAllSnapshotsOfItsEpochWereOverwritten(t *testing.T) {
	u := beginAmendedTest(t, released.Fourth, released.IdleInEpoch1)
	for owner := range record.Owner(record.OwnerCount) {
		path := filepath.Join(u.GetDataDirectory(owner), "snapshot")
		require.NoError(t, os.Rename(strings.Replace(path, u.Directory, filepath.Join(u.Directory, string(released.IdleInEpoch0)), 1), path))
	}
	require.Contains(t, u.requireSuccess("audit", "verify", u.GetDataDirectory(0)).stdout, "5 (4 certified, 1 failed, 0 open)")
	knownbug.ExpectFailure(t, "OP9-stopped", u.PrepareUpgrade(u.ctx))
}
