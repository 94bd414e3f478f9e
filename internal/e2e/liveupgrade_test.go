package e2e

import (
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/certificate"
	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/kernel/sample"
	"github.com/kaldmark-port/tallyport/internal/testconsortium/released"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

var upgradeConcurrency = flag.Int("upgrade-concurrency", 2, "the open jobs of each device in TestLiveUpgradeOfThePreviousRelease")

// build is the command and the program in testdata/upgradeload, of one commit.
type build struct {
	release               released.Release
	commandPath, loadPath string
}

// buildRelease returns that build and this one.
func buildRelease(t *testing.T, release released.Release) (previous, current build) {
	if runBinary(t.Context(), ".", "git", "cat-file", "-e", string(release)).exitCode != 0 {
		t.Fatalf("the checkout lacks the commit %s; run `git fetch --unshallow`, or use a full clone", release)
	}
	directory := t.TempDir()
	runBinary(t.Context(), "../..", "bash", "-ec", `go build -o "$1/load" ./internal/e2e/testdata/upgradeload
		git archive --prefix=source/ "$0" | tar -x -C "$1"
		cp -r internal/e2e/testdata/upgradeload "$1/source/cmd"
		go -C "$1/source" build -trimpath -o "$1/" ./cmd/tallyport ./cmd/upgradeload`, string(release), directory).requireExitCode(t, 0)
	return build{release, filepath.Join(directory, "tallyport"), filepath.Join(directory, "upgradeload")}, build{"", executable, filepath.Join(directory, "load")}
}

// loadedDevice is a device directory, with each load process that has used it.
type loadedDevice struct {
	owner *testOwner
	// arguments select the kernel and the inputs.
	arguments []string
	processes []*backgroundProcess
}

func newLoadedDevice(owner *testOwner, kernel string, inputs ...[]byte) *loadedDevice {
	d := &loadedDevice{owner: owner, arguments: []string{"-device", "gate", "-concurrency", fmt.Sprint(*upgradeConcurrency), "-kernel", kernel}}
	require.NoError(owner.t, os.Mkdir(owner.getPath("certificates"), 0o755))
	for index, input := range inputs {
		d.arguments = append(d.arguments, fmt.Sprint("input-", index))
		owner.writeFile(fmt.Sprint("input-", index), input)
	}
	return d
}

// restart kills the current process, whose open jobs stay in the directory, and starts one of next.
func (d *loadedDevice) restart(next build) {
	if len(d.processes) > 0 {
		d.processes[len(d.processes)-1].kill()
	}
	d.processes = append(d.processes, startBackground(d.owner.ctx, d.owner.t, d.owner.directory, append([]string{next.loadPath}, d.arguments...)...))
}

func (d *loadedDevice) listCertificates() []string {
	paths, err := filepath.Glob(d.owner.getPath("certificates/*.json"))
	require.NoError(d.owner.t, err)
	return paths
}

// requireNoStoredJob allows only the inputs of calls that restart has killed before they stored their job, and so before they returned.
func (d *loadedDevice) requireNoStoredJob() {
	var stored []map[string]string
	require.NoError(d.owner.t, json.Unmarshal([]byte(d.owner.run(0, "outbox list --manifest consortium.toml --device gate --json").stdout), &stored))
	require.LessOrEqual(d.owner.t, len(stored), (len(d.processes)-1)**upgradeConcurrency)
	for _, job := range stored {
		require.Equal(d.owner.t, "its request is lost or was never stored", job["reason"])
	}
}

// waitForCertificates returns once each device has stored further ones.
func waitForCertificates(devices ...*loadedDevice) {
	expectedCounts := map[*loadedDevice]int{}
	for _, d := range devices {
		expectedCounts[d] = len(d.listCertificates()) + 4
	}
	for d, expected := range expectedCounts {
		waitUntil(d.owner.ctx, d.owner.t, func() error {
			if count := len(d.listCertificates()); count < expected {
				return fmt.Errorf("%s has %d certificates, expected %d", d.owner.name, count, expected)
			}
			return nil
		})
	}
}

// maxDrainTime is how long the steps let the owners wait for open jobs.
const maxDrainTime = 5 * time.Second

// drainWorkers sends them SIGTERM, and returns when the steps say to enact the amendment.
func (p *testPort) drainWorkers() {
	for _, owner := range p.owners {
		require.NoError(p.t, owner.worker.Process.Signal(syscall.SIGTERM))
	}
	deadline := time.Now().Add(maxDrainTime)
	waitUntil(p.ctx, p.t, func() error {
		var status client.Status
		require.NoError(p.t, json.Unmarshal([]byte(p.owners[0].run(0, "status --manifest consortium.toml --json").stdout), &status))
		status.Owners = slices.DeleteFunc(status.Owners, func(owner client.OwnerStatus) bool { return owner.WorkersUp == 0 })
		if (status.OpenJobs > 0 || len(status.Owners) > 2) && time.Now().Before(deadline) {
			return fmt.Errorf("%d jobs are open, and %d owners have workers", status.OpenJobs, len(status.Owners))
		}
		return nil
	})
}

// restartWorkers waits for each worker's exit, and starts it with its owner's binary.
func (p *testPort) restartWorkers() {
	for _, owner := range p.owners {
		require.NoError(p.t, owner.worker.Wait())
		owner.worker = owner.start(strings.Join(owner.worker.Args[1:], " "))
	}
}

// waitForSnapshots returns once each seat has stored a further one.
func (p *testPort) waitForSnapshots(owners []*testOwner) {
	start := time.Now()
	for _, owner := range owners {
		waitUntil(p.ctx, p.t, func() error {
			paths, err := filepath.Glob(owner.getPath("data/snapshot*"))
			for _, path := range paths {
				if info, err := os.Stat(path); err == nil && filepath.Ext(path) == "" && info.ModTime().After(start) {
					return nil
				}
			}
			return cmp.Or(err, fmt.Errorf("%s has no snapshot after %v", owner.name, start))
		})
	}
}

// pinShellKernel ends the founding epoch. It also makes the workers keep inputs.
func (p *testPort) pinShellKernel(release released.Release) {
	drafter := p.owners[0]
	require.NoError(p.t, os.CopyFS(drafter.getPath("shell"), os.DirFS(shellKernelDirectory)))
	if release == released.Fourth {
		drafter.writeFile("shell/kernel.toml", []byte("skip_cpu_comparison = 'a shell script'\n"+drafter.readFile("shell/kernel.toml")))
	}
	for _, owner := range p.owners {
		owner.installKernel(drafter.getPath("shell"), 1)
		path := filepath.Join(owner.workerDirectory, "worker.toml")
		content, err := os.ReadFile(path)
		require.NoError(p.t, err)
		require.NoError(p.t, os.WriteFile(path, append(content, "\n[kept_inputs]\ndirectory = 'inputs'\nretention = '1h'\nmax_mib = 1024\n"...), 0o644))
		owner.worker.kill()
		owner.worker = owner.start("worker run --config " + path)
	}
	drafter.run(0, "manifest amend --manifest consortium.toml --add-kernel shell --output shell.toml")
	drafter.enactAmendment("shell.toml", p.owners[:5]...)
	p.waitForSeats(1, p.owners...)
}

// A real release founds the consortium, and the owners follow the steps of CHANGELOG.md under load.
func TestLiveUpgradeOfThePreviousRelease(t *testing.T) {
	t.Parallel()
	for _, release := range []released.Release{released.Third, released.Fourth} {
		t.Run(string(release), func(t *testing.T) {
			t.Parallel()
			previous, current := buildRelease(t, release)
			t.Run("by the steps", func(t *testing.T) { runLiveUpgrade(t, previous, current, false) })
			t.Run("with a user's kernel, late seats and an open job", func(t *testing.T) { runLiveUpgrade(t, previous, current, true) })
			t.Run("with a restart after each step", func(t *testing.T) { runUpgradeWithRestarts(t, previous, current) })
		})
	}
}

func runLiveUpgrade(t *testing.T, previous, current build, hasExceptions bool) {
	ctx, installedPath := beginClusterTest(t), filepath.Join(t.TempDir(), "tallyport")
	runBinary(ctx, ".", "install", previous.commandPath, installedPath).requireExitCode(t, 0)
	p, epoch := startPortOfBuild(ctx, t, installedPath), uint32(0)
	drafter, offline, down, unstaged := p.owners[0], p.owners[3], p.owners[5], p.owners[6]
	inputs := [][]byte{newJob(1).Input, sample.GenerateTemperatureLog(2, 2000)}
	timely, late := newLoadedDevice(drafter, "cold-chain", inputs...), newLoadedDevice(p.owners[1], "cold-chain", inputs...)
	devices := []*loadedDevice{timely, late}
	if hasExceptions {
		p.pinShellKernel(previous.release)
		epoch, devices = 1, append(devices, newLoadedDevice(p.owners[2], "shell", []byte("sleep 0.3")))
	}
	for _, device := range devices {
		device.restart(previous)
	}
	earlierJob := offline.submitJob("gate", "earlier.json")
	waitForCertificates(devices...)

	// Devices upgrade first, except late.
	for _, device := range devices {
		if device != late {
			device.restart(current)
		}
	}
	for _, owner := range p.owners {
		owner.binaryPath = executable
		if owner != unstaged || !hasExceptions {
			waitForSuccess(ctx, t, owner.directory, "seat", "stage", "--config", "seat.toml")
		}
	}
	drafter.run(0, "manifest amend --manifest consortium.toml --rules-version %d --output rules.toml", manifest.RulesVersion)
	drafter.collectSignatures("rules.toml", p.owners[:5]...)
	waitForCertificates(devices...)
	if hasExceptions {
		// No worker can replace the runs of the dead seat's worker, and the open job gets its input only in the new epoch.
		collectOpenJob := p.startOpenJob(p.owners[4])
		down.seat.kill()
		p.drainWorkers()
		drafter.run(0, "manifest submit --config seat.toml --allow-unstaged rules.toml")
		p.restartWorkers()
		require.Equal(t, epoch+1, collectOpenJob().Certificate.GetEpoch())
		require.Error(t, unstaged.seat.Wait())
		waitForCertificates(timely)
		p.waitForSnapshots(p.owners[:5])
		unstaged.startSeat(executable)
		down.startSeat(installedPath)
	} else {
		p.drainWorkers()
		p.restartWorkers()
		runBinary(ctx, offline.directory, previous.commandPath, buildSubmitArguments("gate", "--timeout", "1s", "input.csv")...).requireExitCode(t, 75)
		drafter.run(0, "manifest submit --config seat.toml rules.toml")
	}
	p.waitForSeats(epoch+1, p.owners...)
	waitForCertificates(timely)
	if previous.release == released.Fourth {
		waitForCertificates(late) // Its devices need no upgrade.
	}
	late.restart(current)

	runBinary(ctx, ".", "install", executable, installedPath).requireExitCode(t, 0)
	drafter.seat.kill()
	drafter.startSeat(installedPath)
	p.waitForSeats(epoch+1, p.owners...)
	waitForCertificates(devices...)
	require.Equal(t, earlierJob.Output, offline.run(0, "job get --manifest consortium.toml --device gate --json %s", earlierJob.JobID).parseJob(t).Output)
	if hasExceptions {
		offline.addPrincipal("reader", "claims")
		offline.run(0, "job input --manifest consortium.toml --device claims --output kept.csv %s", earlierJob.JobID)
	} else {
		require.Equal(t, offline.name+"/gate/2", offline.run(0, "submit --manifest consortium.toml --device gate --resume --json").parseJob(t).JobID)
	}
	p.requireEachJobCertifiedOnce(down, devices)
}

// requireEachJobCertifiedOnce ends the load, and compares what the devices printed with the ledger of auditor.
func (p *testPort) requireEachJobCertifiedOnce(auditor *testOwner, devices []*loadedDevice) {
	var lines, paths []string
	for _, device := range devices {
		last := device.processes[len(device.processes)-1]
		require.NoError(p.t, last.Process.Signal(syscall.SIGTERM))
		require.NoError(p.t, last.Wait())
		device.requireNoStoredJob()
		for _, process := range device.processes {
			lines = append(lines, strings.Split(strings.TrimSpace(process.output.String()), "\n")...)
		}
		paths = append(paths, device.listCertificates()...)
	}
	// The log orders this job after all others.
	lastJob := auditor.submitJob("gate", "last.json")
	waitForSuccess(p.ctx, p.t, auditor.directory, "audit", "certificates", "--manifest", "consortium.toml", "--job-id", lastJob.JobID, "--output-directory", "last", "data")
	require.Regexp(p.t, `(?s) 0 failed, 0 open.*evidence +0`, auditor.run(0, "audit verify --manifest consortium.toml data").stdout)
	auditor.run(0, "audit certificates --manifest consortium.toml --reference load --output-directory exported data")
	exportedPaths, err := filepath.Glob(auditor.getPath("exported/*.json"))
	require.NoError(p.t, err)

	jobIDs := map[string][]string{}
	for _, proof := range auditor.verifyInAllLanguages(append(exportedPaths, paths...))[:len(exportedPaths)] {
		captureTime := fmt.Sprint(proof.Request.CaptureTimeMs)
		jobIDs[captureTime] = append(jobIDs[captureTime], p.client.GetManifest().FormatJobID(proof.Request.JobID))
	}
	for _, line := range lines {
		fields := strings.Fields(line)
		require.Contains(p.t, []string{"queued", "acked"}, fields[0], line)
		require.Len(p.t, jobIDs[fields[1]], 1, line)
		if fields[0] == "acked" {
			require.Equal(p.t, fields[2:], jobIDs[fields[1]])
		}
	}
	p.t.Logf("the ledger has %d certified jobs, and the devices stored %d certificates", len(exportedPaths), len(paths))
}

// verifyInAllLanguages requires valid certificates of certified jobs, given only the founding manifest.
func (o *testOwner) verifyInAllLanguages(paths []string) (proofs []*record.Certificate) {
	manifestPath := o.getPath("consortium.toml")
	m, err := client.LoadManifest(manifestPath)
	require.NoError(o.t, err)
	verifier := certificate.NewVerifier(m)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(o.t, err)
		proof, err := certificate.Unmarshal(m, content)
		require.NoError(o.t, err, path)
		require.NoError(o.t, verifier.VerifyCertificate(proof), path)
		require.Equal(o.t, record.StatusCertified, proof.Outcome.Record.Status, path)
		require.NotContains(o.t, string(proof.Outcome.Record.Output), `"error"`, path)
		proofs = append(proofs, proof)
	}
	pythonPath := filepath.Join(cmp.Or(os.Getenv("PYTHON_ENVIRONMENT"), "../../python/.environment"), "bin/python")
	for _, argv := range [][]string{{"node", "testdata/verify.mjs"}, {"env", "PYTHONPATH=../../python/src", pythonPath, "testdata/verify.py"}} {
		output, err := exec.CommandContext(o.t.Context(), argv[0], append(append(argv[1:], manifestPath), paths...)...).CombinedOutput()
		require.NoError(o.t, err, "%s", output)
		require.Equal(o.t, strings.Repeat("certified\n", len(paths)), string(output))
	}
	return proofs
}
