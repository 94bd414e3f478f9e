package client_test

import (
	"context"
	"fmt"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/knownbug"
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
		var violation error
		if result, err := tracked.handle.Collect(f.newContext(time.Hour)); err == nil {
			violation = fmt.Errorf("the job of sequence 2 ran again as sequence %d", result.JobID.Sequence)
		}
		knownbug.ExpectFailure(t, "N18-3", violation)
	})
}
