package e2e

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/pelletier/go-toml/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/seat/operator"
	"github.com/kaldmark-port/tallyport/record"
)

// testPort is a consortium of separate owners, under load from an SDK client that has only the founding manifest.
type testPort struct {
	t      *testing.T
	ctx    context.Context
	owners []*testOwner
	client *client.Client

	certifiedCount atomic.Int64
	loads          sync.WaitGroup
	isStopping     atomic.Bool
}

// offlineRootKey is where an owner keeps its root key after the founding.
const offlineRootKey = "offline.key"

// startPort gives each owner a seat, a worker and the device gate.
func startPort(ctx context.Context, t *testing.T) *testPort {
	return startPortOfBuild(ctx, t, executable)
}

func startPortOfBuild(ctx context.Context, t *testing.T, binaryPath string) *testPort {
	p := &testPort{t: t, ctx: ctx, owners: initOwners(ctx, t, binaryPath)}
	for _, owner := range p.owners {
		require.NoError(t, os.Link(owner.getPath("root.key"), owner.getPath(offlineRootKey)))
	}
	agreeOnManifest(t, p.owners)
	for _, owner := range p.owners {
		owner.run(0, "seat init --config seat.toml")
	}
	for _, owner := range p.owners {
		owner.startSeat(binaryPath)
	}
	for _, owner := range p.owners {
		owner.startWorker()
		owner.addPrincipal("device", "gate")
	}
	m, err := client.LoadManifest(p.owners[0].getPath("consortium.toml"))
	require.NoError(t, err)
	p.client = client.New(m, client.Options{})
	t.Cleanup(func() {
		p.isStopping.Store(true)
		p.client.Close()
		p.loads.Wait()
	})
	return p
}

func (o *testOwner) getPath(name string) string { return filepath.Join(o.directory, name) }

func (o *testOwner) readFile(name string) string {
	content, err := os.ReadFile(o.getPath(name))
	require.NoError(o.t, err)
	return string(content)
}

// editFile replaces the first occurrence of each old text.
func (o *testOwner) editFile(name string, oldAndNewTexts ...string) {
	content := o.readFile(name)
	for pair := range slices.Chunk(oldAndNewTexts, 2) {
		require.Contains(o.t, content, pair[0])
		content = strings.Replace(content, pair[0], pair[1], 1)
	}
	o.writeFile(name, []byte(content))
}

func (o *testOwner) startSeat(binaryPath string) {
	o.seat = startBackground(o.ctx, o.t, o.directory, binaryPath, "seat", "run", "--config", "seat.toml")
}

func (o *testOwner) addPrincipal(role, name string) {
	key := o.run(0, "%s init --directory %s --manifest consortium.toml --owner %s --name %[2]s", role, name, o.name).stdout
	o.run(0, "%s enroll --config seat.toml --name %s --public-key %s", role, name, key)
}

// submitJob runs a job from the device's directory, and writes its certificate to certificateName.
func (o *testOwner) submitJob(device, certificateName string) jobOutput {
	o.t.Helper()
	o.writeFile("input.csv", newJob(1).Input)
	return o.run(0, "submit --manifest consortium.toml --device %s --kernel cold-chain --reference box --json --output %s input.csv", device, certificateName).parseJob(o.t)
}

// verifyInJavaScript returns the report on a valid certificate of input.csv, given only the founding manifest.
func (o *testOwner) verifyInJavaScript(certificateName string) string {
	o.t.Helper()
	output, err := exec.CommandContext(o.ctx, "node", "../../js/cli.js",
		"--manifest", o.getPath("consortium.toml"), "--input", o.getPath("input.csv"), o.getPath(certificateName)).CombinedOutput()
	require.NoError(o.t, err, "%s", output)
	return string(output)
}

// startLoad keeps several jobs of a new device of owner open, until finishLoad.
func (p *testPort) startLoad(owner *testOwner) {
	owner.addPrincipal("device", "load")
	identity, err := client.LoadIdentity(owner.getPath("load"), p.client.GetManifest())
	require.NoError(p.t, err)
	device, err := p.client.NewDevice(identity)
	require.NoError(p.t, err)
	for seed := range uint64(2) {
		p.loads.Go(func() {
			for job := newJob(seed); !p.isStopping.Load(); p.certifiedCount.Add(1) {
				if result, err := device.Run(p.ctx, job); !assert.NoError(p.t, err) || !assert.Equal(p.t, record.StatusCertified, result.Status) {
					return
				}
			}
		})
	}
}

func (p *testPort) waitForJobs() {
	expected := p.certifiedCount.Load() + 20
	waitUntil(p.ctx, p.t, func() error {
		if count := p.certifiedCount.Load(); count < expected {
			return fmt.Errorf("%d jobs are certified, expected %d", count, expected)
		}
		return nil
	})
}

// finishLoad waits for the open jobs, and audits the ledger of auditor.
func (p *testPort) finishLoad(auditor *testOwner) {
	p.waitForJobs()
	p.isStopping.Store(true)
	p.loads.Wait()
	require.Contains(p.t, auditor.run(0, "audit verify --manifest consortium.toml --json data").stdout, `"evidence_count":0`)
}

// waitForSeats waits until the seats of owners are ready in epoch, with whole ledgers.
func (p *testPort) waitForSeats(epoch uint32, owners ...*testOwner) {
	p.t.Helper()
	for _, owner := range owners {
		var file config.SeatFile
		require.NoError(p.t, toml.Unmarshal([]byte(owner.readFile("seat.toml")), &file))
		waitUntil(p.ctx, p.t, func() error {
			status, err := operator.NewClient(file.OperatorAddress, "").GetStatus(p.ctx)
			if err == nil && (status.Epoch != epoch || status.Phase != operator.PhaseReady || status.MissingHeights > 0) {
				err = fmt.Errorf("status of %s is %+v, expected ready in epoch %d", owner.name, status, epoch)
			}
			return err
		})
	}
}

// collectSignatures passes the drafter's file from signer to signer, and back.
func (o *testOwner) collectSignatures(name string, signers ...*testOwner) {
	o.t.Helper()
	for _, signer := range signers {
		o.sendFile(name, signer, name)
		signer.run(0, "manifest sign --manifest consortium.toml --directory . --root-key %s --amendment %s", offlineRootKey, name)
		signer.sendFile(name, o, name)
	}
}

func (o *testOwner) enactAmendment(name string, signers ...*testOwner) {
	o.t.Helper()
	o.collectSignatures(name, signers...)
	require.Contains(o.t, o.run(0, "manifest submit --config seat.toml %s", name).stdout, "enacted: epoch")
}
