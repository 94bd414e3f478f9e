package userkernel

import (
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/manifest"
)

// startOverdueRegistry returns the reports of a registry that does not wait for its first tests.
func startOverdueRegistry(t *testing.T, directory, signalDirectory string) <-chan payload.KernelOffers {
	reports, tested := make(chan payload.KernelOffers, 16), make(chan struct{})
	registry := &Registry{
		Host: config.KernelHost{Directory: directory, AllowedPaths: []string{signalDirectory}}, Logger: slog.New(slog.DiscardHandler),
		FindPin: new(manifest.Definition).FindKernel, ReportOffers: func(offers payload.KernelOffers) { reports <- offers },
		FirstTestTimeout: time.Nanosecond,
	}
	var group sync.WaitGroup
	group.Go(func() { registry.Serve(t.Context(), tested) })
	t.Cleanup(group.Wait)
	<-tested
	return reports
}

func TestKernelWithASlowFirstTestIsPendingUntilThatEnds(t *testing.T) {
	for _, isPassing := range []bool{true, false} {
		directory, signalDirectory := t.TempDir(), t.TempDir()
		bundle := installShellKernel(t, filepath.Join(directory, "shell"))
		lockPath, vector := writeFile(t, signalDirectory, "lock", ""), ""
		if isPassing {
			vector = string(bundle.KnownAnswers[0].Input)
		}
		writeFile(t, bundle.Directory, "vector.sh", "while [ -e "+lockPath+" ]; do sleep 0.01; done\n"+vector)
		digest := loadBundle(t, bundle.Directory).Digest
		reports := startOverdueRegistry(t, directory, signalDirectory)
		require.Len(t, reports, 1)
		offers := <-reports
		require.True(t, offers.ContainsPending(&digest))
		require.False(t, offers.Contains(&digest))

		require.NoError(t, os.Remove(lockPath))
		offers = <-reports
		require.False(t, offers.ContainsPending(&digest))
		require.Equal(t, isPassing, offers.Contains(&digest))
	}
}

func TestKernelLinkedDuringItsFirstTestStaysPending(t *testing.T) {
	t.Parallel()
	directory, signalDirectory := t.TempDir(), t.TempDir()
	bundle := installShellKernel(t, filepath.Join(directory, "shell"))
	lockPath := writeFile(t, signalDirectory, "lock", "")
	vectorPath := writeFile(t, bundle.Directory, "vector.sh", "while [ -e "+lockPath+" ]; do sleep 0.01; done\n"+string(bundle.KnownAnswers[0].Input))
	digest := loadBundle(t, bundle.Directory).Digest
	reports := startOverdueRegistry(t, directory, signalDirectory)
	require.NoError(t, os.Link(vectorPath, filepath.Join(t.TempDir(), "backup")))
	require.NoError(t, os.Remove(lockPath))
	for offers := <-reports; !offers.Contains(&digest); offers = <-reports {
		require.True(t, offers.ContainsPending(&digest))
	}
}
