// Package recovery decides when a starting seat may sign blocks again, and above which round.
//
// A seat that signs two blocks in one round is faulty, and its disk may be empty or an old copy. So
// it first asks its peers, and resumes in one of two ways.
//
// Above a fence. If the seat ever signed round x, four other seats signed round x-1, two of them
// honest. Any five of the six peers include one of those two, and a resumed seat's proven round is
// at least the round of its own newest block. So the seat signed nothing above the highest of five
// such proven rounds plus one.
//
// From its disk. The log may need this seat to reach the fence, or there may be no five resumed
// peers. Then, after a grace period and with four answers, it trusts its disk, unless it carries
// the recovering mark. The mark is set when the disk is empty, corrupt or provably stale.
//
// The package has no goroutines, clock or I/O. Package consensus carries its messages and verifies
// the signatures behind each Answer.
package recovery

import (
	"time"

	"github.com/kaldmark-port/tallyport/record"
)

const (
	// GracePeriod is how long a seat with enough answers waits for further answers, or for the log
	// to move toward its fence, before it resumes from its disk.
	GracePeriod = 400 * time.Millisecond
	// catchUpTimeout replaces GracePeriod once a peer has passed the fence. The seat may be unable to
	// follow that peer until it stores a snapshot, whose checkpoints may need its own signatures.
	catchUpTimeout = 5 * time.Second

	fenceAnswerCount = record.Quorum
	diskAnswerCount  = record.Quorum - 1
)

// State is how far a seat has come since it started.
type State uint8

// The states, in ascending order of what an answer in that state counts for.
const (
	// StateRecovering is a seat with the recovering mark. Its answers do not count.
	StateRecovering State = iota
	// StateStarting is a seat that may be stale without knowing it. Its answers count only toward
	// resuming from disk.
	StateStarting
	// StateResumed is a seat whose proven round covers every block that it ever signed.
	StateResumed
)

// Answer is a peer's verified answer to this process's query.
type Answer struct {
	State State
	// ProvenRound is a round whose predecessor has signed blocks of record.Quorum authors.
	ProvenRound uint64
}

// Tracker is one seat's progress from its start until it signs. It is not safe for concurrent use.
type Tracker struct {
	diskRound uint64
	// ownRound is the highest round in which the seat is known to have signed.
	ownRound     uint64
	marked       bool
	resumed      bool
	isFirstStart bool
	answers      [record.OwnerCount]Answer

	hasFence   bool
	fenceRound uint64
	// quorumRound and logRound are the highest arguments of Advance in the grace period.
	quorumRound, logRound uint64
	// The grace period starts when diskAnswerCount answers count, and again at each progress toward the fence.
	isInGracePeriod bool
	graceStartTime  time.Duration
}

// NewTracker returns the tracker of a seat that has just started. marked is its recovering mark.
func NewTracker(marked bool) *Tracker { return &Tracker{marked: marked} }

// SetFirstStart records that the seat has provably signed no block of this DAG, so it needs no answer.
func (t *Tracker) SetFirstStart() { t.isFirstStart = true }

// AddDiskRound records that the disk accounts for the seat's blocks up to round.
func (t *Tracker) AddDiskRound(round uint64) {
	t.diskRound = max(t.diskRound, round)
	t.ownRound = max(t.ownRound, round)
}

// AddOwnRound records that a peer showed a block of round with this seat's signature. It reports
// whether the caller must now sync the recovering mark, before it stores that block.
func (t *Tracker) AddOwnRound(round uint64) (setMark bool) {
	t.ownRound = max(t.ownRound, round)
	setMark = round > t.diskRound && !t.resumed && !t.marked
	t.marked = t.marked || setMark
	return setMark
}

// AddAnswer records peer's answer, unless an earlier one counts for as much.
func (t *Tracker) AddAnswer(peer record.Owner, answer Answer) {
	if answer.State > t.answers[peer].State {
		t.answers[peer] = answer
	}
	if !t.hasFence && t.countAnswers(StateResumed) >= fenceAnswerCount {
		t.hasFence = true
		for _, answer := range t.answers {
			t.fenceRound = max(t.fenceRound, answer.ProvenRound+1)
		}
	}
}

func (t *Tracker) countAnswers(minState State) (count int) {
	for _, answer := range t.answers {
		if answer.State >= minState {
			count++
		}
	}
	return count
}

// Advance resumes the seat if it can. quorumRound is the highest round with a quorum in the seat's
// own DAG, and logRound the highest known to have one anywhere. It returns the time at which it must
// be called again, or 0 if only an event can resume the seat.
func (t *Tracker) Advance(now time.Duration, quorumRound, logRound uint64) (deadline time.Duration) {
	if t.resumed = t.resumed || t.isFirstStart && !t.marked; t.resumed {
		return 0
	}
	if t.hasFence && quorumRound >= t.fenceRound {
		t.resumed, t.ownRound = true, max(t.ownRound, t.fenceRound)
		return 0
	}
	if t.marked || t.countAnswers(StateStarting) < diskAnswerCount {
		return 0
	}
	timeout, hasProgress := GracePeriod, t.hasFence && logRound > t.logRound
	if t.hasFence && max(t.logRound, logRound) >= t.fenceRound {
		timeout, hasProgress = catchUpTimeout, hasProgress || quorumRound > t.quorumRound
	}
	if !t.isInGracePeriod || hasProgress {
		t.isInGracePeriod, t.graceStartTime = true, now
	}
	t.quorumRound, t.logRound = max(t.quorumRound, quorumRound), max(t.logRound, logRound)
	if deadline = t.graceStartTime + timeout; now < deadline {
		return deadline
	}
	t.resumed, t.hasFence, t.fenceRound = true, false, 0
	return 0
}

// AddSignedRound records that the resumed seat signed round, which is above GetOwnRound. It reports
// whether the caller must remove the recovering mark, after it has synced that block.
func (t *Tracker) AddSignedRound(round uint64) (clearMark bool) {
	clearMark, t.marked, t.ownRound = t.marked, false, round
	return clearMark
}

// GetOwnRound returns the round at or below which the seat must not sign.
func (t *Tracker) GetOwnRound() uint64 { return t.ownRound }

// GetFenceRound returns the fence, or 0 if there is none or the seat resumed from its disk.
func (t *Tracker) GetFenceRound() uint64 { return t.fenceRound }

// IsResumed reports whether the seat may sign above GetOwnRound.
func (t *Tracker) IsResumed() bool { return t.resumed }

// IsMarked reports whether the recovering mark is set.
func (t *Tracker) IsMarked() bool { return t.marked }

// IsAwaiting reports whether a further answer of peer could help the seat resume.
func (t *Tracker) IsAwaiting(peer record.Owner) bool {
	return !t.resumed && !t.hasFence && t.answers[peer].State != StateResumed
}

// GetState returns the state for an answer that proves provenRound. A seat whose DAG is behind its
// own blocks, as after a snapshot, cannot vouch for those rounds, so it answers as a starting one.
func (t *Tracker) GetState(provenRound uint64) State {
	switch {
	case t.marked:
		return StateRecovering
	case t.resumed && provenRound >= t.ownRound:
		return StateResumed
	}
	return StateStarting
}
