package statuspage

import (
	"errors"
	"fmt"
	"iter"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kaldmark-port/tallyport/internal/ledger"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	maxEvidenceRows = 8
	// evidenceMaxAge is how long the list can miss the effect of a backfill or a prune.
	evidenceMaxAge = time.Minute
	// jobKeyFormat takes the height and the index of an evidence record.
	jobKeyFormat = "%d-%d"
)

// evidenceRow is the public part of an evidence record. The record itself holds jobs' outputs.
type evidenceRow struct {
	Kind    string `json:"kind"`
	Accused string `json:"accused"`
	Height  uint64 `json:"height"`
	TimeMs  uint64 `json:"time_ms"`
	// JobKey selects the timeline of the job that the evidence concerns. It is empty if there is no such job.
	JobKey string `json:"job_key,omitempty"`
}

// evidenceCache keeps each refresh of the page from reading ledger chunks.
type evidenceCache struct {
	isStale atomic.Bool

	mutex    sync.Mutex
	loadedAt time.Time     // guarded by mutex
	rows     []evidenceRow // immutable; guarded by mutex
}

// listEvidence returns the newest evidence records, newest first.
func (p *Page) listEvidence() ([]evidenceRow, error) {
	cache := &p.evidence
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if !cache.isStale.Swap(false) && time.Since(cache.loadedAt) < evidenceMaxAge {
		return cache.rows, nil
	}
	records, err := p.config.Ledger.ListEvidence(maxEvidenceRows)
	if err != nil {
		cache.isStale.Store(true)
		return nil, fmt.Errorf("listing evidence: %w", err)
	}
	cache.loadedAt, cache.rows = time.Now(), make([]evidenceRow, len(records))
	for index, proven := range records {
		checkpoint := &proven.Checkpoint.Checkpoint
		cache.rows[index] = evidenceRow{proven.Record.Kind.String(), p.getOwnerName(checkpoint.Epoch, proven.Record.Accused), checkpoint.Height, checkpoint.WallTimeMs, ""}
		if proven.Record.GetRequestDigest() != nil {
			cache.rows[index].JobKey = fmt.Sprintf(jobKeyFormat, checkpoint.Height, proven.Index)
		}
	}
	return cache.rows, nil
}

// findEvidenceJob returns the job for an evidenceRow.JobKey.
func (p *Page) findEvidenceJob(key string) (record.JobID, error) {
	var height, index uint64
	if _, err := fmt.Sscanf(key, jobKeyFormat, &height, &index); err != nil {
		return record.JobID{}, fmt.Errorf("evidence must be HEIGHT-INDEX: %w", err)
	}
	if entry, err := p.config.Ledger.ReadEntry(height); err == nil && index < uint64(len(entry.Records)) {
		if evidence, ok := entry.Records[index].(*record.Evidence); ok && evidence.GetRequestDigest() != nil {
			if request := ledger.FindRequest(p.config.Manifest.ID(), p.readStoredRange, height, *evidence.GetRequestDigest()); request != nil {
				return request.JobID, nil
			}
		}
	}
	return record.JobID{}, errors.New("this seat's ledger lacks the job of that evidence: it is archived, or not yet backfilled")
}

// readStoredRange starts after the last gap or pruned height within heights, at which Ledger.ReadRange would end.
func (p *Page) readStoredRange(heights ledger.Range) iter.Seq2[*record.LedgerEntry, error] {
	store := p.config.Ledger
	if stored := (ledger.RangeSet{heights}).Subtract(store.ListGaps()...).Subtract(store.ListPruned()...); len(stored) > 0 {
		heights = stored[len(stored)-1]
	}
	return store.ReadRange(heights)
}
