// Package userkernel runs users' kernels as child processes. docs/writing-a-kernel.md defines their protocol.
//
// Invariants:
//   - A process starts only from files that are unchanged since they were hashed, and only in a sandbox.
//   - A process serves one run at a time, and once it has loaded, is stopped while it holds no slot.
//   - An output is returned only for the request whose random ID it carries, and only if the files are still unchanged.
//   - A process that fails a run is killed. The run is blamed only if it was that process's first.
package userkernel

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// architectureVariable stands for amd64 or arm64 in the command of a kernel.toml.
const architectureVariable = "${ARCH}"

// volumeDataLink leads to the current files of a Kubernetes config map volume, whose other entries link into it.
const volumeDataLink = "..data"

// Bundle is the directory of a user's kernel, as it was when it was loaded.
type Bundle struct {
	// Kernel is the manifest entry that pins the bundle.
	manifest.Kernel
	// Directory is absolute.
	Directory string
	// KnownAnswers are in the order of Kernel.Vectors.
	KnownAnswers []Vector
	// SkipReason is the value of skip_cpu_comparison.
	SkipReason string
	// command may contain architectureVariable.
	command []string
	// acceptedVectors has every digest that a manifest may list among the kernel's vectors.
	acceptedVectors []record.Digest
	// comparedDigest is what Digest would be without the comparison record.
	comparedDigest record.Digest
	// comparison is nil, with the cause in comparisonError, unless the directory has a record of its present files.
	comparison      *comparisonRecord
	comparisonError error
	files           []fileVersion
	wasModified     atomic.Bool
	// attributesDigest covers writeAttributes for all of files. It is nil if that failed.
	attributesDigest []byte
}

// Vector is a known answer with its input.
type Vector struct {
	config.KernelVector
	Input []byte
	// NamedInputs is empty unless InputFile is a directory.
	NamedInputs []record.NamedInput
}

// Load reads the kernel.toml and the vectors in directory, and hashes all of its files.
func Load(directory string) (*Bundle, error) {
	if _, err := os.Readlink(filepath.Join(directory, volumeDataLink)); err == nil {
		directory = filepath.Join(directory, volumeDataLink)
	}
	path := filepath.Join(directory, "kernel.toml")
	absoluteDirectory, err := filepath.Abs(directory)
	if err == nil {
		_, err = os.Stat(path)
	}
	if err != nil {
		return nil, err
	}
	// The hash comes first, so that isModified covers every later read.
	b := &Bundle{Directory: absoluteDirectory}
	if err := b.hashFiles(); err != nil {
		return nil, err
	}
	b.hashAttributes()
	file, err := config.LoadKernel(path)
	if err != nil {
		return nil, err
	}
	b.command, b.SkipReason, b.Kernel = file.Command, file.SkipCPUComparison, manifest.Kernel{
		Name: file.Name, Version: file.Version, MinCostMs: file.CostMs, MaxCostMs: file.TimeoutMs, Digest: b.Digest,
		MaxInputBytes: file.MaxInputBytes, InputCostMsPerMiB: file.InputCostMsPerMiB, MemoryMiB: file.MemoryMiB, MaxNamedInputs: file.MaxNamedInputs,
	}
	if file.MaxOutputBytes > record.MaxOutputBytes {
		b.MaxOutputBytes = file.MaxOutputBytes
	}
	for _, vector := range file.Vectors {
		input, named, err := b.readInput(filepath.Join(directory, vector.InputFile))
		if err != nil {
			return nil, fmt.Errorf("%s: input_file: %w", path, err)
		}
		b.KnownAnswers = append(b.KnownAnswers, Vector{vector, input, named})
		inputDigest, outputDigest := sha256.Sum256(input), sha256.Sum256([]byte(vector.Output))
		b.Vectors = append(b.Vectors, sha256.Sum256(slices.Concat(inputDigest[:], outputDigest[:], []byte(vector.Parameters))))
	}
	if err := b.Validate(); err != nil {
		return nil, fmt.Errorf("%s: check cost_ms, timeout_ms and vectors: %w", path, err)
	}
	b.acceptedVectors = slices.Clone(b.Vectors)
	b.loadComparison()
	return b, nil
}

// expandCommand returns the command for a value of runtime.GOARCH.
func (b *Bundle) expandCommand(architecture string) []string {
	command := slices.Clone(b.command)
	for index, argument := range command {
		command[index] = strings.ReplaceAll(argument, architectureVariable, architecture)
	}
	return command
}

// hashFiles sets the digest: the SHA-256 of what sha256sum prints for all files, sorted by path.
func (b *Bundle) hashFiles() (err error) {
	if b.files, err = listFiles(b.Directory); err != nil {
		return err
	}
	var listing, comparedListing []byte
	for _, version := range b.files {
		if version.awaitNextTimeStep(); version.isDirectory {
			continue
		}
		file, err := os.Open(filepath.Join(b.Directory, version.path))
		if err != nil {
			return err
		}
		line, err := computeListingLine(version.path, file)
		if err := errors.Join(err, file.Close()); err != nil {
			return err
		}
		if listing = append(listing, line...); version.path != comparisonFileName {
			comparedListing = append(comparedListing, line...)
		}
	}
	b.Digest, b.comparedDigest = sha256.Sum256(listing), sha256.Sum256(comparedListing)
	// A name that was added during the first listing may have left its directory's change time equal.
	files, err := listFiles(b.Directory)
	b.wasModified.Store(err != nil || !slices.Equal(files, b.files))
	return nil
}

// computeListingLine returns what sha256sum prints for the file at path.
func computeListingLine(path string, content io.Reader) (string, error) {
	hash := sha256.New()
	_, err := io.Copy(hash, content)
	return fmt.Sprintf("%x  ./%s\n", hash.Sum(nil), path), err
}

// hashAttributes follows hashFiles, after which any modification changes a file's version.
func (b *Bundle) hashAttributes() {
	hash, buffer := sha256.New(), make([]byte, maxExtendedAttributeBytes)
	for _, version := range b.files {
		if writeAttributes(hash, filepath.Join(b.Directory, version.path), buffer) != nil {
			return
		}
	}
	b.attributesDigest = hash.Sum(nil)
}

// CheckPin returns an error unless pinned, which may be nil, has the bundle's digest and only vectors of the bundle.
func (b *Bundle) CheckPin(pinned *manifest.Kernel) error {
	switch {
	case !pinned.IsUserKernel():
		return fmt.Errorf("the manifest does not have %s version %d as a user's kernel", b.Name, b.Version)
	case pinned.Digest != b.Digest:
		return fmt.Errorf("the files have digest %s, but the manifest pins %s version %d to %s", b.Digest, b.Name, b.Version, pinned.Digest)
	}
	if pinned.MaxNamedInputs > b.MaxNamedInputs {
		return fmt.Errorf("the manifest allows %d named inputs, but max_named_inputs is %d", pinned.MaxNamedInputs, b.MaxNamedInputs)
	}
	if claimed := findSummary(pinned); claimed != nil && !slices.Contains(b.acceptedVectors, claimed.encode()) {
		return fmt.Errorf("the manifest says %q, but %s does not", claimed, comparisonFileName)
	}
	for _, digest := range pinned.Vectors {
		if !slices.Contains(b.acceptedVectors, digest) {
			return fmt.Errorf("kernel.toml lacks the manifest's vector %s", digest)
		}
	}
	return nil
}

// PinBundles appends the bundles' entries to the kernels of definition.
func PinBundles(definition *manifest.Definition, bundles []*Bundle) {
	for _, bundle := range bundles {
		definition.Kernels = append(slices.Clip(definition.Kernels), bundle.Kernel)
	}
}
