package e2e

import (
	"errors"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/knownbug"
	"github.com/kaldmark-port/tallyport/internal/localcluster"
)

func TestOwnersRotateKeysAndMoveASeatUnderLoad(t *testing.T) {
	p := startPort(beginClusterTest(t), t)
	drafter, rotating, moving, sleeper, wiped := p.owners[0], p.owners[1], p.owners[2], p.owners[5], p.owners[6]
	for _, owner := range p.owners[:3] {
		p.startLoad(owner)
	}
	rotating.submitJob("gate", "old.json")

	// Two owners neither sign nor run their seats.
	sleeper.seat.kill()
	wiped.seat.kill()
	retiredKey := rotating.readFile("seat-signing.key")
	rotating.run(0, "owner rotate-keys --directory .")
	rotating.sendFile("owner.toml", drafter, "rotated.toml")
	drafter.run(0, "manifest amend --manifest consortium.toml --owner-file rotated.toml --output keys.toml")
	drafter.run(0, "manifest amend --manifest consortium.toml --output competing.toml")
	drafter.collectSignatures("competing.toml", p.owners[2:]...)
	drafter.collectSignatures("keys.toml", p.owners[:4]...)
	require.Contains(t, drafter.run(1, "manifest submit --config seat.toml keys.toml").stderr, "1 of the root keys of")
	drafter.enactAmendment("keys.toml", p.owners[4])
	require.Contains(t, drafter.run(1, "manifest submit --config seat.toml competing.toml").stderr, "another amendment")
	p.waitForSeats(1, p.owners[:5]...)
	p.waitForJobs()
	require.NotEqual(t, retiredKey, rotating.readFile("seat-signing.key"))

	moveSeat(p, drafter, moving)
	require.NoError(t, os.RemoveAll(wiped.getPath("data")))
	sleeper.startSeat(executable)
	wiped.startSeat(executable)
	p.waitForSeats(2, p.owners...)

	// Its manifest file has neither its keys nor the moved seat's address.
	rotating.seat.kill()
	require.NoError(t, os.RemoveAll(rotating.getPath("data")))
	rotating.startSeat(executable)
	p.waitForSeats(2, rotating)

	// An empty data directory can get its epoch proofs from a trusted seat, instead of the first that answers.
	sleeper.seat.kill()
	require.NoError(t, errors.Join(os.RemoveAll(sleeper.getPath("data")), os.Mkdir(sleeper.getPath("data"), 0o700)))
	drafter.sendFile("data/epochs.json", sleeper, "data/epochs.json")
	sleeper.startSeat(executable)
	p.waitForSeats(2, sleeper)

	require.Equal(t, rotating.name+"/gate/2", rotating.submitJob("gate", "new.json").JobID)
	require.FileExists(t, rotating.getPath("gate/epochs.json"))
	require.Contains(t, rotating.readFile("new.json"), `"epoch": 2`)
	rotating.run(0, "job get --manifest consortium.toml --device gate --seat %s --output fetched.json %s/gate/1", wiped.name, rotating.name)
	require.NotContains(t, rotating.readFile("fetched.json"), "epoch_proofs")
	for _, name := range []string{"old.json", "fetched.json", "new.json"} {
		rotating.run(0, "verify --manifest consortium.toml --input input.csv %s", name)
	}
	require.NotContains(t, rotating.verifyInJavaScript("old.json"), "Amendments")
	require.Contains(t, rotating.verifyInJavaScript("fetched.json"), rotating.name+"/gate/1")
	require.Regexp(t, `Amendments since the founding +2`, rotating.verifyInJavaScript("new.json"))
	require.Contains(t, drafter.run(0, "status --manifest consortium.toml --json").stdout, `"contracted_slots":3`)
	p.finishLoad(wiped)
	require.NoError(t, os.Mkdir(drafter.getPath("archive"), 0o700))
	drafter.run(0, "ledger archive --config seat.toml --seal --directory archive")
	drafter.run(0, "audit usage --manifest consortium.toml archive")
}

// moveSeat gives moving a new address, and a new contract and share to the manifest's first owner.
func moveSeat(p *testPort, drafter, moving *testOwner) {
	reservation, err := localcluster.ReservePorts(1)
	require.NoError(p.t, err)
	p.t.Cleanup(reservation.Release)
	previous, err := config.LoadOwner(moving.getPath("owner.toml"))
	require.NoError(p.t, err)
	drafter.run(0, "manifest amend --manifest consortium.toml --output move.toml")
	drafter.editFile("move.toml", previous.SeatAddress, reservation.Addresses[0], "contracted_slots = 2", "contracted_slots = 3\nshare = 5")
	drafter.enactAmendment("move.toml", p.owners[:5]...)
	p.waitForSeats(2, p.owners[:5]...)
	moving.seat.kill()
	moving.startSeat(executable)
	p.waitForSeats(2, moving)
	p.waitForJobs()
}

func TestOwnersReplaceAMemberUnderLoad(t *testing.T) {
	p := startPort(beginClusterTest(t), t)
	drafter, expelled := p.owners[0], p.owners[6]
	for _, owner := range p.owners[:3] {
		p.startLoad(owner)
	}
	oldJobID := expelled.submitJob("gate", "old.json").JobID

	newcomer := initNewcomer(p, expelled)
	newcomer.sendFile("owner.toml", drafter, "newcomer.toml")
	drafter.run(0, "manifest amend --manifest consortium.toml --replace %s --owner-file newcomer.toml --output replace.toml", expelled.name)
	// The new epoch has a quorum only with the newcomer, which therefore cannot wait for a fence.
	p.owners[4].seat.kill()
	p.owners[5].seat.kill()
	drafter.enactAmendment("replace.toml", append(slices.Clone(p.owners[:5]), newcomer)...)
	require.Error(t, expelled.seat.Wait())
	require.Contains(t, expelled.seat.output.String(), "the seat belongs to another owner in epoch 1")
	p.waitForSeats(1, newcomer)
	p.waitForJobs()

	newcomer.startWorker()
	key := newcomer.run(0, "device init --directory gate --manifest consortium.toml --owner rail --name gate").stdout
	require.Contains(t, newcomer.run(1, "device enroll --config seat.toml --name gate --public-key %s", key).stderr, "former owner")
	newcomer.addPrincipal("device", "crane")
	require.Equal(t, "rail/crane/1", newcomer.submitJob("crane", "new.json").JobID)
	newcomer.addPrincipal("reader", "analyst")
	found := newcomer.run(0, "job find --manifest consortium.toml --device analyst --reference box").stdout
	require.Contains(t, found, "rail/crane/1")
	require.NotContains(t, found, "gate")
	require.Equal(t, "rail/crane/1", newcomer.run(0, "job watch --manifest consortium.toml --device analyst --limit 1").parseJob(t).JobID)
	require.Contains(t, newcomer.run(1, "job get --manifest consortium.toml --device analyst rail/gate/1").stderr, "only the jobs of its own owner")
	require.Contains(t, expelled.run(1, "submit --manifest consortium.toml --device gate --kernel cold-chain input.csv").stderr, "not enrolled")
	var feedError error
	if result := runCommand(p.ctx, expelled.directory, "job", "watch", "--manifest", "consortium.toml", "--device", "gate", "--limit", "1"); result.exitCode != 0 {
		feedError = errors.New(result.stderr)
	}
	knownbug.ExpectFailure(t, "TA1", feedError)

	// The directory of this reader has no epoch proof, so only the seats know the name.
	drafter.addPrincipal("reader", "auditor")
	require.NoError(t, os.RemoveAll(drafter.getPath("auditor/epochs.json")))
	const tokenCommand = "token --manifest consortium.toml --device auditor --seat %s"
	require.Equal(t, drafter.run(0, tokenCommand, expelled.name).stdout, drafter.run(0, tokenCommand, "rail").stdout)
	jobID := drafter.submitJob("gate", "drafter.json").JobID
	waitUntil(p.ctx, t, func() error {
		if result := runCommand(p.ctx, drafter.directory, "job", "get", "--manifest", "consortium.toml", "--device", "auditor", "--seat", "rail", jobID); result.exitCode != 0 {
			require.NotEqual(t, 2, result.exitCode, result.stderr)
			return errors.New(result.stderr)
		}
		return nil
	})
	require.FileExists(t, drafter.getPath("auditor/epochs.json"))

	expelled.sendFile("old.json", newcomer, "old.json")
	require.Equal(t, oldJobID, newcomer.run(0, "verify --manifest consortium.toml --json old.json").parseJob(t).JobID)
	require.Equal(t, "rail/crane/1", newcomer.run(0, "verify --manifest consortium.toml --json new.json").parseJob(t).JobID)
	require.Contains(t, newcomer.verifyInJavaScript("old.json"), oldJobID)
	require.Contains(t, newcomer.verifyInJavaScript("new.json"), "rail/crane/1")
	p.finishLoad(newcomer)
}

// initNewcomer starts the seat of the owner rail, which waits to replace predecessor.
func initNewcomer(p *testPort, predecessor *testOwner) *testOwner {
	reservation, err := localcluster.ReservePorts(3)
	require.NoError(p.t, err)
	p.t.Cleanup(reservation.Release)
	addresses := reservation.Addresses
	newcomer := &testOwner{t: p.t, ctx: p.ctx, name: "rail", directory: p.t.TempDir(), workerAddress: addresses[2]}
	newcomer.run(0, "owner init --directory . --name rail --replaces %s --seat-address %s --operator-address %s --worker-network 127.0.0.0/8 --slots 2",
		predecessor.name, addresses[0], addresses[1])
	require.NoError(p.t, os.Rename(newcomer.getPath("root.key"), newcomer.getPath(offlineRootKey)))
	predecessor.sendFile("consortium.toml", newcomer, "consortium.toml")
	newcomer.run(0, "seat init --config seat.toml")
	newcomer.startSeat(executable)
	return newcomer
}
