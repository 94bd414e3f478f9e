package ledger

import (
	"iter"

	"github.com/kaldmark-port/tallyport/record"
)

// FindRequest reads windows that double from the first size to the last, which is above a job's lifetime.
const (
	firstRequestWindowHeights = 64
	lastRequestWindowHeights  = 16_384
)

// FindRequest returns the request with requestDigest that was assigned shortly before height, or nil. No
// index has request digests, which are all that evidence holds. It skips what readRange cannot read.
func FindRequest(id record.ConsortiumID, readRange func(Range) iter.Seq2[*record.LedgerEntry, error], height uint64, requestDigest record.Digest) *record.Request {
	request, _ := findAssignment(id, readRange, height, requestDigest)
	return request
}

// findAssignment is FindRequest, and also returns the assignment's height.
func findAssignment(id record.ConsortiumID, readRange func(Range) iter.Seq2[*record.LedgerEntry, error], height uint64, requestDigest record.Digest) (*record.Request, uint64) {
	for count := uint64(firstRequestWindowHeights); height > 0 && count <= lastRequestWindowHeights; count *= 2 {
		window := Range{First: height - min(height, count) + 1, Last: height}
		for entry, err := range readRange(window) {
			if err != nil {
				continue
			}
			for _, item := range entry.Records {
				if assignment, ok := item.(*record.Assignment); ok && id.Hash(&assignment.Request) == requestDigest {
					return &assignment.Request, entry.Checkpoint.Height
				}
			}
		}
		height = window.First - 1
	}
	return nil, 0
}
