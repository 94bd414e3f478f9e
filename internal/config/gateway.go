package config

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/pelletier/go-toml/v2"

	"github.com/kaldmark-port/tallyport/internal/epochs"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	defaultGatewayMemoryMiB   = 256
	minGatewayMemoryMiB       = 4
	defaultGatewayMinFreeMiB  = 256
	minGatewayMinFreeMiB      = 64
	defaultGatewayRetention   = 24 * time.Hour
	defaultGatewayOpenJobs    = 100_000
	defaultDeviceOpenJobCount = 10_000
)

// GatewayFile is the content of a gateway's configuration file.
type GatewayFile struct {
	Manifest          string   `toml:"manifest"`
	Owner             string   `toml:"owner"`
	DeviceDirectory   string   `toml:"device_directory,omitempty"`
	DataDirectory     string   `toml:"data_directory,omitempty"`
	MetricsAddress    string   `toml:"metrics_address,omitempty"`
	Retention         Duration `toml:"retention,omitzero"`
	InputMemoryMiB    uint32   `toml:"input_memory_mib,omitempty"`
	MinFreeMiB        uint32   `toml:"min_free_mib,omitempty"`
	MaxOpenJobs       uint32   `toml:"max_open_jobs,omitempty"`
	MaxDeviceOpenJobs uint32   `toml:"max_device_open_jobs,omitempty"`
	Log               Log      `toml:"log,omitzero"`
	Tracing           Tracing  `toml:"tracing,omitzero"`

	HTTP         GatewayHTTP      `toml:"http,omitzero"`
	Directory    GatewayDirectory `toml:"directory,omitzero"`
	MQTT         GatewayMQTT      `toml:"mqtt,omitzero"`
	WebhookFiles []WebhookFile    `toml:"webhooks,omitempty"`
}

// Gateway is a gateway's validated configuration. Its GatewayFile has the defaults applied, and absolute paths.
type Gateway struct {
	GatewayFile
	// Consortium is the content of the file Manifest, and Seat the index of Owner in it.
	Consortium *manifest.Manifest
	Seat       record.Owner
	// Broker is nil without an [mqtt] table.
	Broker   *Broker
	Webhooks []Webhook
}

// Write replaces the file at path.
func (f *GatewayFile) Write(path string) error { return writeDocument(path, f) }

// LoadGateway reads a gateway's configuration file and its manifest.
func (l Loader) LoadGateway(path string) (*Gateway, error) {
	g := new(Gateway)
	d, err := loadDocument(path, &g.GatewayFile)
	if err != nil {
		return nil, err
	}
	d.applyOverride(l.Overrides, ListenAddress, "http.listen_address", &g.HTTP.ListenAddress)
	d.applyOverride(l.Overrides, MetricsAddress, "metrics_address", &g.MetricsAddress)
	d.applyOverride(l.Overrides, BrokerURL, "mqtt.broker_url", &g.MQTT.BrokerURL)
	d.applyOverride(l.Overrides, TracingEndpoint, "tracing.endpoint", &g.Tracing.Endpoint)
	// systemd sets STATE_DIRECTORY for a unit with StateDirectory, whose configuration may be read-only.
	stateDirectories := append(filepath.SplitList(os.Getenv("STATE_DIRECTORY")), "data")
	g.DataDirectory = d.resolvePath(cmp.Or(g.DataDirectory, stateDirectories[0]))
	g.DeviceDirectory = d.resolvePath(cmp.Or(g.DeviceDirectory, "devices"))
	g.Consortium, g.Seat, err = d.loadMembership(g.Manifest, g.Owner, func(m *manifest.Manifest) {
		for _, directory := range []string{filepath.Dir(path), g.DataDirectory} {
			_ = epochs.LoadFile(vfs.Default, directory, m) // The seats have the same proofs.
		}
		LoadCatalogFile(g.DataDirectory, m)
		l.fetchEpochs(m, "")
	})
	if err != nil {
		return nil, err
	}
	if g.MetricsAddress != "" {
		d.checkKey("metrics_address", ValidateAddress(g.MetricsAddress))
	}
	g.loadLimits(d)
	g.Log.validate(d)
	g.Tracing.validate(d)
	g.HTTP.load(d)
	g.Directory.load(d)
	g.Broker = g.MQTT.load(d)
	g.Webhooks = d.loadWebhooks(g.WebhookFiles)
	if err := d.getError(); err != nil {
		return nil, err
	}
	return g, nil
}

func (f *GatewayFile) loadLimits(d *document) {
	f.Retention.Duration = cmp.Or(f.Retention.Duration, defaultGatewayRetention)
	f.InputMemoryMiB = cmp.Or(f.InputMemoryMiB, defaultGatewayMemoryMiB)
	f.MinFreeMiB = cmp.Or(f.MinFreeMiB, defaultGatewayMinFreeMiB)
	f.MaxOpenJobs = cmp.Or(f.MaxOpenJobs, defaultGatewayOpenJobs)
	f.MaxDeviceOpenJobs = cmp.Or(f.MaxDeviceOpenJobs, defaultDeviceOpenJobCount)
	d.checkKey("retention", requireAtLeast(f.Retention.Duration, time.Minute))
	d.checkKey("input_memory_mib", cmp.Or(requireAtLeast(f.InputMemoryMiB, minGatewayMemoryMiB), requireAtMost(f.InputMemoryMiB, maxInputMemoryMiB)))
	d.checkKey("min_free_mib", requireAtLeast(f.MinFreeMiB, minGatewayMinFreeMiB))
}

// GatewayDevice is the file with the token of a gateway's device, and the defaults of its jobs.
type GatewayDevice struct {
	Token      string `toml:"token"`
	Kernel     string `toml:"kernel,omitempty"`
	Parameters string `toml:"parameters,omitempty"`
	Reference  string `toml:"reference,omitempty"`
}

// LoadGatewayDevice rejects a file that other users can access.
func LoadGatewayDevice(path string) (device GatewayDevice, _ error) {
	content, err := readSecretFile(path)
	if err != nil {
		return device, err
	}
	d, err := decodeDocument(path, content, &device)
	if err != nil {
		return device, err
	}
	d.checkKey("token", requireAtLeast(len(device.Token), minTokenBytes))
	return device, d.getError()
}

// Write replaces the file at path, with mode 0600.
func (g *GatewayDevice) Write(path string) error {
	content, err := toml.Marshal(g)
	if err != nil {
		return err
	}
	return replaceLinkedFile(path, content, 0o600)
}

func requireAtLeast[T cmp.Ordered](value, minimum T) error {
	if value < minimum {
		return fmt.Errorf("expected at least %v, got %v", minimum, value)
	}
	return nil
}
