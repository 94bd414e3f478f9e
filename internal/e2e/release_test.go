package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/certificate"
	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/localcluster"
	"github.com/kaldmark-port/tallyport/record"
)

// sidesKernelDirectory holds a kernel that takes named inputs, and pads its output by the number in its parameters.
const sidesKernelDirectory = "../userkernel/testdata/sides"

// packSidesKernel writes VERSION.tar.gz in archiveDirectory, and returns its digest.
func (c *testCluster) packSidesKernel(archiveDirectory string, version int) string {
	directory := c.t.TempDir()
	require.NoError(c.t, os.CopyFS(directory, os.DirFS(sidesKernelDirectory)))
	definition, err := os.ReadFile(filepath.Join(directory, "kernel.toml"))
	require.NoError(c.t, err)
	require.NoError(c.t, os.WriteFile(filepath.Join(directory, "kernel.toml"), bytes.Replace(definition, []byte("version = 1"), fmt.Append(nil, "version = ", version), 1), 0o600))
	return strings.TrimSpace(runCommand(c.ctx, archiveDirectory, "kernel", "pack", directory, "--output", fmt.Sprint(version, ".tar.gz")).requireExitCode(c.t, 0).stdout)
}

// runKernelCommand runs the subcommand for each of the owners from firstOwner to lastOwner.
func (c *testCluster) runKernelCommand(firstOwner, lastOwner int, subcommand string, arguments ...string) {
	for _, result := range runConcurrently(lastOwner-firstOwner+1, func(index int) commandResult {
		return runCommand(c.ctx, c.Directory, append([]string{"kernel", subcommand, "--config", fmt.Sprintf("owners/%d/seat.toml", firstOwner+index)}, arguments...)...)
	}) {
		result.requireExitCode(c.t, 0)
	}
}

// waitForDefaultVersion runs jobs without a version until one gets expected.
func (c *testCluster) waitForDefaultVersion(device *client.Device, expected uint16) (result *client.Result) {
	waitUntil(c.ctx, c.t, func() (err error) {
		if result, err = device.Run(c.ctx, client.Job{Kernel: "sides", Input: []byte("a")}); err == nil && result.Certificate.Request.KernelVersion != expected {
			return fmt.Errorf("the job has version %d, expected %d", result.Certificate.Request.KernelVersion, expected)
		}
		return err
	})
	return result
}

func TestKernelIsReleasedAndRolledBackUnderLoadWithoutAnAmendment(t *testing.T) {
	c, archiveDirectory := startCluster(t, localcluster.Spec{WorkerCount: record.OwnerCount, Slots: 4}), t.TempDir()
	server := httptest.NewServer(http.FileServer(http.Dir(archiveDirectory)))
	defer server.Close()
	firstDigest, secondDigest := c.packSidesKernel(archiveDirectory, 1), c.packSidesKernel(archiveDirectory, 2)
	mismatch := runCommand(c.ctx, c.Directory, "kernel", "install", "--config", "owners/0/seat.toml", "--digest", firstDigest, server.URL+"/2.tar.gz").requireExitCode(t, 1)
	require.Contains(t, mismatch.stderr, "nothing was approved")
	c.runKernelCommand(0, 6, "install", "--digest", firstDigest, filepath.Join(archiveDirectory, "1.tar.gz"))
	device, _ := c.enrollDevice(2, "camera")
	c.waitForDefaultVersion(device, 1)

	loadDevice, _ := c.enrollDevice(5, "load")
	loadContext, endLoad := context.WithCancel(c.ctx)
	var load sync.WaitGroup
	defer load.Wait()
	defer endLoad()
	load.Go(func() {
		for loadContext.Err() == nil {
			if result, err := loadDevice.Run(c.ctx, client.Job{Kernel: "sides", Input: []byte("a")}); err != nil || result.Status != record.StatusCertified {
				t.Errorf("a job of the load has the result %+v and the error %v", result, err)
				return
			}
		}
	})

	c.runKernelCommand(0, 3, "install", "--digest", secondDigest, server.URL+"/2.tar.gz")
	inputPath := c.writeInput(1)
	c.submit("device", "--kernel", "sides", "--kernel-version", "2", inputPath).requireExitCode(t, 2)
	require.Contains(t, c.submit("device", "--kernel", "sides", inputPath).requireExitCode(t, 0).stdout, `"kernel_version":1`)
	require.Regexp(t, `sides/1 +default( +1){7} +`+firstDigest+`\nsides/2 +not released( +1){4}( +-){3} +`+secondDigest,
		runCommand(c.ctx, c.Directory, "kernel", "list", "--manifest", "consortium.toml").requireExitCode(t, 0).stdout)
	c.runKernelCommand(4, 4, "install", "--digest", secondDigest, server.URL+"/2.tar.gz")
	c.waitForDefaultVersion(device, 2)
	require.Contains(t, c.submit("device", "--kernel", "sides", "--kernel-version", "1", inputPath).requireExitCode(t, 0).stdout, `"kernel_version":1`)
	require.NoDirExists(t, filepath.Join(c.GetOwnerDirectory(5), "installed-kernels", "worker-0", secondDigest), "that owner has not approved it")
	require.DirExists(t, filepath.Join(c.GetOwnerDirectory(4), "installed-kernels", "worker-0", secondDigest))

	c.runKernelCommand(0, 0, "rollback", "sides/2")
	result := c.waitForDefaultVersion(device, 1)
	require.Contains(t, c.submit("device", "--kernel", "sides", "--kernel-version", "2", inputPath).requireExitCode(t, 0).stdout, `"kernel_version":2`)
	require.Zero(t, result.Certificate.GetEpoch())
	file, err := certificate.Marshal(c.Manifest, result.Certificate)
	require.NoError(t, err)
	require.NotContains(t, string(file), "epoch_proofs")
	require.FileExists(t, filepath.Join(c.Directory, "device", "kernels.json"))

	endLoad()
	load.Wait()
	c.runKernelCommand(0, 4, "uninstall", "sides/2")
	require.NotContains(t, runCommand(c.ctx, c.Directory, "kernel", "list", "--manifest", "consortium.toml").requireExitCode(t, 0).stdout, "sides/2")
}

func TestNamedInputsAndLargeOutputs(t *testing.T) {
	c := startKernelCluster(t, record.OwnerCount, sidesKernelDirectory)
	device, _ := c.enrollDevice(2, "camera")
	job, arguments := client.Job{Kernel: "sides", Parameters: "65000"}, []string{"--kernel", "sides", "--named", "--output", "sides.json"}
	var names []string
	for index := range record.MaxNamedInputs {
		named := client.NamedInput{Name: fmt.Sprint("side-", index), Data: bytes.Repeat([]byte{byte(index)}, 5000*index)}
		require.NoError(t, os.WriteFile(filepath.Join(c.Directory, named.Name+".jpg"), named.Data, 0o600))
		job.NamedInputs, arguments, names = append(job.NamedInputs, named), append(arguments, named.Name+".jpg"), append(names, fmt.Sprint(named.Name, ":", len(named.Data)))
	}
	var handles []*client.Handle
	for range 20 {
		handle, err := device.Start(job)
		require.NoError(t, err)
		handles = append(handles, handle)
	}
	for _, handle := range handles {
		result, err := handle.Collect(c.ctx)
		require.NoError(t, err)
		var output struct{ Names, Padding string }
		require.NoError(t, json.Unmarshal(result.Output, &output), result.Status)
		require.Equal(t, strings.Join(names, " "), output.Names)
		require.Len(t, output.Padding, 65000)
	}

	c.submit("device", arguments...).requireExitCode(t, 0)
	verified := runCommand(c.ctx, c.Directory, "verify", "--manifest", "consortium.toml", "--input", "side-7.jpg", "sides.json").requireExitCode(t, 0)
	require.Contains(t, verified.stderr, `is the job's input "side-7"`)
	runCommand(c.ctx, c.Directory, "verify", "--manifest", "consortium.toml", "--input", "consortium.toml", "sides.json").requireExitCode(t, 1)
	require.Contains(t, c.submit("device", "--kernel", "plate-read", "--named", "a=side-1.jpg").requireExitCode(t, 2).stderr, "1 named inputs, above the limit of 0")
	require.Contains(t, c.submit("device", "--kernel", "sides", "--named", "a=side-1.jpg", "a=side-2.jpg").requireExitCode(t, 2).stderr, "a appears twice")

	tooLarge := c.submit("device", "--kernel", "sides", "--parameters", "70000", "side-1.jpg").requireExitCode(t, 5)
	require.Contains(t, tooLarge.stderr, "the output has 70025 bytes, above the kernel's limit of 65536")
}
