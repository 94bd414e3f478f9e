package config_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/config/volumetest"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

func TestMountedSecretIsCheckedByTheModeOfItsTarget(t *testing.T) {
	files, volume := volumetest.ReadFiles(t, writeOwnerDirectory(t)), t.TempDir()
	files["seat.toml"] = []byte(seatText)
	for mode, isAccepted := range map[fs.FileMode]bool{0o400: true, 0o440: true, 0o640: true, 0o444: false, 0o644: false, 0o660: false} {
		volumetest.Write(t, volume, files, mode, -1)
		seat, err := config.LoadSeat(filepath.Join(volume, "seat.toml"))
		if !isAccepted {
			require.ErrorContains(t, err, "defaultMode: 0440", mode)
			continue
		}
		require.NoError(t, err, mode)
		require.Equal(t, filepath.Join(volume, "data"), seat.DataDirectory, "a path must outlive an update of the volume")
	}
}

func TestManifestIsWrittenThroughItsLink(t *testing.T) {
	targetPath, linkPath := filepath.Join(writeOwnerDirectory(t), "consortium.toml"), filepath.Join(t.TempDir(), "consortium.toml")
	require.NoError(t, os.Symlink(targetPath, linkPath))
	other, err := config.LoadManifest(filepath.Join(writeOwnerDirectory(t), "consortium.toml"))
	require.NoError(t, err)
	require.NoError(t, config.WriteManifest(linkPath, other))
	written, err := config.LoadManifest(targetPath)
	require.NoError(t, err)
	require.Equal(t, other.ID(), written.ID())
}

func TestRotationDestroysTheTargetOfALinkedKey(t *testing.T) {
	directory := writeOwnerDirectory(t)
	keyPath, targetPath := filepath.Join(directory, "seat-signing.key"), filepath.Join(t.TempDir(), "signing.key")
	require.NoError(t, os.Rename(keyPath, targetPath))
	require.NoError(t, os.Symlink(targetPath, keyPath))
	seat, err := config.LoadSeat(writeText(t, directory, seatText))
	require.NoError(t, err)
	nextKey, err := config.CreateKey(keyPath + config.NextKeySuffix)
	require.NoError(t, err)
	rotated := &manifest.Manifest{Definition: seat.Manifest.Definition}
	rotated.Owners[seat.Owner].SeatSigningKey = record.GetPublicKey(nextKey)
	seat, err = seat.SelectEpoch(rotated)
	require.NoError(t, err)

	requireNextKey := func() {
		require.NoError(t, seat.DestroyRetiredKeys())
		for _, path := range []string{keyPath, targetPath} {
			key, err := config.LoadKey(path)
			require.NoError(t, err)
			require.Equal(t, nextKey, key, path)
		}
	}
	requireNextKey()
	require.NoFileExists(t, keyPath+config.NextKeySuffix)

	// An operator has pointed the link at the successor.
	require.NoError(t, os.Remove(keyPath))
	require.NoError(t, os.Link(targetPath, keyPath+config.NextKeySuffix))
	require.NoError(t, os.Symlink(keyPath+config.NextKeySuffix, keyPath))
	requireNextKey()
}
