package replica

import (
	"context"
	"errors"
	"iter"
	"slices"
	"sync"

	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/record"
)

// This file finds foreign keys: those that another holder of the seat's signing key enrolled while the seat ran.

// knownKeys holds the keys that each of the owner's principals may have. It is safe for concurrent use.
type knownKeys struct {
	// mutex is taken after the state's lock.
	mutex       sync.Mutex
	byPrincipal map[record.Principal][]knownKey // guarded by mutex
	// isComplete is true once byPrincipal has the keys from before this process. It is guarded by mutex.
	isComplete bool
	// isStored holds the foreign keys of earlier processes. It is guarded by mutex, and applies until isComplete.
	isStored map[foreignKey]bool
}

// knownKey has the revision that its principal has once key is in effect.
type knownKey struct {
	key      record.PublicKey
	revision uint32
}

// addKey removes the principal's other keys if replacesOthers.
func (k *knownKeys) addKey(enrollment record.Enrollment, revision uint32, replacesOthers bool) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	others := slices.DeleteFunc(k.byPrincipal[enrollment.Principal], func(known knownKey) bool { return replacesOthers || known.key == enrollment.Key })
	k.byPrincipal[enrollment.Principal] = append(others, knownKey{enrollment.Key, revision})
}

// isKnownAtRevision reports whether a principal with keys may have key at revision. A key with a successor is known
// only up to its own revision, also if no call waited for that successor to take effect.
func isKnownAtRevision(keys []knownKey, key record.PublicKey, revision uint32) bool {
	return slices.ContainsFunc(keys, func(known knownKey) bool {
		isSuccessor := func(other knownKey) bool { return other.revision > known.revision }
		return known.key == key && (revision <= known.revision || !slices.ContainsFunc(keys, isSuccessor))
	})
}

func (k *knownKeys) setStoredKeys(keys []foreignKey) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.isStored = make(map[foreignKey]bool, len(keys))
	for _, key := range keys {
		k.isStored[key] = true
	}
}

func (k *knownKeys) hasAdoptedKeys() bool {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return k.isComplete
}

// isForeign takes an enrollment that is in effect in state.
func (k *knownKeys) isForeign(state *scheduler.Scheduler, enrollment record.Enrollment) bool {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return enrollment.Key != record.PublicKey{} && !isKnownAtRevision(k.byPrincipal[enrollment.Principal], enrollment.Key, state.GetRevision(enrollment.Principal)) &&
		(k.isComplete || k.isStored[newForeignKey(state, enrollment)])
}

func newForeignKey(state *scheduler.Scheduler, enrollment record.Enrollment) foreignKey {
	return foreignKey{enrollment.Principal.Role, enrollment.Principal.Name, enrollment.Key, state.GetRevision(enrollment.Principal)}
}

// listEnrollments yields the keys of owner's workers, readers and devices, in that order.
func listEnrollments(state *scheduler.Scheduler, owner record.Owner) iter.Seq[record.Enrollment] {
	return func(yield func(record.Enrollment) bool) {
		for _, worker := range state.ListWorkers(owner) {
			if !yield(record.Enrollment{Principal: record.Principal{Owner: owner, Role: record.RoleWorker, Name: worker.Name}, Key: worker.TLSKey}) {
				return
			}
		}
		for _, role := range []record.Role{record.RoleReader, record.RoleDevice} {
			for name, device := range state.ListDevices(owner, role) {
				if !yield(record.Enrollment{Principal: record.Principal{Owner: owner, Role: role, Name: name}, Key: device.Key}) {
					return
				}
			}
		}
	}
}

// AdoptKeys takes the keys that owner has in the log for its own, except those of a ForeignKeyFile. Only the first
// call does, and returns true. The state must have applied all blocks of the seat's earlier processes.
func (e *Enroller) AdoptKeys(owner record.Owner) (isFirstCall bool) {
	e.adoptOnce.Do(func() {
		e.state.ReadScheduler(func(state *scheduler.Scheduler) {
			for enrollment := range listEnrollments(state, owner) {
				if !e.known.isForeign(state, enrollment) {
					e.known.addKey(enrollment, state.GetRevision(enrollment.Principal), false)
				}
			}
		})
		e.known.mutex.Lock()
		defer e.known.mutex.Unlock()
		e.known.isComplete, isFirstCall = true, true
	})
	return isFirstCall
}

func (e *Enroller) findForeignKeys(owner record.Owner) (foreign []foreignKey) {
	e.state.ReadScheduler(func(state *scheduler.Scheduler) {
		for enrollment := range listEnrollments(state, owner) {
			if e.known.isForeign(state, enrollment) {
				foreign = append(foreign, newForeignKey(state, enrollment))
			}
		}
	})
	return foreign
}

// ListForeignKeys returns owner's keys that the log got, but not from Enroll, since AdoptKeys or according to a ForeignKeyFile.
func (e *Enroller) ListForeignKeys(owner record.Owner) (foreign []record.Enrollment) {
	for _, found := range e.findForeignKeys(owner) {
		foreign = append(foreign, record.Enrollment{Principal: record.Principal{Owner: owner, Role: found.Role, Name: found.Name}, Key: found.Key})
	}
	return foreign
}

// RevokeForeignKeys revokes the keys of ListForeignKeys. It can be repeated after an error.
func (e *Enroller) RevokeForeignKeys(ctx context.Context, owner record.Owner) error {
	revocations := e.ListForeignKeys(owner)
	for index := range revocations {
		revocations[index].Key = record.PublicKey{}
	}
	return e.Enroll(ctx, revocations, func(revocation record.Enrollment, key record.PublicKey, _ bool) error {
		// Enroll holds the state's lock during this check.
		if !e.known.isForeign(e.state.executor.GetScheduler(), record.Enrollment{Principal: revocation.Principal, Key: key}) {
			return errors.New("the operator has changed one of the keys")
		}
		return nil
	})
}
