package e2e

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/localcluster"
	"github.com/kaldmark-port/tallyport/record"
)

// testOwner is one company's machine. Only public files are copied between owners.
type testOwner struct {
	t         *testing.T
	ctx       context.Context
	name      string
	directory string
	// binaryPath is empty for this build.
	binaryPath string
	// workerAddress is where the owner's one worker listens.
	workerAddress   string
	workerDirectory string
	seat, worker    *backgroundProcess
}

// run executes a command line, whose arguments have no spaces, in the owner's directory.
func (o *testOwner) run(expectedExitCode int, format string, arguments ...any) commandResult {
	o.t.Helper()
	argv := strings.Fields(fmt.Sprintf(format, arguments...))
	result := runBinary(o.ctx, o.directory, cmp.Or(o.binaryPath, executable), argv...)
	for deadline := time.Now().Add(maxEpochStartTime); expectedExitCode == 0 && o.isRefusedAfterAmendment(result) && time.Now().Before(deadline); {
		o.t.Logf("repeating %v after: %s", argv, result.stderr)
		time.Sleep(10 * pollInterval)
		result = runBinary(o.ctx, o.directory, cmp.Or(o.binaryPath, executable), argv...)
	}
	return result.requireExitCode(o.t, expectedExitCode)
}

// maxEpochStartTime is the promised bound on progress with a quorum.
const maxEpochStartTime = 30 * time.Second

var catchingUpRefusal = regexp.MustCompile(`status 503: seat is in phase catching_up`)

// isRefusedAfterAmendment recognizes a refusal that waitForSeats cannot prevent: a seat stays ready for the first
// second of a new epoch, and is then catching up if the epoch has no commit yet.
func (o *testOwner) isRefusedAfterAmendment(result commandResult) bool {
	_, err := os.Stat(o.getPath("data/epochs.json"))
	return err == nil && result.exitCode != 0 && catchingUpRefusal.MatchString(result.stderr)
}

func (o *testOwner) start(commandLine string) *backgroundProcess {
	return startBackground(o.ctx, o.t, o.directory, append([]string{cmp.Or(o.binaryPath, executable)}, strings.Fields(commandLine)...)...)
}

func (o *testOwner) writeFile(name string, content []byte) {
	require.NoError(o.t, os.WriteFile(filepath.Join(o.directory, name), content, 0o644))
}

func (o *testOwner) sendFile(name string, recipient *testOwner, newName string) {
	content, err := os.ReadFile(filepath.Join(o.directory, name))
	require.NoError(o.t, err)
	require.NotContains(o.t, string(content), "PRIVATE KEY")
	recipient.writeFile(newName, content)
}

// initOwners runs owner init for seven owners.
func initOwners(ctx context.Context, t *testing.T, binaryPath string) (owners []*testOwner) {
	reservation, err := localcluster.ReservePorts(3 * record.OwnerCount)
	require.NoError(t, err)
	t.Cleanup(reservation.Release)
	for index, name := range []string{"terminal-a", "terminal-b", "customs", "line-north", "line-south", "haulers", "port"} {
		addresses := reservation.Addresses[3*index:]
		owner := &testOwner{t: t, ctx: ctx, name: name, directory: t.TempDir(), binaryPath: binaryPath, workerAddress: addresses[2]}
		owner.run(0, "owner init --directory . --name %s --seat-address %s --operator-address %s --worker-network 127.0.0.0/8 --slots 2 --max-devices 3000",
			name, addresses[0], addresses[1])
		owners = append(owners, owner)
	}
	return owners
}

// agreeOnManifest gives every owner the manifest with all seven approvals.
func agreeOnManifest(t *testing.T, owners []*testOwner) {
	assembler := owners[0]
	var ownerFiles, signedFiles string
	for _, owner := range owners {
		owner.sendFile("owner.toml", assembler, owner.name+".toml")
		ownerFiles += " " + owner.name + ".toml"
	}
	assembler.run(0, "manifest assemble --name kaldmark --output consortium.toml %s", ownerFiles)
	for _, owner := range owners[1:] {
		assembler.sendFile("consortium.toml", owner, "consortium.toml")
		owner.run(0, "manifest sign --manifest consortium.toml --directory .")
		owner.sendFile("consortium.toml", assembler, owner.name+"-signed.toml")
		signedFiles += " " + owner.name + "-signed.toml"
	}
	assembler.run(0, "manifest merge --manifest consortium.toml %s", signedFiles)
	require.Contains(t, assembler.run(1, "seat init --config seat.toml").stderr, "lacks the approval of terminal-a;")
	assembler.run(1, "manifest verify --manifest consortium.toml")
	assembler.run(0, "manifest sign --manifest consortium.toml --directory .")
	for _, owner := range owners {
		assembler.sendFile("consortium.toml", owner, "consortium.toml")
		owner.run(0, "manifest verify --manifest consortium.toml")
		require.NoError(t, os.Remove(filepath.Join(owner.directory, "root.key")))
	}
}

func (o *testOwner) startWorker() {
	key := o.run(0, "worker init --directory worker --manifest consortium.toml --owner %s --name rack-1 --address %s --slots 2", o.name, o.workerAddress).stdout
	o.run(0, "worker enroll --config seat.toml --name rack-1 --public-key %s", key)
	movedDirectory := filepath.Join(o.t.TempDir(), "worker")
	require.NoError(o.t, os.Rename(filepath.Join(o.directory, "worker"), movedDirectory))
	o.workerDirectory = movedDirectory
	o.worker = o.start("worker run --config " + filepath.Join(movedDirectory, "worker.toml"))
}

func TestSevenOwnersSetUpOperateAndRecover(t *testing.T) {
	owners := initOwners(beginClusterTest(t), t, executable)
	agreeOnManifest(t, owners)
	for _, owner := range owners {
		owner.run(0, "seat init --config seat.toml")
	}
	for _, owner := range owners {
		owner.seat = owner.start("seat run --config seat.toml")
	}
	for _, owner := range owners {
		owner.startWorker()
	}

	customs := owners[2]
	customs.writeFile("input.csv", newJob(1).Input)
	key := strings.TrimSpace(customs.run(0, "device init --directory gate --manifest consortium.toml --owner customs --name gate").stdout)
	customs.writeFile("devices.csv", buildDeviceCSV(key, "camera", 2000))
	require.Contains(t, customs.run(0, "device enroll --config seat.toml --csv devices.csv").stdout, "2001 enrolled, 0 unchanged")
	require.Contains(t, customs.run(0, "device enroll --config seat.toml --csv devices.csv").stdout, "0 enrolled, 2001 unchanged")
	customs.writeFile("excess.csv", buildDeviceCSV(key, "crane", 2000))
	customs.run(1, "device enroll --config seat.toml --csv excess.csv")
	const submitLine = "submit --manifest consortium.toml --device gate --kernel cold-chain --json input.csv"
	submitted := customs.run(0, submitLine).parseJob(t)
	require.Equal(t, "customs/gate/1", submitted.JobID)

	recoverLostDisk(t, customs, owners[5:])
	customs.seat = customs.start("seat run --config seat.toml")
	getLine := "job get --manifest consortium.toml --device gate --seat customs --json customs/gate/1"
	require.Equal(t, submitted, waitForSuccess(customs.ctx, t, customs.directory, strings.Fields(getLine)...).parseJob(t))
	require.Equal(t, "customs/gate/2", customs.run(0, submitLine).parseJob(t).JobID)

	require.Contains(t, owners[0].run(0, "audit verify --manifest consortium.toml --json data").stdout, `"evidence_count":0`)
}

// buildDeviceCSV returns a spreadsheet's export of the device gate and count others, all with key.
func buildDeviceCSV(key, prefix string, count int) []byte {
	content := []byte("\ufeffDevices;;\r\n;;\r\nName;Location;Public key\r\ngate;\"North; lane 1\";" + key + "\r\n")
	for index := range count {
		content = fmt.Appendf(content, "%s-%d;;%s\r\n", prefix, index, strings.ToUpper(key))
	}
	return content
}

// recoverLostDisk deletes owner's data directory, and rebuilds it after two absent seats return.
func recoverLostDisk(t *testing.T, owner *testOwner, absentOwners []*testOwner) {
	require.Contains(t, owner.run(1, "seat recover --config seat.toml").stderr, "nothing was recovered")
	owner.seat.kill()
	require.NoError(t, os.RemoveAll(filepath.Join(owner.directory, "data")))
	require.Contains(t, owner.run(1, "seat init --config seat.toml").stderr, "the log is already live")
	require.NoDirExists(t, filepath.Join(owner.directory, "data"))

	for _, absent := range absentOwners {
		absent.seat.kill()
	}
	recovery := owner.start("seat recover --config seat.toml")
	recovery.waitForOutput(owner.ctx, t, "waiting for haulers, port")
	for _, absent := range absentOwners {
		absent.seat = absent.start("seat run --config seat.toml")
	}
	require.NoError(t, recovery.Wait())
	require.Contains(t, recovery.output.String(), "recovered at height")

	require.NoError(t, os.RemoveAll(filepath.Join(owner.directory, "data")))
	owner.seat = owner.start("seat run --config seat.toml")
	owner.seat.waitForOutput(owner.ctx, t, "phase=ready")
	require.Contains(t, owner.run(0, "seat recover --config seat.toml").stdout, "recovered at height")
	owner.seat.kill()
}
