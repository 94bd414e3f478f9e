package userkernel

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/config/volumetest"
)

func TestKernelRunsFromAConfigMapVolume(t *testing.T) {
	directory, files := t.TempDir(), volumetest.ReadFiles(t, "testdata/shell")
	volume := filepath.Join(directory, "shell")
	volumetest.Write(t, volume, files, 0o555, -1)
	bundle := loadBundle(t, volume)
	require.Equal(t, loadBundle(t, "testdata/shell").Digest, bundle.Digest)
	registry, _ := startRegistry(t, directory, bundle.Kernel)
	_, err := registry.Run(t.Context(), shellJob)
	require.NoError(t, err)

	require.False(t, bundle.isModified())
	volumetest.Write(t, volume, files, 0o555, -1)
	require.True(t, bundle.isModified())
}

func TestLinkInsideAKernelCountsAsItsTarget(t *testing.T) {
	copied, linked := t.TempDir(), t.TempDir()
	for _, directory := range []string{copied, linked} {
		installShellKernel(t, directory)
		writeFile(t, directory, "library.so.1", "first")
		writeFile(t, directory, "library.so.2", "second")
	}
	writeFile(t, copied, "library.so", "first")
	linkPath := filepath.Join(linked, "library.so")
	require.NoError(t, os.Symlink("library.so.1", linkPath))
	bundle := loadBundle(t, linked)
	require.Equal(t, loadBundle(t, copied).Digest, bundle.Digest)

	for _, target := range []string{"library.so.2", "library.so.1"} {
		require.NoError(t, os.Remove(linkPath))
		require.NoError(t, os.Symlink(target, linkPath))
	}
	require.True(t, bundle.isModified(), "a run may have read the other target")

	outsidePath := filepath.Join(copied, "library.so")
	for _, target := range []string{outsidePath, filepath.Join("..", filepath.Base(copied), "library.so"), ".", "absent"} {
		require.NoError(t, os.Remove(linkPath))
		require.NoError(t, os.Symlink(target, linkPath))
		_, err := Load(linked)
		require.ErrorContains(t, err, "a relative link to one in the kernel's directory", target)
	}
}
