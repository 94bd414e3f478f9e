package scheduler_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/knownbug"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	uploadDeviceCount = 40
	// uploadStartMs lets the built-in jobs widen slow start first.
	uploadStartMs = 8000
)

// uploadStream submits jobs of a user's kernel from deviceCount devices in turn, at most one in intervalMs. Each input takes uploadMs.
type uploadStream struct {
	owner                                           record.Owner
	firstDevice, deviceCount                        int
	startMs, intervalMs, jobCount, costMs, uploadMs int
}

type uploadCounts struct{ certifiedCount, failureCount, refusalCount int }

// uploadScenario runs streams on the first kernel of workersByKernel, beside built-in jobs of each owner's device d0.
type uploadScenario struct {
	slotCount       int
	workersByKernel [][]record.WorkerID
	streams         []uploadStream
	// The kernel crashes at the end of each run on the workers of the first crashingOwnerCount owners.
	crashingOwnerCount record.Owner
}

// pendingUpload is an admitted job of the stream with streamIndex, and the tasks that wait for its input.
type pendingUpload struct {
	streamIndex, arrivalMs int
	digest                 record.Digest
	tasks                  []scheduler.Task
}

// uploadSimulation is the state of uploadScenario.runStreams.
type uploadSimulation struct {
	*uploadScenario
	cluster *cluster
	nowMs   int
	workers [record.OwnerCount][overlapWorkersPerOwner]timedWorker
	uploads []*pendingUpload
	// uploadsByJob also keeps the uploads that have arrived.
	uploadsByJob map[record.JobID]*pendingUpload
	counts       []uploadCounts
}

// runStreams submits for durationMs, and returns the counts of each stream once all jobs have ended.
func (s uploadScenario) runStreams(t *testing.T, durationMs int, observers ...observer) []uploadCounts {
	layout := overlapScenario{slotCount: s.slotCount, costMs: 9000, workersByKernel: s.workersByKernel, extraDeviceCount: uploadDeviceCount}
	c, kernels := layout.startCluster(t, observers...)
	simulation := uploadSimulation{
		uploadScenario: &s, cluster: c, workers: newTimedWorkers(s.slotCount),
		uploadsByJob: map[record.JobID]*pendingUpload{}, counts: make([]uploadCounts, len(s.streams)),
	}
	admittedCounts := make([]int, len(s.streams))
	for ; simulation.nowMs < uploadStartMs+durationMs || c.scheduler.GetOpenJobCount() > 0; simulation.nowMs += mixedStepMs {
		simulation.advanceWorkers()
		elapsedMs := simulation.nowMs - uploadStartMs
		for index, stream := range s.streams {
			count := admittedCounts[index]
			if elapsedMs < durationMs && count < stream.jobCount && elapsedMs >= stream.startMs+count*stream.intervalMs {
				admittedCounts[index] += countTrue(simulation.submitJob(index, stream.firstDevice+count%stream.deviceCount, kernels[0].Name))
			}
		}
		for owner := range record.Owner(record.OwnerCount) {
			if elapsedMs < durationMs {
				request := c.newRequest(owner)
				request.CostMs = uint32(mixedStepMs * min(s.slotCount+1, 3))
				simulation.applyResult(simulation.submitRequest(request))
			}
		}
	}
	return simulation.counts
}

func (s *uploadSimulation) submitRequest(request record.Request) *scheduler.Result {
	return s.commitEntries(0, map[record.Owner]*payload.Payload{request.JobID.Device.Owner: {
		Submissions: []payload.Submission{{SignedRequest: record.SignedRequest{Request: request}, DeviceKey: deviceKey}},
	}})
}

func (s *uploadSimulation) commitEntries(stepMs uint64, entriesByOwner map[record.Owner]*payload.Payload) *scheduler.Result {
	var blocks []scheduler.Block
	for owner := range record.Owner(record.OwnerCount) {
		if entries := entriesByOwner[owner]; entries != nil {
			blocks = append(blocks, scheduler.Block{Author: owner, Payload: payload.NewVerified(s.cluster.Manifest, owner, entries, nil)})
		}
	}
	return s.cluster.applyBlocks(stepMs, blocks...)
}

// submitJob reports whether the next job of the stream with streamIndex is admitted.
func (s *uploadSimulation) submitJob(streamIndex, deviceIndex int, kernelName string) bool {
	stream := s.streams[streamIndex]
	request := s.cluster.newDeviceRequest(record.DeviceID{Owner: stream.owner, Name: fmt.Sprint("d", 1+deviceIndex)})
	request.Kernel, request.CostMs = kernelName, uint32(stream.costMs)
	result := s.submitRequest(request)
	isAdmitted := len(result.Skips) == 0
	if isAdmitted {
		upload := &pendingUpload{streamIndex: streamIndex, arrivalMs: s.nowMs + stream.uploadMs, digest: s.cluster.Manifest.ID().Hash(&request)}
		s.uploadsByJob[request.JobID], s.uploads = upload, append(s.uploads, upload)
	} else {
		s.counts[streamIndex].refusalCount++
	}
	s.applyResult(result)
	return isAdmitted
}

func (s *uploadSimulation) getTime() time.Duration { return time.Duration(s.nowMs) * time.Millisecond }

func (s *uploadSimulation) applyResult(result *scheduler.Result) {
	for _, task := range result.NewTasks {
		if upload := s.uploadsByJob[task.Request.JobID]; upload != nil && upload.arrivalMs > s.nowMs {
			upload.tasks = append(upload.tasks, task)
		} else {
			s.workers[task.Worker.Owner][task.Worker.Index].addRun(task, s.getTime())
		}
	}
	for _, task := range result.EndedTasks {
		s.workers[task.Worker.Owner][task.Worker.Index].removeRun(task.RequestDigest)
	}
	for _, outcome := range filterRecords[*record.Outcome](result.Records) {
		if upload := s.uploadsByJob[outcome.JobID]; upload != nil {
			counts := &s.counts[upload.streamIndex]
			counts.certifiedCount += countTrue(outcome.Status == record.StatusCertified)
			counts.failureCount += countTrue(outcome.Status != record.StatusCertified)
			upload.tasks = nil
		}
	}
}

// advanceWorkers commits one step of votes.
func (s *uploadSimulation) advanceWorkers() {
	entriesByOwner := map[record.Owner]*payload.Payload{}
	for owner := range record.Owner(record.OwnerCount) {
		entries := newVoteEntries(owner, &s.workers[owner], s.getTime())
		if owner < s.crashingOwnerCount && entries.Votes != nil {
			entries = s.replaceVotesWithCrashes(entries.Votes)
		}
		entriesByOwner[owner] = entries
	}
	for _, upload := range s.uploads {
		if upload.arrivalMs == s.nowMs {
			for _, task := range upload.tasks {
				s.workers[task.Worker.Owner][task.Worker.Index].addRun(task, s.getTime())
			}
		}
	}
	s.applyResult(s.commitEntries(mixedStepMs, entriesByOwner))
}

// replaceVotesWithCrashes returns the entries in which a kernel fault replaces each of votes on a stream's job.
func (s *uploadSimulation) replaceVotesWithCrashes(votes []payload.Vote) *payload.Payload {
	entries := new(payload.Payload)
	for _, vote := range votes {
		if slices.ContainsFunc(s.uploads, func(upload *pendingUpload) bool { return upload.digest == vote.RequestDigest }) {
			entries.Declines = append(entries.Declines, payload.Decline{RequestDigest: vote.RequestDigest, Worker: vote.Worker, KernelFault: record.StatusKernelCrashed})
		} else {
			entries.Votes = append(entries.Votes, vote)
		}
	}
	return entries
}

// newBursts returns a stream for each owner, in which every device submits one job.
func newBursts(costMs, uploadMs int) (streams []uploadStream) {
	for owner := range record.Owner(record.OwnerCount) {
		streams = append(streams, uploadStream{owner: owner, deviceCount: uploadDeviceCount, jobCount: uploadDeviceCount, costMs: costMs, uploadMs: uploadMs})
	}
	return streams
}

func sumUploadCounts(counts []uploadCounts) (sum uploadCounts) {
	for _, count := range counts {
		sum = uploadCounts{sum.certifiedCount + count.certifiedCount, sum.failureCount + count.failureCount, sum.refusalCount + count.refusalCount}
	}
	return sum
}

var allOwnersLayout = [][]record.WorkerID{listFirstWorkers(0, 1, 2, 3, 4, 5, 6)}

func countTrue(condition bool) int {
	if condition {
		return 1
	}
	return 0
}

func TestSlowUploadsFailNoAcceptedJob(t *testing.T) {
	t.Parallel()
	for name, scenario := range map[string]uploadScenario{
		"short jobs":     {slotCount: 2, workersByKernel: allOwnersLayout, streams: newBursts(1000, 2000)},
		"long jobs":      {slotCount: 1, workersByKernel: allOwnersLayout, streams: newBursts(2000, 3000)},
		"three owners":   {slotCount: 1, workersByKernel: singleKernelLayout, streams: newBursts(500, 5000)},
		"dominant owner": {slotCount: 2, workersByKernel: dominantOwnerLayout, streams: newBursts(1000, 3000)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			counts := sumUploadCounts(scenario.runStreams(t, 15_000))
			require.Zero(t, counts.failureCount)
			require.GreaterOrEqual(t, counts.certifiedCount, 3*record.OwnerCount)
		})
	}
	t.Run("one job of 5 s for each owner", func(t *testing.T) {
		t.Parallel()
		counts := sumUploadCounts(uploadScenario{slotCount: 1, workersByKernel: singleKernelLayout, streams: newStaggeredJobs(5000, 5000)}.runStreams(t, 15_000))
		require.Positive(t, counts.certifiedCount)
		require.NoError(t, checkLimit("count of failed jobs", counts.failureCount, 0))
	})
}

// newStaggeredJobs returns a stream of one job for each owner. Each job is stalled before the next one is submitted.
func newStaggeredJobs(costMs, uploadMs int) []uploadStream {
	streams := newBursts(costMs, uploadMs)
	for index := range streams {
		streams[index].jobCount, streams[index].startMs = 1, 2*index*mixedStepMs
	}
	return streams
}

func TestStalledInputsRefuseNoOtherDeviceWithinItsShare(t *testing.T) {
	t.Parallel()
	const missingUploadMs = 2 * scheduler.DeadlineMs
	// The share of an owner is a third of a second of cost in each second.
	steady := uploadStream{firstDevice: 1, deviceCount: 5, startMs: 3000, intervalMs: 4000, jobCount: 5, costMs: 1000}
	slowSteady := steady
	slowSteady.uploadMs = 5000
	stalledDevice := uploadStream{deviceCount: 1, startMs: 1500, jobCount: 100, costMs: 1000, uploadMs: missingUploadMs}
	longStalledDevice := uploadStream{deviceCount: 1, jobCount: 1, costMs: 5000, uploadMs: missingUploadMs}
	for name, streams := range map[string][]uploadStream{
		"own device":                     {steady, stalledDevice},
		"own device with a long job":     {steady, longStalledDevice},
		"own device beside floods":       append([]uploadStream{steady, stalledDevice}, newBursts(1000, 0)[1:]...),
		"other owners":                   append([]uploadStream{steady}, newBursts(1000, missingUploadMs)[1:]...),
		"other owners, slow own uploads": append([]uploadStream{slowSteady}, newBursts(1000, missingUploadMs)[1:]...),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			counts := uploadScenario{slotCount: 1, workersByKernel: allOwnersLayout, streams: streams}.runStreams(t, 20_000)
			if strings.HasPrefix(name, "own device ") {
				require.Zero(t, counts[0].failureCount)
				knownbug.ExpectFailure(t, "N56-3", checkLimit("refusal count", counts[0].refusalCount, 0))
			} else {
				require.Equal(t, uploadCounts{certifiedCount: steady.jobCount}, counts[0])
			}
		})
	}
}

// newStreamsBesideLongStalledJob returns streams in which four owners flood the kernel, and one device of owner 0 never uploads
// the input of a job of stalledCostMs. The first stream holds that owner's other devices, which submit short jobs.
func newStreamsBesideLongStalledJob(stalledCostMs int) []uploadStream {
	return append([]uploadStream{
		{firstDevice: 1, deviceCount: 2, startMs: 3000, intervalMs: 2000, jobCount: 5, costMs: 100},
		{deviceCount: 1, jobCount: 1, costMs: stalledCostMs, uploadMs: 2 * scheduler.DeadlineMs},
	}, newBursts(500, 0)[1:5]...)
}

func TestOneStalledJobBesideFloodsRefusesNoShortJob(t *testing.T) {
	t.Parallel()
	for _, stalledCostMs := range []int{5000, 9000} {
		t.Run(fmt.Sprint(stalledCostMs, " ms"), func(t *testing.T) {
			t.Parallel()
			streams := newStreamsBesideLongStalledJob(stalledCostMs)
			counts := uploadScenario{slotCount: 1, workersByKernel: allOwnersLayout, streams: streams}.runStreams(t, 15_000)
			require.Equal(t, uploadCounts{failureCount: 1}, counts[1])
			require.Equal(t, uploadCounts{certifiedCount: streams[0].jobCount}, counts[0])
		})
	}
}

// runSlowUploads is a rule workload.
func runSlowUploads(t *testing.T, observe observer) {
	streams := newBursts(1000, 2000)
	streams[0].deviceCount = 1
	uploadScenario{slotCount: 1, workersByKernel: allOwnersLayout, streams: streams}.runStreams(t, 1000, observe)
}

func TestFloodBesideCrashingKernelsFailsNoAcceptedJob(t *testing.T) {
	t.Parallel()
	workers := append(listFirstWorkers(0, 1, 2, 3, 4, 5, 6), record.WorkerID{Index: 1}, record.WorkerID{Owner: 1, Index: 1})
	scenario := uploadScenario{slotCount: 1, workersByKernel: [][]record.WorkerID{workers}, streams: newBursts(500, 0)}
	require.Zero(t, sumUploadCounts(scenario.runStreams(t, 30_000)).failureCount)
	scenario.crashingOwnerCount = 2
	counts := sumUploadCounts(scenario.runStreams(t, 30_000))
	require.Positive(t, counts.certifiedCount)
	require.NoError(t, checkLimit("count of failed jobs", counts.failureCount, 0))
}
