package userkernel

import (
	"errors"
	"fmt"
	"os/exec"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/config"
)

// format32BitCall returns a command that makes an i386 system call, and prints whether the result is EPERM. Its machine
// code moves three arguments to eax, ebx and ecx, clears edx and esi, and executes int 0x80.
func format32BitCall(numberAndArguments string) string {
	return `python3 -c 'import ctypes as c, mmap
code = mmap.mmap(-1, 4096, mmap.MAP_PRIVATE, 7); code.write(bytes.fromhex("53 89f8 89f3 89d1 31d2 31f6 cd80 5b c3"))
call = c.CFUNCTYPE(*[c.c_int] * 4)(c.addressof(c.c_char.from_buffer(code)))
print("{\"denied\":%s}" % str(call(` + numberAndArguments + `) == -1).lower())'`
}

func TestFilterAppliesTo32BitSystemCalls(t *testing.T) {
	// The boot option ia32_emulation=0, which no build constraint can express, makes int 0x80 a segmentation fault.
	err := exec.Command("sh", "-c", "exec "+format32BitCall("20, 0, 0")).Run()
	exitError, hasFailed := errors.AsType[*exec.ExitError](err)
	isEmulationDisabled := hasFailed && exitError.Sys().(syscall.WaitStatus).Signal() == syscall.SIGSEGV
	require.True(t, err == nil || isEmulationDisabled, err)
	pool := newShellPool(t, config.KernelHost{})
	for name, test := range map[string]struct {
		call     string
		isDenied bool
	}{
		"getpid":              {"20, 0, 0", false},
		"stream socketpair":   {"360, 1, 1", false},
		"datagram socketpair": {"360, 1, 2", true},
		"socket":              {"359, 1, 2", true},
		"socketcall":          {"102, 1, 0", true},
		"chmod":               {"15, 0, 0", true},
		"chown32":             {"212, 0, 0", true},
		"setsid":              {"66, 0, 0", true},
		"utimensat_time64":    {"412, -1, 0", true},
		"fchmodat2":           {"452, -1, 0", true},
	} {
		expectedOutput := fmt.Sprintf(`{"denied":%t}`, test.isDenied)
		if isEmulationDisabled {
			expectedOutput = fmt.Sprintf(`{"exit_status":%d}`, 128+int(syscall.SIGSEGV))
		}
		output, err := pool.runScript(t.Context(), "output=$("+format32BitCall(test.call)+`) || output="{\"exit_status\":$?}"`)
		require.NoError(t, err, name)
		assert.JSONEq(t, expectedOutput, string(output), name)
	}
}
