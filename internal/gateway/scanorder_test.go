package gateway

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/config"
)

func TestFileWaitsForAnOlderOneThatItsScanMissed(t *testing.T) {
	root, err := os.OpenRoot(t.TempDir())
	require.NoError(t, err)
	defer root.Close()
	require.NoError(t, root.Mkdir(inboxName, 0o755))
	synctest.Test(t, func(t *testing.T) {
		b := &inbox{gateway: &gateway{config: new(config.Gateway)}}
		b.config.Directory.SettleTime.Duration = 2 * time.Second
		// scanWithFile adds a file, and returns the ready ones of the scan a second later.
		scanWithFile := func(name string, modifiedAtSeconds int64) (names []string) {
			require.NoError(t, root.WriteFile(filepath.Join(inboxName, name), []byte(name), 0o644))
			require.NoError(t, root.Chtimes(filepath.Join(inboxName, name), time.Time{}, time.Unix(modifiedAtSeconds, 0)))
			time.Sleep(time.Second)
			require.NoError(t, b.observeFiles(root))
			for _, file := range b.listReadyFiles(time.Now()) {
				names = append(names, file.getName())
			}
			return names
		}
		require.Empty(t, scanWithFile("second", 2000))
		require.Empty(t, scanWithFile("first", 1000))
		require.Empty(t, scanWithFile("third", 3000))
		// A device whose clock has gone back must not delay the earlier files for as long as it uploads.
		require.Equal(t, []string{"first", "second"}, scanWithFile("late", 500))
	})
}

func TestOneStalledScanDoesNotLengthenThePause(t *testing.T) {
	b := new(inbox)
	b.computeIdlePause(time.Millisecond)
	require.Equal(t, idlePauseFactor*time.Millisecond, b.computeIdlePause(time.Hour))
	require.Equal(t, maxIdlePause, b.computeIdlePause(time.Hour))
	require.Equal(t, idlePauseFactor*time.Second, b.computeIdlePause(time.Second))
}
