package slots

import (
	"maps"
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/record"
)

// A demotion lasts demotionFactor times the slot time of its cause, so the kernel keeps about a fifth of its owner's slots.
const (
	demotionFactor  = 4
	maxDemotionTime = 10 * time.Second
)

// demotionKey includes the owner, so that one owner's inputs cannot demote another's runs.
type demotionKey struct {
	owner   record.Owner
	kernel  string
	version uint16
}

func (e *Entry[T]) getDemotionKey() demotionKey {
	return demotionKey{e.Owner, e.Kernel, e.KernelVersion}
}

// Demote lets the other kernels of the owner of run go first for a while, if run has held a slot beyond allowedTime.
func (q *Queue[T]) Demote(run T, now, allowedTime time.Duration) {
	if e := q.entries[run]; e != nil && e.getSlotTime(now) > allowedTime {
		key := e.getDemotionKey()
		q.demotions[key] = max(q.demotions[key], now+min(demotionFactor*e.getSlotTime(now), maxDemotionTime))
	}
}

func (q *Queue[T]) expireDemotions(now time.Duration) {
	maps.DeleteFunc(q.demotions, func(_ demotionKey, endsAt time.Duration) bool { return endsAt <= now })
}

func (q *Queue[T]) isPreferred(e *entry[T]) bool {
	_, isDemoted := q.demotions[e.getDemotionKey()]
	return !isDemoted
}

// findFirstEligible returns the oldest waiting run of owner in class, or nil. It skips the demoted ones while the owner
// has another waiting run in any class.
func (q *Queue[T]) findFirstEligible(class, owner int) *entry[T] {
	waiting := q.classes[class][owner].waiting
	if len(waiting) == 0 {
		return nil
	}
	if index := slices.IndexFunc(waiting, q.isPreferred); index >= 0 {
		return waiting[index]
	}
	for otherClass := range q.classes {
		if otherClass != class && slices.ContainsFunc(q.classes[otherClass][owner].waiting, q.isPreferred) {
			return nil
		}
	}
	return waiting[0]
}
