package localcluster_test

import (
	"fmt"
	"io/fs"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/localcluster"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

func TestLayoutForOtherMachinesCanBeMoved(t *testing.T) {
	spec := localcluster.Spec{WorkerCount: 9, Slots: 5, EditManifest: func(definition *manifest.Definition) { definition.Name = "edited" }}
	for index := range 2*record.OwnerCount + spec.WorkerCount {
		spec.Addresses = append(spec.Addresses, fmt.Sprintf("192.0.2.%d:7000", index+1))
	}
	original, moved := filepath.Join(t.TempDir(), "original"), filepath.Join(t.TempDir(), "moved")
	_, err := localcluster.Open(original)
	require.ErrorIs(t, err, fs.ErrNotExist)
	created, err := localcluster.Create(original, spec)
	require.NoError(t, err)
	require.NoError(t, os.Rename(original, moved))

	layout, err := localcluster.Open(moved)
	require.NoError(t, err)
	require.Equal(t, created.Nodes, layout.Nodes)
	require.Equal(t, "edited", layout.Manifest.Name)
	require.Empty(t, layout.Manifest.ListMissingApprovals())
	require.Equal(t, uint32(10), layout.Manifest.Owners[1].ContractedSlots)
	require.Equal(t, uint32(5), layout.Manifest.Owners[2].ContractedSlots)

	lastWorker := layout.ListWorkers()[8]
	require.Equal(t, "worker:1:1", lastWorker.GetName())
	worker, err := config.LoadWorker(layout.GetConfigPath(lastWorker))
	require.NoError(t, err)
	require.Equal(t, "192.0.2.23:7000", worker.AdvertisedAddress)
	seat, err := config.LoadSeat(layout.GetConfigPath(layout.Nodes[3]))
	require.NoError(t, err)
	require.Equal(t, layout.GetDataDirectory(3), seat.DataDirectory)

	_, err = localcluster.Create(moved, spec)
	require.ErrorContains(t, err, "consortium.toml exists")
}

func TestReservationsAreDisjointAndUsable(t *testing.T) {
	var addresses []string
	for range 4 {
		reservation, err := localcluster.ReservePorts(200)
		require.NoError(t, err)
		defer reservation.Release()
		addresses = append(addresses, reservation.Addresses...)
	}
	slices.Sort(addresses)
	require.Len(t, slices.Compact(addresses), 800)
	require.Less(t, netip.MustParseAddrPort(addresses[799]).Port(), uint16(32768))
	listener, err := net.Listen("tcp", addresses[0])
	require.NoError(t, err)
	require.NoError(t, listener.Close())
}

func TestStartReportsAChildThatExits(t *testing.T) {
	layout, err := localcluster.Create(t.TempDir(), localcluster.Spec{})
	require.NoError(t, err)
	options := localcluster.Options{
		Executable: "sh",
		Select:     func(node localcluster.Node) bool { return node.Owner == 2 },
		EditCommand: func(_ localcluster.Node, command *exec.Cmd) {
			command.Args = []string{"sh", "-c", "echo no disk; exit 3"}
		},
	}
	// The second attempt shows that the first released the directory.
	for range 2 {
		_, err = layout.Start(t.Context(), options)
		require.Regexp(t, `(?s)^seat:2: process ended \(exit status 3\).*no disk`, err.Error())
	}
}
