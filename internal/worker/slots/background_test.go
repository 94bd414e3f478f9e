package slots_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/worker/slots"
	"github.com/kaldmark-port/tallyport/record"
)

const backgroundOwner = 2

func pushBackground(queue *slots.Queue[run], owner record.Owner, ids ...int) {
	for _, id := range ids {
		entry := newEntry(run{owner, id})
		entry.Cost, entry.Background = time.Second, true
		queue.Push(entry)
	}
}

// fillSlots does what a worker does after each event, and returns the ids that got and lost a slot.
func fillSlots(queue *slots.Queue[run], now time.Duration) (started, suspended []int) {
	for {
		if next, acquired := queue.Acquire(now); acquired {
			started = append(started, next.id)
		} else if victim, found := queue.Preempt(); found {
			suspended = append(suspended, victim.id)
		} else {
			return started, suspended
		}
	}
}

func requireFill(t *testing.T, queue *slots.Queue[run], now time.Duration, expectedStarted, expectedSuspended []int) {
	t.Helper()
	started, suspended := fillSlots(queue, now)
	require.Equal(t, expectedStarted, started, "started")
	require.Equal(t, expectedSuspended, suspended, "suspended")
}

func TestBackgroundRunsUseOnlySpareSlots(t *testing.T) {
	queue := slots.New[run](3)
	pushBackground(queue, backgroundOwner, 1, 2, 3, 4)
	requireFill(t, queue, time.Second, []int{1, 2, 3}, nil)
	for index, id := range []int{5, 6, 7} {
		queue.Push(newEntry(run{0, id}))
		requireFill(t, queue, time.Second, []int{id}, []int{3 - index})
	}
	queue.Release(0, run{0, 5})
	requireFill(t, queue, time.Second, []int{1}, nil)
	queue.Remove(backgroundOwner, run{backgroundOwner, 2})
	queue.Release(0, run{0, 6})
	queue.Release(0, run{0, 7})
	requireFill(t, queue, time.Second, []int{3, 4}, nil)
}

func TestFewBackgroundRunsArePromotedInABacklog(t *testing.T) {
	queue := slots.New[run](1)
	pushBackground(queue, backgroundOwner, 1, 2)
	for _, id := range []int{3, 4, 5, 6} {
		queue.Push(newEntry(run{0, id}))
	}
	var order []int
	for next, acquired := queue.Acquire(time.Second); acquired; next, acquired = queue.Acquire(time.Second) {
		order = append(order, next.id)
		queue.Release(next.owner, next)
	}
	require.Equal(t, []int{3, 1, 4, 5, 6, 2}, order)
}

func TestBackgroundRunIsPromotedBeforeItsDeadline(t *testing.T) {
	for readySeconds, dueSeconds := range map[time.Duration]time.Duration{0: 12, 10: 15, 19: 20} {
		readyAt, dueAt := readySeconds*time.Second, dueSeconds*time.Second
		queue := slots.New[run](1)
		pushBackground(queue, backgroundOwner, 0)
		queue.Push(newEntry(run{6, 2}))
		queue.Push(newEntry(run{6, 3}))
		requireFill(t, queue, readyAt, []int{0}, nil)
		queue.Push(slots.Entry[run]{Run: run{backgroundOwner, 1}, Owner: backgroundOwner, ReadyAt: readyAt, Background: true})
		queue.Release(backgroundOwner, run{backgroundOwner, 0})
		requireFill(t, queue, dueAt-1, []int{2}, nil)
		queue.Release(6, run{6, 2})
		requireFill(t, queue, dueAt, []int{1}, nil)
	}
}

func TestSuspendedRunsAreLimitedToTheSlotCount(t *testing.T) {
	queue := slots.New[run](1)
	pushBackground(queue, backgroundOwner, 1)
	pushBackground(queue, backgroundOwner+1, 2)
	requireFill(t, queue, 0, []int{1}, nil)
	queue.Push(newEntry(run{0, 3}))
	requireFill(t, queue, 0, []int{3}, []int{1})
	queue.Release(0, run{0, 3})
	requireFill(t, queue, 0, []int{2}, nil)
	queue.Push(newEntry(run{0, 4}))
	requireFill(t, queue, 0, nil, nil)
}
