// Package released gives tests a consortium that the released build f4794be wrote.
// scripts/write-released-consortium made it, and lists its content. Its keys are for tests only.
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
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/localcluster"
)

//go:embed f4794be.tar.zst
var archive []byte

// Extract writes the consortium into a temporary directory, and moves its nodes to free ports.
func Extract(tb testing.TB) *localcluster.Layout {
	directory := tb.TempDir()
	require.NoError(tb, extractFiles(directory))
	layout, err := localcluster.Open(directory)
	require.NoError(tb, err)
	replaceAddresses(tb, layout)
	layout, err = localcluster.Open(directory)
	require.NoError(tb, err)
	return layout
}

func extractFiles(directory string) error {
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
func replaceAddresses(tb testing.TB, layout *localcluster.Layout) {
	addresses, paths := layout.OperatorAddresses[:], []string{layout.GetManifestPath(), filepath.Join(layout.Directory, "cluster.json")}
	for _, node := range layout.Nodes {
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
}
