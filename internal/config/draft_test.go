package config_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
)

func TestEpochProofsDoNotCountTowardTheDraftLimit(t *testing.T) {
	c, path := testconsortium.NewLargeHistory(100), filepath.Join(t.TempDir(), "draft.toml")
	draft, err := config.NewDraft(c.Manifest, c.Manifest.Definition, testconsortium.ExpiryTime)
	require.NoError(t, err)
	require.NoError(t, draft.Write(path))
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Greater(t, len(content), 1<<20)
	loaded, err := config.LoadDraft(path, c.CopyFoundingManifest())
	require.NoError(t, err)
	require.Equal(t, draft.Amendment, loaded.Amendment)

	require.NoError(t, os.WriteFile(path, append(content, strings.Repeat("\n", 1<<20)...), 0o600))
	_, err = config.LoadDraft(path, c.CopyFoundingManifest())
	require.ErrorContains(t, err, "larger than the limit")
}
