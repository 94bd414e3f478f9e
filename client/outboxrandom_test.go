package client_test

import (
	"crypto/sha256"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/record"
)

var outboxSeedCount = flag.Uint64("outbox-seeds", 40, "number of seeds of TestRandomCallsAndFaultsKeepOrderAndRunEachJobOnce; half as many more use relays")

// outboxRun is a random sequence of calls by the processes of one directory.
type outboxRun struct {
	*fixture
	random    *rand.Rand
	directory string
	processes [3]*client.Client
	devices   [3]*client.Device
	// started holds the jobs for which Start returned a handle, in order.
	started []client.Job

	mutex sync.Mutex
	// The rest is guarded by mutex.
	faultRandom      *rand.Rand
	faultProbability float64
}

func (r *outboxRun) setFaultProbability(probability float64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.faultProbability = probability
}

func (r *outboxRun) restartProcess(index int) {
	if r.processes[index] != nil {
		r.processes[index].Close()
	}
	r.processes[index], r.devices[index] = r.openProcess(r.directory)
	hookFileSystem(r.devices[index], func(string, string) error {
		r.mutex.Lock()
		isFaulty, isPause := r.faultRandom.Float64() < r.faultProbability, r.faultRandom.IntN(4) == 0
		r.mutex.Unlock()
		if isFaulty && !isPause {
			return syscall.EIO
		} else if isFaulty {
			time.Sleep(3 * time.Second)
		}
		return nil
	})
}

func (r *outboxRun) runStep() {
	index := r.random.IntN(len(r.devices))
	switch device := r.devices[index]; r.random.IntN(14) {
	case 0:
		r.restartProcess(index)
	case 1:
		_, _ = device.Resume(r.t.Context(), nil)
	case 2:
		_ = device.SyncHead(r.newContext(time.Second))
	case 3:
		_, _ = device.Resubmit(r.newContext(time.Second), newCameraJobID(1+r.random.Uint64N(3)), r.newJob())
	case 4:
		_, _ = device.ListFailedJobs()
	case 5:
		r.setFaultProbability([]float64{0, 0.05, 0.3}[r.random.IntN(3)])
	case 6:
		r.refuseAll()
	case 7:
		r.setAllDown(r.random.IntN(3) == 0)
	case 8, 9:
		time.Sleep(time.Millisecond << r.random.IntN(13))
	default:
		job := r.newJob()
		if handle, _ := device.Start(job); handle != nil {
			r.started = append(r.started, job)
		}
	}
}

// The directory starts with an old state, so its first requests are void.
func TestRandomCallsAndFaultsKeepOrderAndRunEachJobOnce(t *testing.T) {
	for seed := range *outboxSeedCount * 3 / 2 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				if seed >= *outboxSeedCount {
					f.relays = f.StartRelays(cameraPrincipal.Owner, 3)
				}
				r := &outboxRun{fixture: f, random: rand.New(rand.NewPCG(seed, 0)), faultRandom: rand.New(rand.NewPCG(seed, 1))}
				original := f.createDirectory()
				for index := range 4 {
					process, device := f.openProcess(original)
					r.started = append(r.started, f.newJob())
					f.runJob(device, r.started[index])
					if process.Close(); index == 0 {
						r.directory = f.copyDirectory(original)
					}
				}
				for index := range r.devices {
					r.restartProcess(index)
				}
				f.refuseAll()
				for range 60 {
					r.runStep()
				}
				r.setFaultProbability(0)
				f.setAllDown(false)
				r.requireLogOfStartedJobs(t)
			})
		})
	}
}

func (r *outboxRun) requireLogOfStartedJobs(t *testing.T) {
	r.started = append(r.started, r.startJob(r.devices[0], r.newJob()).job)
	time.Sleep(time.Minute)
	r.requireCameraHead(len(r.started))
	for index, job := range r.started {
		logged, err := r.Log.FindJob(newCameraJobID(uint64(index + 1)))
		require.NoError(t, err)
		require.Equal(t, record.Digest(sha256.Sum256(job.Input)), logged.Ack.Record.Request.InputDigest, "sequence %d", index+1)
		require.NotNil(t, logged.Certificate, "sequence %d", index+1)
	}
	var open []client.StoredJob
	for _, device := range r.devices {
		failed, err := device.ListFailedJobs()
		require.NoError(t, err)
		for _, input := range readInputs(failed) {
			require.False(t, slices.ContainsFunc(r.started, func(job client.Job) bool { return string(job.Input) == input }), input)
		}
		open, err = device.ListOpenJobs()
		require.NoError(t, err)
	}
	require.Empty(t, open)
}
