package operator

import (
	"context"
	"fmt"
	"net/http"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kaldmark-port/tallyport/internal/ledger"
)

// Ledger is the part of *ledger.Ledger that the endpoint uses.
type Ledger interface {
	Seal() error
	Archive(ctx context.Context, fs vfs.FS, path string) (ledger.Summary, error)
	Prune(ctx context.Context, archiveFS vfs.FS, path string, throughHeight uint64) (ledger.Summary, error)
}

// ArchiveRequest copies the ledger into an archive.
type ArchiveRequest struct {
	// Directory is an absolute path on the seat's machine.
	Directory string `json:"directory"`
	// Seal first closes the open segment, so that the archive reaches the newest height.
	Seal bool `json:"seal,omitempty"`
}

// PruneRequest deletes segments that have a valid copy in an archive.
type PruneRequest struct {
	// Directory is the archive's absolute path on the seat's machine.
	Directory string `json:"directory"`
	// ThroughHeight is the highest height to delete. Zero means all that the archive holds.
	ThroughHeight uint64 `json:"through_height,omitempty"`
}

func requireAbsolutePath(path string) error {
	if !filepath.IsAbs(path) {
		return statusError{http.StatusBadRequest, fmt.Errorf("directory %.200q must be an absolute path", path)}
	}
	return nil
}

func (c *Config) archiveLedger(ctx context.Context, request *ArchiveRequest) (ledger.Summary, error) {
	err := requireAbsolutePath(request.Directory)
	if err == nil && request.Seal {
		err = c.Ledger.Seal()
	}
	if err != nil {
		return ledger.Summary{}, err
	}
	return c.Ledger.Archive(ctx, vfs.Default, request.Directory)
}

func (c *Config) pruneLedger(ctx context.Context, request *PruneRequest) (ledger.Summary, error) {
	if err := requireAbsolutePath(request.Directory); err != nil {
		return ledger.Summary{}, err
	}
	summary, err := c.Ledger.Prune(ctx, vfs.Default, request.Directory, request.ThroughHeight)
	if len(summary.Heights) > 0 {
		c.Logger.Info("pruned the ledger", "heights", summary.Heights, "archive", request.Directory)
	}
	return summary, err
}
