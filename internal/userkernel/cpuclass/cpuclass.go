// Package cpuclass names the sets of instructions between which numerical libraries choose, and finds their emulators.
package cpuclass

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"

	"golang.org/x/sys/cpu"
)

// Class is a set of instructions.
type Class struct {
	Name string
	// Architecture is a value of runtime.GOARCH.
	Architecture string
	// IsBaseline marks the oldest class of an architecture, which a program need not support.
	IsBaseline bool
	// model is the value of qemu's -cpu, or empty if qemu cannot emulate the class.
	model string
	// isSupported is true if this machine has the instructions, given that it has the architecture.
	isSupported bool
}

// All lists the classes of each architecture from oldest to newest. Manifests store indexes, so only append to it.
var All = []Class{
	{"sse4.2", "amd64", true, "Nehalem,check=off", true},
	{"avx2", "amd64", false, "Haswell-v4,check=off", cpu.X86.HasAVX2},
	{"avx-vnni", "amd64", false, "", cpu.X86.HasAVXVNNI},
	{"avx512", "amd64", false, "", cpu.X86.HasAVX512BW},
	{"avx512-vnni", "amd64", false, "", cpu.X86.HasAVX512VNNI},
	{"amx", "amd64", false, "", cpu.X86.HasAMXInt8},
	{"neon", "arm64", true, "cortex-a72", true},
	{"neon-dotprod", "arm64", false, "neoverse-n1", cpu.ARM64.HasASIMDDP},
	{"neon-i8mm", "arm64", false, "max,sme=off,sve256=on", cpu.ARM64.HasI8MM},
}

// DetectHost returns the newest class of this machine. Its name is empty on another architecture.
func DetectHost() Class {
	for _, class := range slices.Backward(All) {
		if class.Architecture == runtime.GOARCH && class.isSupported {
			return class
		}
	}
	return Class{}
}

// machineNames maps an architecture to its name in qemu and in Debian's cross-compilation directories.
var machineNames = map[string]string{"amd64": "x86_64", "arm64": "aarch64"}

// qemu emulates AVX2 from this version on. An earlier one silently omits it.
var minEmulatorVersion = []int{7, 2}

// Emulation is a way to run programs as on a class.
type Emulation struct {
	Class Class
	// Command starts with an absolute path that has no symbolic links.
	Command []string
}

// ListEmulations returns the classes of architecture that qemu-user emulates. An error says what to install.
func ListEmulations(architecture string) (emulations []Emulation, err error) {
	machine, exists := machineNames[architecture]
	if !exists {
		return nil, fmt.Errorf("CPU classes are compared only on amd64 and arm64, not on %s", architecture)
	}
	path, err := findEmulator("qemu-" + machine)
	if err != nil {
		return nil, fmt.Errorf(`comparing CPU classes needs qemu-user 7.2 or later ("apt-get install qemu-user" on Debian 12 or Ubuntu 24.04, "dnf install qemu-user" on Fedora): %w`, err)
	}
	command := []string{path}
	if architecture != runtime.GOARCH {
		libraryRoot := "/usr/" + machine + "-linux-gnu"
		if _, err := os.Stat(libraryRoot + "/lib/libstdc++.so.6"); err != nil {
			return nil, fmt.Errorf(`emulating %s needs its C and C++ libraries in %s ("apt-get install libstdc++6-%[1]s-cross" on Debian or Ubuntu): %[3]w`, architecture, libraryRoot, err)
		}
		command = append(command, "-L", libraryRoot, "-E", "LD_LIBRARY_PATH="+libraryRoot+"/lib")
	}
	for _, class := range All {
		if class.Architecture == architecture && class.model != "" {
			emulations = append(emulations, Emulation{class, append(slices.Clip(command), "-cpu", class.model)})
		}
	}
	return emulations, nil
}

func findEmulator(name string) (string, error) {
	path, err := exec.LookPath(name)
	if err != nil {
		return "", err
	}
	output, err := exec.Command(path, "--version").Output()
	if err != nil {
		return "", fmt.Errorf("%s --version: %w", path, err)
	}
	version := make([]int, 2)
	if _, _ = fmt.Sscanf(string(output), name+" version %d.%d", &version[0], &version[1]); slices.Compare(version, minEmulatorVersion) < 0 {
		return "", fmt.Errorf("%s has version %d.%d", path, version[0], version[1])
	}
	return filepath.EvalSymlinks(path)
}
