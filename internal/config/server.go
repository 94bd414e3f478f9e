package config

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"fmt"
	"io"
	"log/slog"
	"net"
	"regexp"
	"strconv"
	"time"

	"github.com/kaldmark-port/tallyport/internal/epochs"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// Log is the [log] table of a seat or worker. The zero value logs text at level info.
type Log struct {
	Level slog.Level `toml:"level,omitzero"`
	// Format is "text" or "json".
	Format string `toml:"format,omitempty"`
}

// NewLogger returns a logger that writes to output.
func (l Log) NewLogger(output io.Writer) *slog.Logger {
	options := &slog.HandlerOptions{Level: l.Level}
	if l.Format == "json" {
		return slog.New(slog.NewJSONHandler(output, options))
	}
	return slog.New(slog.NewTextHandler(output, options))
}

func (l Log) validate(d *document) {
	if format := cmp.Or(l.Format, "text"); format != "text" && format != "json" {
		d.checkKey("log.format", fmt.Errorf("expected \"text\" or \"json\", got %.40q", format))
	}
}

var hostPattern = regexp.MustCompile(`^[A-Za-z0-9.:%_-]*$`)

// ValidateAddress requires host:port with a numeric port. An empty host means every interface.
func ValidateAddress(address string) error {
	host, port, err := net.SplitHostPort(address)
	if number, _ := strconv.ParseUint(port, 10, 32); err != nil || number == 0 || number > 65535 || !hostPattern.MatchString(host) {
		return fmt.Errorf("expected host:port with a port from 1 to 65535, got %.80q", address)
	}
	return nil
}

// Loader reads the configuration of a server that may rest on amendments.
type Loader struct {
	// FetchEpochs, unless nil, makes further epochs known to the manifest before the file is checked against it.
	// ownSeatAddress, unless empty, is a further address to ask.
	FetchEpochs func(m *manifest.Manifest, ownSeatAddress string)
	Overrides   Overrides
}

func (l Loader) fetchEpochs(m *manifest.Manifest, ownSeatAddress string) {
	if l.FetchEpochs != nil {
		l.FetchEpochs(m, ownSeatAddress)
	}
}

// loadMembership returns the values of the keys manifest and owner. The manifest is the newest after addEpochs.
func (d *document) loadMembership(manifestPath, ownerName string, addEpochs func(*manifest.Manifest)) (*manifest.Manifest, record.Owner, error) {
	hasManifest, hasOwner := d.requireKey("manifest", manifestPath), d.requireKey("owner", ownerName)
	if !hasManifest || !hasOwner {
		return nil, 0, d.getError()
	}
	m, err := LoadManifest(d.resolvePath(manifestPath))
	if !d.checkKey("manifest", err) {
		return nil, 0, d.getError()
	}
	addEpochs(m)
	owner, err := m.FindOwnerInAnyEpoch(ownerName)
	d.checkKey("owner", err)
	return m.GetLatest(), owner, d.getError()
}

// loadKey returns the private key at path, which is the value of key, or nil after an error.
func (d *document) loadKey(key, path string) ed25519.PrivateKey {
	if !d.requireKey(key, path) {
		return nil
	}
	privateKey, err := LoadKey(d.resolvePath(path))
	d.checkKey(key, err)
	return privateKey
}

const ownSeatTimeout = 8 * time.Second

// LoadAmended calls load, and asks the seats for amendments only if the file does not load without them.
func LoadAmended[T any](ctx context.Context, path string, load func(Loader, string) (*T, error)) (*T, error) {
	if loaded, err := load(Loader{}, path); err == nil {
		return loaded, nil
	}
	return load(Loader{FetchEpochs: func(m *manifest.Manifest, ownSeatAddress string) {
		client := epochs.Client{Manifest: m, Network: transport.TCP{}}
		if ownSeatAddress != "" {
			ownContext, cancel := context.WithTimeout(ctx, ownSeatTimeout)
			defer cancel()
			_, _ = client.ExchangeProofs(ownContext, ownSeatAddress) // The other seats may answer instead.
		}
		client.PollSeats(ctx)
	}}, path)
}
