package e2e

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/client"
	// The import makes a change to the binary invalidate the cached test results.
	_ "github.com/kaldmark-port/tallyport/internal/cli"
	"github.com/kaldmark-port/tallyport/internal/kernel"
	"github.com/kaldmark-port/tallyport/internal/kernel/sample"
	"github.com/kaldmark-port/tallyport/internal/localcluster"
	"github.com/kaldmark-port/tallyport/internal/localcluster/clustertest"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	modulePath   = "github.com/kaldmark-port/tallyport"
	pollInterval = 20 * time.Millisecond
	// maxParallelClusters bounds the processes and syncs on a machine with many cores.
	maxParallelClusters = 6
)

var (
	// testTimeout ends a test that hangs. It is not a speed limit, so it grows below four cores, which two loaded clusters saturate.
	testTimeout = 2 * time.Minute * time.Duration(max(6/runtime.GOMAXPROCS(0), 1))
	// executable is the path of the binary that TestMain builds.
	executable       string
	clusterSemaphore = make(chan struct{}, maxParallelClusters)
)

func TestMain(m *testing.M) {
	if err := buildAndRunTests(m); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func buildAndRunTests(m *testing.M) error {
	directory, err := os.MkdirTemp("", "tallyport-e2e-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	executable = filepath.Join(directory, "tallyport")
	if output, err := exec.Command("go", "build", "-o", executable, modulePath+"/cmd/tallyport").CombinedOutput(); err != nil {
		return fmt.Errorf("go build: %w\n%s", err, output)
	}
	if exitCode := clustertest.RunExclusively(m); exitCode != 0 {
		return fmt.Errorf("the tests ended with exit code %d", exitCode)
	}
	return nil
}

// beginClusterTest marks t as parallel, waits for its turn, and returns its context.
func beginClusterTest(t *testing.T) context.Context {
	t.Parallel()
	clusterSemaphore <- struct{}{}
	t.Cleanup(func() { <-clusterSemaphore })
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	return ctx
}

// testCluster is a running cluster with an SDK client.
type testCluster struct {
	*localcluster.Cluster
	t      *testing.T
	ctx    context.Context
	client *client.Client
}

func startCluster(t *testing.T, spec localcluster.Spec) *testCluster {
	ctx := beginClusterTest(t)
	layout, err := localcluster.Create(t.TempDir(), spec)
	require.NoError(t, err)
	cluster, err := layout.Start(ctx, localcluster.Options{Executable: executable})
	require.NoError(t, err)
	c := &testCluster{cluster, t, ctx, client.New(layout.Manifest, client.Options{})}
	t.Cleanup(func() {
		c.client.Close()
		if t.Failed() {
			for _, node := range layout.Nodes {
				logFileTail(t, layout.GetLogPath(node))
			}
		}
		cluster.Stop()
	})
	return c
}

func logFileTail(t *testing.T, path string) {
	content, _ := os.ReadFile(path) // A node that never started has no log.
	t.Logf("%s:\n%s", filepath.Base(path), content[max(0, len(content)-1500):])
}

// enrollDevice returns a new device and its identity. Its directory is name in the cluster's.
func (c *testCluster) enrollDevice(owner record.Owner, name string) (*client.Device, client.Identity) {
	identity, err := client.CreateIdentity(filepath.Join(c.Directory, name), c.Manifest, record.Principal{Owner: owner, Role: record.RoleDevice, Name: name})
	require.NoError(c.t, err)
	require.NoError(c.t, c.Enroll(c.ctx, []record.Enrollment{{Principal: identity.Principal, Key: identity.GetPublicKey()}}))
	device, err := c.client.NewDevice(identity)
	require.NoError(c.t, err)
	return device, identity
}

// newJob returns a job whose input, and so its output, depends on seed.
func newJob(seed uint64) client.Job {
	return client.Job{Kernel: kernel.ColdChain, Input: sample.GenerateTemperatureLog(seed, 100)}
}

// expectedOutputs maps an input digest and a cost to a function that runs the kernel once, because
// the race detector makes that slow.
var expectedOutputs sync.Map

// requireCorrect compares a result with a local run of the kernel on job's input.
func requireCorrect(t *testing.T, job client.Job, result *client.Result) {
	t.Helper()
	require.Equal(t, record.StatusCertified, result.Status, "job %v", result.JobID)
	local := kernel.Job{Kernel: job.Kernel, Version: kernel.Version, CostMs: result.Certificate.Request.CostMs, Input: job.Input}
	getOutput, _ := expectedOutputs.LoadOrStore([2]any{sha256.Sum256(job.Input), local.CostMs},
		sync.OnceValues(func() ([]byte, error) { return kernel.Builtin{}.Run(context.Background(), local) }))
	expected, err := getOutput.(func() ([]byte, error))()
	require.NoError(t, err)
	require.Equal(t, string(expected), string(result.Output))
}

// runJob runs newJob(seed) and checks its output.
func (c *testCluster) runJob(device *client.Device, seed uint64) *client.Result {
	c.t.Helper()
	result, err := device.Run(c.ctx, newJob(seed))
	require.NoError(c.t, err)
	requireCorrect(c.t, newJob(seed), result)
	return result
}

// waitUntil polls check until it returns nil, and fails with its last error when ctx ends.
func waitUntil(ctx context.Context, t *testing.T, check func() error) {
	t.Helper()
	for err := check(); err != nil; err = check() {
		select {
		case <-ctx.Done():
			require.FailNow(t, "condition did not hold before the timeout", "%v", err)
		case <-time.After(pollInterval):
		}
	}
}

// commandResult is a finished run of the binary.
type commandResult struct {
	exitCode       int
	stdout, stderr string
}

// runCommand runs the binary in directory. It may be called from any goroutine.
func runCommand(ctx context.Context, directory string, arguments ...string) commandResult {
	return runBinary(ctx, directory, executable, arguments...)
}

func runBinary(ctx context.Context, directory, binaryPath string, arguments ...string) commandResult {
	var stdout, stderr strings.Builder
	command := exec.CommandContext(ctx, binaryPath, arguments...)
	command.Dir, command.Stdout, command.Stderr = directory, &stdout, &stderr
	if err := command.Run(); command.ProcessState == nil {
		return commandResult{-1, "", err.Error()}
	}
	return commandResult{command.ProcessState.ExitCode(), stdout.String(), stderr.String()}
}

func (r commandResult) requireExitCode(t *testing.T, expected int) commandResult {
	t.Helper()
	require.Equal(t, expected, r.exitCode, "stdout:\n%s\nstderr:\n%s", r.stdout, r.stderr)
	return r
}

// jobOutput is the JSON that submit and job get print.
type jobOutput struct {
	JobID      string `json:"job_id"`
	Status     string
	Output     map[string]any
	Owners     []string
	Assignment map[string]any
}

func (r commandResult) parseJob(t *testing.T) (output jobOutput) {
	t.Helper()
	require.NoError(t, json.Unmarshal([]byte(r.stdout), &output), "stdout:\n%s\nstderr:\n%s", r.stdout, r.stderr)
	return output
}

// writeInput stores the input of newJob(seed) and returns its path.
func (c *testCluster) writeInput(seed uint64) string {
	path := filepath.Join(c.Directory, fmt.Sprintf("input-%d.csv", seed))
	require.NoError(c.t, os.WriteFile(path, newJob(seed).Input, 0o644))
	return path
}

func buildSubmitArguments(deviceDirectory string, arguments ...string) []string {
	return append([]string{"submit", "--manifest", "consortium.toml", "--device", deviceDirectory, "--kernel", kernel.ColdChain, "--json"}, arguments...)
}

// submit runs the submit command in the cluster's directory.
func (c *testCluster) submit(deviceDirectory string, arguments ...string) commandResult {
	return runCommand(c.ctx, c.Directory, buildSubmitArguments(deviceDirectory, arguments...)...)
}

// runConcurrently calls run for each index below count, all at once.
func runConcurrently[T any](count int, run func(index int) T) []T {
	results := make([]T, count)
	var group sync.WaitGroup
	for index := range results {
		group.Go(func() { results[index] = run(index) })
	}
	group.Wait()
	return results
}

// lockedBuffer collects the output of a running process.
type lockedBuffer struct {
	mutex sync.Mutex
	// text is guarded by mutex.
	text strings.Builder
}

func (b *lockedBuffer) Write(data []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.text.Write(data)
}

func (b *lockedBuffer) String() string {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.text.String()
}

// backgroundProcess is a process that is killed at the end of its test.
type backgroundProcess struct {
	*exec.Cmd
	// output holds standard output and standard error.
	output lockedBuffer
}

func startBackground(ctx context.Context, t *testing.T, directory string, argv ...string) *backgroundProcess {
	command := exec.CommandContext(ctx, argv[0], argv[1:]...)
	command.Dir = directory
	return startCommand(t, command)
}

func startCommand(t *testing.T, command *exec.Cmd) *backgroundProcess {
	process := &backgroundProcess{Cmd: command}
	process.Stdout, process.Stderr = &process.output, &process.output
	require.NoError(t, process.Start())
	t.Cleanup(func() {
		process.kill()
		if t.Failed() {
			t.Logf("%v:\n%s", command.Args, &process.output)
		}
	})
	return process
}

func (p *backgroundProcess) kill() {
	// Both calls fail if the process was already waited for.
	_ = p.Process.Kill()
	_ = p.Wait()
}

func (p *backgroundProcess) waitForOutput(ctx context.Context, t *testing.T, expected string) {
	t.Helper()
	waitUntil(ctx, t, func() error {
		if !strings.Contains(p.output.String(), expected) {
			return fmt.Errorf("output of %v lacks %q", p.Args, expected)
		}
		return nil
	})
}
