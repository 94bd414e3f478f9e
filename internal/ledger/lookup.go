package ledger

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/record"
)

// Job is what the ledger holds about one job.
type Job struct {
	Ack        *record.Ack
	Extensions []record.Proven[*record.Extension]
	// Certificate is nil while the job is open, or if Incomplete hides its outcome or votes.
	Certificate *record.Certificate
	// Incomplete is true if heights that the ledger lacks may hold the rest of the certificate.
	Incomplete bool
}

// search is one lookup of a term.
type search struct {
	// takeUnindexed, if set, gets the relevant heights that the index lacks, in place of a wait for them.
	takeUnindexed func(RangeSet)
	term          term
	// matchPosting selects among the postings of term, and matchRecord among the queued records.
	matchPosting func(uint64) bool
	matchRecord  func(record.Record) bool
	limit        int
	// evaluate receives the matching heights in ascending order, and returns the heights on which
	// its result depends. It is called again if some of those were not indexed.
	evaluate func(heights []uint64) (Range, error)
}

func (l *Ledger) runSearch(s search) error {
	var timeout <-chan time.Time
	for {
		// The queue comes first: an entry leaves it only after its postings are in the index.
		l.mutex.RLock()
		queue := slices.Clone(l.recent.getQueue())
		l.mutex.RUnlock()
		var queued []uint64
		for _, next := range queue {
			if slices.ContainsFunc(next.entry.Records, s.matchRecord) {
				queued = append(queued, next.entry.Checkpoint.Height)
			}
		}
		answer, err := l.index.findHeights(s.term, queued, s.matchPosting, s.limit)
		if err != nil {
			return err
		}
		if l.hasUncheckedHeight(answer.heights) {
			sendSignal(l.chainCheckDue)
		} else if relevant, err := s.evaluate(answer.heights); err != nil || !answer.unindexed.overlaps(relevant) {
			return err
		} else if s.takeUnindexed != nil {
			s.takeUnindexed(answer.unindexed.Intersect(relevant))
			return nil
		}
		if timeout == nil {
			timeout = time.After(l.limits.lookupTimeout)
		}
		select {
		case <-answer.changed:
		case <-timeout:
			return ErrIndexing
		case <-l.stopped:
			return l.Err()
		}
	}
}

// recordPosition locates one record.
type recordPosition struct {
	entry *record.LedgerEntry
	index int
}

// proveRecord copies the checkpoint, so that the proof does not retain the whole entry.
func proveRecord[R record.Record](l *Ledger, position recordPosition) *record.Proven[R] {
	inclusion := position.entry.ProveRecord(l.directory.consortium, position.index)
	inclusion.Checkpoint = new(*inclusion.Checkpoint)
	return &record.Proven[R]{Record: position.entry.Records[position.index].(R), Inclusion: inclusion}
}

// jobRecords holds the stored records of one job. The entry of an absent record is nil.
type jobRecords struct {
	assignment, outcome recordPosition
	extensions          []recordPosition
	// pruned is true if the index refers to a pruned record of the job.
	pruned bool
	// gaps holds the heights that were in a gap at the start or the end of the search, or when it read them.
	gaps RangeSet
}

func isRecordOfJob(item record.Record, id record.JobID) bool {
	other, found := getJobID(item)
	return found && other == id
}

func (r *jobRecords) addEntry(entry *record.LedgerEntry, id record.JobID) {
	for index, item := range entry.Records {
		if !isRecordOfJob(item, id) {
			continue
		}
		switch item.(type) {
		case *record.Assignment:
			r.assignment = recordPosition{entry, index}
		case *record.Extension:
			r.extensions = append(r.extensions, recordPosition{entry, index})
		case *record.Outcome:
			r.outcome = recordPosition{entry, index}
		}
	}
}

// getLifetime returns the heights at which the job can have records, as far as they are known.
func (r *jobRecords) getLifetime() Range {
	lifetime := AllHeights
	if r.assignment.entry != nil {
		lifetime.First = r.assignment.entry.Checkpoint.Height
	}
	if r.outcome.entry != nil {
		lifetime.Last = r.outcome.entry.Checkpoint.Height
	}
	return lifetime
}

// readEntryOrAddGap is ReadEntry, and adds a missing height to gaps. The read itself can open a gap, and a
// backfill can close it before the search ends.
func (l *Ledger) readEntryOrAddGap(height uint64, gaps *RangeSet) (*record.LedgerEntry, error) {
	entry, err := l.ReadEntry(height)
	if errors.Is(err, ErrMissing) {
		*gaps = gaps.Add(Range{height, height})
	}
	return entry, err
}

// findJobRecords returns the records of a job whose assignment is stored.
func (l *Ledger) findJobRecords(id record.JobID) (records jobRecords, err error) {
	gaps := RangeSet(l.ListGaps())
	err = l.runSearch(search{
		term:         hashJobTerm(id),
		matchRecord:  func(item record.Record) bool { return isRecordOfJob(item, id) },
		matchPosting: func(posting uint64) bool { return posting&slotMask == id.Sequence&slotMask },
		limit:        math.MaxInt,
		evaluate: func(heights []uint64) (Range, error) {
			records = jobRecords{}
			for _, height := range heights {
				entry, err := l.readEntryOrAddGap(height, &gaps)
				if err == nil {
					records.addEntry(entry, id)
				} else if !errors.Is(err, ErrNotFound) {
					return Range{}, err
				}
				records.pruned = records.pruned || errors.Is(err, ErrPruned)
			}
			return records.getLifetime(), nil
		},
	})
	records.gaps = gaps.Add(l.ListGaps()...)
	if err != nil || records.assignment.entry != nil {
		return records, err
	}
	switch {
	case records.pruned:
		err = ErrPruned
	case records.gaps.overlaps(records.getLifetime()):
		err = ErrMissing
	default:
		err = ErrNotFound
	}
	return records, fmt.Errorf("job %d/%.64s/%d: %w", id.Device.Owner, id.Device.Name, id.Sequence, err)
}

// FindJob returns the proofs of a job. Without its assignment the error is ErrMissing if a gap may
// hold it, and otherwise ErrNotFound. A pruned job gives ErrPruned only until its index keys are
// deleted; the caller tells it from an unused ID by the device's head. A job whose assignment was restored
// also gives ErrPruned if the rest of its certificate is pruned.
func (l *Ledger) FindJob(id record.JobID) (*Job, error) {
	records, err := l.findJobRecords(id)
	if err != nil {
		return nil, err
	}
	job := &Job{Ack: proveRecord[*record.Assignment](l, records.assignment)}
	for _, position := range records.extensions {
		job.Extensions = append(job.Extensions, *proveRecord[*record.Extension](l, position))
	}
	if records.outcome.entry == nil {
		absent := records.gaps.Add(l.ListPruned()...).Intersect(records.getLifetime())
		if job.Incomplete = len(absent) > 0; job.Incomplete && !records.gaps.contains(absent[0].First) {
			return nil, fmt.Errorf("height %d: %w", absent[0].First, ErrPruned)
		}
		return job, nil
	}
	job.Certificate, err = l.ProveOutcome(records.outcome.entry, records.outcome.index)
	if err == nil {
		job.Certificate.Request = job.Ack.Record.Request
	}
	if job.Incomplete = errors.Is(err, ErrNotFound) && !errors.Is(err, ErrPruned); err != nil && !job.Incomplete {
		return nil, err
	}
	return job, nil
}

// findNewest returns the newest limit stored records of type R that have the searched term and match,
// and the gaps that it could not search.
func findNewest[R record.Record](l *Ledger, searched term, limit int, match func(R) bool) (found []*record.Proven[R], gaps RangeSet, err error) {
	if limit <= 0 {
		return nil, nil, nil
	}
	l.mutex.RLock()
	stored, gaps := l.stored, l.listGapsLocked()
	l.mutex.RUnlock()
	matchRecord := func(item record.Record) bool {
		typed, ok := item.(R)
		return ok && match(typed)
	}
	heightCount := 0
	newest := search{
		term:         searched,
		matchRecord:  matchRecord,
		matchPosting: func(posting uint64) bool { return stored.contains(posting >> slotBits) },
		limit:        limit,
		evaluate: func(heights []uint64) (Range, error) {
			found, heightCount = nil, len(heights)
			for _, height := range slices.Backward(heights) {
				entry, err := l.readEntryOrAddGap(height, &gaps)
				if errors.Is(err, ErrNotFound) {
					continue
				} else if err != nil {
					return Range{}, err
				}
				for index, item := range slices.Backward(entry.Records) {
					if matchRecord(item) {
						if found = append(found, proveRecord[R](l, recordPosition{entry, index})); len(found) == limit {
							return Range{height, AllHeights.Last}, nil
						}
					}
				}
			}
			return AllHeights, nil
		},
	}
	// A height with a posting may hold no match, so limit heights may not suffice.
	for ; ; newest.limit *= 2 {
		if err := l.runSearch(newest); err != nil {
			return nil, nil, err
		} else if len(found) == limit || heightCount < newest.limit {
			return found, gaps, nil
		}
	}
}

// FindByReference returns the acks of the newest limit stored jobs of deviceOwner whose reference is
// exactly text, newest first, and the gaps that it could not search. The empty text matches nothing.
// It skips the requests for which match, unless nil, is false.
func (l *Ledger) FindByReference(deviceOwner record.Owner, text string, limit int, match func(*record.Request) bool) ([]*record.Ack, []Range, error) {
	if text == "" || len(text) > record.MaxReferenceBytes {
		return nil, nil, nil
	}
	return findNewest(l, hashReferenceTerm(deviceOwner, text), limit, func(assignment *record.Assignment) bool {
		return assignment.Request.JobID.Device.Owner == deviceOwner && assignment.Request.Reference == text && (match == nil || match(&assignment.Request))
	})
}

// ListEvidence returns the newest limit stored evidence records, newest first.
func (l *Ledger) ListEvidence(limit int) ([]*record.Proven[*record.Evidence], error) {
	found, _, err := findNewest(l, evidenceTerm, limit, func(*record.Evidence) bool { return true })
	return found, err
}
