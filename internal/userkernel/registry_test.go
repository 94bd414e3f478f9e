package userkernel

import (
	"errors"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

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
	require.True(t, (<-reports).ContainsPending(&bundle.Digest))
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

// startRegistryWithLock offers a kernel whose vector needs an executable helper, and then makes that vector wait until
// the file at lockPath is deleted.
func startRegistryWithLock(t *testing.T) (registry *Registry, reports <-chan payload.KernelOffers, bundle *Bundle, lockPath string) {
	directory, lockPath := t.TempDir(), filepath.Join(t.TempDir(), "lock")
	bundle = installShellKernel(t, filepath.Join(directory, "shell"))
	require.NoError(t, os.Chmod(writeFile(t, bundle.Directory, "helper", "#!/bin/sh\n"), 0o700))
	writeFile(t, bundle.Directory, "vector.sh", "while [ -e "+lockPath+" ]; do sleep 0.01; done\n./helper && "+string(bundle.KnownAnswers[0].Input))
	settings, err := os.ReadFile(filepath.Join(bundle.Directory, "kernel.toml"))
	require.NoError(t, err)
	writeFile(t, bundle.Directory, "kernel.toml", strings.Replace(string(settings), "timeout_ms = 3000", "timeout_ms = 10000", 1))
	bundle = loadBundle(t, bundle.Directory)
	registry, reports = startRegistry(t, directory)
	require.True(t, (<-reports).Contains(&bundle.Digest))
	require.NoError(t, os.WriteFile(lockPath, nil, 0o600))
	return registry, reports, bundle, lockPath
}

func TestLinkedKernelRunsAgainWithoutItsVectors(t *testing.T) {
	t.Parallel()
	registry, reports, bundle, _ := startRegistryWithLock(t)
	require.NoError(t, os.Link(filepath.Join(bundle.Directory, "helper"), filepath.Join(t.TempDir(), "backup")))
	require.True(t, (<-reports).ContainsPending(&bundle.Digest))
	require.True(t, (<-reports).Contains(&bundle.Digest))
	_, err := registry.Run(t.Context(), shellJob)
	require.NoError(t, err)
}

func TestKernelWithAnotherModeGivesNoOutputUntilItsVectorsPass(t *testing.T) {
	t.Parallel()
	for mode, isPassing := range map[os.FileMode]bool{0o600: false, 0o755: true} {
		t.Run(mode.String(), func(t *testing.T) {
			t.Parallel()
			registry, reports, bundle, lockPath := startRegistryWithLock(t)
			require.NoError(t, os.Chmod(filepath.Join(bundle.Directory, "helper"), mode))
			require.True(t, (<-reports).ContainsPending(&bundle.Digest))
			for range 50 {
				_, err := registry.Run(t.Context(), shellJob)
				require.ErrorIs(t, err, errModified)
				time.Sleep(10 * time.Millisecond)
			}
			require.NoError(t, os.Remove(lockPath))
			require.Equal(t, isPassing, (<-reports).Contains(&bundle.Digest))
			_, err := registry.Run(t.Context(), shellJob)
			require.Equal(t, isPassing, err == nil, err)
		})
	}
}

func TestOnlyLinksLeaveABundleEquivalent(t *testing.T) {
	for name, test := range map[string]struct {
		modify       func(path string) error
		isEquivalent bool
	}{
		"link":              {func(path string) error { return os.Link(path, filepath.Join(t.TempDir(), "backup")) }, true},
		"mode":              {func(path string) error { return os.Chmod(path, 0o400) }, false},
		"directory mode":    {func(path string) error { return os.Chmod(filepath.Dir(path), 0o711) }, false},
		"empty directory":   {func(path string) error { return os.Mkdir(path+".d", 0o700) }, false},
		"modification time": {func(path string) error { return os.Chtimes(path, time.Time{}, time.Unix(1, 0)) }, false},
		"owner":             {func(path string) error { return os.Chown(path, os.Getuid()+1, -1) }, false},
		"attribute":         {func(path string) error { return unix.Setxattr(path, "user.label", []byte("1"), 0) }, false},
	} {
		before := installShellKernel(t, t.TempDir())
		err := test.modify(filepath.Join(before.Directory, "kernel.sh"))
		// Only root can change an owner, and not every file system has extended attributes.
		isRefused := errors.Is(err, unix.EPERM) || errors.Is(err, unix.EINVAL) || errors.Is(err, unix.ENOTSUP)
		require.True(t, err == nil || isRefused, "%s: %v", name, err)
		require.Equal(t, test.isEquivalent || isRefused, loadBundle(t, before.Directory).isEquivalent(before), name)
	}
}
