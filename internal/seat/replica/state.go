// Package replica connects a seat's consensus engine to its copy of the replicated state, and gives
// the seat's other parts read access to that state.
package replica

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/kaldmark-port/tallyport/internal/consensus"
	"github.com/kaldmark-port/tallyport/internal/executor"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// State is the executor behind a reader-writer lock.
type State struct {
	mutex    sync.RWMutex
	executor *executor.Executor // guarded by mutex
	// keyChangeCounts grows, for each owner, after each change that may concern the keys of its principals.
	keyChangeCounts [record.OwnerCount]atomic.Uint64
}

// NewState returns the state before the first commit.
func NewState(m *manifest.Manifest) *State { return &State{executor: executor.New(m)} }

// ReadLog calls read with the scheduler and the height that it has reached. It delays the next
// commit, so read must be brief.
func (s *State) ReadLog(read func(state *scheduler.Scheduler, height uint64)) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	read(s.executor.GetScheduler(), s.executor.GetHeight())
}

// ReadScheduler is ReadLog without the height.
func (s *State) ReadScheduler(read func(*scheduler.Scheduler)) {
	s.ReadLog(func(state *scheduler.Scheduler, _ uint64) { read(state) })
}

// GetHeight returns the height of the last computed entry, which may not be final yet.
func (s *State) GetHeight() (height uint64) {
	s.ReadLog(func(_ *scheduler.Scheduler, applied uint64) { height = applied })
	return height
}

// GetDeviceHead returns the sequence and digest of a device's newest request, or zeros.
func (s *State) GetDeviceHead(id record.DeviceID) (uint64, record.Digest) {
	var device scheduler.Device
	s.ReadScheduler(func(state *scheduler.Scheduler) { device, _ = state.FindDevice(id) })
	return device.Sequence, device.Digest
}

// ListWorkers returns owner's workers, by index.
func (s *State) ListWorkers(owner record.Owner) (workers []scheduler.Worker) {
	s.ReadScheduler(func(state *scheduler.Scheduler) { workers = state.ListWorkers(owner) })
	return workers
}

// GetPrincipalKey returns the key of principal, which is zero if it was revoked, and whether the
// principal was ever enrolled.
func (s *State) GetPrincipalKey(principal record.Principal) (key record.PublicKey, known bool) {
	s.ReadScheduler(func(state *scheduler.Scheduler) { key, known = state.FindPrincipalKey(principal) })
	return key, known
}

// CheckFormerKey is operator.Config.CheckFormerKey.
func (s *State) CheckFormerKey(enrollment record.Enrollment) (currentKey record.PublicKey, mayBeFormer bool) {
	s.ReadScheduler(func(state *scheduler.Scheduler) {
		currentKey, _ = state.FindPrincipalKey(enrollment.Principal)
		mayBeFormer = state.MayBeFormerKey(enrollment.Principal, enrollment.Key)
	})
	return currentKey, mayBeFormer
}

// IsJobOpen reports whether the log has the job with requestDigest, and no outcome of it.
func (s *State) IsJobOpen(requestDigest record.Digest) (isOpen bool) {
	s.ReadScheduler(func(state *scheduler.Scheduler) { _, isOpen = state.FindJob(requestDigest) })
	return isOpen
}

// IsDeviceReserved reports whether id names a device of a former owner.
func (s *State) IsDeviceReserved(id record.DeviceID) (isReserved bool) {
	s.ReadScheduler(func(state *scheduler.Scheduler) { isReserved = state.IsDeviceReserved(id) })
	return isReserved
}

// FindDepartedKey is Scheduler.FindDepartedKey.
func (s *State) FindDepartedKey(id record.DeviceID) (key record.PublicKey) {
	s.ReadScheduler(func(state *scheduler.Scheduler) { key = state.FindDepartedKey(id) })
	return key
}

// CheckAmendment returns why the log would ignore signed at now, or nil.
func (s *State) CheckAmendment(signed *record.SignedAmendment, now time.Time) error {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	_, err := s.executor.CheckAmendment(signed, uint64(now.UnixMilli()))
	return err
}

// Applier advances the replicated state by one commit.
type Applier func(*consensus.Commit) executor.Step

// Apply and replace run on one goroutine, which therefore reads without the lock. The step's
// entry still needs Executor.CompleteCheckpoint.
func (s *State) Apply(commit *consensus.Commit) executor.Step {
	s.mutex.Lock()
	step := s.executor.UpdateState(commit)
	s.mutex.Unlock()
	for _, item := range step.Result.Records {
		if enrollment, ok := item.(*record.Enrollment); ok {
			s.keyChangeCounts[enrollment.Principal.Owner].Add(1)
		}
	}
	s.executor.AddSnapshot(commit, &step)
	return step
}

func (s *State) replace(restored *executor.Executor) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.executor = restored
	for owner := range s.keyChangeCounts {
		s.keyChangeCounts[owner].Add(1)
	}
}
