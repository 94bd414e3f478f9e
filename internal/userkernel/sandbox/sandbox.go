// Package sandbox runs a program as a confined process group. It needs Linux with Landlock, and no privileges.
//
// The program has no capabilities, no sockets and no inherited environment. It reads only its own and the
// system's directories, writes no file, cannot trace a process outside the sandbox, and cannot leave its group.
package sandbox

// Spec describes a confined program.
type Spec struct {
	Command []string
	// Directory is the working directory, and is readable.
	Directory string
	// AllowedPaths are readable too. One that is a character device is also writable.
	AllowedPaths []string
	// SecretPath, if set, must be unreadable in the sandbox, or the program is not executed.
	SecretPath string
	// Emulator, if set, is a command line of qemu-user, with an absolute path. It runs Command, and every program that Command executes.
	Emulator []string
	// IsForeign says that Command is an executable of another architecture, which only Emulator can load.
	IsForeign bool
}

// Usage is the sum over a process and its descendants.
type Usage struct {
	// ResidentBytes includes the open files of memfd_create.
	ResidentBytes int64
	// PeakBytes is the most that any one of the processes has had resident.
	PeakBytes   int64
	ThreadCount int
}
