package sandbox

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"os/exec"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"
)

// launcherName is the argv[0] with which Start executes the running binary. Go runs no code between fork and
// exec, so that copy confines itself and then executes the program.
const launcherName = "tallyport-sandbox"

// tracerName is the argv[0] with which the launcher executes the binary once more, to trace an emulated program. The
// launcher itself cannot: its other threads are not confined, and the program could reach them through its main thread.
const tracerName = "tallyport-tracer"

const (
	ownExecutablePath = "/proc/self/exe"
	maxOpenFiles      = 1024
	// The launcher inherits the other end of Group.killPipe, and moves it above the descriptors that scripts redirect.
	inheritedKillDescriptor, killDescriptor = 3, maxOpenFiles / 2
)

// The restrictions apply to one thread, and init is locked to the main thread.
func init() {
	if len(os.Args) != 2 || os.Args[0] != launcherName && os.Args[0] != tracerName {
		return
	}
	var spec Spec
	err := json.Unmarshal([]byte(os.Args[1]), &spec)
	if err == nil && os.Args[0] == launcherName {
		err = launchProgram(spec)
	} else if err == nil {
		err = traceProgram(spec)
	}
	fmt.Fprintln(os.Stderr, "sandbox:", err)
	os.Exit(1)
}

// launchProgram returns only if it fails.
func launchProgram(spec Spec) error {
	if spec.Emulator != nil {
		spec.AllowedPaths = append(spec.AllowedPaths, spec.Emulator[0], ownExecutablePath)
	}
	// The worker may have inherited descriptors, which the confinement does not restrict.
	if err := unix.CloseRange(inheritedKillDescriptor, math.MaxUint32, unix.CLOSE_RANGE_CLOEXEC); err != nil {
		return fmt.Errorf("close the inherited descriptors: %w", err)
	}
	if err := killGroupOnPipeClose(); err != nil {
		return fmt.Errorf("tie the process group to the worker: %w", err)
	}
	if err := limitProcess(); err != nil {
		return fmt.Errorf("drop privileges: %w", err)
	}
	for _, path := range spec.AllowedPaths {
		if _, err := os.Stat(path); err != nil {
			fmt.Fprintln(os.Stderr, "sandbox: an allowed path is missing:", err) // It shows only if the program fails.
		}
	}
	if err := restrictPaths(slices.Concat(systemPaths, spec.AllowedPaths, []string{"."})); err != nil {
		return err
	}
	if err := restrictSystemCalls(); err != nil {
		return fmt.Errorf("load the seccomp filter: %w", err)
	}
	if _, err := os.Open(spec.SecretPath); err == nil {
		return fmt.Errorf("%s is inside a directory that kernels can read; move it", spec.SecretPath)
	}
	if spec.Emulator != nil {
		return syscall.Exec(ownExecutablePath, []string{tracerName, os.Args[1]}, os.Environ())
	}
	path, err := exec.LookPath(spec.Command[0])
	if err != nil {
		return err
	}
	return fmt.Errorf("execute %s: %w", path, syscall.Exec(path, spec.Command, os.Environ()))
}

// killGroupOnPipeClose makes SIGKILL the group's signal for events on Group.killPipe. A parent-death signal would not reach descendants.
func killGroupOnPipeClose() error {
	err := errors.Join(unix.Dup3(inheritedKillDescriptor, killDescriptor, 0), unix.Close(inheritedKillDescriptor))
	for _, setting := range [][2]int{{unix.F_SETOWN, -os.Getpid()}, {unix.F_SETSIG, int(unix.SIGKILL)}, {unix.F_SETFL, unix.O_ASYNC}} {
		if err == nil {
			_, err = unix.FcntlInt(killDescriptor, setting[0], setting[1])
		}
	}
	return err
}

func limitProcess() error {
	var noCapabilities [2]unix.CapUserData
	return errors.Join(
		os.WriteFile("/proc/self/oom_score_adj", []byte("1000"), 0),
		unix.Setrlimit(unix.RLIMIT_CORE, &unix.Rlimit{}),
		unix.Setrlimit(unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: maxOpenFiles, Max: maxOpenFiles}),
		// Orphans remain descendants, so MeasureUsage finds them.
		unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0),
		// This also keeps exec from restoring the capabilities of user 0.
		unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0),
		unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &noCapabilities[0]),
	)
}
