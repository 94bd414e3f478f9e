package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kaldmark-port/tallyport/record"
)

// This file searches the log for the jobs that a copy of the directory, or the directory before a rollback, has run under
// other IDs. The nonce identifies such a run. A job's age, if it is known, only excludes the requests that are older.

const (
	// maxSearchedJobs bounds the requests that were logged since a job was queued. If there are more, the search cannot tell.
	maxSearchedJobs = 1024
	// The state stores the progress after each batch of reads, whose size doubles.
	minSearchBatchSize, maxSearchBatchSize = 4, 64
	// maxLogClockLead is how far the log clock can advance beyond the time that has passed.
	maxLogClockLead = 6 * time.Second
	// A job is new for newJobTime, plus the round trips of asking each seat. Since its own process has queued it, a copy
	// can hardly have run it: the search reads one request for each open job and maxOtherJobsIfNew more, and ignores archived ones.
	newJobTime        = 2 * time.Second
	maxOtherJobsIfNew = 16
	// prefetchHedgeDelay keeps concurrent reads that fill a slow link from asking every seat.
	prefetchHedgeDelay = 5 * time.Second
)

func (c *Client) getNewJobTime() time.Duration {
	return newJobTime + record.OwnerCount*(coldRoundTrips+1)*c.roundTrip.get()
}

// isSameJob compares all but the position in the chain. Without nonces, it cannot tell two jobs with equal content and capture time apart.
func isSameJob(first, second record.Request) bool {
	first.JobID, first.PreviousDigest = second.JobID, second.PreviousDigest
	return first == second
}

// earlierRun is the result of the search for one job.
type earlierRun struct {
	// request is nil unless the job is in the log.
	request *record.Request
	// uncertainty, unless it is nil, is why the job may be there although the search has not found it.
	uncertainty error
	// firstSequence is the lowest that is left to read.
	firstSequence uint64
}

// runSearch searches the sequences up to last.
type runSearch struct {
	device *Device
	last   uint64
	heads  []statedHead
	// startedAt is the time to which the ages of the jobs refer.
	startedAt time.Time
	// logClockMs is at most the present log clock.
	logClockMs uint64
	// acks holds a *record.Ack by sequence, which is nil for an archived job.
	acks sync.Map
	// lastSeat is nil, or the seat that sent the latest proof. The next read asks it first.
	lastSeat atomic.Pointer[record.Owner]
	// err points to the error of the first failed read. All jobs count as archived after it.
	err atomic.Pointer[error]
}

// findEarlierRuns returns, by local ID, the results for request and its successors in stored, up to lastSequence.
func (d *Device) findEarlierRuns(stored *outbox, request *record.Request, lastSequence uint64, heads []statedHead) (map[uint64]*earlierRun, error) {
	index, first := stored.findRequest(request), min(stored.head.sequence+1, request.JobID.Sequence)
	if index < 0 || stored.entries[index].isLogged || first > lastSequence {
		return nil, nil
	}
	others := &outbox{entries: slices.Clone(stored.entries)}
	chain := slices.DeleteFunc(others.removeChain(d.shard.client.manifest.ID(), index), func(entry outboxEntry) bool { return entry.pinned })
	search := &runSearch{device: d, last: lastSequence, heads: heads, logClockMs: findLogClockMs(heads), startedAt: time.Now()}
	// The head's digest shows whether its archived request is that of the same ID here.
	isOnlyOwnID := first == lastSequence && first == request.JobID.Sequence
	runs, now, hasOwnJob := map[uint64]*earlierRun{}, readQueueTime(), false
	for _, entry := range chain {
		age := entry.queuedAt.getAge(now)
		hasOwnJob = hasOwnJob || d.hasQueued(entry.localID) // The jobs after it are newer still.
		isNew := hasOwnJob && age < d.shard.client.getNewJobTime()
		start := max(first, entry.firstSequence)
		if count := uint64(len(chain) + maxOtherJobsIfNew); isNew && lastSequence > count {
			start = max(start, lastSequence-count+1)
		}
		runs[entry.localID] = search.boundSearch(start, age, isNew || isOnlyOwnID)
	}
	err := search.readRuns(chain, others, runs)
	return runs, err
}

// hasQueued reports whether a call of this process has added the job. It takes the shard's mutex.
func (d *Device) hasQueued(localID uint64) bool {
	d.shard.mutex.Lock()
	defer d.shard.mutex.Unlock()
	return d.proxies[localID] != nil && d.proxies[localID].isStored && !d.proxies[localID].resumed
}

// boundSearch skips the sequences from first on that are archived, or older than a job of age.
func (s *runSearch) boundSearch(first uint64, age time.Duration, ignoresArchive bool) *earlierRun {
	isSkipped := func(sequence uint64) bool { return s.isOlder(sequence, age+maxLogClockLead) }
	run := &earlierRun{firstSequence: first}
	switch {
	case first > s.last:
	case isSkipped(s.last):
		run.firstSequence = s.last + 1
	case isSkipped(first):
		run.firstSequence += uint64(sort.Search(int(s.last-first), func(index int) bool { return !isSkipped(first + uint64(index)) }))
	}
	if run.firstSequence > first && s.getAck(run.firstSequence-1, silenceTimeout) == nil && !ignoresArchive &&
		(age == unknownAge || mayHavePrunedSince(s.heads, s.startedAt.Add(-age))) {
		run.uncertainty = errMayHaveRun
	}
	if run.firstSequence+maxSearchedJobs <= s.last && !s.isOlder(s.last-maxSearchedJobs, age) {
		run.firstSequence, run.uncertainty = s.last+1, errSearchLimit
	}
	return run
}

// isOlder reports whether sequence is archived, or was logged at least age ago by the log clock.
func (s *runSearch) isOlder(sequence uint64, age time.Duration) bool {
	ack := s.getAck(sequence, silenceTimeout)
	if ack == nil {
		return true
	}
	s.logClockMs = max(s.logClockMs, ack.Checkpoint.Checkpoint.ClockMs) // A seat of 392890d states none.
	return s.logClockMs-ack.Checkpoint.Checkpoint.ClockMs >= uint64(age.Milliseconds())
}

// readRuns completes runs. It gives each request to at most one entry of chain, and none that an entry of others has.
func (s *runSearch) readRuns(chain []outboxEntry, others *outbox, runs map[uint64]*earlierRun) error {
	for batchSize := uint64(minSearchBatchSize); s.err.Load() == nil; batchSize = min(2*batchSize, maxSearchBatchSize) {
		first := s.last + 1
		for _, run := range runs {
			if run.request == nil {
				first = min(first, run.firstSequence)
			}
		}
		if first > s.last {
			return nil
		}
		last := min(first+batchSize-1, s.last)
		s.prefetchAcks(first, last)
		for sequence := first; sequence <= last; sequence++ {
			ack := s.getAck(sequence, silenceTimeout)
			isAssigned := ack != nil && others.findRequest(&ack.Record.Request) >= 0
			for _, entry := range chain {
				switch run := runs[entry.localID]; {
				case run.request != nil || run.firstSequence != sequence:
				case ack == nil:
					run.firstSequence, run.uncertainty = sequence+1, errMayHaveRun
				case !isAssigned && isSameJob(ack.Record.Request, *entry.request):
					run.request, run.uncertainty, isAssigned = &ack.Record.Request, nil, true
				default:
					run.firstSequence++
				}
			}
		}
		if last < s.last {
			s.storeProgress(runs, s.last-last)
		}
	}
	return *s.err.Load()
}

// storeProgress lets the next process continue the search, and tells the callers about it.
func (s *runSearch) storeProgress(runs map[uint64]*earlierRun, remainingCount uint64) {
	d := s.device
	_ = d.changeOutbox(func(stored *outbox) error { // Without it, the requests are only read again.
		for index, entry := range stored.entries {
			if run := runs[entry.localID]; run != nil && run.uncertainty == nil {
				stored.entries[index].firstSequence = max(entry.firstSequence, run.firstSequence)
			}
		}
		return nil
	})
	d.shard.lock()
	defer d.shard.unlock()
	if d.progressAt = d.shard.now; d.state == stateRebasing && len(d.unacked) > 0 {
		d.lastRefusal = &hint{retryAfter: defaultRetryAfter, reason: fmt.Sprintf("the directory's state is old, and %d logged jobs are left to search for an earlier run", remainingCount)}
		d.reportRefusal()
	}
}

// prefetchAcks reads the jobs from first to last as fast as the link allows.
func (s *runSearch) prefetchAcks(first, last uint64) {
	var reads sync.WaitGroup
	var readCount atomic.Int32
	c := s.device.shard.client
	for sequence := first; sequence <= last && s.err.Load() == nil; sequence++ {
		if _, isCached := s.acks.Load(sequence); isCached {
			continue
		}
		releaseSlot, hedgeDelay := c.acquireReadWindow(c.ctx, proofBytes), prefetchHedgeDelay
		if readCount.Add(1) <= 2 { // These fill no link. With one slot, a slow read overlaps the next.
			hedgeDelay = silenceTimeout
		}
		reads.Go(func() {
			s.getAck(sequence, hedgeDelay)
			readCount.Add(-1)
			releaseSlot(s.err.Load() == nil)
		})
	}
	reads.Wait()
}

// getAck reads a sequence that is at or below the device's head.
func (s *runSearch) getAck(sequence uint64, extraHedgeDelay time.Duration) *record.Ack {
	if cached, isCached := s.acks.Load(sequence); isCached {
		return cached.(*record.Ack)
	} else if s.err.Load() != nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(s.device.shard.client.ctx, readTimeout)
	defer cancel()
	ack, err := s.fetchAck(ctx, sequence, extraHedgeDelay)
	if err != nil {
		s.err.CompareAndSwap(nil, &err)
	}
	s.acks.Store(sequence, ack)
	return ack
}

// fetchAck returns the ack of a logged job, or nil if that is archived. Like Handle.isArchived, it accepts that
// some seats of the quorum have lost their disks instead.
func (s *runSearch) fetchAck(ctx context.Context, sequence uint64, extraHedgeDelay time.Duration) (*record.Ack, error) {
	c := s.device.shard.client
	question, err := c.newJobPoll(s.device.identity, record.JobID{Device: s.device.id, Sequence: sequence}, ReadOptions{})
	if err != nil {
		return nil, err
	}
	if seat := s.lastSeat.Load(); seat != nil {
		index := slices.Index(question.seats, *seat)
		question.seats[0], question.seats[index] = *seat, question.seats[0]
	}
	question.extraHedgeDelay = extraHedgeDelay
	isArchived := false
	replies, err := question.run(ctx, c, func(replies []reply[*JobState]) time.Duration {
		archivedCount := len(slices.DeleteFunc(slices.Clone(replies), func(current reply[*JobState]) bool { return !errors.Is(current.err, ErrArchived) }))
		switch isArchived = archivedCount >= record.VoteQuorum && len(replies) >= record.Quorum; {
		case len(listValues(replies)) > 0:
			return noGrace
		case isArchived:
			return quorumGrace
		}
		return question.assessErrors(replies, false)
	})
	if index := slices.IndexFunc(replies, func(current reply[*JobState]) bool { return current.err == nil }); index >= 0 {
		s.lastSeat.Store(new(replies[index].seat))
		return replies[index].value.Ack, nil
	} else if err != nil || isArchived {
		return nil, err
	}
	return nil, question.explainReplies(ctx, replies)
}
