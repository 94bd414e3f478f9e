package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAbandonedRootRotationDoesNotBlockTheNextRotation(t *testing.T) {
	owner := startPort(beginClusterTest(t), t).owners[0]
	owner.run(0, "owner rotate-keys --directory . --root")
	paths, err := filepath.Glob(filepath.Join(owner.directory, "*.next"))
	require.NoError(t, err)
	for _, path := range paths {
		require.NoError(t, os.Remove(path))
	}
	owner.run(0, "owner rotate-keys --directory .")
	changes := owner.run(0, "manifest amend --manifest consortium.toml --owner-file owner.toml --output keys.toml").stdout
	require.Contains(t, changes, "seat_signing_key")
	require.NotContains(t, changes, "root_key")
}
