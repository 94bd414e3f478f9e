package config

import (
	"errors"
	"fmt"
	"net/netip"

	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

type manifestFile struct {
	FormatVersion int `toml:"format_version"`
	definitionFile
}

// definitionFile holds the keys that a manifest and an amendment share.
type definitionFile struct {
	Name               string        `toml:"name"`
	RulesVersion       uint16        `toml:"rules_version"`
	GCDepthRounds      uint32        `toml:"gc_depth_rounds"`
	LeadersPerRound    uint8         `toml:"leaders_per_round"`
	SnapshotIntervalMs uint32        `toml:"snapshot_interval_ms"`
	Owners             []ownerTable  `toml:"owners"`
	Kernels            []kernelTable `toml:"kernels"`
}

// ownerTable converts to and from manifest.Owner, so the compiler reports a field that it lacks.
type ownerTable struct {
	Name            string           `toml:"name"`
	RootKey         record.PublicKey `toml:"root_key"`
	SeatSigningKey  record.PublicKey `toml:"seat_signing_key"`
	SeatTLSKey      record.PublicKey `toml:"seat_tls_key"`
	SeatAddress     string           `toml:"seat_address"`
	ContractedSlots uint32           `toml:"contracted_slots"`
	Share           uint32           `toml:"share,omitzero"`
	MaxDevices      uint32           `toml:"max_devices"`
	MaxWorkers      uint16           `toml:"max_workers"`
	WorkerNetworks  []netip.Prefix   `toml:"worker_networks"`
	Approval        record.Signature `toml:"approval,omitzero"`
}

// kernelTable converts to and from manifest.Kernel.
type kernelTable struct {
	Name              string `toml:"name"`
	Version           uint16 `toml:"version"`
	MinCostMs         uint32 `toml:"min_cost_ms"`
	MaxCostMs         uint32 `toml:"max_cost_ms"`
	MaxInputBytes     uint32 `toml:"max_input_bytes"`
	InputCostMsPerMiB uint16 `toml:"input_cost_ms_per_mib"`

	Digest    record.Digest   `toml:"digest,omitzero"`
	MemoryMiB uint32          `toml:"memory_mib,omitzero"`
	Vectors   []record.Digest `toml:"vectors,omitempty,multiline"`

	MaxOutputBytes uint32 `toml:"max_output_bytes,omitzero"`
	MaxNamedInputs uint8  `toml:"max_named_inputs,omitzero"`
}

// LoadManifest reads and validates a manifest. It rejects an invalid approval, but not a missing one.
func LoadManifest(path string) (*manifest.Manifest, error) {
	content, err := readTextFile(path)
	if err != nil {
		return nil, fmt.Errorf("read the manifest: %w", err)
	}
	return ParseManifest(path, content)
}

// ParseManifest is LoadManifest for UTF-8 content in memory. Errors start with fileName.
func ParseManifest(fileName string, content []byte) (*manifest.Manifest, error) {
	var file manifestFile
	d, err := decodeDocument(fileName, content, &file)
	if err != nil {
		return nil, err
	}
	definition := file.convertDefinition(d)
	if expected := definition.GetLayoutVersion(); file.FormatVersion != expected {
		d.checkKey("format_version", fmt.Errorf("expected %d, got %d", expected, file.FormatVersion))
	}
	if err := d.getError(); err != nil {
		return nil, err
	}
	m, err := manifest.New(definition)
	if err != nil {
		return nil, d.locateManifestError(err)
	}
	return m, nil
}

// locateManifestError adds the file to an error of package manifest, and the line and key if it concerns one value.
func (d *document) locateManifestError(err error) error {
	if invalid, ok := errors.AsType[*manifest.ValueError](err); ok {
		d.checkKey(invalid.Key, invalid)
		return d.getError()
	}
	return fmt.Errorf("%s: %w", d.path, err)
}

// convertDefinition reports its errors to d.
func (file *definitionFile) convertDefinition(d *document) manifest.Definition {
	if len(file.Owners) != record.OwnerCount {
		d.checkKey("owners", fmt.Errorf("expected %d [[owners]] tables, got %d", record.OwnerCount, len(file.Owners)))
		return manifest.Definition{}
	}
	d.checkKey("name", record.ValidateName(file.Name))
	definition := manifest.Definition{
		Name:               file.Name,
		RulesVersion:       file.RulesVersion,
		GCDepthRounds:      file.GCDepthRounds,
		LeadersPerRound:    file.LeadersPerRound,
		SnapshotIntervalMs: file.SnapshotIntervalMs,
	}
	for index, table := range file.Owners {
		table.validate(d, fmt.Sprintf("owners.%d.", index))
		definition.Owners[index] = manifest.Owner(table)
	}
	for index, table := range file.Kernels {
		d.checkKey(fmt.Sprintf("kernels.%d.name", index), record.ValidateName(table.Name))
		definition.Kernels = append(definition.Kernels, manifest.Kernel(table))
	}
	return definition
}

// validate reports the errors that have a line. manifest.New applies the remaining rules.
func (t *ownerTable) validate(d *document, prefix string) {
	d.checkKey(prefix+"name", record.ValidateName(t.Name))
	d.checkKey(prefix+"seat_address", ValidateAddress(t.SeatAddress))
	d.checkKey(prefix+"root_key", requireNonzero(t.RootKey))
	d.checkKey(prefix+"seat_signing_key", requireNonzero(t.SeatSigningKey))
	d.checkKey(prefix+"seat_tls_key", requireNonzero(t.SeatTLSKey))
	d.checkKey(prefix+"contracted_slots", requireNonzero(t.ContractedSlots))
	d.checkKey(prefix+"max_devices", requireNonzero(t.MaxDevices))
	d.checkKey(prefix+"max_workers", requireNonzero(t.MaxWorkers))
	for _, network := range t.WorkerNetworks {
		if network != network.Masked() {
			d.checkKey(prefix+"worker_networks", fmt.Errorf("network %s has host bits; write %s", network, network.Masked()))
		}
	}
}

func requireNonzero[T comparable](value T) error {
	var zero T
	if value == zero {
		return errors.New("required key is missing or zero")
	}
	return nil
}

// WriteManifest replaces the file at path with the founding manifest of m.
func WriteManifest(path string, m *manifest.Manifest) error {
	founding := &m.FindEpoch(0).Definition
	return writeDocument(path, manifestFile{founding.GetLayoutVersion(), newDefinitionFile(founding)})
}

func newDefinitionFile(m *manifest.Definition) definitionFile {
	file := definitionFile{
		Name:               m.Name,
		RulesVersion:       m.RulesVersion,
		GCDepthRounds:      m.GCDepthRounds,
		LeadersPerRound:    m.LeadersPerRound,
		SnapshotIntervalMs: m.SnapshotIntervalMs,
	}
	for _, owner := range m.Owners {
		file.Owners = append(file.Owners, ownerTable(owner))
	}
	for _, kernel := range m.Kernels {
		file.Kernels = append(file.Kernels, kernelTable(kernel))
	}
	return file
}

// LoadOwner reads an owner's public description: the keys of one [[owners]] table of a manifest.
func LoadOwner(path string) (manifest.Owner, error) {
	var table ownerTable
	d, err := loadDocument(path, &table)
	if err != nil {
		return manifest.Owner{}, err
	}
	table.validate(d, "")
	return manifest.Owner(table), d.getError()
}

// WriteOwner replaces the file at path with owner's public description.
func WriteOwner(path string, owner manifest.Owner) error {
	return writeDocument(path, ownerTable(owner))
}
