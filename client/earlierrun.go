package client

import (
	"context"
	"errors"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/record"
)

// This file searches the log for a job that a copy of the directory, or the directory before a rollback, has run under
// another ID. Such a run has the same content, capture time included, and was logged after the job was queued.

const (
	// maxSearchedJobs bounds the jobs that are read among those that were logged after a job was queued.
	maxSearchedJobs = 1024
	// maxUncorrectedJobs is that bound for a search that assumes a step of a clock.
	maxUncorrectedJobs = 16
	// logTimeMargin is how far a checkpoint's time may precede the submission of its requests, unless the log stalls.
	logTimeMargin = 3 * time.Second
	// prefetchHedgeDelay keeps concurrent reads that fill a slow link from asking every seat.
	prefetchHedgeDelay = readTimeout / 2
	searchedExtension  = ".searched"
)

var refusalOfSearch = &hint{retryAfter: defaultRetryAfter, reason: "the directory's state is old, and the log is being searched for an earlier run of its jobs"}

// loggedJob is what the search keeps of an ack. It is zero for an archived job.
type loggedJob struct {
	request  *record.Request
	loggedAt time.Time
}

// earlierRun is the result of a search.
type earlierRun struct {
	// request is nil unless the job, or one of its successors, is in the log.
	request *record.Request
	// uncertainty, unless it is nil, is why the job may be there although the search has not found it.
	uncertainty error
}

// searchedRange is the content of LOCALID.searched: sequences that hold other jobs. It lets the next process continue a search.
type searchedRange struct{ first, last uint64 }

// Code lists the stored fields.
func (r *searchedRange) Code(c *codec.Codec) {
	c.Uint64(&r.first)
	c.Uint64(&r.last)
}

func (r *searchedRange) contains(sequence uint64) bool {
	return r.first <= sequence && sequence <= r.last
}

// searchedEntry is an entry with the sequences that hold no run of it, such as the failed run that it retries.
type searchedEntry struct {
	outboxEntry
	searched searchedRange
}

func (d *Device) loadSearchedRange(entry outboxEntry) (searched searchedRange) {
	_, _ = d.directory.loadFile(formatJobPath(d.directory.path, entry.localID, searchedExtension), &searched) // Without the file, the search starts again.
	return searched
}

// runSearch searches the sequences from first to last.
type runSearch struct {
	device      *Device
	first, last uint64
	stored      *outbox
	entry       outboxEntry
	searched    searchedRange
	// successors continue entry. A copy may have run them although entry ended there without a run.
	successors  []searchedEntry
	clockOffset time.Duration
	// isNew is that of the rebaseCause. If it is true, an equal job from before the queue time is another job.
	isNew bool
	// lastSeat is nil, or the seat that sent the latest proof. The next read asks it first.
	lastSeat atomic.Pointer[record.Owner]
	// err is that of the first failed read. All jobs count as archived after it.
	err error
}

func hasSameContent(first, second record.Request) bool {
	first.JobID, first.PreviousDigest = second.JobID, second.PreviousDigest
	return first == second
}

// findEarlierRun searches for the first job that a rebase of cause.request would renumber, and for its successors.
func (d *Device) findEarlierRun(cause *rebaseCause, newest head, heads []statedHead) (earlierRun, error) {
	search, err := d.newRunSearch(cause.request, newest)
	if search == nil {
		return earlierRun{}, err
	}
	d.shard.mutex.Lock()
	if d.state == stateRebasing {
		d.lastRefusal = refusalOfSearch
	}
	d.shard.mutex.Unlock()
	queuedAtMs := search.entry.getQueuedAtMs()
	clockOffset := computeClockOffset(heads)
	queuedAt := correctQueueTime(queuedAtMs, clockOffset)
	search.clockOffset, search.isNew = clockOffset, cause.isNew
	var result earlierRun
	switch {
	case cause.isNew:
	case search.last-search.first < maxUncorrectedJobs: // Any clock may have stepped, and so few jobs can all be read.
		result = search.searchSince(time.UnixMilli(0), maxUncorrectedJobs)
	case clockOffset > logTimeMargin: // The device's clock may have been correct when the job was queued.
		result = search.searchSince(queuedAt, maxUncorrectedJobs)
	}
	if result.request == nil || !hasSameContent(*result.request, *search.entry.request) {
		result = search.searchSince(queuedAt.Add(clockOffset), maxSearchedJobs)
	}
	isOnlyOwnID := search.first == search.last && search.last == cause.request.JobID.Sequence // The head's digest decides.
	if errors.Is(result.uncertainty, ErrArchived) && (isOnlyOwnID || !cause.hasWaited || !hasPrunedSince(heads, queuedAtMs)) {
		result.uncertainty = nil
	}
	if result.uncertainty != nil {
		result.request = nil // It is that of a successor, which gets a rebase of its own.
	}
	return result, search.err
}

// newRunSearch returns nil if no job would be renumbered, or if no sequence can hold it.
func (d *Device) newRunSearch(request *record.Request, newest head) (search *runSearch, _ error) {
	err := d.changeOutbox(func(stored *outbox) error {
		search = nil
		index, first := stored.findRequest(request), min(stored.head.sequence+1, request.JobID.Sequence)
		if index < 0 || stored.entries[index].isLogged || first > newest.sequence {
			return nil
		}
		chain := (&outbox{entries: slices.Clone(stored.entries)}).removeChain(d.shard.client.manifest.ID(), index)
		if index = slices.IndexFunc(chain, func(entry outboxEntry) bool { return !d.isDroppedIfVoid(entry) }); index >= 0 {
			search = &runSearch{device: d, first: first, last: newest.sequence, stored: stored, entry: chain[index]}
			search.searched = d.loadSearchedRange(search.entry)
			for _, entry := range slices.DeleteFunc(chain[index+1:], d.isDroppedIfVoid) {
				search.successors = append(search.successors, searchedEntry{entry, d.loadSearchedRange(entry)})
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return search, nil
}

// searchSince reads the jobs that may have been logged after queuedAt, by the seats' clocks. It stops maxJobCount jobs after that time.
func (s *runSearch) searchSince(queuedAt time.Time, maxJobCount uint64) (result earlierRun) {
	start := s.findFirstSince(queuedAt.Add(-logTimeMargin))
	// The first checkpoints after a stall have a time from before it.
	for !s.isNew && start > s.first && s.hasOpenContent(s.getJob(start-1).request) {
		start--
	}
	if start > s.first && s.getJob(start-1).request == nil {
		result.uncertainty = errMayHaveRun
	}
	end := s.last
	if end+1-start > maxJobCount {
		end = min(end, s.findFirstSince(queuedAt.Add(dateResolution))+maxJobCount-1)
	}
	s.prefetchJobs(start, end)
	for sequence := start; sequence <= end; sequence++ {
		if s.searched.contains(sequence) {
			continue
		} else if job := s.getJob(sequence); s.isMatch(job) {
			if result.request = job.request; hasSameContent(*job.request, *s.entry.request) {
				result.uncertainty = nil
			}
			return result
		} else if job.request == nil {
			result.uncertainty = errMayHaveRun
		}
	}
	if end < s.last {
		result.uncertainty = errSearchLimit
	}
	return result
}

// findFirstSince returns the first sequence that is not archived and was logged at or after since, or s.last + 1.
func (s *runSearch) findFirstSince(since time.Time) uint64 {
	isEarlier := func(sequence uint64) bool { return s.getJob(sequence).loggedAt.Before(since) }
	if isEarlier(s.last) {
		return s.last + 1
	}
	return s.first + uint64(sort.Search(int(s.last-s.first), func(index int) bool { return !isEarlier(s.first + uint64(index)) }))
}

// isMatch reports whether job is a run of s.entry or of a successor. It excludes the request of another open job with the same content.
func (s *runSearch) isMatch(job loggedJob) bool {
	isRunOfSuccessor := func(entry searchedEntry) bool {
		return hasSameContent(*job.request, *entry.request) && !entry.searched.contains(job.request.JobID.Sequence) &&
			job.loggedAt.Sub(correctQueueTime(entry.getQueuedAtMs(), s.clockOffset)) >= s.clockOffset-logTimeMargin
	}
	return job.request != nil && (hasSameContent(*job.request, *s.entry.request) || slices.ContainsFunc(s.successors, isRunOfSuccessor)) &&
		s.stored.findRequest(job.request) < 0
}

func (s *runSearch) hasOpenContent(logged *record.Request) bool {
	return logged != nil && slices.ContainsFunc(s.stored.entries, func(entry outboxEntry) bool { return hasSameContent(*logged, *entry.request) })
}

func (s *runSearch) getJob(sequence uint64) (job loggedJob) {
	if s.err == nil {
		job, s.err = s.fetchLoggedJob(sequence, silenceTimeout)
	}
	return job
}

// prefetchJobs reads the jobs from start to end as fast as the link allows, until one matches or a read fails.
func (s *runSearch) prefetchJobs(start, end uint64) {
	var reads sync.WaitGroup
	var isDone atomic.Bool
	var readCount atomic.Int32
	c, searched := s.device.shard.client, searchedRange{start, start - 1}
	for sequence := start; sequence <= end && s.err == nil && !isDone.Load(); sequence++ {
		if s.searched.contains(sequence) {
			continue
		} else if job, isCached := s.device.getCachedJob(sequence); s.isMatch(job) {
			break
		} else if isCached {
			continue
		}
		releaseSlot := c.acquireHeadPollSlot(c.ctx)
		s.storeProgress(&searched)
		hedgeDelay := prefetchHedgeDelay
		if readCount.Add(1) <= 2 { // These fill no link. With one slot, a slow read overlaps the next.
			hedgeDelay = silenceTimeout
		}
		reads.Go(func() {
			job, err := s.fetchLoggedJob(sequence, hedgeDelay)
			isDone.CompareAndSwap(false, err != nil || s.isMatch(job))
			readCount.Add(-1)
			releaseSlot(err == nil)
		})
	}
	reads.Wait()
}

// storeProgress extends searched over the jobs that have arrived, and stores it if that is beyond s.searched.
func (s *runSearch) storeProgress(searched *searchedRange) {
	for ; ; searched.last++ {
		if job, _ := s.device.getCachedJob(searched.last + 1); !s.searched.contains(searched.last+1) && (job.request == nil || s.isMatch(job)) {
			break
		}
	}
	if searched.last > s.searched.last && searched.last >= searched.first {
		if s.searched.first == 1 { // It may exclude a retry's failed run. The jobs between the two ranges precede the queue time.
			searched.first = 1
		}
		s.searched = *searched
		s.device.directory.writeUnsyncedFile(s.getSearchedPath(), searched)
	}
}

func (s *runSearch) getSearchedPath() string {
	return formatJobPath(s.device.directory.path, s.entry.localID, searchedExtension)
}

func (d *Device) getCachedJob(sequence uint64) (job loggedJob, isCached bool) {
	d.shard.mutex.Lock()
	defer d.shard.mutex.Unlock()
	job, isCached = d.loggedJobs[sequence]
	return job, isCached
}

// fetchLoggedJob reads a sequence that is at or below the device's head.
func (s *runSearch) fetchLoggedJob(sequence uint64, extraHedgeDelay time.Duration) (loggedJob, error) {
	d := s.device
	job, isCached := d.getCachedJob(sequence)
	if isCached {
		return job, nil
	}
	ctx, cancel := context.WithTimeout(d.shard.client.ctx, maxReadTimeout)
	defer cancel()
	ack, err := s.fetchAck(ctx, sequence, extraHedgeDelay)
	if err != nil {
		return job, err
	} else if ack != nil {
		job = loggedJob{new(ack.Record.Request), time.UnixMilli(int64(ack.Checkpoint.Checkpoint.WallTimeMs))}
	}
	d.shard.mutex.Lock()
	defer d.shard.mutex.Unlock()
	if d.loggedJobs == nil {
		d.loggedJobs = map[uint64]loggedJob{}
	}
	d.loggedJobs[sequence] = job
	return job, nil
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
