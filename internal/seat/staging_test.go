package seat

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/durable"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/manifest"
)

func TestOnlyAnExecutableFileCountsAsStaged(t *testing.T) {
	s := &seat{directory: &dataDirectory{fs: vfs.Default, path: t.TempDir()}}
	staged := StagedBinary{manifest.RulesVersion + 1, filepath.Join(t.TempDir(), "tallyport-new")}
	amendment := &testconsortium.Draft(testconsortium.New().Manifest, func(d *manifest.Definition) { d.RulesVersion = staged.RulesVersion }).Amendment
	require.ErrorContains(t, s.requireStaged(amendment), "has not staged")
	require.NoError(t, durable.WriteJSON(vfs.Default, filepath.Join(s.directory.path, stagedFileName), staged))
	require.ErrorIs(t, s.requireStaged(amendment), os.ErrNotExist)
	require.NoError(t, os.WriteFile(staged.Path, nil, 0o600))
	require.ErrorIs(t, s.requireStaged(amendment), os.ErrPermission)
	require.NoError(t, os.Chmod(staged.Path, 0o700))
	require.NoError(t, s.requireStaged(amendment))
}
