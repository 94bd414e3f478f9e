package statuspage

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"
)

const (
	maxEvidenceRows = 8
	// evidenceMaxAge is how long the list can miss the effect of a backfill or a prune.
	evidenceMaxAge = time.Minute
)

// evidenceRow is the public part of an evidence record. The record itself holds jobs' outputs.
type evidenceRow struct {
	Kind    string `json:"kind"`
	Accused string `json:"accused"`
	Height  uint64 `json:"height"`
	TimeMs  uint64 `json:"time_ms"`
}

// evidenceCache keeps each refresh of the page from reading ledger chunks.
type evidenceCache struct {
	isStale atomic.Bool

	mutex    sync.Mutex
	loadedAt time.Time     // guarded by mutex
	rows     []evidenceRow // immutable; guarded by mutex
}

// NotifyEvidence reports that the ledger has a new evidence record. It never blocks.
func (p *Page) NotifyEvidence() { p.evidence.isStale.Store(true) }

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
		cache.rows[index] = evidenceRow{proven.Record.Kind.String(), p.getOwnerName(proven.Record.Accused), checkpoint.Height, checkpoint.WallTimeMs}
	}
	return cache.rows, nil
}
