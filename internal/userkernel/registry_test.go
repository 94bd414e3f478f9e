package userkernel

import (
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/kernel"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

var shellJob = kernel.Job{Kernel: "shell", Version: 1}

func startRegistry(t *testing.T, directory string, pinned ...manifest.Kernel) (*Registry, <-chan payload.KernelOffers) {
	reports, tested := make(chan payload.KernelOffers, 16), make(chan struct{})
	registry := &Registry{
		Host: config.KernelHost{Directory: directory}, Logger: slog.New(slog.NewTextHandler(t.Output(), nil)),
		FindPin: (&manifest.Definition{Kernels: pinned}).FindKernel, ReportOffers: func(offers payload.KernelOffers) { reports <- offers },
	}
	var group sync.WaitGroup
	group.Go(func() { registry.Serve(t.Context(), tested) })
	t.Cleanup(group.Wait)
	<-tested
	return registry, reports
}

func TestKernelIsOfferedOnlyWithItsPinAndKnownAnswers(t *testing.T) {
	for name, corrupt := range map[string]func(*Bundle){
		"other files":    func(b *Bundle) { writeFile(t, b.Directory, "extra", "") },
		"missing vector": func(b *Bundle) { b.Vectors = append(b.Vectors, record.Digest{1}) },
		"wrong answer": func(b *Bundle) {
			writeFile(t, b.Directory, "vector.sh", "")
			*b = *loadBundle(t, b.Directory)
		},
	} {
		directory := t.TempDir()
		bundle := installShellKernel(t, filepath.Join(directory, "shell"))
		corrupt(bundle)
		registry, reports := startRegistry(t, directory, bundle.Kernel)
		require.Empty(t, reports, name)
		_, err := registry.Run(t.Context(), shellJob)
		require.ErrorIs(t, err, kernel.ErrUnknownKernel, name)
	}
}

func TestOffersFollowTheKernelDirectoryWithoutAPin(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	bundle := installShellKernel(t, filepath.Join(directory, ".staged"))
	registry, reports := startRegistry(t, directory)
	require.Empty(t, reports)

	require.NoError(t, os.Rename(bundle.Directory, filepath.Join(directory, "shell")))
	require.True(t, (<-reports).Contains(&bundle.Digest))
	output, err := registry.Run(t.Context(), shellJob)
	require.NoError(t, err)
	require.Equal(t, "{}", string(output))

	writeFile(t, directory, "shell/vector.sh", "")
	require.Empty(t, <-reports)
	_, err = registry.Run(t.Context(), shellJob)
	require.ErrorIs(t, err, kernel.ErrUnknownKernel)
}

func TestDigestEqualsThatOfTheDocumentedCommand(t *testing.T) {
	bundle := loadBundle(t, "../../examples/kernels/container-number")
	command := exec.Command("sh", "-c", "find . -type f -print0 | LC_ALL=C sort -z | xargs -0 sha256sum | sha256sum")
	command.Dir = bundle.Directory
	output, err := command.Output()
	require.NoError(t, err)
	require.Equal(t, bundle.Digest.String()+"  -\n", string(output))
}

func TestMovedKernelStaysAvailable(t *testing.T) {
	for _, removedName := range []string{"first", "second"} {
		directory := t.TempDir()
		installShellKernel(t, filepath.Join(directory, "first"))
		bundle := installShellKernel(t, filepath.Join(directory, "second"))
		registry, reports := startRegistry(t, directory, bundle.Kernel)
		for len(reports) > 0 {
			<-reports
		}
		require.NoError(t, os.RemoveAll(filepath.Join(directory, removedName)))
		_, err := registry.Run(t.Context(), shellJob)
		require.NoError(t, err)
		require.True(t, (<-reports).Contains(&bundle.Digest))
	}
}
