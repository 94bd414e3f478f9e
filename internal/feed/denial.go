package feed

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// denialTimeout is how long the denials of fewer than record.Quorum seats must block the feed before it ends.
const denialTimeout = 10 * time.Second

// DenialError ends a feed that ConfirmationCount or more seats deny.
type DenialError struct {
	// Code is CodeOutOfRange for a pruned cursor, CodeUnauthenticated, or CodeUnimplemented for seats without a feed.
	Code connect.Code
	// SeatCount is below record.Quorum if the other seats, which have confirmed nothing, may still serve the feed.
	SeatCount int
	// Resume is the first position that too few seats have pruned for this denial.
	Resume Position
}

// Error implements error.
func (e *DenialError) Error() string {
	return fmt.Sprintf("%d seats deny the feed with the code %s", e.SeatCount, e.Code)
}

// streamFailure is the end of one seat's stream.
type streamFailure struct {
	seat record.Owner
	err  error
	code connect.Code
	// resume is set for connect.CodeOutOfRange.
	resume Position
}

func newStreamFailure(m *manifest.Manifest, seat record.Owner, err error) *streamFailure {
	failure := &streamFailure{seat: seat, err: fmt.Errorf("seat %s: %.400q", m.Owners[seat].Name, err.Error()), code: connect.CodeOf(err)}
	if callError, ok := errors.AsType[*connect.Error](err); ok && failure.code == connect.CodeOutOfRange {
		failure.resume, _ = ParseCursor(m.ID(), callError.Meta().Get(ResumeCursorHeader)) // The zero position denies nothing.
	}
	return failure
}

func (c *confirmer) listFailures() (failures []*streamFailure) {
	for seat := range c.witnesses {
		if failure := c.witnesses[seat].failure.Load(); failure != nil {
			failures = append(failures, failure)
		}
	}
	return failures
}

// findDenial returns a denial of the cursor by at least seatCount seats, or nil. With ConfirmationCount or more, two
// liars cannot raise its Resume above that of every honest seat.
func (c *confirmer) findDenial(failures []*streamFailure, seatCount int) *DenialError {
	for _, code := range []connect.Code{connect.CodeUnauthenticated, connect.CodeOutOfRange, connect.CodeUnimplemented} {
		var resumes []Position
		for _, failure := range failures {
			if failure.code == code && (code != connect.CodeOutOfRange || c.cursor.IsBefore(failure.resume)) {
				resumes = append(resumes, failure.resume)
			}
		}
		if len(resumes) >= seatCount {
			slices.SortFunc(resumes, comparePositions)
			return &DenialError{code, len(resumes), resumes[len(resumes)-seatCount]}
		}
	}
	return nil
}

// hasPrunedSinceStart reports whether ConfirmationCount seats now resume later than they first did. The results that they have
// pruned since then belong to the feed, although it has had no confirmation if it started at the end of an idle log.
func (c *confirmer) hasPrunedSinceStart(failures []*streamFailure) bool {
	laterCount := 0
	for _, failure := range failures {
		if first := &c.firstResumes[failure.seat]; *first == (Position{}) {
			*first = failure.resume
		} else if first.IsBefore(failure.resume) {
			laterCount++
		}
	}
	return laterCount >= ConfirmationCount
}

// assessFailures is called while the cursor cannot advance. It returns the error that ends the feed, or nil.
func (c *confirmer) assessFailures(failures []*streamFailure) error {
	c.skipsPruned = c.skipsPruned && !c.hasPrunedSinceStart(failures)
	// The log is never idle at a pruned position. Elsewhere, the cursor may rest while enough streams are open.
	denial, openCount := c.findDenial(failures, ConfirmationCount), record.OwnerCount-len(failures)
	// Seats that are no witnesses may hold the range. They are asked once the consumer has taken the queued ranges.
	if c.isReduced.Load() || openCount >= ConfirmationCount && (denial == nil || denial.Code != connect.CodeOutOfRange) {
		c.blockedSince = time.Time{}
		return nil
	} else if c.blockedSince.IsZero() {
		c.blockedSince = time.Now()
	}
	hasTimedOut := time.Since(c.blockedSince) >= denialTimeout
	if conclusive := c.findDenial(failures, record.Quorum); !hasTimedOut || conclusive != nil && !c.skipsPruned {
		denial = conclusive
	}
	switch {
	case denial != nil && denial.Code == connect.CodeOutOfRange && c.skipsPruned:
		// The timeout continues, or two liars in the quorum could postpone it by denying one position at a time.
		if c.cursor = denial.Resume; hasTimedOut {
			c.blockedSince = time.Time{}
		}
	case denial != nil:
		return denial
	case hasTimedOut:
		c.waitWarnings.Do(func() {
			c.Logger.Warn("the feed waits for seats", "open_streams", openCount, "needed", ConfirmationCount, "error", failures[0].err)
		})
	}
	return nil
}
