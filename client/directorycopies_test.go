package client_test

import (
	"context"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/client"
)

func TestArchivedJobDoesNotRunAgainFromAVersion1Backup(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		directory := f.createDirectory()
		f.queueOffline(directory, 1, 1000)
		f.downgradeDirectory(t, directory)
		backup := f.copyDirectory(directory)
		f.runProcess(directory)
		f.Log.Prune()
		time.Sleep(time.Minute)
		require.ErrorIs(t, f.collectResumedJob(backup), client.ErrInconclusive)
		f.requireCameraHead(2)
	})
}

func TestRunningProcessDoesNotRepeatTheArchivedJobOfACopy(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		directory, onlineAt := f.createDirectory(), time.Now().Add(10*time.Minute)
		f.runProcess(directory)
		device, err := f.newClientOf(f.CopyFoundingManifest(), dialerFunc(func(ctx context.Context, address string) (net.Conn, error) {
			if time.Now().Before(onlineAt) {
				return nil, syscall.ENETUNREACH
			}
			return f.Network.Dial(ctx, address)
		})).OpenDevice(t.Context(), directory)
		require.NoError(t, err)
		tracked := f.startJob(device, f.newJob())
		f.runProcess(f.copyDirectory(directory))
		f.Log.Prune()
		_, err = tracked.handle.Collect(f.newContext(time.Hour))
		require.ErrorIs(t, err, client.ErrInconclusive)
		f.requireCameraHead(3)
	})
}

func TestJobQueuedOnADeadConnectionDoesNotRepeatTheArchivedJobOfACopy(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		var isDown atomic.Bool
		directory := f.createDirectory()
		device, err := f.newClientOf(f.CopyFoundingManifest(), dialerFunc(func(ctx context.Context, address string) (net.Conn, error) {
			socket, err := f.Network.Dial(ctx, address)
			return outageSocket{socket, isDown.Load}, err
		})).OpenDevice(t.Context(), directory)
		require.NoError(t, err)
		f.runJob(device, f.newJob())
		time.Sleep(time.Second)
		isDown.Store(true)
		tracked := f.startJob(device, f.newJob())
		time.Sleep(time.Minute)
		f.runProcess(f.copyDirectory(directory))
		f.Log.Prune()
		isDown.Store(false)
		_, err = tracked.handle.Collect(f.newContext(time.Hour))
		require.ErrorIs(t, err, client.ErrInconclusive)
		f.requireCameraHead(3)
	})
}
