package userkernel

import (
	"bufio"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/record"
)

func TestReplacedFileWithEqualSizeAndTimeGivesNoOutput(t *testing.T) {
	directory := installShellKernel(t, t.TempDir()).Directory
	writeModel := func(content string) {
		require.NoError(t, os.Chtimes(writeFile(t, directory, "model", content), time.Unix(1, 0), time.Unix(1, 0)))
	}
	writeModel(`{"verdict":"hold"}`)
	pool := NewPool(loadBundle(t, directory), config.KernelHost{})
	defer pool.Close()
	fetchProcessID(t, pool, reportProcessID)
	writeModel(`{"verdict":"pass"}`)
	for _, process := range []string{"reused", "new"} {
		_, err := pool.runScript(t.Context(), "output=$(cat model)")
		require.ErrorContains(t, err, "changed after they were hashed", process)
		require.Zero(t, GetFaultStatus(err))
	}
}

func TestKernelReachesNoSocketOrFileMetadata(t *testing.T) {
	directory, err := os.MkdirTemp("", "") // The name of a socket must be short.
	require.NoError(t, err)
	defer os.RemoveAll(directory)
	socket, err := net.ListenPacket("unixgram", filepath.Join(directory, "socket"))
	require.NoError(t, err)
	defer socket.Close()
	pool, path := newShellPool(t, config.KernelHost{}), writeFile(t, directory, "file", "")
	for statement, isAllowed := range map[string]bool{
		`socketpair()[0].fileno()`: true,
		fmt.Sprintf(`socketpair(AF_UNIX, SOCK_DGRAM)[0].sendto(b"1", %q)`, socket.LocalAddr()): false,
		fmt.Sprintf(`socketpair(AF_UNIX, SOCK_RAW)[0].sendto(b"1", %q)`, socket.LocalAddr()):   false,
		fmt.Sprintf(`os.utime(%q, (0, 0))`, path):                                              false,
		`f = open("kernel.sh"); ioctl(f, 0x40086602, bytes([0x40, 0, 8, 0, 0, 0, 0, 0]))`:      false, // FS_IOC_SETFLAGS
	} {
		output, err := pool.runScript(t.Context(), `python3 -c 'import os; from socket import *; from fcntl import ioctl; `+statement+`' || output='{"denied":1}'`)
		require.NoError(t, err)
		assert.Equal(t, isAllowed, string(output) == "{}", statement)
	}
}

func TestMemoryFilesCountAsMemory(t *testing.T) {
	pool := newShellPool(t, config.KernelHost{})
	pool.bundle.MaxCostMs = 20_000
	_, err := pool.runScript(t.Context(), `python3 -c 'import os, time; f = os.memfd_create("leak"); [os.write(f, bytes(1 << 20)) for _ in range(64)]; time.sleep(600)'`)
	require.Equal(t, record.StatusKernelMemoryExceeded, GetFaultStatus(err))
}

func TestMappedAndClosedMemoryFilesCountAsMemory(t *testing.T) {
	pool := newShellPool(t, config.KernelHost{})
	pool.bundle.MaxCostMs = 20_000
	_, err := pool.runScript(t.Context(), `python3 -c 'import ctypes, os, time
for _ in range(64):
    f = os.memfd_create("leak"); os.write(f, bytes(1 << 20)); ctypes.CDLL(None).mmap(None, 1 << 20, 1, 1, f, None); os.close(f)
time.sleep(600)'`)
	require.Equal(t, record.StatusKernelMemoryExceeded, GetFaultStatus(err))
}

func TestAllMappedPartsOfAClosedMemoryFileCountOnce(t *testing.T) {
	pool := newShellPool(t, config.KernelHost{})
	for strideMiB, expected := range []record.Status{0, record.StatusKernelMemoryExceeded} {
		_, err := pool.runScript(t.Context(), fmt.Sprintf(`ready=$(python3 -c 'import ctypes, os, time
f = os.memfd_create("tiles"); os.ftruncate(f, 64 << 20)
for index in range(64):
    ctypes.CDLL(None).mmap(None, 1 << 20, 1, 1, f, ctypes.c_long(index * %d << 20))
os.close(f); os.close(1); time.sleep(600)' &)`, strideMiB))
		require.Equal(t, expected, GetFaultStatus(err))
	}
}

func TestLimitOnStandardErrorIsExact(t *testing.T) {
	pool := newShellPool(t, config.KernelHost{})
	for range 10 {
		for excessBytes, expected := range []record.Status{0, record.StatusKernelOutputInvalid} {
			_, err := pool.runScript(t.Context(), fmt.Sprintf("head -c %d /dev/zero >&2", maxStderrBytes+excessBytes))
			require.Equal(t, expected, GetFaultStatus(err))
		}
	}
}

func TestPauseOfTheHostIsNoTimeout(t *testing.T) {
	pool := newShellPool(t, config.KernelHost{AllowedPaths: []string{t.TempDir()}})
	processIDs := fmt.Sprint(os.Getpid(), fetchProcessID(t, pool, reportProcessID))
	pool.bundle.MaxCostMs = 3000
	release, result := startBlockedRun(t.Context(), t, pool)
	pauseErr := exec.Command("sh", "-c", "kill -STOP "+processIDs+"; sleep 3; kill -CONT "+processIDs).Run()
	require.NoError(t, errors.Join(pauseErr, release.Close(), <-result))
}

func TestDescendantsEndWithAKilledWorker(t *testing.T) {
	const workerVariable = "TALLYPORT_TEST_IS_WORKER"
	if os.Getenv(workerVariable) != "" {
		pool := newShellPool(t, config.KernelHost{AllowedPaths: []string{t.TempDir()}})
		childID := fetchProcessID(t, pool, `(trap '' HUP; exec sleep 90) & output="{\"pid\":$!}"`)
		_, result := startBlockedRun(t.Context(), t, pool)
		fmt.Println(childID)
		require.NoError(t, <-result)
		return
	}
	worker := exec.CommandContext(t.Context(), os.Args[0], "-test.run", t.Name())
	worker.Env = append(os.Environ(), workerVariable+"=1", "TMPDIR="+t.TempDir())
	stdout, err := worker.StdoutPipe()
	require.NoError(t, errors.Join(err, worker.Start()))
	var childID int
	_, err = fmt.Fscan(bufio.NewReader(stdout), &childID)
	require.NoError(t, errors.Join(err, worker.Process.Kill()))
	require.Error(t, worker.Wait())
	waitForProcessState(t, childID, "XZ")
}

func TestMemoryThatAChildSharesCountsOnce(t *testing.T) {
	// The C library's clone starts a child that sleeps for a second. The flags are SIGCHLD, and CLONE_VM as for vfork.
	const startChild = `import ctypes as c, os; libc = c.CDLL(None); stack = c.create_string_buffer(1 << 16)
os.waitpid(libc.clone(libc.sleep, c.c_void_p(c.addressof(stack) + len(stack)), %d, 1), 0)`
	for name, test := range map[string]struct {
		script   string
		expected record.Status
	}{
		"vfork":           {fmt.Sprintf(startChild, 0x111), 0},
		"fork":            {fmt.Sprintf(startChild, 0x11), 0},
		"fork and a copy": {"import os, time; os.fork(); model[::4096] = bytes(20 << 10); time.sleep(600)", record.StatusKernelMemoryExceeded},
	} {
		pool := newShellPool(t, config.KernelHost{})
		pool.bundle.MemoryMiB = 128
		_, err := pool.runScript(t.Context(), "python3 -c 'model = bytearray(b\"x\") * (80 << 20)\n"+test.script+"' || exit")
		require.Equal(t, test.expected, GetFaultStatus(err), "%s: %v", name, err)
		require.Equal(t, test.expected == 0, err == nil, name)
	}
}
