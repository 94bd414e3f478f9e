// Package released gives tests the consortia that the released builds wrote. Their keys are for tests only.
// scripts/write-released-consortium made that of f4794be, and scripts/write-amended-consortium those of the later ones.
// Each script lists the content.
package released

import (
	"archive/tar"
	"bytes"
	_ "embed"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/localcluster"
)

var (
	//go:embed f4794be.tar.zst
	firstArchive []byte
	//go:embed 06d8b20.tar.zst
	secondArchive []byte
	//go:embed 392890d.tar.zst
	thirdArchive []byte
	//go:embed adaefac2.tar.zst
	fourthArchive []byte
	//go:embed adaefac2-gateway.tar.zst
	gatewayArchive []byte
)

// Release names a release that has amendments.
type Release string

// These are such releases.
const (
	Second Release = "06d8b20"
	Third  Release = "392890d"
	Fourth Release = "adaefac2"
)

var amendedArchives = map[Release][]byte{Second: secondArchive, Third: thirdArchive, Fourth: fourthArchive}

// Variant selects the state in which the consortium of a Release stopped.
type Variant string

// The variants.
const (
	IdleInEpoch0 Variant = "variants/epoch-0"
	IdleInEpoch1 Variant = "."
	BusyInEpoch1 Variant = "variants/busy"
)

// Extract writes the consortium of f4794be into a temporary directory, and moves its nodes to free ports.
func Extract(tb testing.TB) *localcluster.Layout {
	layout := extractLayout(tb, firstArchive, ".")
	return replaceAddresses(tb, layout, layout.Nodes)
}

// ExtractGateway is Extract for a consortium of adaefac2 with a gateway's files, which scripts/write-released-gateway made.
func ExtractGateway(tb testing.TB) *localcluster.Layout {
	layout := extractLayout(tb, gatewayArchive, ".")
	return replaceAddresses(tb, layout, layout.Nodes)
}

// ExtractAmended is Extract for release. An amendment has signed its seats' addresses, so the call waits
// until no other test on this machine uses them.
func ExtractAmended(tb testing.TB, release Release, variant Variant) *localcluster.Layout {
	lock, err := os.OpenFile(filepath.Join(os.TempDir(), "tallyport-amended-consortium.lock"), os.O_CREATE|os.O_RDONLY, 0o644)
	require.NoError(tb, err)
	tb.Cleanup(func() { require.NoError(tb, lock.Close()) })
	require.NoError(tb, syscall.Flock(int(lock.Fd()), syscall.LOCK_EX))
	layout := extractLayout(tb, amendedArchives[release], string(variant))
	return replaceAddresses(tb, layout, layout.ListWorkers())
}

func extractLayout(tb testing.TB, archive []byte, subdirectory string) *localcluster.Layout {
	directory := tb.TempDir()
	require.NoError(tb, extractFiles(archive, directory))
	layout, err := localcluster.Open(filepath.Join(directory, subdirectory))
	require.NoError(tb, err)
	return layout
}

func extractFiles(archive []byte, directory string) error {
	decoder, err := zstd.NewReader(bytes.NewReader(archive))
	if err != nil {
		return err
	}
	defer decoder.Close()
	for reader := tar.NewReader(decoder); ; {
		header, err := reader.Next()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		content, err := io.ReadAll(reader)
		if path := filepath.Join(directory, header.Name); header.Typeflag == tar.TypeDir {
			err = os.MkdirAll(path, header.FileInfo().Mode())
		} else if err == nil {
			err = os.WriteFile(path, content, header.FileInfo().Mode())
		}
		if err != nil {
			return err
		}
	}
}

// replaceAddresses edits only the manifest's unhashed addresses and the configuration.
func replaceAddresses(tb testing.TB, layout *localcluster.Layout, nodes []localcluster.Node) *localcluster.Layout {
	addresses, paths := layout.OperatorAddresses[:], []string{layout.GetManifestPath(), filepath.Join(layout.Directory, "cluster.json")}
	for _, node := range nodes {
		addresses, paths = append(addresses, node.Address), append(paths, layout.GetConfigPath(node))
	}
	reservation, err := localcluster.ReservePorts(len(addresses))
	require.NoError(tb, err)
	tb.Cleanup(reservation.Release)
	var pairs []string
	for index, address := range addresses {
		pairs = append(pairs, address, reservation.Addresses[index])
	}
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(tb, err)
		require.NoError(tb, os.WriteFile(path, []byte(strings.NewReplacer(pairs...).Replace(string(content))), 0))
	}
	layout, err = localcluster.Open(layout.Directory)
	require.NoError(tb, err)
	return layout
}
