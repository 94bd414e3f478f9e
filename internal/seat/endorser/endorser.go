// Package endorser is a seat's part in direct certification. It endorses the triples of relays, and closes jobs for the log.
//
// Invariants:
//   - An endorsement leaves only after its triple is synced, and the triple is kept until the log has ended or closed the job.
//   - A triple is accepted under the same lock as the state that allows it, so no close overlooks it.
//   - Nothing is endorsed or closed before the seat has replayed what it knew before its start.
//   - A seat that may have lost triples closes no job that it could have endorsed.
package endorser

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kaldmark-port/tallyport/certificate"
	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/merkle"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/precisetimer"
	"github.com/kaldmark-port/tallyport/internal/relayprotocol"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// SweepInterval spaces the searches for lost closes and for triples to drop.
	SweepInterval = 500 * time.Millisecond
	// closeTimeoutMs is the log time after which a close counts as lost.
	closeTimeoutMs = 1000
	// After overdueClosesMs, five honest seats would have closed a job. So one cannot, and a seat that the log avoids must stand in.
	overdueClosesMs = 3000
	// flushInterval bounds the rate of syncs and signatures, and lets a busy relay's endorsements share a frame.
	flushInterval = 2 * time.Millisecond
	// maxParkedQueries bounds one owner's queries for jobs that this seat has not applied.
	maxParkedQueries = 256
)

// Store holds the endorsed triples. Only the caller of Flush and Sweep appends and prunes.
type Store interface {
	// Append syncs triples, and returns their position, which grows.
	Append(triples []*record.Triple) (position uint64, err error)
	// Prune may drop the triples below position.
	Prune(position uint64) error
	// IsIncomplete reports whether triples may be lost. SetComplete durably ends that.
	IsIncomplete() bool
	SetComplete() error
}

// Config holds an Endorser's dependencies.
type Config struct {
	Manifest *manifest.Manifest
	Owner    record.Owner
	Store    Store
	// ReadLog calls read under a shared lock.
	ReadLog func(read func(state *scheduler.Scheduler, height uint64))
	// HasReplayed is false while the state may be older than one that the seat had before its start, or before it lost its disk.
	HasReplayed func() bool
	// IsBusy, unless nil, is true while the seat has no CPU time to spare. It then ignores optional queries, and their relays soon stop asking.
	IsBusy func() bool
	// FindSigningKey returns nil unless epoch is the current one.
	FindSigningKey func(epoch uint32) ed25519.PrivateKey
	Queue          func([]payload.Close)
}

// Relay is where the endorsements of one connection go.
type Relay interface {
	GetOwner() record.Owner
	SendEndorsements(*relayprotocol.Endorsements)
}

// Endorser is safe for concurrent use. Only Run has timers, so the simulator calls Flush and Sweep itself.
type Endorser struct {
	config           Config
	verifier         *certificate.Verifier
	wake             chan struct{}
	areClosesOverdue atomic.Bool

	// mutex is taken after the lock of Config.ReadLog, and guards the fields below.
	mutex    sync.Mutex
	endorsed map[record.Digest]*endorsedTriple
	// closedAtMs holds the log time of each close that the log has yet to count.
	closedAtMs map[record.Digest]uint64
	accepted   []query
	parked     [record.OwnerCount][]query
	// lostHeight is nil until an incomplete store's seat has replayed. A job that was assigned up to that height may lack its triple.
	lostHeight *uint64
}

type endorsedTriple struct {
	*record.Triple
	// position is 0 until the triple is stored.
	position   uint64
	verifyOnce sync.Once
	verifyErr  error
}

type query struct {
	relayprotocol.EndorsementQuery
	relay  Relay
	epoch  uint32
	stored *endorsedTriple
}

// New returns an Endorser without triples. The caller restores those of the store.
func New(config Config) *Endorser {
	return &Endorser{
		config: config, verifier: certificate.NewVerifier(config.Manifest), wake: make(chan struct{}, 1),
		endorsed: map[record.Digest]*endorsedTriple{}, closedAtMs: map[record.Digest]uint64{},
	}
}

// Restore takes a stored triple, before any other call.
func (e *Endorser) Restore(position uint64, triple *record.Triple) {
	e.endorsed[triple.RequestDigest] = &endorsedTriple{Triple: triple, position: position}
}

// Run returns when ctx ends or the store fails.
func (e *Endorser) Run(ctx context.Context) (err error) {
	timer := time.NewTimer(SweepInterval)
	defer timer.Stop()
	for err == nil {
		select {
		case <-ctx.Done():
			return nil
		case <-e.wake:
			nextFlushTime := time.Now().Add(flushInterval)
			err = e.Flush()
			precisetimer.SleepUnlessCanceled(ctx, time.Until(nextFlushTime))
		case <-timer.C:
			err = e.Sweep()
			timer.Reset(precisetimer.ComputeAlignedDelay(SweepInterval))
		}
	}
	return err
}

// readState calls read with both locks, unless the seat has yet to replay.
func (e *Endorser) readState(read func(state *scheduler.Scheduler, height uint64)) {
	if !e.config.HasReplayed() {
		return
	}
	e.config.ReadLog(func(state *scheduler.Scheduler, height uint64) {
		e.mutex.Lock()
		defer e.mutex.Unlock()
		if e.lostHeight == nil && e.config.Store.IsIncomplete() {
			e.lostHeight = &height
		}
		read(state, height)
	})
}

// TakeQueries retains the triples that it accepts. Flush is then due.
func (e *Endorser) TakeQueries(relay Relay, queries []relayprotocol.EndorsementQuery) {
	if e.config.IsBusy != nil && e.config.IsBusy() {
		queries = slices.DeleteFunc(queries, func(next relayprotocol.EndorsementQuery) bool { return next.IsOptional })
	}
	if len(queries) == 0 {
		return
	}
	e.readState(func(state *scheduler.Scheduler, height uint64) {
		for _, next := range queries {
			next.Triple.Output = bytes.Clone(next.Triple.Output) // It would retain its frame.
			e.takeQueryLocked(state, height, query{EndorsementQuery: next, relay: relay})
		}
	})
}

func (e *Endorser) takeQueryLocked(state *scheduler.Scheduler, height uint64, next query) {
	switch owner := next.relay.GetOwner(); {
	case next.Triple.AckHeight > height:
		e.parked[owner] = append(e.parked[owner][max(len(e.parked[owner])+1-maxParkedQueries, 0):], next)
	case e.endorsed[next.Triple.RequestDigest] == nil && state.MayEndorse(owner, next.Triple):
		next.epoch, next.stored = state.GetEpoch(), &endorsedTriple{Triple: next.Triple}
		e.endorsed[next.Triple.RequestDigest], e.accepted = next.stored, append(e.accepted, next)
		select {
		case e.wake <- struct{}{}:
		default:
		}
	}
}

// IsFlushDue reports whether accepted triples await Flush.
func (e *Endorser) IsFlushDue() bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return len(e.accepted) > 0
}

// Flush syncs, signs and sends all accepted triples.
func (e *Endorser) Flush() error {
	e.mutex.Lock()
	accepted := e.accepted
	e.accepted = nil
	e.mutex.Unlock()
	for batch := range slices.Chunk(accepted, relayprotocol.MaxEndorsements) {
		triples := make([]*record.Triple, len(batch))
		for index := range batch {
			triples[index] = batch[index].Triple
		}
		position, err := e.config.Store.Append(triples)
		if err != nil {
			return err
		}
		for index := range batch {
			batch[index].stored.position = position // Only Sweep reads it.
		}
		epoch := batch[len(batch)-1].epoch
		e.sendEndorsements(epoch, slices.DeleteFunc(batch, func(next query) bool { return next.epoch != epoch }))
	}
	return nil
}

func (e *Endorser) sendEndorsements(epoch uint32, batch []query) {
	id, key := e.config.Manifest.ID(), e.config.FindSigningKey(epoch)
	if key == nil {
		return
	}
	leafHashes := make([]record.Digest, len(batch))
	for index := range batch {
		leafHashes[index] = id.HashLeaf(batch[index].Triple)
	}
	tree := merkle.NewTree(leafHashes)
	signed := record.SignedVoteBatchHeader{Header: record.VoteBatchHeader{Epoch: epoch, Owner: e.config.Owner, VoteCount: uint32(len(batch)), VotesRoot: tree.Root()}}
	signed.Signature = id.Sign(key, &signed.Header)
	var relays []Relay
	leaves := map[Relay][]relayprotocol.EndorsedLeaf{}
	for index, next := range batch {
		if leaves[next.relay] == nil {
			relays = append(relays, next.relay)
		}
		leaves[next.relay] = append(leaves[next.relay], relayprotocol.EndorsedLeaf{Tag: next.Tag, Index: uint32(index), Path: tree.Path(index)})
	}
	for _, relay := range relays {
		relay.SendEndorsements(&relayprotocol.Endorsements{Batch: signed, Leaves: leaves[relay]})
	}
}

// Publish follows each commit, without the scheduler's lock.
func (e *Endorser) Publish(result *scheduler.Result) {
	e.mutex.Lock()
	hasParked := slices.ContainsFunc(e.parked[:], func(parked []query) bool { return len(parked) > 0 })
	e.mutex.Unlock()
	if !hasParked && len(result.ClosingJobs) == 0 {
		return
	}
	var closes []dueClose
	e.readState(func(state *scheduler.Scheduler, height uint64) {
		for owner, parked := range e.parked {
			e.parked[owner] = nil
			for _, next := range parked {
				e.takeQueryLocked(state, height, next)
			}
		}
		for _, requestDigest := range result.ClosingJobs {
			if job, isDirect := state.FindDirectJob(e.config.Owner, requestDigest); isDirect {
				closes = e.appendCloseLocked(closes, job, state.GetClockMs())
			}
		}
	})
	e.queueCloses(closes)
}

func (e *Endorser) mayHaveLostLocked(job scheduler.DirectJob) bool {
	return e.lostHeight != nil && job.AssignedHeight <= *e.lostHeight
}

// dueClose is a job that the seat must close. stored is nil if it has endorsed nothing.
type dueClose struct {
	requestDigest record.Digest
	stored        *endorsedTriple
}

func (e *Endorser) appendCloseLocked(closes []dueClose, job scheduler.DirectJob, clockMs uint64) []dueClose {
	if closedAtMs, hasClosed := e.closedAtMs[job.RequestDigest]; !job.NeedsClose || e.mayHaveLostLocked(job) || hasClosed && clockMs < closedAtMs+closeTimeoutMs {
		return closes
	}
	e.closedAtMs[job.RequestDigest] = clockMs
	return append(closes, dueClose{job.RequestDigest, e.endorsed[job.RequestDigest]})
}

// queueCloses is the only place that checks a triple's signatures. An invalid one is as good as none.
func (e *Endorser) queueCloses(due []dueClose) {
	closes := make([]payload.Close, len(due))
	for index, next := range due {
		closes[index].RequestDigest = next.requestDigest
		if next.stored != nil && next.stored.isValid(e.verifier) {
			closes[index].Triple = next.stored.Triple
		}
	}
	if len(closes) > 0 {
		e.config.Queue(closes)
	}
}

func (t *endorsedTriple) isValid(verifier *certificate.Verifier) bool {
	t.verifyOnce.Do(func() { t.verifyErr = verifier.VerifyTriple(t.Committee.Epoch, t.Triple) })
	return t.verifyErr == nil
}

// Sweep is due every SweepInterval. It repeats the closes that the log lacks, and drops the triples that it no longer needs.
func (e *Endorser) Sweep() error {
	var closes []dueClose
	var keptPosition uint64
	e.readState(func(state *scheduler.Scheduler, _ uint64) {
		kept := map[record.Digest]*endorsedTriple{}
		keptPosition = codec.MaxSafeInteger
		jobs := state.ListDirectJobs(e.config.Owner)
		e.areClosesOverdue.Store(slices.ContainsFunc(jobs, func(job scheduler.DirectJob) bool { return job.ClosingAgeMs >= overdueClosesMs }))
		for _, job := range jobs {
			if known := e.endorsed[job.RequestDigest]; known != nil {
				if kept[job.RequestDigest] = known; known.position != 0 {
					keptPosition = min(keptPosition, known.position)
				}
			}
			closes = e.appendCloseLocked(closes, job, state.GetClockMs())
		}
		e.endorsed = kept
		maps.DeleteFunc(e.closedAtMs, func(_ record.Digest, closedAtMs uint64) bool { return state.GetClockMs() >= closedAtMs+closeTimeoutMs })
	})
	e.queueCloses(closes)
	_, err := e.FinishRecovery()
	return errors.Join(err, e.config.Store.Prune(keptPosition))
}

// AreClosesOverdue reports whether, at the last Sweep, the log needed the blocks of every seat.
func (e *Endorser) AreClosesOverdue() bool { return e.areClosesOverdue.Load() }

// MayDenyOutcome reports whether the seat may call a job pending. It must not if it may have endorsed a certificate of that job.
func (e *Endorser) MayDenyOutcome(requestDigest record.Digest) (mayDeny bool) {
	e.readState(func(state *scheduler.Scheduler, _ uint64) {
		job, isDirect := state.FindDirectJob(e.config.Owner, requestDigest)
		_, isOpen := state.FindJob(requestDigest)
		mayDeny = isOpen && (!isDirect || e.endorsed[requestDigest] == nil && !e.mayHaveLostLocked(job))
	})
	return mayDeny
}

// FinishRecovery makes the store complete, unless jobs are open that the seat cannot close. Until then the seat counts as one of the two faults.
func (e *Endorser) FinishRecovery() (isComplete bool, err error) {
	if !e.config.Store.IsIncomplete() {
		return true, nil
	}
	e.readState(func(state *scheduler.Scheduler, _ uint64) {
		isComplete = !slices.ContainsFunc(state.ListDirectJobs(e.config.Owner), e.mayHaveLostLocked)
	})
	if !isComplete {
		return false, nil
	}
	err = e.config.Store.SetComplete()
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.lostHeight = nil
	return err == nil, err
}
