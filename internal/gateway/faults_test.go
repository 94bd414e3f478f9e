package gateway_test

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/gateway"
	"github.com/kaldmark-port/tallyport/internal/localcluster"
	"github.com/kaldmark-port/tallyport/record"
)

func TestAcknowledgedJobsSurviveAnOutageAndAPowerLoss(t *testing.T) {
	f := newFixture(t)
	f.editConfig("input_memory_mib = 4", "") // Some inputs then arrive through a file, and the backlog exceeds the memory.
	device, memory := f.addDevice(), vfs.NewCrashableMem()
	f.disk = &limitedDisk{FS: memory}
	stop := f.startInProcess()
	inputs := [][]byte{newInput(largeRowCount)}
	f.runJob(device, "key=0", inputs[0])
	f.uplink.setFilter(isAnyAddress)
	for _, rowCount := range []int{smallRowCount, largeRowCount, 50_000, 50_000, 50_000, smallRowCount, largeRowCount} {
		inputs = append(inputs, newInput(rowCount))
		f.queueJob(device, fmt.Sprint(len(inputs)-1), inputs[len(inputs)-1])
	}
	require.Greater(t, len(inputs[3]), 1<<20)
	f.disk = &limitedDisk{FS: memory.CrashClone(vfs.CrashCloneCfg{})}
	stop()
	f.startInProcess()
	f.collectJob(device, "0", inputs[0])
	require.Equal(t, "pending", parseNotice(t, f.requireResponse(http.StatusAccepted, device, "/v1/jobs/7", nil).body).Status)
	f.uplink.setFilter(nil)
	for index, input := range inputs {
		require.EqualValues(t, index+1, f.collectJob(device, fmt.Sprint(index), input).JobID.Sequence)
	}
	f.requireRunCount(device, len(inputs))
	names, err := f.disk.List(filepath.Join(f.directory, "data", "inputs"))
	require.NoError(t, err)
	require.Empty(t, names)
}

func TestReturnedCertificateSurvivesAPowerLoss(t *testing.T) {
	f := newFixture(t)
	device, memory, input := f.addDevice(), vfs.NewCrashableMem(), newInput(largeRowCount)
	f.disk = &limitedDisk{FS: memory}
	stop := f.startInProcess()
	expected := f.runJob(device, "key=a", input)
	f.disk = &limitedDisk{FS: memory.CrashClone(vfs.CrashCloneCfg{})}
	stop()
	f.uplink.setFilter(isAnyAddress)
	f.startInProcess()
	require.Equal(t, expected, f.collectJob(device, "a", input))
}

// checkCrashes has several clients submit jobs, and calls restart each time that some have progressed. A client repeats
// its POST until it is acknowledged, and after that only asks for the result.
func checkCrashes(f *fixture, restart func()) {
	const clientCount, jobsPerClient, crashCount = 6, 5, 5
	devices := []testDevice{f.addUnenrolledDevice(), f.addDevice()}
	var inputs, files [clientCount][jobsPerClient][]byte
	var clients sync.WaitGroup
	var ackCount atomic.Int32
	for clientIndex := range clientCount {
		clients.Go(func() {
			device := devices[clientIndex%len(devices)]
			for index := range jobsPerClient {
				input := newInput([]int{smallRowCount, largeRowCount}[index%2])
				if index > 0 && clientIndex%3 == 0 {
					input = inputs[clientIndex][0] // Only the keys tell these jobs apart.
				}
				key, wait := fmt.Sprint(clientIndex, "-", index), []string{"0s", "3m", "3m"}[clientIndex%3]
				for f.ctx.Err() == nil {
					received, err := f.tryRequest(device, "/v1/jobs?key="+key+"&wait="+wait, bytes.NewReader(input))
					if err == nil && received.statusCode == http.StatusOK {
						files[clientIndex][index] = received.body
					}
					if err == nil && received.statusCode <= http.StatusAccepted {
						break
					}
					time.Sleep(pollInterval)
				}
				inputs[clientIndex][index] = input
				ackCount.Add(1)
			}
		})
	}
	for crash := range int32(crashCount) {
		f.waitUntil(func() error {
			if count := ackCount.Load(); count < (crash+1)*jobsPerClient {
				return fmt.Errorf("%d jobs are acknowledged", count)
			}
			return nil
		})
		restart()
	}
	clients.Wait()
	restart()
	jobIDs := map[record.JobID]bool{}
	for clientIndex := range clientCount {
		for index, input := range inputs[clientIndex] {
			request := f.collectJob(devices[clientIndex%len(devices)], fmt.Sprint(clientIndex, "-", index), input)
			if jobIDs[request.JobID] = true; files[clientIndex][index] != nil {
				require.Equal(f.t, f.verifyCertificate(files[clientIndex][index], input), request)
			}
		}
	}
	require.Len(f.t, jobIDs, clientCount*jobsPerClient)
	for _, device := range devices {
		f.requireRunCount(device, clientCount*jobsPerClient/len(devices))
	}
}

func TestJobsRunOnceAcrossSIGKILL(t *testing.T) {
	f := newFixture(t)
	kill := f.startProcess()
	checkCrashes(f, func() {
		kill()
		kill = f.startProcess()
	})
}

// switchedTransport drops the responses that arrive once the power is off.
type switchedTransport struct {
	*http.Transport
	// generation is odd while the power is off.
	generation atomic.Int32
}

func (s *switchedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	generation := s.generation.Load()
	received, err := s.Transport.RoundTrip(request)
	if err == nil && (generation%2 == 1 || generation != s.generation.Load()) {
		received.Body.Close()
		return nil, io.ErrUnexpectedEOF
	}
	return received, err
}

func TestJobsRunOnceAcrossPowerLosses(t *testing.T) {
	f := newFixture(t)
	memory, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 2))
	transport := &switchedTransport{Transport: f.httpClient.Transport.(*http.Transport)}
	f.disk, f.httpClient.Transport = &limitedDisk{FS: memory}, transport
	stop := f.startInProcess()
	checkCrashes(f, func() {
		transport.generation.Add(1)
		f.uplink.setFilter(isAnyAddress)
		memory = memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(2), RNG: random})
		stop()
		f.disk, f.uplink = &limitedDisk{FS: memory}, new(uplink)
		stop = f.startInProcess()
		transport.generation.Add(1)
	})
}

// The first job takes the device's next sequence, and loses its input. The second must not wait for it, or follow it into a gap.
func TestUnacknowledgedJobWaitsForItsRetry(t *testing.T) {
	f := newFixture(t)
	device, memory, lost, acknowledged := f.addDevice(), vfs.NewCrashableMem(), newInput(largeRowCount), newInput(largeRowCount)
	f.disk = &limitedDisk{FS: memory}
	stop := f.startInProcess()
	f.runJob(device, "", newInput(smallRowCount))
	f.uplink.setFilter(isAnyAddress)
	var request sync.WaitGroup
	request.Go(func() { _, _ = f.tryRequest(device, "/v1/jobs?key=lost&wait=3m", bytes.NewReader(lost)) })
	f.waitForMetric("open_jobs 1") // A GET would store the job.
	f.queueJob(device, "acknowledged", acknowledged)
	f.disk = &limitedDisk{FS: memory.CrashClone(vfs.CrashCloneCfg{})}
	stop()
	request.Wait()
	f.uplink.setFilter(nil)
	f.startInProcess()
	f.requireResponse(http.StatusNotFound, device, "/v1/jobs/lost", nil)
	require.EqualValues(t, 2, f.collectJob(device, "acknowledged", acknowledged).JobID.Sequence)
	require.EqualValues(t, 3, f.runJob(device, "key=lost", lost).JobID.Sequence)
	f.requireRunCount(device, 3)
}

func TestKeyExpiresWithItsResult(t *testing.T) {
	f := newFixture(t)
	device := f.addDevice()
	f.startInProcess(func(settings *config.Gateway) { settings.Retention.Duration = 100 * time.Millisecond })
	f.runJob(device, "key=a", newInput(smallRowCount))
	f.waitForStatusCode(http.StatusNotFound, device, "/v1/jobs/a")
	require.EqualValues(t, 2, f.runJob(device, "key=a", newInput(smallRowCount)).JobID.Sequence)
}

func isWorkerAddress(address string) bool {
	return slices.ContainsFunc(cluster.ListWorkers(), func(worker localcluster.Node) bool { return worker.Address == address })
}

func TestJobWhoseInputWasCutOffGetsAnotherID(t *testing.T) {
	f := newFixture(t)
	device, input := f.addDevice(), newInput(largeRowCount)
	f.uplink.setFilter(isWorkerAddress)
	stop := f.startInProcess()
	f.queueJob(device, "a", input)
	f.waitUntil(func() error {
		_, err := f.tryCommand("", "job", "get", "--manifest", cluster.GetManifestPath(), "--device", cluster.GetCredentialDirectory(record.RoleReader), "owner0/"+device.name+"/1")
		return err
	})
	stop()
	require.Equal(t, []record.Status{record.StatusInputUnavailable}, f.listOutcomes(device))
	f.uplink.setFilter(nil)
	f.startInProcess()
	require.EqualValues(t, 2, f.collectJob(device, "a", input).JobID.Sequence)
}

func TestDamagedInputFailsOnlyItsJob(t *testing.T) {
	f := newFixture(t)
	device, input := f.addDevice(), newInput(smallRowCount)
	f.uplink.setFilter(isAnyAddress)
	stop := f.startInProcess()
	f.queueJob(device, "damaged", newInput(largeRowCount))
	f.queueJob(device, "intact", input)
	stop()
	paths, _ := filepath.Glob(filepath.Join(f.directory, "data", "inputs", "*"))
	require.Len(t, paths, 1)
	require.NoError(t, os.WriteFile(paths[0], make([]byte, 1<<20), 0o600))
	f.uplink.setFilter(nil)
	f.startInProcess()
	failure := parseNotice(t, f.requireResponse(http.StatusFailedDependency, device, "/v1/jobs/damaged?wait=3m", nil).body)
	require.Equal(t, notice{Status: "failed", Key: "damaged", Reason: "the gateway's copy of the input is missing or damaged"}, failure)
	require.EqualValues(t, 1, f.collectJob(device, "intact", input).JobID.Sequence)
}

func TestLimitsRefuseOnlyNewJobs(t *testing.T) {
	f := newFixture(t)
	f.editConfig("max_open_jobs = 2\nmax_device_open_jobs = 1", "")
	devices, input := []testDevice{f.addUnenrolledDevice(), f.addUnenrolledDevice(), f.addDevice()}, newInput(largeRowCount)
	f.uplink.setFilter(isAnyAddress)
	f.startInProcess()
	requireRefusal := func(statusCode int, device testDevice, reason string) {
		received := f.requireResponse(statusCode, device, "/v1/jobs", bytes.NewReader(input))
		require.Contains(t, parseNotice(t, received.body).Reason, reason)
		require.NotEmpty(t, received.header.Get("Retry-After"))
	}
	f.queueJob(devices[0], "a", input)
	requireRefusal(http.StatusTooManyRequests, devices[0], "the limit for a device is 1")
	f.queueJob(devices[1], "a", input)
	requireRefusal(http.StatusTooManyRequests, devices[2], "the limit for the gateway is 2")
	f.queueJob(devices[0], "a", input)

	f.disk.freeBytes.Store(new(uint64(0)))
	f.requireResponse(http.StatusAccepted, devices[0], "/v1/jobs/a", nil)
	f.disk.freeBytes.Store(new(uint64(100 << 20)))
	f.uplink.setFilter(nil)
	f.collectJob(devices[0], "a", input)
	f.collectJob(devices[1], "a", input)
	requireRefusal(http.StatusInsufficientStorage, devices[2], "100 MiB are free, and it needs 256 MiB")
	f.requireResponse(http.StatusServiceUnavailable, testDevice{}, "/readyz", nil)
	f.disk.freeBytes.Store(new(uint64(0)))
	f.runJob(devices[0], "key=a", input)
	f.disk.freeBytes.Store(nil)
	f.requireResponse(http.StatusOK, testDevice{}, "/readyz", nil)
	require.EqualValues(t, 1, f.runJob(devices[2], "", input).JobID.Sequence)

	for _, line := range []string{"jobs_accepted_total 3", "jobs_certified_total 3", "duplicates_total 2", "open_jobs 0", `refusals_total{code="too_many_jobs",source="http"} 2`} {
		f.waitForMetric(line)
	}
}

func TestGatewayDoesNotStartOnAFullDisk(t *testing.T) {
	f := newFixture(t)
	settings, err := config.Loader{}.LoadGateway(f.configPath)
	require.NoError(t, err)
	f.disk.freeBytes.Store(new(uint64(1 << 20)))
	err = gateway.Run(f.ctx, settings, gateway.Options{Logger: slog.New(slog.DiscardHandler), FS: f.disk})
	require.ErrorContains(t, err, "disk is full: 1 MiB are free, and it needs 32 MiB")
}

func TestSecondGatewayCannotUseTheDataDirectory(t *testing.T) {
	f := newFixture(t)
	f.startProcess()
	_, err := f.tryCommand("", "gateway", "run", "--config", f.configPath, "--listen-address", reserveAddress(t))
	require.ErrorContains(t, err, "another gateway uses "+filepath.Join(f.directory, "data"))
}

// The retries arrive in reverse order, so the last ack before the restarts is not the device's highest.
func TestRestartedJobsRunOnceAcrossAnotherCrash(t *testing.T) {
	f := newFixture(t)
	device, memory := f.addDevice(), vfs.NewCrashableMem()
	inputs := map[string][]byte{"a": newInput(largeRowCount), "b": newInput(largeRowCount)}
	waitForLoggedJob := func(sequence int) {
		f.waitUntil(func() error {
			_, err := f.tryCommand("", "job", "get", "--manifest", cluster.GetManifestPath(), "--device", cluster.GetCredentialDirectory(record.RoleReader), fmt.Sprint("owner0/", device.name, "/", sequence))
			return err
		})
	}
	f.disk = &limitedDisk{FS: memory}
	stop := f.startInProcess()
	f.runJob(device, "", newInput(smallRowCount))
	f.uplink.setFilter(isWorkerAddress)
	for index, key := range []string{"a", "b"} {
		var request sync.WaitGroup
		request.Go(func() { _, _ = f.tryRequest(device, "/v1/jobs?wait=3m&key="+key, bytes.NewReader(inputs[key])) })
		waitForLoggedJob(2 + index)
		memory = memory.CrashClone(vfs.CrashCloneCfg{})
		stop()
		request.Wait()
		f.disk = &limitedDisk{FS: memory}
		stop = f.startInProcess()
	}
	require.Equal(t, []record.Status{record.StatusCertified, record.StatusInputUnavailable, record.StatusInputUnavailable}, f.listOutcomes(device))

	f.uplink.setFilter(isAnyAddress)
	f.queueJob(device, "b", inputs["b"])
	f.queueJob(device, "a", inputs["a"])
	f.uplink.setFilter(isWorkerAddress)
	waitForLoggedJob(4)
	memory = memory.CrashClone(vfs.CrashCloneCfg{})
	f.uplink.setFilter(nil)
	expected := map[string]*record.Request{}
	for key, input := range inputs {
		expected[key] = f.collectJob(device, key, input)
	}
	stop()

	f.disk = &limitedDisk{FS: memory}
	f.startInProcess()
	for key, input := range inputs {
		require.Equal(t, expected[key].JobID, f.collectJob(device, key, input).JobID)
	}
	f.requireRunCount(device, 1+len(inputs))
}
