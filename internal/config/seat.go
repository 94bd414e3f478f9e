package config

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kaldmark-port/tallyport/internal/epochs"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/placement"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// DefaultOperatorAddress is on loopback, because the operator endpoint has no TLS.
	DefaultOperatorAddress = "127.0.0.1:7070"

	// ExternalPolicy is the Placement.Policy that calls another program.
	ExternalPolicy      = "external"
	defaultTimeBudget   = 5 * time.Millisecond
	maxTimeBudget       = time.Second
	defaultMinRoundTime = 2 * time.Millisecond
	maxMinRoundTime     = 100 * time.Millisecond
)

// ErrUnprovenKey reports a seat key that no known epoch lists, while the data directory with its proofs is lost.
var ErrUnprovenKey = errors.New("if an amendment enacted this key, another seat must be reachable to prove that")

// SeatFile is the content of a seat's configuration file.
type SeatFile struct {
	Manifest          string    `toml:"manifest"`
	Owner             string    `toml:"owner"`
	Replaces          string    `toml:"replaces,omitempty"`
	SigningKeyFile    string    `toml:"signing_key_file"`
	TLSKeyFile        string    `toml:"tls_key_file"`
	DataDirectory     string    `toml:"data_directory"`
	ListenAddress     string    `toml:"listen_address,omitempty"`
	OperatorAddress   string    `toml:"operator_address,omitempty"`
	OperatorTokenFile string    `toml:"operator_token_file"`
	MinRoundTime      Duration  `toml:"min_round_time,omitzero"`
	Placement         Placement `toml:"placement,omitzero"`
	Log               Log       `toml:"log,omitzero"`
	Tracing           Tracing   `toml:"tracing,omitzero"`
}

// Placement is the [placement] table of a seat.
type Placement struct {
	// Policy names a built-in policy, or is "external". Empty selects the default policy.
	Policy string `toml:"policy,omitempty"`
	// ExtraReplicas is placement.Options.ExtraReplicas, which says when to raise it from 0. With
	// "external", it applies to the built-in fallback.
	ExtraReplicas int `toml:"extra_replicas,omitempty"`
	// ExternalAddress is the host:port of the external policy. Only "external" has one.
	ExternalAddress string `toml:"external_address,omitempty"`
	// TimeBudget bounds one call to the external policy.
	TimeBudget Duration `toml:"time_budget,omitzero"`
}

// Seat is a seat's validated configuration, with its defaults applied and its files loaded.
type Seat struct {
	Manifest *manifest.Manifest
	Owner    record.Owner
	// OwnerName differs from the name in Manifest before the owner has joined, and after it has left.
	OwnerName  string
	SigningKey ed25519.PrivateKey
	TLSKey     ed25519.PrivateKey
	// DataDirectory is an absolute path.
	DataDirectory   string
	ListenAddress   string
	OperatorAddress string
	OperatorToken   string
	// MinRoundTime is the minimum duration of a consensus round.
	MinRoundTime time.Duration
	Placement    Placement
	Log          Log
	Tracing      Tracing

	signingKeyPath, tlsKeyPath string
	listensOnSeatAddress       bool
}

// Write replaces the file at path.
func (f *SeatFile) Write(path string) error { return writeDocument(path, f) }

// LoadSeat reads a seat's configuration file and the files that it names.
func LoadSeat(path string) (*Seat, error) { return Loader{}.LoadSeat(path) }

// LoadSeat is the function LoadSeat with l.FetchEpochs.
func (l Loader) LoadSeat(path string) (*Seat, error) {
	var file SeatFile
	d, err := loadDocument(path, &file)
	if err != nil {
		return nil, err
	}
	d.applyOverride(l.Overrides, ListenAddress, "listen_address", &file.ListenAddress)
	d.applyOverride(l.Overrides, OperatorAddress, "operator_address", &file.OperatorAddress)
	d.applyOverride(l.Overrides, PolicyAddress, "placement.external_address", &file.Placement.ExternalAddress)
	d.applyOverride(l.Overrides, TracingEndpoint, "tracing.endpoint", &file.Tracing.Endpoint)
	m, owner, err := d.loadMembership(file.Manifest, cmp.Or(file.Replaces, file.Owner), func(m *manifest.Manifest) {
		_ = epochs.LoadFile(vfs.Default, d.resolvePath(file.DataDirectory), m) // The seat reports a damaged file.
		l.fetchEpochs(m, "")
	})
	if err != nil {
		return nil, err
	}
	member := &m.Owners[owner]
	seat := &Seat{
		Manifest:        m,
		Owner:           owner,
		OwnerName:       file.Owner,
		SigningKey:      file.loadSeatKey(d, "signing_key_file", file.SigningKeyFile, m, func(o *manifest.Owner) record.PublicKey { return o.SeatSigningKey }),
		TLSKey:          file.loadSeatKey(d, "tls_key_file", file.TLSKeyFile, m, func(o *manifest.Owner) record.PublicKey { return o.SeatTLSKey }),
		DataDirectory:   d.resolvePath(file.DataDirectory),
		ListenAddress:   cmp.Or(file.ListenAddress, member.SeatAddress),
		OperatorAddress: cmp.Or(file.OperatorAddress, DefaultOperatorAddress),
		MinRoundTime:    cmp.Or(file.MinRoundTime.Duration, defaultMinRoundTime),
		Placement:       file.Placement,
		Log:             file.Log,
		Tracing:         file.Tracing,

		signingKeyPath: d.resolvePath(file.SigningKeyFile), tlsKeyPath: d.resolvePath(file.TLSKeyFile), listensOnSeatAddress: file.ListenAddress == "",
	}
	d.requireKey("owner", file.Owner)
	d.requireKey("data_directory", file.DataDirectory)
	d.checkKey("listen_address", ValidateAddress(seat.ListenAddress))
	d.checkKey("operator_address", ValidateAddress(seat.OperatorAddress))
	if d.requireKey("operator_token_file", file.OperatorTokenFile) {
		seat.OperatorToken, err = loadToken(d.resolvePath(file.OperatorTokenFile))
		d.checkKey("operator_token_file", err)
	}
	d.checkKey("min_round_time", requireAtMost(seat.MinRoundTime, maxMinRoundTime))
	seat.Placement.TimeBudget.Duration = cmp.Or(seat.Placement.TimeBudget.Duration, defaultTimeBudget)
	seat.Placement.validate(d)
	seat.Log.validate(d)
	seat.Tracing.validate(d)
	if err := d.getError(); err != nil {
		return nil, err
	}
	return seat, nil
}

// loadSeatKey requires the key at path to outlive the data directory, and to be the owner's in some epoch,
// unless the owner has yet to join.
func (f *SeatFile) loadSeatKey(d *document, key, path string, m *manifest.Manifest, getKey func(*manifest.Owner) record.PublicKey) ed25519.PrivateKey {
	privateKey := d.loadKey(key, path)
	if privateKey == nil {
		return nil
	}
	var listed []record.PublicKey
	for _, known := range m.ListEpochs() {
		if owner, err := known.FindOwner(f.Owner); err == nil {
			listed = append(listed, getKey(&known.Owners[owner]))
		}
	}
	if actual := record.GetPublicKey(privateKey); len(listed) > 0 && !slices.Contains(listed, actual) {
		err := fmt.Errorf("public key is %s, but the manifest lists %s for owner %s", actual, listed[len(listed)-1], f.Owner)
		if _, statErr := os.Stat(filepath.Join(d.resolvePath(f.DataDirectory), "wal")); errors.Is(statErr, os.ErrNotExist) {
			err = fmt.Errorf("%w; %w", err, ErrUnprovenKey)
		}
		d.checkKey(key, err)
	}
	relative, err := filepath.Rel(d.resolvePath(f.DataDirectory), d.resolvePath(path))
	if f.DataDirectory != "" && err == nil && filepath.IsLocal(relative) {
		d.checkKey(key, errors.New("key file must be outside data_directory, so that it survives the loss of that directory"))
	}
	return privateKey
}

func (p *Placement) validate(d *document) {
	d.checkKey("placement.time_budget", requireAtMost(p.TimeBudget.Duration, maxTimeBudget))
	if p.ExtraReplicas < 0 || p.ExtraReplicas > placement.MaxExtraReplicas {
		d.checkKey("placement.extra_replicas", fmt.Errorf("value %d is outside the range 0 to %d", p.ExtraReplicas, placement.MaxExtraReplicas))
	}
	if _, err := placement.New(p.Policy, placement.Options{}); p.Policy != ExternalPolicy {
		d.checkKey("placement.policy", err)
	}
	if p.Policy == ExternalPolicy {
		d.checkKey("placement.external_address", ValidateAddress(p.ExternalAddress))
	} else if p.ExternalAddress != "" {
		d.checkKey("placement.external_address", fmt.Errorf("requires policy = %q", ExternalPolicy))
	}
}

func requireAtMost[T cmp.Ordered](value, limit T) error {
	if value > limit {
		return fmt.Errorf("value %v is above the limit of %v", value, limit)
	}
	return nil
}
