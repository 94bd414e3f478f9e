package load

import (
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/lab/counters"
	"github.com/kaldmark-port/tallyport/internal/lab/faults"
	"github.com/kaldmark-port/tallyport/internal/lab/history"
	"github.com/kaldmark-port/tallyport/internal/lab/latency"
	"github.com/kaldmark-port/tallyport/internal/lab/node"
	"github.com/kaldmark-port/tallyport/internal/precisetimer"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// minSenderSleep batches the jobs of a busy sender. It counts toward their latency.
	minSenderSleep = 300 * time.Microsecond
	// maxInlineMeanBytes is the mean input size above which one job's hash would delay the next.
	maxInlineMeanBytes = 64 << 10

	// DrainTimeout is how long the generator waits, after the last fault and any shard's last ack or outcome.
	DrainTimeout = 35 * time.Second
	// maxFaultWait is how long after the trace the generator waits for a fault to end.
	maxFaultWait      = 2 * time.Minute
	drainPollInterval = 20 * time.Millisecond
	progressInterval  = 10 * time.Second
	maxErrorCount     = 1000
)

var outputSeed = maphash.MakeSeed()

const (
	minReplayThreads             = 9
	jobsPerSecondPerThread       = 1500
	inputBytesPerSecondPerThread = 100e6
)

// computeThreadCount leaves out threads that would be idle. They spin, which takes cores from the nodes on the same machine.
func (g *Generator) computeThreadCount() int {
	rate := float64(len(g.jobs)) / max(1, g.Trace.GetDuration().Seconds())
	busyCount := rate/jobsPerSecondPerThread + rate*float64(g.meanInputBytes)/inputBytesPerSecondPerThread
	return min(max(minReplayThreads, int(busyCount)), runtime.GOMAXPROCS(0))
}

// Replay sends the jobs, with offset 0 at start, and returns after the last outcome. Finish works after an error too.
func (g *Generator) Replay(ctx context.Context, start time.Time) error {
	g.start = start
	defer g.Recording.Stop()
	if err := g.Recording.SetStart(start); err != nil {
		return err
	}
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(g.computeThreadCount()))
	counters.ReadResidentBytes() // This opens its file while a descriptor is free.
	statsBefore, cpuBefore := g.sumStats(), counters.GetProcessCPUTime()
	group, groupContext := errgroup.WithContext(ctx)
	sendContext, stopSenders := context.WithCancel(groupContext)
	for _, indexes := range g.divideJobs() {
		group.Go(func() error { return g.sendJobs(sendContext, indexes) })
	}
	if g.ProfileDirectory != "" {
		group.Go(func() error {
			return node.WriteProfiles(groupContext, g.ProfileDirectory, "load", start, g.Trace.GetDuration())
		})
	}
	group.Go(func() error {
		defer stopSenders()
		return g.waitForOutcomes(groupContext)
	})
	probeContext, stopProbes := context.WithCancel(ctx)
	var probes sync.WaitGroup
	probes.Go(func() { g.prober.resubmitDuringRun(probeContext) })
	for seat := range record.Owner(record.OwnerCount) {
		if g.Shard == 0 && faults.IsHonest(g.Faults, seat) {
			probes.Go(func() { g.pollStanding(probeContext, seat) })
		}
	}
	err := group.Wait()
	g.load.EndTime, g.load.CutOff = max(0, time.Since(start)), err != nil
	stopProbes()
	probes.Wait()

	summary := &g.load.Summary
	summary.CPUSeconds, summary.SDK = (counters.GetProcessCPUTime() - cpuBefore).Seconds(), g.sumStats()
	_, summary.PeakRSSBytes = counters.ReadResidentBytes()
	summary.ExhaustedDials = g.network.exhaustedDialCount.Load()
	for name, before := range statsBefore {
		summary.SDK[name] -= before
	}
	g.closeClients()
	return errors.Join(err, ctx.Err())
}

func (g *Generator) sumStats() map[string]uint64 {
	total := map[string]uint64{}
	for _, current := range g.clients {
		stats := current.GetStats()
		for name, value := range map[string]uint64{
			"submissions": stats.Submissions, "collections": stats.Collections, "failovers": stats.Failovers,
			"invalid_proofs": stats.InvalidProofs, "uploads": stats.Uploads, "failed_uploads": stats.FailedUploads,
			"relayed_acks": stats.RelayedAcks, "relay_failovers": stats.RelayFailovers, "relay_moves": stats.RelayMoves,
		} {
			total[name] += value
		}
	}
	return total
}

// divideJobs returns each sender's indexes into jobs. A device has one sender, which keeps its order.
// A sender serves one of the SDK's shards, so that a wait for that shard's lock delays no other.
func (g *Generator) divideJobs() map[int][]uint32 {
	senders := map[int][]uint32{}
	for index, job := range g.jobs {
		device := g.Trace.Rows[job.Row].Device
		sender := g.deviceShards[device]
		if g.meanInputBytes > maxInlineMeanBytes {
			sender = int(device) / g.ShardCount % (4 * runtime.GOMAXPROCS(0))
		}
		senders[sender] = append(senders[sender], uint32(index))
	}
	return senders
}

// sendJobs leaves the remaining jobs unsent once ctx ends.
func (g *Generator) sendJobs(ctx context.Context, indexes []uint32) error {
	timer, err := precisetimer.New()
	if err != nil {
		return err
	}
	defer timer.Close()
	defer context.AfterFunc(ctx, timer.Close)()
	for _, index := range indexes {
		rowIndex := g.jobs[index].Row
		if !g.reserveInputMemory(ctx, rowIndex) {
			break
		}
		row, input := &g.Trace.Rows[rowIndex], g.inputs.GetInput(int(rowIndex))
		if delay := row.Offset - time.Since(g.start); delay > 0 {
			timer.Set(max(delay, minSenderSleep))
			timer.Wait()
		}
		job := client.Job{Kernel: row.GetKernel(), Cost: row.Cost, Input: input, Observer: func(event client.Event) { g.observeEvent(index, &event) }}
		if row.Cost == 0 {
			job.Cost = client.ZeroCost
		}
		if err := g.startJob(ctx, index, job); err != nil {
			return err
		}
		g.sendLags[index] = time.Since(g.start) - row.Offset
	}
	return nil
}

// reserveInputMemory returns false if ctx has ended.
func (g *Generator) reserveInputMemory(ctx context.Context, rowIndex uint32) bool {
	byteCount := g.inputs.GetAllocatedBytes(int(rowIndex))
	return ctx.Err() == nil && (byteCount == 0 || g.inputMemory.Acquire(ctx, byteCount) == nil)
}

// startJob retries while the device's outbox is full, which delays the sender's later jobs too.
func (g *Generator) startJob(ctx context.Context, index uint32, job client.Job) error {
	rowIndex := g.jobs[index].Row
	for ctx.Err() == nil {
		_, err := g.devices[g.Trace.Rows[rowIndex].Device].Start(job)
		if err == nil {
			return nil
		}
		refusal, refused := errors.AsType[*client.RefusedError](err)
		if !refused {
			return fmt.Errorf("row %d: %w", rowIndex, err)
		}
		g.observeEvent(index, &client.Event{Kind: client.EventRefusal})
		node.SleepUntil(ctx, time.Now().Add(refusal.RetryAfter))
	}
	return nil
}

// observeEvent runs on the SDK's goroutines, so it does little and never blocks.
func (g *Generator) observeEvent(index uint32, event *client.Event) {
	if event.Kind == client.EventUpload {
		return
	}
	job, now, id := &g.jobs[index], time.Since(g.start), g.Layout.Manifest.ID()
	job.Sequence = event.JobID.Sequence
	switch event.Kind {
	case client.EventRefusal:
		if job.RefusalCount++; job.RefusalCount == 1 {
			job.RefusalTime = now
		}
		g.recordRefusal(g.Trace.Rows[job.Row].Owner, event.Refusal.Reason)
	case client.EventAck:
		checkpoint := &event.Ack.Checkpoint.Checkpoint
		job.AckTime, job.Assignment = now, history.ComputeFingerprint(id, event.Ack.Record, checkpoint)
		g.recordProgress(checkpoint.Height)
		g.prober.offerJob(index, job.Row, &event.Ack.Record.Request)
	case client.EventOutcome:
		outcome := &event.Result.Certificate.Outcome
		checkpoint := &outcome.Checkpoint.Checkpoint
		job.OutcomeTime, job.Outcome, job.Status = now, history.ComputeFingerprint(id, outcome.Record, checkpoint), event.Result.Status
		job.Voters, g.outputHashes[index] = listVoters(event.Result), maphash.Bytes(outputSeed, event.Result.Output)
		g.recordProgress(checkpoint.Height)
		g.endJob(job)
	case client.EventError:
		g.recordError(job.Row, event.Err)
		g.endJob(job)
	}
}

func (g *Generator) endJob(job *history.Job) {
	if byteCount := g.inputs.GetAllocatedBytes(int(job.Row)); byteCount > 0 {
		g.inputMemory.Release(byteCount)
	}
	g.endedCount.Add(1)
}

// listVoters does not rely on the SDK's own count of matching votes.
func listVoters(result *client.Result) (voters uint8) {
	for _, signed := range result.Certificate.Votes {
		vote := &signed.Vote
		if slices.Equal(vote.Output, result.Output) && vote.RequestDigest == result.Certificate.Outcome.Record.RequestDigest {
			voters |= 1 << vote.Worker.Owner
		}
	}
	return voters
}

func (g *Generator) recordProgress(height uint64) {
	g.progressCount.Add(1)
	for known := g.maxHeight.Load(); known < height && !g.maxHeight.CompareAndSwap(known, height); {
		known = g.maxHeight.Load()
	}
}

func (g *Generator) recordRefusal(owner record.Owner, reason string) {
	const maxReasonCount = 100
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if counts := g.load.RefusalReasons; !g.closed.Load() && g.isHonest[owner] && (counts[reason] > 0 || len(counts) < maxReasonCount) {
		counts[reason]++
	}
}

func (g *Generator) recordError(row uint32, err error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if !g.closed.Load() && len(g.load.Errors) < maxErrorCount {
		g.load.Errors[row] = err.Error()
	}
}

// waitForOutcomes returns after the end of the trace, once all jobs have ended or progress has.
func (g *Generator) waitForOutcomes(ctx context.Context) error {
	defer g.closed.Store(true)
	duration := g.Trace.GetDuration()
	timeout := duration + DrainTimeout
	for _, offset := range faults.ListTransitions(g.Faults, duration) {
		if offset <= duration+maxFaultWait {
			timeout = max(timeout, offset+DrainTimeout)
		}
	}
	progressCount, logTime := int64(0), progressInterval
	// Hundreds of shards on one machine must not wake each other's cores while nothing can end the wait.
	for node.SleepUntil(ctx, time.Now().Add(min(max(duration-time.Since(g.start), drainPollInterval), time.Second))) {
		now, endedCount := time.Since(g.start), int(g.endedCount.Load())
		count := g.progressCount.Load()
		if g.ShareProgress != nil {
			count = g.ShareProgress(count)
		}
		if count != progressCount {
			progressCount, timeout = count, max(timeout, now+DrainTimeout)
		}
		if now >= timeout || now >= duration && endedCount == len(g.jobs) {
			break
		}
		if now >= logTime {
			g.Logger.Info("replaying", "offset", logTime, "ended_jobs", endedCount, "jobs", len(g.jobs))
			logTime += progressInterval
		}
	}
	return ctx.Err()
}

// Finish probes the seats until ctx ends, compares all outputs, and returns the history.
func (g *Generator) Finish(ctx context.Context) (*history.Load, error) {
	g.load.Jobs, g.load.MaxHeight = g.jobs, g.maxHeight.Load()
	g.load.Probes = g.prober.probeAfterRun(ctx)
	if lags := latency.ComputePercentiles(g.sendLags, len(g.sendLags)); lags.Max != nil {
		g.load.Summary.SendLagP99Ms, g.load.Summary.SendLagMaxMs = *lags.P99, *lags.Max
	}
	err := runInParallel(len(g.jobs), func(index int) error {
		job := &g.jobs[index]
		if job.Status != record.StatusCertified {
			return nil
		}
		expected, err := g.inputs.ComputeOutput(context.WithoutCancel(ctx), int(job.Row))
		job.OutputCorrect = maphash.Bytes(outputSeed, expected) == g.outputHashes[index]
		return err
	})
	return &g.load, err
}
