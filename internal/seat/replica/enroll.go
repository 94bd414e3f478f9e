package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/kaldmark-port/tallyport/internal/ledger"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/internal/seat/mempool"
	"github.com/kaldmark-port/tallyport/internal/seat/operator"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	enrollPollInterval = 5 * time.Millisecond
	// enrollTimeout bounds the time in which no enrollment takes effect.
	enrollTimeout = 30 * time.Second
	// enrollScanLimit bounds how long one poll holds the state's lock.
	enrollScanLimit = 8192
)

// errSuperseded reports that an enrollment of an earlier, abandoned call took the revision.
var errSuperseded = errors.New("another enrollment took the revision")

// Enroller puts an owner's enrollments into the log, one call at a time.
type Enroller struct {
	state   *State
	mempool *mempool.Mempool
	ledger  *ledger.Ledger
	turn    chan struct{}

	known     knownKeys
	adoptOnce sync.Once
}

// NewEnroller returns an Enroller for the seat of pool.
func NewEnroller(state *State, pool *mempool.Mempool, seatLedger *ledger.Ledger) *Enroller {
	return &Enroller{
		state: state, mempool: pool, ledger: seatLedger, turn: make(chan struct{}, 1),
		known: knownKeys{byPrincipal: map[record.Principal][]knownKey{}},
	}
}

// Enroll returns when every enrollment is in effect in the final log, where none of an earlier call can
// replace it. Their principals must be distinct, and of one role. checkKey gets each key that an enrollment
// is about to replace, and its error ends the call.
func (e *Enroller) Enroll(ctx context.Context, enrollments []record.Enrollment, checkKey operator.KeyCheck) error {
	select {
	case e.turn <- struct{}{}:
		defer func() { <-e.turn }()
	case <-ctx.Done():
		return ctx.Err()
	}
	ticker := time.NewTicker(enrollPollInterval)
	defer ticker.Stop()
	remaining, err := e.queueEnrollments(enrollments, checkKey)
	if err != nil {
		return err
	}
	var height uint64
	for progressAt := time.Now(); len(remaining) > 0 || e.ledger.GetLastHeight() < height; {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return ctx.Err()
		}
		count, appliedHeight, err := e.countEffective(remaining)
		for _, entry := range remaining[:count] {
			e.known.addKey(entry.Enrollment, entry.Revision+1, true)
		}
		if count > 0 {
			remaining, height, progressAt = remaining[count:], appliedHeight, time.Now()
		}
		effectiveCount := len(enrollments) - len(remaining)
		if errors.Is(err, errSuperseded) {
			remaining, err = e.queueEnrollments(enrollments[effectiveCount:], checkKey)
		}
		if err == nil && time.Since(progressAt) > enrollTimeout {
			err = fmt.Errorf("the log confirmed nothing for %s", enrollTimeout)
		}
		if err != nil {
			return fmt.Errorf("%d of %d enrollments took effect: %w", effectiveCount, len(enrollments), err)
		}
	}
	return nil
}

// queueEnrollments queues all enrollments, or none if checkKey or the log would reject one. Each has the revision
// of the key that was checked, so the log ignores it once that key has changed.
func (e *Enroller) queueEnrollments(enrollments []record.Enrollment, checkKey operator.KeyCheck) (entries []payload.Enrollment, err error) {
	newNameCount := 0
	for chunk := range slices.Chunk(enrollments, enrollScanLimit) {
		e.state.ReadScheduler(func(state *scheduler.Scheduler) {
			for _, enrollment := range chunk {
				key, known := state.FindPrincipalKey(enrollment.Principal)
				if err = checkKey(enrollment, key, known); err != nil {
					return
				}
				if err = state.CheckEnrollment(&enrollment); err == nil && !known {
					newNameCount++
					err = state.CheckNewNames(enrollment.Principal.Owner, enrollment.Principal.Role, newNameCount)
				}
				if err != nil {
					err = fmt.Errorf("%s %s: %w", enrollment.Principal.Role, enrollment.Principal.Name, err)
					return
				}
				entries = append(entries, payload.Enrollment{Enrollment: enrollment, Revision: state.GetRevision(enrollment.Principal)})
			}
		})
		if err != nil {
			return nil, err
		}
	}
	for _, entry := range entries {
		e.known.addKey(entry.Enrollment, entry.Revision+1, false)
	}
	e.mempool.QueueEnrollments(entries)
	return entries, nil
}

// countEffective returns how many leading enrollments are in effect as of height. The error says why
// the next one cannot take effect.
func (e *Enroller) countEffective(enrollments []payload.Enrollment) (count int, height uint64, err error) {
	e.state.ReadLog(func(state *scheduler.Scheduler, appliedHeight uint64) {
		height = appliedHeight
		for ; count < min(len(enrollments), enrollScanLimit); count++ {
			entry := &enrollments[count]
			if state.GetRevision(entry.Principal) == entry.Revision {
				err = state.CheckEnrollment(&entry.Enrollment)
				return
			}
			if key, _ := state.FindPrincipalKey(entry.Principal); key != entry.Key {
				err = errSuperseded
				return
			}
		}
	})
	return count, height, err
}
