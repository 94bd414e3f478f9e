package sandbox

import (
	"runtime"
	"slices"
	"unsafe"

	"github.com/elastic/go-seccomp-bpf/arch"
	"golang.org/x/sys/unix"
)

// The filter is assembled here because go-seccomp-bpf's own allows every call of a non-native architecture.

// deniedSystemCalls reach what Landlock does not cover: the network, other process groups, files' metadata, and
// kernel objects that outlive the process.
var deniedSystemCalls = []string{
	"socket", "bind", "connect", "io_uring_setup", "setsid", "setpgid", "truncate",
	"chmod", "fchmod", "fchmodat", "fchmodat2", "chown", "lchown", "fchown", "fchownat", "utime", "utimes", "utimensat", "futimesat",
	"setxattr", "lsetxattr", "fsetxattr", "setxattrat", "removexattr", "lremovexattr", "fremovexattr", "removexattrat", "file_setattr",
	"keyctl", "add_key", "request_key", "shmget", "shmat", "shmctl", "msgget", "msgsnd", "msgrcv", "msgctl",
	"semget", "semop", "semtimedop", "semctl", "mq_open", "mq_unlink",
	// These exist only in 32-bit architectures.
	"truncate64", "chown32", "lchown32", "fchown32", "utimensat_time64", "semtimedop_time64", "ipc",
}

// argumentRule matches a call if the low 32 bits of one argument pass a BPF jump's comparison with value.
type argumentRule struct {
	name          string
	argumentIndex uint32
	comparison    uint16
	value         uint32
}

// deniedArguments leave the stream socket pairs that runtimes use as pipes. A datagram pair could send to any address.
var deniedArguments = []argumentRule{
	{"socketpair", 1, unix.BPF_JSET, unix.SOCK_DGRAM},
	{"ioctl", 1, unix.BPF_JEQ, unix.FS_IOC_SETFLAGS},
	{"ioctl", 1, unix.BPF_JEQ, 0x40046602}, // FS_IOC32_SETFLAGS
	{"ioctl", 1, unix.BPF_JEQ, 0x401c5820}, // FS_IOC_FSSETXATTR
	{"socketcall", 0, unix.BPF_JEQ, 1},     // SYS_SOCKET
	{"socketcall", 0, unix.BPF_JEQ, 2},     // SYS_BIND
	{"socketcall", 0, unix.BPF_JEQ, 3},     // SYS_CONNECT
	{"socketcall", 0, unix.BPF_JEQ, 8},     // SYS_SOCKETPAIR, whose type a filter cannot read
}

// compatibleArchitectures has the 32-bit system calls that a process can also make, by runtime.GOARCH.
var compatibleArchitectures = map[string][]*arch.Info{"amd64": {arch.I386}, "arm64": {arch.ARM}}

const (
	// Offsets in struct seccomp_data.
	numberOffset, architectureOffset, argumentsOffset = 0, 4, 16
	argumentBytes                                     = 8
	// From firstCommonNumber on, a system call has the same number in all architectures.
	firstCommonNumber = 424
	denyAction        = unix.SECCOMP_RET_ERRNO | uint32(unix.EPERM)
)

type filterProgram = []unix.SockFilter

func assembleLoad(offset uint32) filterProgram {
	return filterProgram{{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: offset}}
}

func assembleReturn(action uint32) filterProgram {
	return filterProgram{{Code: unix.BPF_RET | unix.BPF_K, K: action}}
}

// assembleIf executes body if the loaded word passes comparison with value.
func assembleIf(comparison uint16, value uint32, body ...filterProgram) filterProgram {
	instructions := slices.Concat(body...)
	return append(filterProgram{
		{Code: unix.BPF_JMP | comparison | unix.BPF_K, K: value, Jt: 1},
		{Code: unix.BPF_JMP | unix.BPF_JA, K: uint32(len(instructions))},
	}, instructions...)
}

// assembleRules decides a call of architecture. The table of native may list newer calls than that of architecture.
func assembleRules(architecture, native *arch.Info) filterProgram {
	deny := assembleReturn(denyAction)
	program := slices.Concat(assembleLoad(numberOffset), assembleIf(unix.BPF_JGE, uint32(arch.X32.SeccompMask), deny))
	for _, name := range deniedSystemCalls {
		if number, exists := architecture.SyscallNames[name]; exists {
			program = append(program, assembleIf(unix.BPF_JEQ, uint32(number), deny)...)
		} else if number := native.SyscallNames[name]; number >= firstCommonNumber {
			program = append(program, assembleIf(unix.BPF_JEQ, uint32(number), deny)...)
		}
	}
	for _, rule := range deniedArguments {
		if number, exists := architecture.SyscallNames[rule.name]; exists {
			loadArgument := assembleLoad(argumentsOffset + argumentBytes*rule.argumentIndex)
			program = append(program, assembleIf(unix.BPF_JEQ, uint32(number), loadArgument, assembleIf(rule.comparison, rule.value, deny), assembleLoad(numberOffset))...)
		}
	}
	return append(program, assembleReturn(unix.SECCOMP_RET_ALLOW)...)
}

// assembleFilter takes a value of runtime.GOARCH.
func assembleFilter(goArchitecture string) (filterProgram, error) {
	native, err := arch.GetInfo(goArchitecture)
	if err != nil {
		return nil, err
	}
	program := assembleLoad(architectureOffset)
	for _, architecture := range append([]*arch.Info{native}, compatibleArchitectures[goArchitecture]...) {
		program = append(program, assembleIf(unix.BPF_JEQ, uint32(architecture.ID), assembleRules(architecture, native))...)
	}
	return append(program, assembleReturn(unix.SECCOMP_RET_KILL_PROCESS)...), nil
}

func restrictSystemCalls() error {
	program, err := assembleFilter(runtime.GOARCH)
	if err != nil {
		return err
	}
	filter := unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]}
	if _, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, 0, uintptr(unsafe.Pointer(&filter))); errno != 0 {
		return errno
	}
	return nil
}
