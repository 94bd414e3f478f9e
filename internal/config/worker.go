package config

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"runtime"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kaldmark-port/tallyport/internal/epochs"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	defaultInputMemoryMiB = 1024
	maxInputMemoryMiB     = 1 << 20
	maxSlots              = math.MaxUint16
)

// WorkerFile is the content of a worker's configuration file.
type WorkerFile struct {
	Manifest           string   `toml:"manifest"`
	Owner              string   `toml:"owner"`
	Name               string   `toml:"name"`
	KeyFile            string   `toml:"key_file"`
	AdvertisedAddress  string   `toml:"advertised_address,omitempty"`
	ListenAddress      string   `toml:"listen_address,omitempty"`
	SeatAddress        string   `toml:"seat_address,omitempty"`
	Slots              uint32   `toml:"slots,omitempty"`
	InputMemoryMiB     uint32   `toml:"input_memory_mib,omitempty"`
	MetricsAddress     string   `toml:"metrics_address,omitempty"`
	KernelDirectory    string   `toml:"kernel_directory,omitempty"`
	KernelAllowedPaths []string `toml:"kernel_allowed_paths,omitempty"`
	Log                Log      `toml:"log,omitzero"`
	Tracing            Tracing  `toml:"tracing,omitzero"`

	KernelIdleMemoryMiB      uint32 `toml:"kernel_idle_memory_mib,omitempty"`
	InstalledKernelDirectory string `toml:"installed_kernel_directory,omitempty"`

	// DirectCertificates has no effect. A file that sets it stays valid, since the upgrade restarts workers with their files.
	DirectCertificates string `toml:"direct_certificates,omitempty"`

	KeptInputs KeptInputs `toml:"kept_inputs,omitzero"`
}

// Worker is a worker's validated configuration, with its defaults applied and its files loaded.
type Worker struct {
	Manifest *manifest.Manifest
	Owner    record.Owner
	Name     string
	// Key is the worker's TLS key, which its owner enrolled under Name.
	Key ed25519.PrivateKey
	// AdvertisedAddress is the IP address and port that devices and other workers dial.
	AdvertisedAddress string
	ListenAddress     string
	// SeatAddress is where the worker dials its owner's seat.
	SeatAddress      string
	Slots            int
	InputMemoryBytes int64
	KeptInputs       KeptInputs
	// MetricsAddress is empty if the worker serves no metrics.
	MetricsAddress string
	Kernels        KernelHost
	Log            Log
	Tracing        Tracing
	// EpochDirectories may each hold epoch proofs. The worker stores them in the first that it can write to.
	EpochDirectories []string

	// followsSeat is true if SeatAddress is the manifest's.
	followsSeat bool
}

// Write replaces the file at path.
func (f *WorkerFile) Write(path string) error { return writeDocument(path, f) }

// LoadWorker reads a worker's configuration file and the files that it names.
func LoadWorker(path string) (*Worker, error) { return Loader{}.LoadWorker(path) }

// GetSeatAddress returns where the worker dials its seat in the newest known epoch.
func (w *Worker) GetSeatAddress() string {
	if w.followsSeat {
		return w.Manifest.GetLatest().Owners[w.Owner].SeatAddress
	}
	return w.SeatAddress
}

// StoreEpochs writes the known proofs to one of EpochDirectories, if there is any.
func (w *Worker) StoreEpochs() (failures error) {
	for _, directory := range w.EpochDirectories {
		err := WriteEpochFile(directory, w.Manifest)
		if err == nil {
			return nil
		}
		failures = errors.Join(failures, err)
	}
	return failures
}

// LoadWorker is the function LoadWorker with l.FetchEpochs.
func (l Loader) LoadWorker(path string) (*Worker, error) {
	var file WorkerFile
	d, err := loadDocument(path, &file)
	if err != nil {
		return nil, err
	}
	d.applyOverride(l.Overrides, WorkerName, "name", &file.Name)
	d.applyOverride(l.Overrides, AdvertisedAddress, "advertised_address", &file.AdvertisedAddress)
	d.applyOverride(l.Overrides, ListenAddress, "listen_address", &file.ListenAddress)
	d.applyOverride(l.Overrides, SeatAddress, "seat_address", &file.SeatAddress)
	d.applyOverride(l.Overrides, MetricsAddress, "metrics_address", &file.MetricsAddress)
	d.applyOverride(l.Overrides, TracingEndpoint, "tracing.endpoint", &file.Tracing.Endpoint)
	file.AdvertisedAddress = removeIPv4Brackets(file.AdvertisedAddress)
	// systemd sets STATE_DIRECTORY for a unit with StateDirectory, whose configuration may be read-only.
	epochDirectories := append([]string{filepath.Dir(path)}, filepath.SplitList(os.Getenv("STATE_DIRECTORY"))...)
	m, owner, err := d.loadMembership(file.Manifest, file.Owner, func(m *manifest.Manifest) {
		for _, directory := range epochDirectories {
			_ = epochs.LoadFile(vfs.Default, directory, m) // The seats have the same proofs.
		}
		l.fetchEpochs(m, file.SeatAddress)
	})
	if err != nil {
		return nil, err
	}
	worker := &Worker{
		Manifest:          m,
		Owner:             owner,
		Name:              file.Name,
		Key:               d.loadKey("key_file", file.KeyFile),
		AdvertisedAddress: file.AdvertisedAddress,
		ListenAddress:     cmp.Or(file.ListenAddress, file.AdvertisedAddress),
		SeatAddress:       cmp.Or(file.SeatAddress, m.Owners[owner].SeatAddress),
		Slots:             cmp.Or(int(file.Slots), runtime.GOMAXPROCS(0)),
		InputMemoryBytes:  int64(cmp.Or(file.InputMemoryMiB, defaultInputMemoryMiB)) << 20,
		KeptInputs:        file.KeptInputs.load(d),
		MetricsAddress:    file.MetricsAddress,
		Kernels:           d.resolveKernelHost(&file),
		Log:               file.Log,
		Tracing:           file.Tracing,
		EpochDirectories:  epochDirectories,
		followsSeat:       file.SeatAddress == "",
	}
	d.checkKey("name", record.ValidateName(file.Name))
	if file.AdvertisedAddress == "" {
		d.checkKey("advertised_address", fmt.Errorf("set this key, --%s or %s", AdvertisedAddress.Flag, AdvertisedAddress.GetVariable()))
	} else if d.checkKey("advertised_address", m.Owners[owner].ValidateWorkerAddress(file.AdvertisedAddress)) {
		d.checkKey("listen_address", ValidateAddress(worker.ListenAddress))
	}
	d.checkKey("seat_address", ValidateAddress(worker.SeatAddress))
	d.checkKey("slots", requireAtMost(file.Slots, maxSlots))
	d.checkKey("input_memory_mib", requireAtMost(file.InputMemoryMiB, maxInputMemoryMiB))
	d.checkKey("input_memory_mib", worker.validateInputMemory())
	if file.MetricsAddress != "" {
		d.checkKey("metrics_address", ValidateAddress(file.MetricsAddress))
	}
	worker.Log.validate(d)
	worker.Tracing.validate(d)
	if err := d.getError(); err != nil {
		return nil, err
	}
	return worker, nil
}

func (w *Worker) validateInputMemory() error {
	for _, kernel := range w.Manifest.Kernels {
		if int64(kernel.MaxInputBytes) > w.InputMemoryBytes {
			return fmt.Errorf("%d bytes cannot hold an input of kernel %s, which may have %d bytes", w.InputMemoryBytes, kernel.Name, kernel.MaxInputBytes)
		}
	}
	return nil
}
