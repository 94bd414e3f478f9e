package userkernel

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

func writeArchiveFile(t *testing.T, bundle *Bundle) string {
	var archive bytes.Buffer
	require.NoError(t, bundle.WriteArchive(&archive))
	return writeFile(t, t.TempDir(), "kernel.tar.gz", archive.String())
}

// buildArchive returns an archive of empty entries, and the digest that it would have if they were accepted.
func buildArchive(t testing.TB, headers ...tar.Header) ([]byte, record.Digest) {
	var archive bytes.Buffer
	var listing string
	compressed := gzip.NewWriter(&archive)
	writer := tar.NewWriter(compressed)
	for _, header := range headers {
		require.NoError(t, writer.WriteHeader(&header))
		listing += fmt.Sprintf("%x  ./%s\n", sha256.Sum256(nil), header.Name)
	}
	_ = writer.Close() // A header may state a size without content.
	require.NoError(t, compressed.Close())
	return archive.Bytes(), sha256.Sum256([]byte(listing))
}

func TestFetchedKernelHasThePackedDigest(t *testing.T) {
	directory := installShellKernel(t, t.TempDir()).Directory
	require.NoError(t, os.MkdirAll(filepath.Join(directory, "a", "empty"), 0o700))
	writeFile(t, directory, "a/é b", "1")
	writeFile(t, directory, "a.b", "2")
	require.NoError(t, os.Symlink("a.b", filepath.Join(directory, "link")))
	bundle := loadBundle(t, directory)
	path := writeArchiveFile(t, bundle)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Encoding", "gzip")
		http.ServeFile(writer, request, path)
	}))
	defer server.Close()
	for _, source := range []string{path, server.URL} {
		destination := filepath.Join(t.TempDir(), "kernel")
		require.ErrorContains(t, Fetch(t.Context(), source, record.Digest{1}, destination), "have the digest "+bundle.Digest.String())
		require.NoDirExists(t, destination)
		require.NoError(t, Fetch(t.Context(), source, bundle.Digest, destination))
		require.Equal(t, bundle.Kernel, loadBundle(t, destination).Kernel)
	}
}

func TestArchiveWritesNothingOutsideItsDirectoryEvenUnderItsOwnDigest(t *testing.T) {
	parent := t.TempDir()
	for index, test := range []struct {
		message string
		headers []tar.Header
	}{
		{"not a plain path", []tar.Header{{Name: "../../escaped"}}},
		{"not a plain path", []tar.Header{{Name: "a/../../../escaped"}}},
		{"not a plain path", []tar.Header{{Name: filepath.Join(parent, "escaped")}}},
		{"not a plain path", []tar.Header{{Name: "a\n" + strings.Repeat("0", 64) + "  ./b"}}},
		{"not a plain path", []tar.Header{{Name: strings.Repeat("a/", maxPathBytes) + "a"}}},
		{"not a regular file", []tar.Header{{Name: "a", Typeflag: tar.TypeSymlink, Linkname: parent}, {Name: "a/escaped"}}},
		{"not a regular file", []tar.Header{{Name: "a", Typeflag: tar.TypeLink, Linkname: "../b"}}},
		{"not a regular file", []tar.Header{{Name: "a", Typeflag: tar.TypeFifo}}},
		{"appears twice", []tar.Header{{Name: "a"}, {Name: "./a"}}},
		{"unpack", []tar.Header{{Name: "a"}, {Name: "a/b"}}},
		{"exceed the limit", []tar.Header{{Name: "a", Size: maxArchiveBytes + 1}}},
		{"more than 10000 entries", slices.Repeat([]tar.Header{{Name: "a/", Typeflag: tar.TypeDir}}, maxArchiveEntries+1)},
	} {
		archive, digest := buildArchive(t, test.headers...)
		err := Fetch(t.Context(), writeFile(t, t.TempDir(), "archive", string(archive)), digest, filepath.Join(parent, "kernel"))
		require.ErrorContains(t, err, test.message, index)
		entries, err := os.ReadDir(parent)
		require.NoError(t, err)
		require.Empty(t, entries, index)
	}
}

func TestDownloadIsBoundedInSize(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/missing" {
			http.NotFound(writer, request)
			return
		}
		for err := error(nil); err == nil; {
			_, err = writer.Write(make([]byte, 1<<16))
		}
	}))
	defer server.Close()
	pipePath := filepath.Join(t.TempDir(), "pipe")
	require.NoError(t, syscall.Mkfifo(pipePath, 0o600))
	for source, message := range map[string]string{
		server.URL: "exceeds the limit", server.URL + "/missing": "status is 404", pipePath: "regular file",
		writeFile(t, t.TempDir(), "large", strings.Repeat("a", 1<<20+1)): "exceeds the limit",
	} {
		_, err := downloadArchive(t.Context(), source, io.Discard, 1<<20)
		require.ErrorContains(t, err, message, source)
	}
	require.ErrorContains(t, ValidateSource("https://user:secret@host.invalid/a"), "password")
	require.ErrorContains(t, ValidateSource("file:///a"), "neither")
}

func TestDownloadIsBoundedInTime(t *testing.T) {
	defer func(previous http.RoundTripper) { http.DefaultClient.Transport = previous }(http.DefaultClient.Transport)
	for pause, expected := range map[time.Duration]time.Duration{2 * stallTimeout: stallTimeout, stallTimeout - time.Second: fetchTimeout} {
		synctest.Test(t, func(t *testing.T) {
			clientEnd, serverEnd := net.Pipe()
			http.DefaultClient.Transport = &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) { return clientEnd, nil }}
			go func() {
				_, _ = serverEnd.Read(make([]byte, 4096))
				for _, err := io.WriteString(serverEnd, "HTTP/1.1 200 OK\r\n\r\n"); err == nil; _, err = serverEnd.Write(make([]byte, 32<<10)) {
					time.Sleep(pause)
				}
			}()
			startTime := time.Now()
			_, err := downloadArchive(t.Context(), "http://archive.invalid/", io.Discard, maxArchiveBytes)
			require.ErrorContains(t, err, expected.String())
			require.Equal(t, expected, time.Since(startTime))
			time.Sleep(pause)
		})
	}
}

func TestRegistryOffersExactlyTheApprovedKernels(t *testing.T) {
	bundle, other := installShellKernel(t, t.TempDir()), loadBundle(t, "testdata/sides")
	registry := &Registry{
		Host: config.KernelHost{InstallDirectory: t.TempDir()}, Logger: slog.New(slog.DiscardHandler),
		FindPin: func(string, uint16) *manifest.Kernel { return nil },
		ReportOffers: func(offers payload.KernelOffers) {
			if slices.ContainsFunc(offers.ListDistinct(), func(digest record.Digest) bool { return digest != bundle.Digest }) && !offers.ContainsPending(&bundle.Digest) {
				t.Error("the worker offers a digest that is not approved")
			}
		},
	}
	// The second source serves other files than its approval names.
	swapped := other.Kernel
	swapped.Digest = record.Digest{1}
	registry.SetApprovals([]payload.Approval{{Kernel: bundle.Kernel, Source: writeArchiveFile(t, bundle)}, {Kernel: swapped, Source: writeArchiveFile(t, other)}})
	// The approved kernel's directory starts with other files.
	installedDirectory := filepath.Join(registry.Host.InstallDirectory, bundle.Digest.String())
	require.NoError(t, os.CopyFS(installedDirectory, os.DirFS(other.Directory)))
	ctx, cancel := context.WithCancel(t.Context())
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		registry.Serve(ctx, make(chan struct{}))
	}()
	defer func() {
		cancel()
		<-ended
	}()
	require.Eventually(t, func() bool { return registry.FindOffer(bundle.Name, 1) != nil }, testTimeout, 10*time.Millisecond)
	registry.SetApprovals(nil)
	require.Eventually(t, func() bool { return registry.FindOffer(bundle.Name, 1) == nil }, testTimeout, 10*time.Millisecond)
	require.NoDirExists(t, installedDirectory)
}

func TestRegistryReportsAnApprovedKernelWhoseVectorsFail(t *testing.T) {
	directory := installShellKernel(t, t.TempDir()).Directory
	require.NoError(t, os.WriteFile(filepath.Join(directory, "vector.sh"), []byte("exit 1"), 0o644))
	bundle := loadBundle(t, directory)
	requireReportedFailure(t, bundle, writeArchiveFile(t, bundle))
}

func TestRegistryReportsAnApprovedKernelWhoseSourceIsGone(t *testing.T) {
	bundle := installShellKernel(t, t.TempDir())
	synctest.Test(t, func(t *testing.T) { requireReportedFailure(t, bundle, filepath.Join(t.TempDir(), "missing.tar.gz")) })
}

func requireReportedFailure(t *testing.T, bundle *Bundle, source string) {
	var hasFailed atomic.Bool
	registry := &Registry{
		Host: config.KernelHost{InstallDirectory: t.TempDir()}, Logger: slog.New(slog.DiscardHandler),
		FindPin:      func(string, uint16) *manifest.Kernel { return nil },
		ReportOffers: func(offers payload.KernelOffers) { hasFailed.Store(offers.ContainsFailed(&bundle.Digest)) },
	}
	registry.SetApprovals([]payload.Approval{{Kernel: bundle.Kernel, Source: source}})
	var group sync.WaitGroup
	t.Cleanup(group.Wait)
	group.Go(func() { registry.Serve(t.Context(), make(chan struct{})) })
	require.Eventually(t, hasFailed.Load, testTimeout, 10*time.Millisecond)
	registry.SetApprovals(nil)
	require.Eventually(t, func() bool { return !hasFailed.Load() }, testTimeout, 10*time.Millisecond)
}

func FuzzVerifyArchive(f *testing.F) {
	archive, digest := buildArchive(f, tar.Header{Name: "a/b"})
	f.Add(archive)
	f.Fuzz(func(t *testing.T, archive []byte) {
		if VerifyArchive(bytes.NewReader(archive), digest) == nil {
			directory := t.TempDir()
			require.NoError(t, unpackArchive(bytes.NewReader(archive), directory))
			require.FileExists(t, filepath.Join(directory, "a/b"))
		}
	})
}
