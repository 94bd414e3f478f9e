package worker_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/kernel"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/internal/upload"
	"github.com/kaldmark-port/tallyport/internal/worker"
	"github.com/kaldmark-port/tallyport/internal/worker/seatlink"
	"github.com/kaldmark-port/tallyport/internal/worker/workertest"
	"github.com/kaldmark-port/tallyport/record"
)

// startGatedWorker returns a worker with one slot. Each run sends its request to started, and then
// waits for a value from release.
func startGatedWorker(t *testing.T) (m *member, started chan *record.Request, release chan struct{}) {
	started, release = make(chan *record.Request, 100), make(chan struct{})
	m = startFleet(t, 1, func(_ int, m *member) {
		m.Config.Slots = 1
		m.Options.Runner = workertest.RunnerFunc(func(ctx context.Context, job kernel.Job) ([]byte, error) {
			started <- worker.GetRequest(ctx)
			select {
			case <-release:
				return workertest.HashInput(ctx, job)
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		})
	})[0]
	return m, started, release
}

func submitJob(d *device, deviceOwner record.Owner, m *member) *job {
	j := newJob(deviceOwner, inlineBytes, nil, m).assignTo(m)
	d.requireUpload(j, m)
	return j
}

func TestBacklogOfOneOwnerDoesNotDelayAnother(t *testing.T) {
	workertest.RunInFakeTime(t, func(t *testing.T) {
		m, started, release := startGatedWorker(t)
		d := newDevice(t)
		for range 10 {
			submitJob(d, 6, m)
		}
		honest := submitJob(d, 1, m)
		require.EqualValues(t, 6, (<-started).JobID.Device.Owner)
		require.EqualValues(t, 1, m.GetStats().RunsStarted)
		release <- struct{}{}
		require.Equal(t, honest.Request, <-started)
	})
}

func TestEndOfJobCancelsItsRun(t *testing.T) {
	workertest.RunInFakeTime(t, func(t *testing.T) {
		m, started, _ := startGatedWorker(t)
		d := newDevice(t)
		active, queued, next := submitJob(d, 0, m), submitJob(d, 0, m), submitJob(d, 0, m)
		require.Equal(t, active.Request, <-started)
		m.endTask(queued)
		m.endTask(active)
		require.Equal(t, next.Request, <-started)
		stats := m.GetStats()
		require.EqualValues(t, 1, stats.RunsCanceled)
		require.Zero(t, stats.Declines)
		m.waitForMemory(inlineBytes)
	})
}

func TestKernelFailureGivesDecline(t *testing.T) {
	workertest.RunInFakeTime(t, func(t *testing.T) {
		failures := []func() ([]byte, error){
			func() ([]byte, error) { panic("index out of range") },
			func() ([]byte, error) { return nil, errors.New("accelerator is offline") },
			func() ([]byte, error) { return make([]byte, record.MaxOutputBytes+1), nil },
		}
		var runCount atomic.Int32
		m := startFleet(t, 1, func(_ int, m *member) {
			m.Config.Slots = 1
			m.Options.Runner = workertest.RunnerFunc(func(ctx context.Context, job kernel.Job) ([]byte, error) {
				if index := int(runCount.Add(1)) - 1; index < len(failures) {
					return failures[index]()
				}
				return workertest.HashInput(ctx, job)
			})
		})[0]
		var j *job
		for range failures {
			j = submitJob(newDevice(t), 0, m)
			m.waitForReport(j, seatlink.ReportDecline)
		}
		m.restartSeat()
		m.waitForReport(j, seatlink.ReportDecline)
		require.EqualValues(t, len(failures), runCount.Load())
		m.sendTask(j, true)
		j.requireOutputs(m)
	})
}

func TestFalseDigestOfANamedInputIsRejectedWithoutARun(t *testing.T) {
	workertest.RunInFakeTime(t, func(t *testing.T) {
		m, d := startFleet(t, 1)[0], newDevice(t)
		for _, isHonest := range []bool{true, false} {
			j := newJob(0, inlineBytes, nil, m)
			parts := []record.NamedInput{{Name: "front", Digest: sha256.Sum256(j.input[:1]), Bytes: 1}, {Name: "back", Bytes: inlineBytes - 1}}
			if isHonest {
				parts[1].Digest = sha256.Sum256(j.input[1:])
			}
			var err error
			j.Request.NamedInputs, err = record.NewNamedInputs(parts)
			require.NoError(t, err)
			j.Request.Nonce = record.Nonce{1}
			j.RequestDigest = consortium.Manifest.ID().Hash(j.Request)
			if d.requireUpload(j.assignTo(m), m); isHonest {
				j.requireOutputs(m)
			} else {
				require.Contains(t, string(record.FindRejection(m.waitForReport(j, seatlink.ReportOutput).Output)), "the input back do not have the SHA-256")
			}
		}
	})
}

func TestOutputIsReportedAgainAfterSeatRestart(t *testing.T) {
	workertest.RunInFakeTime(t, func(t *testing.T) {
		m, d := startFleet(t, 1)[0], newDevice(t)
		open, ended := submitJob(d, 0, m), submitJob(d, 0, m)
		open.requireOutputs(m)
		ended.requireOutputs(m)
		m.restartSeat(ended)
		open.requireOutputs(m)
		m.waitForMemory(inlineBytes)
		require.Empty(t, m.listReports(ended, seatlink.ReportOutput))
		require.EqualValues(t, 2, m.GetStats().RunsStarted)
	})
}

func TestRestartedWorkerPullsOrDeclines(t *testing.T) {
	runForBothSizes(t, func(t *testing.T, inputBytes int) {
		fleet, d := startFleet(t, 2), newDevice(t)
		held := newJob(0, inputBytes, fleet[0], fleet...).assignTo(fleet...)
		lost := newJob(0, inputBytes, fleet[0], fleet...).assignTo(fleet...)
		d.requireUpload(held, fleet[0])
		held.requireOutputs(fleet...)
		fleet[0].Kill()
		fleet[0].restartSeat()
		fleet[0].Start(t)
		held.requireOutputs(fleet[0])
		fleet[0].waitForReport(lost, seatlink.ReportDecline)
		require.Empty(t, fleet[1].listReports(lost, seatlink.ReportDecline), "a missing input alone is no reason to decline")
		newDevice(t).requireUpload(lost, fleet[0])
		lost.requireOutputs(fleet...)
	})
}

func TestDrainFinishesOpenTasks(t *testing.T) {
	workertest.RunInFakeTime(t, func(t *testing.T) {
		m, started, release := startGatedWorker(t)
		j := newJob(0, inlineBytes, m, m).assignTo(m)
		stopped := m.Drain()
		workertest.WaitUntil(t, "worker is not ready", func() bool { return !m.GetStats().Ready })
		newDevice(t).requireUpload(j, m)
		<-started
		release <- struct{}{}
		j.requireOutputs(m)
		select {
		case <-stopped:
			t.Fatal("worker stopped before its job had an outcome")
		default:
		}
		m.endTask(j)
		<-stopped
	})
}

func TestDrainWithoutSeatEnds(t *testing.T) {
	workertest.RunInFakeTime(t, func(t *testing.T) {
		m, started, _ := startGatedWorker(t)
		submitJob(newDevice(t), 0, m)
		<-started
		m.Network.PauseAfter(0)
		<-m.Drain()
		require.EqualValues(t, 1, m.GetStats().RunsCanceled)
	})
}

func TestRunReportsPortInUse(t *testing.T) {
	t.Parallel()
	w := workertest.NewWorker(t, consortium.Manifest, record.WorkerID{}, "127.0.0.1:1")
	require.ErrorContains(t, worker.Run(t.Context(), &w.Config, worker.Options{}), "listen_address")
}

func sendRequest(t *testing.T, client *http.Client, request *http.Request) (status int, body string) {
	response, err := client.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.StatusCode, string(text)
}

func TestPut(t *testing.T) {
	runForBothSizes(t, func(t *testing.T, inputBytes int) {
		fleet := startFleet(t, 2)
		for _, http2 := range []bool{false, true} {
			client := &http.Client{Transport: &http.Transport{
				TLSClientConfig: transport.NewClientTLSConfig(nil, fleet[0].TLSKey), ForceAttemptHTTP2: http2, ExpectContinueTimeout: workertest.Timeout,
				DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
					return workertest.GetNetwork(t).Dial(ctx, address)
				},
			}}
			defer client.CloseIdleConnections()
			put := func(path string, body io.Reader, authorization string) int {
				request, err := http.NewRequest(http.MethodPut, "https://"+fleet[0].Address+"/v1/inputs/"+path, body)
				require.NoError(t, err)
				request.Header.Set("Expect", "100-continue")
				request.Header.Set("Tallyport-Upload-Authorization", authorization)
				status, _ := sendRequest(t, client, request)
				return status
			}
			j := newJob(0, inputBytes, fleet[0], fleet...).assignTo(fleet...)
			path := j.RequestDigest.String()
			require.Equal(t, http.StatusBadRequest, put("xyz", bytes.NewReader(j.input), ""))
			require.Equal(t, http.StatusBadRequest, put(path+"?forward=maybe", bytes.NewReader(j.input), ""))
			require.Equal(t, http.StatusBadRequest, put(path, bytes.NewReader(j.input), "xyz"))
			require.Equal(t, http.StatusLengthRequired, put(path, io.MultiReader(bytes.NewReader(j.input)), ""))
			require.Equal(t, http.StatusNotFound, put(record.Digest{}.String(), bytes.NewReader(j.input), ""))
			require.Equal(t, http.StatusUnprocessableEntity, put(path, bytes.NewReader(corruptInput(j.input)), ""))
			require.Equal(t, http.StatusUnprocessableEntity, put(path, bytes.NewReader(j.input[1:]), ""))
			require.Equal(t, http.StatusNoContent, put(path, bytes.NewReader(j.input), ""))
			j.requireOutputs(fleet...)

			j = newJob(0, inputBytes, fleet[0], fleet...).assignTo(fleet...)
			signature, err := consortium.Manifest.ID().Sign(deviceKey, &upload.Authorization{RequestDigest: j.RequestDigest, WorkerKey: fleet[0].TLSKey}).MarshalText()
			require.NoError(t, err)
			require.Equal(t, http.StatusNoContent, put(j.RequestDigest.String(), bytes.NewReader(j.input), string(signature)))
			j.requireOutputs(fleet...)
		}
	})
}

func TestMetricsAndProbes(t *testing.T) {
	listener := workertest.Listen(t) // Not parallel, so that no other test takes the freed port.
	m := startFleet(t, 1, func(_ int, m *member) {
		m.Config.MetricsAddress = listener.Addr().String()
		require.NoError(t, listener.Close())
	})[0]
	client := &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
	get := func(path string) (int, string) {
		request, err := http.NewRequest(http.MethodGet, "http://"+m.Config.MetricsAddress+path, nil)
		require.NoError(t, err)
		return sendRequest(t, client, request)
	}
	submitJob(newDevice(t), 0, m).requireOutputs(m)
	_, metrics := get("/metrics")
	require.Contains(t, metrics, "\ntallyport_worker_runs_completed_total 1\n")
	require.Contains(t, metrics, "\ntallyport_worker_input_received_bytes_total 10000\n")
	status, _ := get("/readyz")
	require.Equal(t, http.StatusOK, status)

	m.Drain()
	workertest.WaitUntil(t, "worker is not ready", func() bool { return !m.GetStats().Ready })
	status, _ = get("/readyz")
	require.Equal(t, http.StatusServiceUnavailable, status)
	status, _ = get("/healthz")
	require.Equal(t, http.StatusOK, status)
}
