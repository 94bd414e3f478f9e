package config_test

import (
	"fmt"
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

func TestBase64OutsideEpochProofsCountsTowardTheDraftLimit(t *testing.T) {
	c, path := testconsortium.New(), filepath.Join(t.TempDir(), "draft.toml")
	draft, err := config.NewDraft(c.Manifest, c.Manifest.Definition, testconsortium.ExpiryTime)
	require.NoError(t, err)
	require.NoError(t, draft.Write(path))
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	word := strings.Repeat("A", 2<<20)
	for name, suffix := range map[string]string{"comment": "# " + word, "oversized proof": "epoch_proofs = ['" + word + "']"} {
		require.NoError(t, os.WriteFile(path, []byte(string(content)+suffix), 0o600))
		_, err = config.LoadDraft(path, c.Manifest)
		require.ErrorContains(t, err, "larger than the limit", name)
	}
}

func TestErrorsAboutUnknownKeysAreLimited(t *testing.T) {
	var keys []string
	for index := range 1000 {
		keys = append(keys, fmt.Sprintf("k%d = 1", index))
	}
	for _, content := range []string{strings.Join(keys, "\n"), "owners = [{" + strings.Join(keys, ", ") + "}]"} {
		_, err := config.ParseManifest("edited", []byte(content))
		require.ErrorContains(t, err, `k0"; docs/configuration.md`)
		require.Equal(t, 20, strings.Count(err.Error(), "unknown key"))
	}
}
