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

// This file finds foreign keys: those that another holder of the seat's signing key enrolled while this process ran.

// knownKeys holds the keys that each of the owner's principals may have. It is safe for concurrent use.
type knownKeys struct {
	// mutex is taken after the state's lock.
	mutex       sync.Mutex
	byPrincipal map[record.Principal][]record.PublicKey // guarded by mutex
	// isComplete is true once byPrincipal has the keys from before this process. It is guarded by mutex.
	isComplete bool
}

// addKey removes the principal's other keys if replacesOthers.
func (k *knownKeys) addKey(enrollment record.Enrollment, replacesOthers bool) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	others := slices.DeleteFunc(k.byPrincipal[enrollment.Principal], func(key record.PublicKey) bool { return replacesOthers || key == enrollment.Key })
	k.byPrincipal[enrollment.Principal] = append(others, enrollment.Key)
}

func (k *knownKeys) isForeign(principal record.Principal, key record.PublicKey) bool {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return k.isComplete && key != record.PublicKey{} && !slices.Contains(k.byPrincipal[principal], key)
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

// AdoptKeys takes the keys that owner has in the log for its own. Only the first call does, and returns true. The state
// must have applied all blocks of the seat's earlier processes.
func (e *Enroller) AdoptKeys(owner record.Owner) (isFirstCall bool) {
	e.adoptOnce.Do(func() {
		e.state.ReadScheduler(func(state *scheduler.Scheduler) {
			for enrollment := range listEnrollments(state, owner) {
				e.known.addKey(enrollment, false)
			}
		})
		e.known.mutex.Lock()
		defer e.known.mutex.Unlock()
		e.known.isComplete, isFirstCall = true, true
	})
	return isFirstCall
}

// ListForeignKeys returns owner's keys that the log got since AdoptKeys, but not from Enroll.
func (e *Enroller) ListForeignKeys(owner record.Owner) (foreign []record.Enrollment) {
	e.state.ReadScheduler(func(state *scheduler.Scheduler) {
		for enrollment := range listEnrollments(state, owner) {
			if e.known.isForeign(enrollment.Principal, enrollment.Key) {
				foreign = append(foreign, enrollment)
			}
		}
	})
	return foreign
}

// RevokeForeignKeys revokes the keys of ListForeignKeys. It can be repeated after an error.
func (e *Enroller) RevokeForeignKeys(ctx context.Context, owner record.Owner) error {
	revocations := e.ListForeignKeys(owner)
	for index := range revocations {
		revocations[index].Key = record.PublicKey{}
	}
	return e.Enroll(ctx, revocations, func(revocation record.Enrollment, key record.PublicKey, _ bool) error {
		if !e.known.isForeign(revocation.Principal, key) {
			return errors.New("the operator has changed one of the keys")
		}
		return nil
	})
}
