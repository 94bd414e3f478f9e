package manifest

import (
	"slices"
	"sync/atomic"

	"github.com/kaldmark-port/tallyport/internal/codec"
)

// maxCatalogEntries covers a full manifest, and every release that the owners' approvals can keep.
const maxCatalogEntries = 1024

// Catalog lists the users' kernels that the log runs: those that the manifest pins, and those that five owners have
// released without an amendment. It has no proof, and no verification depends on it.
type Catalog []CatalogEntry

// CatalogEntry is one version of a user's kernel.
type CatalogEntry struct {
	Kernel
	// IsPinned is true if the manifest has the kernel.
	IsPinned bool
	// IsDefault marks at most one version of each name, which a job without a version uses.
	IsDefault bool
}

// Code lists the entries, which must be valid users' kernels.
func (catalog *Catalog) Code(c *codec.Codec) {
	codec.List(c, "catalog", (*[]CatalogEntry)(catalog), maxCatalogEntries, func(entry *CatalogEntry, c *codec.Codec) {
		entry.CodeUserKernel(c)
		c.Bool(&entry.IsPinned)
		c.Bool(&entry.IsDefault)
	})
}

// CodeUserKernel lists all fields of a valid user's kernel, for messages and state outside a manifest.
func (k *Kernel) CodeUserKernel(c *codec.Codec) {
	k.code(c)
	if k.codeExtension(c, jobLimitsLayoutVersion); c.Err() != nil {
		return
	}
	if err := k.Validate(); err != nil {
		c.Failf("kernel %s: %v", k.Name, err)
	} else if !k.IsUserKernel() || k.Version == 0 {
		c.Failf("kernel %s needs a digest and a version", k.Name)
	}
}

// SetCatalog replaces the catalog of m, of its other epochs and of its forks. It retains catalog.
func (m *Manifest) SetCatalog(catalog Catalog) { m.catalog.Store(&catalog) }

// GetCatalog returns the last argument of SetCatalog, or nil. The caller must not modify it.
func (m *Manifest) GetCatalog() Catalog {
	if catalog := m.catalog.Load(); catalog != nil {
		return *catalog
	}
	return nil
}

// WithCatalog returns a copy of m that has catalog, and that SetCatalog on m does not affect.
func (m *Manifest) WithCatalog(catalog Catalog) *Manifest {
	copied := *m
	copied.catalog = new(atomic.Pointer[Catalog])
	copied.SetCatalog(catalog)
	return &copied
}

// FindKernel is Definition.FindKernel that also finds the releases in the catalog.
func (m *Manifest) FindKernel(name string, version uint16) *Kernel {
	if pinned := m.Definition.FindKernel(name, version); pinned != nil {
		return pinned
	}
	catalog := m.GetCatalog()
	for index := range catalog {
		if entry := &catalog[index]; !entry.IsPinned && entry.Name == name && entry.Version == version {
			return &entry.Kernel
		}
	}
	return nil
}

// ListKernels returns Kernels, and then the releases in the catalog. The caller must not modify the list.
func (m *Manifest) ListKernels() []Kernel {
	kernels := slices.Clip(m.Kernels)
	for _, entry := range m.GetCatalog() {
		if !entry.IsPinned && m.Definition.FindKernel(entry.Name, entry.Version) == nil {
			kernels = append(kernels, entry.Kernel)
		}
	}
	return kernels
}

// SelectKernel is FindKernel, but for version 0 it returns the catalog's default, or without one the newest version.
func (m *Manifest) SelectKernel(name string, version uint16) (selected *Kernel) {
	if version != 0 {
		return m.FindKernel(name, version)
	}
	for _, entry := range m.GetCatalog() {
		if entry.IsDefault && entry.Name == name {
			selected = m.FindKernel(name, entry.Version)
		}
	}
	if selected != nil {
		return selected
	}
	kernels := m.ListKernels()
	for index := range kernels {
		if candidate := &kernels[index]; candidate.Name == name && (selected == nil || candidate.Version > selected.Version) {
			selected = candidate
		}
	}
	return selected
}
