package config_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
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

func TestDraftGivesNoUsedKernelVersionOtherFiles(t *testing.T) {
	original := manifest.Kernel{Name: "custom", Version: 1, MaxCostMs: 1000, MaxInputBytes: 1000, Digest: record.Digest{1}, MemoryMiB: 1, Vectors: []record.Digest{{2}}}
	builtIn := testconsortium.New().Manifest.Kernels
	current := testconsortium.New(func(definition *manifest.Definition) { definition.Kernels = append(definition.Kernels, original) })
	retired, _ := current.Enact(nil, func(definition *manifest.Definition) { definition.Kernels = builtIn })
	for _, previous := range []*manifest.Manifest{current.Manifest, retired.Manifest} {
		draftKernel := func(version uint16, digest record.Digest) error {
			definition, kernel := previous.Definition, original
			kernel.Version, kernel.Digest = version, digest
			definition.Kernels = append(slices.Clone(builtIn), kernel)
			_, err := config.NewDraft(previous, definition, testconsortium.ExpiryTime)
			return err
		}
		require.ErrorContains(t, draftKernel(1, record.Digest{3}), "custom version 1 has had other files")
		require.NoError(t, draftKernel(1, original.Digest))
		require.NoError(t, draftKernel(2, record.Digest{3}))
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
