package e2e

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// killSeatsAtRotation rotates the keys of all seats with the amendment in the file name, and kills all seats delay
// after the first has stored its proof.
func (p *testPort) killSeatsAtRotation(name string, delay time.Duration) {
	drafter, flags := p.owners[0], ""
	for seat, owner := range p.owners {
		owner.run(0, "owner rotate-keys --directory .")
		owner.sendFile("owner.toml", drafter, fmt.Sprint("rotated-", seat))
		flags += fmt.Sprint(" --owner-file rotated-", seat)
	}
	drafter.run(0, "manifest amend --manifest consortium.toml%s --output %s", flags, name)
	drafter.collectSignatures(name, p.owners...)
	previous, _ := os.ReadFile(drafter.getPath("data/epochs.json"))
	submission := startBackground(p.ctx, p.t, drafter.directory, executable, "manifest", "submit", "--config", "seat.toml", name)
	for current := previous; len(current) == len(previous) && p.ctx.Err() == nil; time.Sleep(200 * time.Microsecond) {
		current, _ = os.ReadFile(drafter.getPath("data/epochs.json"))
	}
	time.Sleep(delay)
	for _, owner := range p.owners {
		_ = owner.seat.Process.Kill()
	}
	submission.kill()
	for _, owner := range p.owners {
		owner.seat.kill()
	}
}

func TestAllSeatsCrashWhileAllKeysRotate(t *testing.T) {
	p := startPort(beginClusterTest(t), t)
	for _, owner := range p.owners[:3] {
		p.startLoad(owner)
	}
	for index, delayMs := range []time.Duration{0, 3, 10, 40} {
		p.killSeatsAtRotation(fmt.Sprintf("keys-%d.toml", index), delayMs*time.Millisecond)
		require.NoError(t, os.RemoveAll(p.owners[3+index].getPath("data")))
		startSeats(p.owners...)
		p.waitForSeats(uint32(index+1), p.owners...)
		p.waitForJobs()
	}
	p.finishLoad(p.owners[6])
}

func TestNewcomerLosesItsDisk(t *testing.T) {
	p := startPort(beginClusterTest(t), t)
	drafter, expelled := p.owners[0], p.owners[6]
	p.startLoad(drafter)
	newcomer := initNewcomer(p, expelled)
	newcomer.sendFile("owner.toml", drafter, "newcomer.toml")
	drafter.run(0, "manifest amend --manifest consortium.toml --replace %s --owner-file newcomer.toml --output replace.toml", expelled.name)
	drafter.enactAmendment("replace.toml", append(slices.Clone(p.owners[:5]), newcomer)...)
	p.waitForSeats(1, newcomer)
	p.waitForJobs()
	newcomer.seat.kill()
	require.NoError(t, os.RemoveAll(newcomer.getPath("data")))
	newcomer.startSeat(executable)
	p.waitForSeats(1, newcomer)
	p.finishLoad(newcomer)
}

func TestFiveSeatsCrashAtARotationWhileTwoAreDown(t *testing.T) {
	p := startPort(beginClusterTest(t), t)
	p.owners[5].seat.kill()
	p.owners[6].seat.kill()
	p.owners = p.owners[:5]
	for _, owner := range p.owners[:3] {
		p.startLoad(owner)
	}
	for index, delayMs := range []time.Duration{0, 0, 2, 6} {
		p.killSeatsAtRotation(fmt.Sprintf("keys-%d.toml", index), delayMs*time.Millisecond)
		startSeats(p.owners...)
		p.waitForSeats(uint32(index+1), p.owners...)
		p.waitForJobs()
	}
	p.finishLoad(p.owners[4])
}
