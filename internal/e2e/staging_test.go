package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// legacyReference makes a request invalid under the rules of buildNextRules.
const legacyReference = "legacy"

// nextRulesEdits maps a source file to a text and its replacement. They raise the rules version, change the records
// for requests with legacyReference, and add a field to each job in a snapshot.
var nextRulesEdits = map[string][2]string{
	"manifest/definition.go":              {"const RulesVersion = ", "const RulesVersion = 1 + "},
	"manifest/rules.go":                   {"case kernel == nil:", fmt.Sprintf("case kernel == nil || request.Reference == %q:", legacyReference)},
	"internal/scheduler/snapshotparts.go": {"j.code(c)", "c.Uint64(&j.serial); j.code(c)"},
	"internal/scheduler/snapshot.go":      {"if decodeJob(j, c); ", "if version == snapshotVersion { c.Uint64(&j.serial) }\nif decodeJob(j, c); "},
}

// buildNextRules builds the binary with edits.
func buildNextRules(t *testing.T, edits map[string][2]string) string {
	directory, replacements := t.TempDir(), map[string]string{}
	for name, texts := range edits {
		path, err := filepath.Abs(filepath.Join("..", "..", name))
		require.NoError(t, err)
		source, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, 1, strings.Count(string(source), texts[0]), name)
		replacements[path] = filepath.Join(directory, filepath.Base(name))
		require.NoError(t, os.WriteFile(replacements[path], []byte(strings.Replace(string(source), texts[0], texts[1], 1)), 0o600))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	require.NoError(t, err)
	overlayPath, binaryPath := filepath.Join(directory, "overlay.json"), filepath.Join(directory, "tallyport")
	require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	output, err := exec.CommandContext(t.Context(), "go", "build", "-overlay", overlayPath, "-o", binaryPath, modulePath+"/cmd/tallyport").CombinedOutput()
	require.NoError(t, err, "%s", output)
	return binaryPath
}

// workerBlockingDialer connects to no worker of owners until unblocked is closed.
type workerBlockingDialer struct {
	owners    []*testOwner
	unblocked chan struct{}
}

func (d workerBlockingDialer) Dial(ctx context.Context, address string) (net.Conn, error) {
	if slices.ContainsFunc(d.owners, func(owner *testOwner) bool { return owner.workerAddress == address }) {
		select {
		case <-d.unblocked:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return transport.TCP{}.Dial(ctx, address)
}

// startOpenJob returns once a job with legacyReference is acked. The job gets its input only when collect is called.
func (p *testPort) startOpenJob(owner *testOwner) (collect func() *client.Result) {
	dialer := workerBlockingDialer{p.owners, make(chan struct{})}
	blocked := client.New(p.client.GetManifest(), client.Options{Dialer: dialer})
	p.t.Cleanup(blocked.Close)
	identity, err := client.LoadIdentity(owner.getPath("gate"), blocked.GetManifest())
	require.NoError(p.t, err)
	device, err := blocked.NewDevice(identity)
	require.NoError(p.t, err)
	job := newJob(2)
	job.Reference = legacyReference
	handle, err := device.Submit(p.ctx, job)
	require.NoError(p.t, err)
	return func() *client.Result {
		close(dialer.unblocked)
		result, err := handle.Collect(p.ctx)
		require.NoError(p.t, err)
		requireCorrect(p.t, job, result)
		return result
	}
}

func TestStagedUpgradeUnderLoad(t *testing.T) {
	nextBinary := buildNextRules(t, nextRulesEdits)
	// A data directory of epoch 0 also has the conversion with all seats stopped, which must not interfere.
	for epoch := range uint32(2) {
		t.Run(fmt.Sprint("from epoch ", epoch), func(t *testing.T) { runStagedUpgrade(t, nextBinary, epoch) })
	}
}

func runStagedUpgrade(t *testing.T, nextBinary string, epoch uint32) {
	p := startPort(beginClusterTest(t), t)
	drafter, down, unstaged := p.owners[0], p.owners[5], p.owners[6]
	for _, owner := range p.owners[:3] {
		p.startLoad(owner)
	}
	if epoch > 0 {
		drafter.run(0, "manifest amend --manifest consortium.toml --output empty.toml")
		drafter.enactAmendment("empty.toml", p.owners[:5]...)
	}
	p.waitForSeats(epoch, p.owners...)
	for _, owner := range p.owners[:6] {
		waitUntil(p.ctx, t, func() error {
			_, err := os.Stat(owner.getPath("data/snapshot"))
			return err
		})
		require.NoError(t, startBackground(p.ctx, t, owner.directory, nextBinary, "seat", "stage", "--config", "seat.toml").Wait())
	}
	require.Contains(t, drafter.run(1, "seat stage --config seat.toml").stderr, "already in force")
	drafter.run(0, "manifest amend --manifest consortium.toml --rules-version %d --output rules.toml", manifest.RulesVersion+1)
	drafter.collectSignatures("rules.toml", p.owners[:5]...)
	require.Contains(t, drafter.run(1, "manifest submit --config seat.toml rules.toml").stderr, "do not report a staged binary")
	down.seat.kill()
	collectOpenJob := p.startOpenJob(p.owners[3])
	drafter.run(0, "manifest submit --config seat.toml --allow-unstaged rules.toml")

	// The earlier rules assigned this job, and the new ones, which would not have, certify it.
	require.Equal(t, epoch+1, collectOpenJob().Certificate.GetEpoch())
	p.waitForSeats(epoch+1, p.owners[:5]...)
	p.waitForJobs()
	require.Error(t, unstaged.seat.Wait())
	require.Contains(t, unstaged.seat.output.String(), fmt.Sprintf("start the seat with a build of rules version %d", manifest.RulesVersion+1))

	down.startSeat(executable)
	unstaged.startSeat(nextBinary)
	p.waitForSeats(epoch+1, p.owners...)
	unstaged.seat.kill()
	require.NoError(t, os.RemoveAll(unstaged.getPath("data")))
	unstaged.startSeat(nextBinary)
	p.waitForSeats(epoch+1, unstaged)

	// The workers, the SDK and this command are still of the earlier build.
	drafter.submitJob("gate", "new.json")
	drafter.run(0, "verify --manifest consortium.toml new.json")
	drafter.verifyInJavaScript("new.json")
	rejected := drafter.run(3, "submit --manifest consortium.toml --device gate --kernel cold-chain --reference %s --json input.csv", legacyReference)
	require.Contains(t, rejected.stdout, record.StatusInvalidRequest.String())
	for seat := range record.Owner(record.OwnerCount) {
		status, err := p.client.GetSeatStatus(p.ctx, seat)
		require.NoError(t, err)
		require.EqualValues(t, manifest.RulesVersion+1, status.Owners[seat].RulesVersion)
	}
	p.finishLoad(down)
}

// The new seats refuse the old workers, and the new binary replaces the running one at its path.
func TestUpgradeThatReplacesAllWorkersFailsNoJob(t *testing.T) {
	nextBinary := buildNextRules(t, map[string][2]string{
		"manifest/definition.go":               nextRulesEdits["manifest/definition.go"],
		"internal/worker/seatlink/seatlink.go": {"const Version = ", "const Version = 1 + "},
	})
	p := startPort(beginClusterTest(t), t)
	drafter, installedPath := p.owners[0], p.owners[0].getPath("tallyport")
	installBinary := func(path string) {
		require.NoError(t, exec.CommandContext(p.ctx, "install", path, installedPath).Run())
	}
	installBinary(executable)
	drafter.seat.kill()
	drafter.startSeat(installedPath)
	p.waitForSeats(0, p.owners...)
	for _, owner := range p.owners[:3] {
		p.startLoad(owner)
	}
	// An epoch's end gives each seat a snapshot to rehearse with.
	drafter.run(0, "manifest amend --manifest consortium.toml --output empty.toml")
	drafter.enactAmendment("empty.toml", p.owners[:5]...)
	p.waitForSeats(1, p.owners...)
	installBinary(nextBinary)
	for _, owner := range p.owners {
		require.NoError(t, startBackground(p.ctx, t, owner.directory, installedPath, "seat", "stage", "--config", "seat.toml").Wait())
	}
	// Only a seat of 06d8b20 needs the path to differ from its own.
	drafter.editFile("data/staged.json", "/./", "/")
	drafter.run(0, "manifest amend --manifest consortium.toml --rules-version %d --output rules.toml", manifest.RulesVersion+1)
	drafter.collectSignatures("rules.toml", p.owners[:5]...)
	p.waitForJobs()
	for _, owner := range p.owners {
		require.NoError(t, owner.worker.Process.Signal(syscall.SIGTERM))
	}
	for _, owner := range p.owners {
		require.NoError(t, owner.worker.Wait())
		owner.worker = startBackground(p.ctx, t, owner.worker.Dir, append([]string{nextBinary}, owner.worker.Args[1:]...)...)
	}
	drafter.run(0, "manifest submit --config seat.toml rules.toml")
	p.waitForSeats(2, p.owners...)
	p.finishLoad(drafter)
}
