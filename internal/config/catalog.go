package config

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/durable"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// This file keeps the last known catalog of users' kernels, so that a process can sign jobs for them while it is offline.

const (
	catalogFileName    = "kernels.json"
	catalogFileVersion = 1
)

type catalogFile struct {
	Version      int           `json:"version"`
	ConsortiumID record.Digest `json:"consortium_id"`
	Catalog      []byte        `json:"catalog"`
}

// WriteCatalogFile stores the catalog of m in a directory that several processes may write to. It creates no file for an empty one.
func WriteCatalogFile(directory string, m *manifest.Manifest) error {
	catalog, path := m.GetCatalog(), filepath.Join(directory, catalogFileName)
	content, _ := json.Marshal(catalogFile{catalogFileVersion, record.Digest(m.ID()), codec.Append(nil, &catalog)}) // The type always encodes.
	if existing, err := os.ReadFile(path); bytes.Equal(existing, content) || err != nil && len(catalog) == 0 {
		return nil
	}
	return durable.ReplaceSharedFile(vfs.Default, path, bytes.NewReader(content))
}

// LoadCatalogFile gives m the catalog in directory, unless it has one. It ignores a file that it cannot use, since the seats have the same.
func LoadCatalogFile(directory string, m *manifest.Manifest) {
	var file catalogFile
	var catalog manifest.Catalog
	if m.GetCatalog() != nil {
		return
	}
	_, err := durable.ReadJSON(vfs.Default, filepath.Join(directory, catalogFileName), &file)
	if err == nil && file.Version == catalogFileVersion && file.ConsortiumID == record.Digest(m.ID()) && codec.Decode(file.Catalog, &catalog) == nil {
		m.SetCatalog(catalog)
	}
}
