package sandbox

import (
	"testing"

	"github.com/elastic/go-seccomp-bpf/arch"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// evaluateFilter returns the action of program for one system call, also of an architecture that the host cannot run.
func evaluateFilter(t *testing.T, program filterProgram, architecture *arch.Info, number int, arguments [2]uint32) uint32 {
	words := map[uint32]uint32{
		numberOffset: uint32(number), architectureOffset: uint32(architecture.ID),
		argumentsOffset: arguments[0], argumentsOffset + argumentBytes: arguments[1],
	}
	var accumulator uint32
	for index := 0; ; index++ {
		instruction := program[index]
		isTrue, isConditional := map[uint16]bool{
			unix.BPF_JMP | unix.BPF_JEQ:  accumulator == instruction.K,
			unix.BPF_JMP | unix.BPF_JGE:  accumulator >= instruction.K,
			unix.BPF_JMP | unix.BPF_JSET: accumulator&instruction.K != 0,
		}[instruction.Code]
		switch {
		case isTrue:
			index += int(instruction.Jt)
		case isConditional:
			index += int(instruction.Jf)
		case instruction.Code == unix.BPF_JMP|unix.BPF_JA:
			index += int(instruction.K)
		case instruction.Code == unix.BPF_LD|unix.BPF_W|unix.BPF_ABS:
			accumulator = words[instruction.K]
		default:
			require.EqualValues(t, unix.BPF_RET|unix.BPF_K, instruction.Code)
			return instruction.K
		}
	}
}

func TestFilterHasTheSameRulesFor32BitArchitectures(t *testing.T) {
	for goArchitecture, architectures := range map[string][]*arch.Info{"amd64": {arch.X86_64, arch.I386}, "arm64": {arch.AARCH64, arch.ARM}} {
		program, err := assembleFilter(goArchitecture)
		require.NoError(t, err)
		for _, call := range []struct {
			name           string
			arguments      [2]uint32
			expectedAction uint32
		}{
			{"getpid", [2]uint32{}, unix.SECCOMP_RET_ALLOW},
			{"socketpair", [2]uint32{unix.AF_UNIX, unix.SOCK_STREAM}, unix.SECCOMP_RET_ALLOW},
			{"socketpair", [2]uint32{unix.AF_UNIX, unix.SOCK_DGRAM}, denyAction},
			{"socket", [2]uint32{}, denyAction},
			{"fchmod", [2]uint32{}, denyAction},
			{"utimensat", [2]uint32{}, denyAction},
			{"setsid", [2]uint32{}, denyAction},
		} {
			for _, architecture := range architectures {
				number, exists := architecture.SyscallNames[call.name]
				require.True(t, exists, "%s in %s", call.name, architecture.Name)
				assert.Equal(t, call.expectedAction, evaluateFilter(t, program, architecture, number, call.arguments), "%v in %s", call, architecture.Name)
			}
		}
		assert.EqualValues(t, unix.SECCOMP_RET_KILL_PROCESS, evaluateFilter(t, program, arch.PPC64, 0, [2]uint32{}))
	}
}
