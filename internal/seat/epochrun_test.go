package seat

import (
	"io/fs"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/engine"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
)

func TestRetiredWALOutlivesItsEngine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, last := testconsortium.New().Enact(nil)
		second, _ := first.Enact(last)
		s := &seat{directory: &dataDirectory{fs: vfs.NewMem(), path: "/data"}, options: Options{Logger: slog.New(slog.DiscardHandler)}}
		path := s.directory.getWALPath(1)
		require.NoError(t, engine.Init(s.directory.fs, path, first.Manifest, 0))
		earlierRetired := make(chan struct{})
		close(earlierRetired)
		retired := stopAfterLinger(func() { time.Sleep(time.Minute) }, earlierRetired)
		go s.removeRetiredFiles(t.Context(), &config.Seat{Manifest: second.Manifest, SigningKey: second.SigningKeys[0], TLSKey: second.TLSKeys[0]}, retired)

		time.Sleep(time.Minute)
		_, runningErr := s.directory.fs.Stat(path)
		time.Sleep(time.Minute)
		_, stoppedErr := s.directory.fs.Stat(path)
		require.NoError(t, runningErr)
		require.ErrorIs(t, stoppedErr, fs.ErrNotExist)
	})
}
