package config

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/kaldmark-port/tallyport/record"
)

const defaultKernelIdleMemoryMiB = 1024

// KernelFile is the content of the kernel.toml of a user's kernel.
type KernelFile struct {
	Name              string         `toml:"name"`
	Version           uint16         `toml:"version"`
	Command           []string       `toml:"command"`
	CostMs            uint32         `toml:"cost_ms"`
	InputCostMsPerMiB uint16         `toml:"input_cost_ms_per_mib"`
	TimeoutMs         uint32         `toml:"timeout_ms"`
	MemoryMiB         uint32         `toml:"memory_mib"`
	MaxInputBytes     uint32         `toml:"max_input_bytes"`
	MaxOutputBytes    uint32         `toml:"max_output_bytes,omitzero"`
	MaxNamedInputs    uint8          `toml:"max_named_inputs,omitzero"`
	Vectors           []KernelVector `toml:"vectors"`
	// SkipCPUComparison is the author's reason for having the kernel pinned without a comparison of CPU classes.
	SkipCPUComparison string `toml:"skip_cpu_comparison,omitempty"`
}

// KernelVector is a known answer of a user's kernel.
type KernelVector struct {
	// InputFile is inside the kernel's directory, and relative to it. A directory holds named inputs.
	InputFile  string `toml:"input_file"`
	Parameters string `toml:"parameters,omitempty"`
	Output     string `toml:"output"`
}

// LoadKernel reads and validates a kernel.toml, and applies its defaults.
func LoadKernel(path string) (*KernelFile, error) {
	file := &KernelFile{Version: 1, TimeoutMs: 5000, MemoryMiB: 512, MaxInputBytes: 16 << 20}
	d, err := loadDocument(path, file)
	if err != nil {
		return nil, err
	}
	d.checkKey("name", record.ValidateName(file.Name))
	d.checkKey("version", requireNonzero(file.Version))
	d.checkKey("command", requireNonzero(len(file.Command)))
	d.checkKey("cost_ms", requireNonzero(file.CostMs))
	d.checkKey("memory_mib", requireNonzero(file.MemoryMiB))
	if file.MaxOutputBytes > record.MaxDeclaredOutputBytes {
		d.checkKey("max_output_bytes", fmt.Errorf("expected at most %d, got %d", record.MaxDeclaredOutputBytes, file.MaxOutputBytes))
	}
	if file.MaxNamedInputs > record.MaxNamedInputs {
		d.checkKey("max_named_inputs", fmt.Errorf("expected at most %d, got %d", record.MaxNamedInputs, file.MaxNamedInputs))
	}
	if len(file.Vectors) == 0 {
		d.checkKey("vectors", errors.New("at least one [[vectors]] table is required"))
	}
	for index, vector := range file.Vectors {
		if !filepath.IsLocal(vector.InputFile) {
			d.checkKey(fmt.Sprintf("vectors.%d.input_file", index), fmt.Errorf("expected a relative path inside the kernel's directory, got %q", vector.InputFile))
		}
	}
	return file, d.getError()
}

// KernelHost is the part of a worker's configuration that concerns users' kernels. Its paths are absolute.
type KernelHost struct {
	// Directory has one subdirectory for each installed kernel. It need not exist.
	Directory string
	// InstallDirectory belongs to the worker, which keeps the kernels there that its owner has approved. It may be empty.
	InstallDirectory string
	// AllowedPaths are accessible to kernel processes, besides their own and the system's directories.
	AllowedPaths []string
	// KeyPath is the worker's key file. A kernel process that could read it is not started.
	KeyPath string
	// IdleMemoryBytes limits the processes that have long been idle, besides one of each kernel.
	IdleMemoryBytes int64
}

func (d *document) resolveKernelHost(file *WorkerFile) KernelHost {
	host := KernelHost{Directory: d.resolvePath(cmp.Or(file.KernelDirectory, "kernels")), KeyPath: d.resolvePath(file.KeyFile)}
	// The worker's name keeps it apart from others that share the configuration's directory.
	stateDirectories := append(filepath.SplitList(os.Getenv("STATE_DIRECTORY")), ".")
	host.InstallDirectory = filepath.Join(d.resolvePath(cmp.Or(file.InstalledKernelDirectory, filepath.Join(stateDirectories[0], "installed-kernels"))), file.Name)
	host.IdleMemoryBytes = int64(cmp.Or(file.KernelIdleMemoryMiB, defaultKernelIdleMemoryMiB)) << 20
	for _, path := range file.KernelAllowedPaths {
		host.AllowedPaths = append(host.AllowedPaths, d.resolvePath(path))
	}
	return host
}
