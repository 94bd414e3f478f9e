package node

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLateProcessWritesProfilesButReplacesNone(t *testing.T) {
	directory, start := t.TempDir(), time.Now().Add(-time.Second)
	path := filepath.Join(directory, "load.cpu.pprof")
	require.NoError(t, WriteProfiles(t.Context(), directory, "load", start, time.Millisecond))
	require.FileExists(t, path)

	require.NoError(t, os.WriteFile(path, []byte("earlier"), 0o600))
	require.NoError(t, WriteProfiles(t.Context(), directory, "load", start, time.Millisecond))
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, "earlier", string(content))
}
