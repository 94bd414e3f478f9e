package gateway_test

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestDeniedDevicesTakeNothingFromOthers(t *testing.T) {
	f := newFixture(t)
	f.editConfig("input_memory_mib = 4\nmax_open_jobs = 3", "")
	device, input := f.addDevice(), newInput(50_000)
	f.startInProcess()
	var denied []testDevice
	for index := range 3 {
		denied = append(denied, f.addUnenrolledDevice())
		f.queueJob(denied[index], "a", input)
		f.waitForMetric(fmt.Sprint("blocked_devices ", index+1))
	}
	f.runJob(device, "", input)
	f.enrollDevices()
	for _, device := range denied {
		f.waitForStatusCode(http.StatusOK, device, "/v1/jobs/a")
		require.EqualValues(t, 1, f.collectJob(device, "a", input).JobID.Sequence)
	}
}

// The jobs of a device without a key file never end, like those of a kernel with too few workers.
func TestStalledDeviceBlocksNoOtherMQTTDeviceForever(t *testing.T) {
	b := newBroker(t)
	b.editConfig("max_device_open_jobs = 1\nmax_open_jobs = 2", "")
	stalled, other, input := b.devices[0], b.devices[1], newInput(smallRowCount)
	require.NoError(t, os.Remove(filepath.Join(b.directory, "devices", stalled.name, "key.pem")))
	b.stalledSeconds = 2
	b.startInProcess()
	b.waitUntilSubscribed()
	for index := range 4 {
		b.publishJob(stalled, fmt.Sprint("/key=", index), input)
	}
	b.publishJob(other, "/key=a", input)
	b.verifyCertificate(b.takeReply(other, "/a"), input)
	require.Equal(t, "too_many_jobs", parseNotice(t, b.takeReply(stalled, "/3")).Code)
}

func TestReplacedKeyIsUsedWithoutARestart(t *testing.T) {
	f := newFixture(t)
	device, input := f.addDevice(), newInput(smallRowCount)
	f.startInProcess()
	f.runJob(device, "", input)
	require.NoError(t, os.RemoveAll(filepath.Join(f.directory, "devices", device.name)))
	device.token = strings.TrimSpace(f.runCommand("", "gateway", "add", "--config", f.configPath, "--name", device.name, "--kernel", "cold-chain"))
	f.enrollDevices("--replace")
	f.waitForStatusCode(http.StatusNotFound, device, "/v1/jobs/a")
	require.EqualValues(t, 2, f.runJob(device, "", input).JobID.Sequence)
}

func TestReplacedKeyKeepsTheOrderOfWaitingJobs(t *testing.T) {
	const jobCount = 30
	f := newFixture(t)
	device, input := f.addDevice(), newInput(largeRowCount)
	f.startInProcess()
	f.runJob(device, "", input)
	f.uplink.setFilter(isAnyAddress)
	for index := range jobCount {
		f.queueJob(device, fmt.Sprint(index), input)
	}
	require.NoError(t, os.RemoveAll(filepath.Join(f.directory, "devices", device.name)))
	device.token = strings.TrimSpace(f.runCommand("", "gateway", "add", "--config", f.configPath, "--name", device.name, "--kernel", "cold-chain"))
	f.enrollDevices("--replace")
	f.uplink.setFilter(nil)
	for index := range jobCount {
		f.waitForStatusCode(http.StatusOK, device, fmt.Sprint("/v1/jobs/", index))
		require.EqualValues(t, index+2, f.collectJob(device, fmt.Sprint(index), input).JobID.Sequence)
	}
}

// smallDisk has capacityBytes for input files.
type smallDisk struct {
	vfs.FS
	capacityBytes int64
}

func (d smallDisk) GetDiskUsage(inputDirectory string) (vfs.DiskUsage, error) {
	names, err := d.List(inputDirectory)
	freeBytes := d.capacityBytes
	for _, name := range names {
		if info, err := d.Stat(filepath.Join(inputDirectory, name)); err == nil {
			freeBytes -= info.Size()
		}
	}
	return vfs.DiskUsage{AvailBytes: uint64(max(freeBytes, 0))}, err
}

func TestEachAcceptedInputHasRoomOnTheDisk(t *testing.T) {
	const requestCount = 12
	f := newFixture(t)
	f.editConfig("min_free_mib = 64", "")
	device, input := f.addDevice(), make([]byte, 4<<20)
	f.disk = &limitedDisk{FS: smallDisk{vfs.Default, 78 << 20}, usesRealUsage: true}
	f.uplink.setFilter(isAnyAddress)
	stop := f.startInProcess()
	var requests sync.WaitGroup
	responses := make([]response, requestCount)
	for index := range requestCount {
		requests.Go(func() {
			responses[index], _ = f.tryRequest(device, fmt.Sprint("/v1/jobs?wait=3m&key=", index), bytes.NewReader(input))
		})
		if index < 3 {
			f.waitForMetric(fmt.Sprint("open_jobs ", index+1))
		} else {
			f.waitForMetric(fmt.Sprint(`refusals_total{code="disk_full",source="http"} `, index-2))
		}
	}
	stop()
	requests.Wait()
	f.uplink.setFilter(nil)
	f.startInProcess()
	for index, received := range responses[:3] {
		require.Equal(t, http.StatusAccepted, received.statusCode)
		f.collectJob(device, fmt.Sprint(index), input)
	}
}

func TestJobThatCannotBeStoredIsNotRefusedAndRunsOnce(t *testing.T) {
	f := newFixture(t)
	device, keyed, unkeyed := f.addDevice(), newInput(largeRowCount), newInput(largeRowCount)
	f.uplink.setFilter(isAnyAddress)
	f.startInProcess()
	f.disk.failsInputFiles.Store(true)
	postUnstoredJob := func(expectedStatusCode int, query string, input []byte) {
		received := f.requireResponse(expectedStatusCode, device, "/v1/jobs?wait=0&"+query, bytes.NewReader(input))
		reply := parseNotice(t, received.body)
		require.Equal(t, []string{"unstored", "disk_full", "10"}, []string{reply.Status, reply.Code, received.header.Get("Retry-After")})
	}
	postUnstoredJob(http.StatusServiceUnavailable, "key=a", keyed)
	postUnstoredJob(http.StatusInsufficientStorage, "", unkeyed)
	postUnstoredJob(http.StatusInsufficientStorage, "", unkeyed)
	f.disk.failsInputFiles.Store(false)
	f.uplink.setFilter(nil)
	require.EqualValues(t, 1, f.runJob(device, "key=a", keyed).JobID.Sequence)
	require.EqualValues(t, 2, f.runJob(device, "", unkeyed).JobID.Sequence)
	require.EqualValues(t, 3, f.runJob(device, "", unkeyed).JobID.Sequence, "only the retry is the same job")
}

func TestManifestThatTheSeatsCannotConfirmRefusesNoJob(t *testing.T) {
	f := newFixture(t)
	device, input := f.addDevice(), newInput(smallRowCount)
	f.startInProcess()
	f.runJob(device, "", input)
	f.uplink.setFilter(isAnyAddress)
	f.queueJob(device, "a&kernel=unreleased", input)
	f.queueJob(device, "b&cost=1h", input)
	f.queueJob(device, "c", input)
	f.uplink.setFilter(nil)
	for key, reason := range map[string]string{"a": "unreleased", "b": "cost"} {
		require.Contains(t, parseNotice(t, f.requireResponse(http.StatusFailedDependency, device, "/v1/jobs/"+key+"?wait=3m", nil).body).Reason, reason)
	}
	require.EqualValues(t, 2, f.collectJob(device, "c", input).JobID.Sequence)
}
