package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/localcluster"
	"github.com/kaldmark-port/tallyport/internal/userkernel"
	"github.com/kaldmark-port/tallyport/record"
)

// A file that only three owners' kernels can read stands for their other CPU.
func TestStatusAndMetricsShowThatHonestOwnersDisagree(t *testing.T) {
	path := filepath.Join(t.TempDir(), "cpu")
	require.NoError(t, os.WriteFile(path, []byte("avx2"), 0o600))
	bundle, err := userkernel.Load(shellKernelDirectory)
	require.NoError(t, err)
	c := startCluster(t, localcluster.Spec{WorkerCount: record.OwnerCount, Slots: 4, Kernels: []*userkernel.Bundle{bundle},
		EditWorker: func(node localcluster.Node, file *config.WorkerFile) {
			if node.Owner < record.VoteQuorum {
				file.KernelAllowedPaths = []string{path}
			}
		}})
	var devices [record.OwnerCount]*client.Device
	for owner := range record.Owner(record.OwnerCount) {
		devices[owner], _ = c.enrollDevice(owner, fmt.Sprint("camera", owner))
	}
	readStatus := func() string {
		return runCommand(c.ctx, c.Directory, "status", "--manifest", "consortium.toml").requireExitCode(t, 0).stdout
	}
	c.runJob(devices[0], 1)
	require.NotContains(t, readStatus(), "votes differed")
	// An idle fleet can leave an owner without jobs, so each round needs most of the slots.
	job := client.Job{Kernel: "shell", Input: []byte(`sleep 0.04; output="{\"cpu\":\"$(cat ` + path + `)\"}"`)}
	for !strings.Contains(readStatus(), "HONEST OWNERS DISAGREE") {
		var round errgroup.Group
		for _, device := range devices {
			round.Go(func() error {
				_, err := device.Run(c.ctx, job)
				return err
			})
		}
		require.NoError(t, round.Wait())
	}
	blamingCount := 0
	for seat := range record.Owner(record.OwnerCount) {
		blamingCount += c.readCounter(seat, `tallyport_seat_kernel_honest_owners_disagree{kernel="shell",version="1"}`)
		require.Zero(t, c.readCounter(seat, `tallyport_seat_kernel_honest_owners_disagree{kernel="plate-read",version="1"}`))
	}
	require.Greater(t, blamingCount, record.MaxFaultyOwners)
}
