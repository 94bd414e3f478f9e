package userkernel

import (
	"bufio"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/kernel/work"
	"github.com/kaldmark-port/tallyport/internal/knownbug"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	reportProcessID = `output="{\"pid\":$$}"`
	// testTimeout ends a test that hangs. It is not a speed limit.
	testTimeout = time.Minute
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func installShellKernel(t *testing.T, directory string) *Bundle {
	require.NoError(t, os.CopyFS(directory, os.DirFS("testdata/shell")))
	return loadBundle(t, directory)
}

func loadBundle(t testing.TB, directory string) *Bundle {
	bundle, err := Load(directory)
	require.NoError(t, err)
	return bundle
}

func writeFile(t *testing.T, directory, name, content string) string {
	path := filepath.Join(directory, name)
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func newShellPool(t *testing.T, host config.KernelHost) *Pool {
	pool := NewPool(installShellKernel(t, t.TempDir()), host)
	pool.bundle.MaxCostMs = uint32(testTimeout.Milliseconds())
	t.Cleanup(pool.Close)
	return pool
}

func (p *Pool) runScript(ctx context.Context, script string) ([]byte, error) {
	return p.Run(ctx, &p.bundle.Kernel, "", []byte(script))
}

// fetchProcessID runs a script whose output has the key "pid".
func fetchProcessID(t *testing.T, pool *Pool, script string) int {
	output, err := pool.runScript(t.Context(), script)
	require.NoError(t, err)
	var fields struct{ PID int }
	require.NoError(t, json.Unmarshal(output, &fields))
	require.NotZero(t, fields.PID)
	return fields.PID
}

// waitForProcessState waits for one of the state letters of /proc. A process that is gone has state X.
func waitForProcessState(t *testing.T, processID int, expectedStates string) {
	require.Eventually(t, func() bool {
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", processID))
		state := "X"
		if err == nil {
			state = strings.Fields(string(status))[2]
		}
		return strings.Contains(expectedStates, state)
	}, testTimeout, time.Millisecond)
}

func TestFaultNamesItsCauseAndSparesTheNextRun(t *testing.T) {
	pool := newShellPool(t, config.KernelHost{})
	for _, test := range []struct {
		script  string
		status  record.Status
		message string
	}{
		{"echo no model >&2; exit 7", record.StatusKernelCrashed, "(exit status 7); standard error ends with:\nno model"},
		{"kill -SEGV $$", record.StatusKernelCrashed, "segmentation fault"},
		{"sleep 600 & exit 1", record.StatusKernelCrashed, "exit status 1"},
		{"(head -c 64M /dev/zero; sleep 600) | tail", record.StatusKernelMemoryExceeded, "memory_mib is 32"},
		{"((head -c 64M /dev/zero; sleep 600) | tail &); sleep 600", record.StatusKernelMemoryExceeded, "memory_mib is 32"},
		{"cat /dev/zero", record.StatusKernelOutputInvalid, "does not start with the request ID"},
		{"yes >&2", record.StatusKernelOutputInvalid, "standard error exceeds"},
		{"echo loading", record.StatusKernelOutputInvalid, `"loading" does not start with the request ID`},
		{"output=[]", record.StatusKernelOutputInvalid, "not a JSON object"},
		{`output=$(printf '{"\377":1}')`, record.StatusKernelOutputInvalid, "not a JSON object"},
	} {
		_, err := pool.runScript(t.Context(), test.script)
		require.ErrorContains(t, err, test.message, test.script)
		require.Equal(t, test.status, GetFaultStatus(err), test.script)
		output, err := pool.runScript(t.Context(), `output=$(printf '{%1022s}')`)
		require.NoError(t, err)
		require.Len(t, output, record.MaxOutputBytes)
	}
}

func TestTimeoutKillsTheDescendants(t *testing.T) {
	pool := newShellPool(t, config.KernelHost{})
	childID := fetchProcessID(t, pool, `sleep 600 & output="{\"pid\":$!}"`)
	pool.bundle.MaxCostMs = 50
	_, err := pool.runScript(t.Context(), "sleep 600")
	require.Equal(t, record.StatusKernelTimeout, GetFaultStatus(err))
	waitForProcessState(t, childID, "XZ")
}

func TestRunIsNotBlamedForAnEarlierOne(t *testing.T) {
	pool := newShellPool(t, config.KernelHost{})
	for _, earlier := range []string{
		`printf '%s {}\n' "$request_id"`,
		`read() { exit 1; }`,
		`read() { (head -c 64M /dev/zero; sleep 600) | tail; }`,
	} {
		processID := fetchProcessID(t, pool, reportProcessID)
		require.Equal(t, processID, fetchProcessID(t, pool, reportProcessID), "a healthy process is reused")
		_, err := pool.runScript(t.Context(), earlier)
		require.NoError(t, err)
		require.NotEqual(t, processID, fetchProcessID(t, pool, reportProcessID), earlier)
		require.Len(t, pool.idle, 1)
	}
}

func TestKernelIsConfined(t *testing.T) {
	t.Setenv("WORKER_SECRET", "1")
	keyPath, modelPath := writeFile(t, t.TempDir(), "worker.key", "key"), writeFile(t, t.TempDir(), "model", "weights")
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	pool := newShellPool(t, config.KernelHost{KeyPath: keyPath, AllowedPaths: []string{filepath.Dir(modelPath)}})
	for command, isAllowed := range map[string]bool{
		"cat kernel.toml " + modelPath:         true,
		"bash -c true":                         true,
		`grep 'CapEff:.0*$' /proc/self/status`: true,
		"cat " + keyPath:                       false,
		"chmod 644 " + keyPath:                 false,
		"rm " + modelPath:                      false,
		"touch new-file":                       false,
		"printenv WORKER_SECRET":               false,
		"setsid true":                          false,
		"cat /proc/$PPID/environ":              false,
		fmt.Sprintf("bash -c ': </dev/tcp/127.0.0.1/%d'", listener.Addr().(*net.TCPAddr).Port): false,
	} {
		output, err := pool.runScript(t.Context(), command+` >/dev/null || output='{"denied":1}'`)
		require.NoError(t, err)
		require.Equal(t, isAllowed, string(output) == "{}", command)
	}

	exposed := newShellPool(t, config.KernelHost{KeyPath: keyPath, AllowedPaths: []string{filepath.Dir(keyPath)}})
	_, err = exposed.runScript(t.Context(), "")
	require.ErrorContains(t, err, "worker.key is inside a directory that kernels can read")
}

// startBlockedRun returns once a run is executing. The run ends after release is closed.
func startBlockedRun(ctx context.Context, t *testing.T, pool *Pool) (release *os.File, result <-chan error) {
	path := filepath.Join(pool.spec.AllowedPaths[0], "fifo")
	require.NoError(t, syscall.Mkfifo(path, 0o600))
	errs := make(chan error, 1)
	go func() {
		_, err := pool.runScript(ctx, "read -r line <"+path+"; sleep 0.1")
		errs <- err
	}()
	release, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(t, err)
	t.Cleanup(func() { release.Close() })
	return release, errs
}

func TestSuspensionStopsTheProcessAndItsTimeout(t *testing.T) {
	t.Parallel()
	pool := newShellPool(t, config.KernelHost{AllowedPaths: []string{t.TempDir()}})
	processID := fetchProcessID(t, pool, reportProcessID)
	waitForProcessState(t, processID, "T")
	const timeout = 3 * time.Second
	pool.bundle.MaxCostMs = uint32(timeout.Milliseconds())
	var gate work.Gate
	release, result := startBlockedRun(work.WithGate(t.Context(), &gate), t, pool)
	gate.Suspend()
	waitForProcessState(t, processID, "T")
	require.NoError(t, release.Close())
	time.Sleep(timeout)
	require.Empty(t, result)
	gate.Resume()
	require.NoError(t, <-result)
	require.Equal(t, processID, fetchProcessID(t, pool, reportProcessID))
}

func TestCanceledRunKeepsItsProcessOnlyIfItEndsSoon(t *testing.T) {
	for _, endsSoon := range []bool{true, false} {
		pool := newShellPool(t, config.KernelHost{AllowedPaths: []string{t.TempDir()}})
		processID := fetchProcessID(t, pool, reportProcessID)
		if endsSoon {
			pool.stats.StartDuration = testTimeout
		}
		ctx, cancel := context.WithCancel(t.Context())
		release, result := startBlockedRun(ctx, t, pool)
		if cancel(); endsSoon {
			require.NoError(t, release.Close())
			require.NoError(t, <-result)
		} else {
			require.ErrorIs(t, <-result, context.Canceled)
		}
		require.Equal(t, endsSoon, processID == fetchProcessID(t, pool, reportProcessID))
	}
}

func TestCloseEndsACanceledRunOfAKernelThatStartsSlowly(t *testing.T) {
	pool := newShellPool(t, config.KernelHost{AllowedPaths: []string{t.TempDir()}})
	fetchProcessID(t, pool, reportProcessID)
	pool.stats.StartDuration, pool.bundle.MaxCostMs = testTimeout, 10_000
	ctx, cancel := context.WithCancel(t.Context())
	_, result := startBlockedRun(ctx, t, pool)
	cancel()
	pool.Close()
	require.ErrorIs(t, <-result, context.Canceled)
}

func TestMemoryPeakBetweenChecksIsAFault(t *testing.T) {
	pool := newShellPool(t, config.KernelHost{})
	pool.bundle.MemoryMiB = 512
	_, err := pool.runScript(t.Context(), `large=$(head -c 40M /dev/zero | tr '\0' x); unset large`)
	require.NoError(t, err)
	// The check with the lower limit comes after the memory is free again.
	instance := pool.idle[0]
	const limitMiB = 32
	require.Less(t, instance.group.MeasureUsage(limitMiB<<20).ResidentBytes, int64(limitMiB<<20))
	_, err = pool.attemptRun(t.Context(), pool.takeIdleProcess(), limits{testTimeout, limitMiB}, &request{maxOutputBytes: record.MaxOutputBytes})
	require.Equal(t, record.StatusKernelMemoryExceeded, GetFaultStatus(err))
}

func TestKernelNeverHoldsMoreThanItsMemoryLimit(t *testing.T) {
	pool := newShellPool(t, config.KernelHost{})
	fetchProcessID(t, pool, reportProcessID)
	pool.stats.PeakResidentBytes = 0
	_, err := pool.attemptRun(t.Context(), pool.takeIdleProcess(), limits{testTimeout, 32}, &request{input: []byte("(head -c 64M /dev/zero; sleep 600) | tail"), maxOutputBytes: record.MaxOutputBytes})
	require.Equal(t, record.StatusKernelMemoryExceeded, GetFaultStatus(err))
	var violation error
	if peakBytes := pool.GetStats().PeakResidentBytes; peakBytes > 32<<20 {
		violation = fmt.Errorf("%d bytes were resident, and memory_mib is 32", peakBytes)
	}
	knownbug.ExpectFailure(t, "K17", violation)
}

func TestModifiedFilesAreNotExecuted(t *testing.T) {
	pool := newShellPool(t, config.KernelHost{})
	writeFile(t, pool.bundle.Directory, "kernel.sh", "exit")
	_, err := pool.runScript(t.Context(), "")
	require.ErrorContains(t, err, "changed after they were hashed")
	require.Zero(t, GetFaultStatus(err))
}

func FuzzReadResponse(f *testing.F) {
	for _, seed := range []string{"ID {}\n", "ID {\"a\":1}\r\n", "ID {", "OTHER {}\n"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, stdout string) {
		output, err := readResponse(bufio.NewReader(strings.NewReader(stdout)), "ID", record.MaxOutputBytes)
		if GetFaultStatus(err) == 0 {
			require.True(t, strings.HasPrefix(stdout, "ID "+string(output)))
			require.NoError(t, json.Unmarshal(output, new(map[string]json.RawMessage)))
		}
	})
}

// BenchmarkRunOverhead times whole runs of a Python kernel that reads its input and computes nothing.
func BenchmarkRunOverhead(b *testing.B) {
	bundle := loadBundle(b, "testdata/shell")
	bundle.command = []string{"python3", "-c", `
import sys
stdin, buffer = sys.stdin.buffer, memoryview(bytearray(5_000_000))
print("tallyport-kernel 1", flush=True)
while header := stdin.readline().split():
    stdin.readinto(buffer[:int(header[2])])
    print(header[0].decode(), "{}", flush=True)`}
	pool := NewPool(bundle, config.KernelHost{})
	defer pool.Close()
	ctx := work.WithGate(b.Context(), new(work.Gate))
	for _, kilobytes := range []int{1, 800, 5000} {
		b.Run(fmt.Sprint(kilobytes, "KB"), func(b *testing.B) {
			input := make([]byte, kilobytes*1000)
			_, _ = rand.Read(input)
			var durations []time.Duration
			for b.Loop() {
				b.StopTimer()
				time.Sleep(checkInterval) // As in service, the run finds its process idle and ends with a check of its usage.
				b.StartTimer()
				startTime := time.Now()
				_, err := pool.Run(ctx, &bundle.Kernel, "", input)
				require.NoError(b, err)
				durations = append(durations, time.Since(startTime))
			}
			slices.Sort(durations)
			b.ReportMetric(float64(durations[len(durations)/2].Microseconds()), "p50-µs")
			b.ReportMetric(float64(durations[len(durations)*99/100].Microseconds()), "p99-µs")
		})
	}
}
