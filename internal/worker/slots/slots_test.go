package slots_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/kaldmark-port/tallyport/internal/worker/slots"
	"github.com/kaldmark-port/tallyport/record"
)

type run struct {
	owner record.Owner
	id    int
}

// newEntry returns a timely run that became ready at its id.
func newEntry(r run) slots.Entry[run] {
	return slots.Entry[run]{Run: r, Owner: r.owner, ReadyAt: time.Duration(r.id)}
}

func TestQueueIsWorkConservingAndFair(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		slotCount := rapid.IntRange(1, 11).Draw(t, "slots")
		queue := slots.New[run](slotCount)
		var waiting, running []run
		var runningCounts [record.OwnerCount]int
		lastID := 0
		removeAny := func(t *rapid.T, runs *[]run) run {
			if len(*runs) == 0 {
				t.Skip("no run")
			}
			index := rapid.IntRange(0, len(*runs)-1).Draw(t, "index")
			removed := (*runs)[index]
			*runs = slices.Delete(*runs, index, index+1)
			return removed
		}
		t.Repeat(map[string]func(*rapid.T){
			"push": func(t *rapid.T) {
				lastID++
				next := run{record.Owner(rapid.IntRange(0, 2).Draw(t, "owner")), lastID}
				waiting = append(waiting, next)
				queue.Push(newEntry(next))
			},
			"remove": func(t *rapid.T) {
				removed := removeAny(t, &waiting)
				queue.Remove(removed.owner, removed)
			},
			"release": func(t *rapid.T) {
				released := removeAny(t, &running)
				runningCounts[released.owner]--
				queue.Release(released.owner, released)
			},
			"acquire": func(t *rapid.T) {
				next, acquired := queue.Acquire(0)
				require.Equal(t, len(waiting) > 0 && len(running) < slotCount, acquired)
				if !acquired {
					return
				}
				for _, other := range waiting {
					require.LessOrEqual(t, runningCounts[next.owner], runningCounts[other.owner])
				}
				index := slices.IndexFunc(waiting, func(other run) bool { return other.owner == next.owner })
				require.Equal(t, waiting[index], next)
				waiting, running = slices.Delete(waiting, index, index+1), append(running, next)
				runningCounts[next.owner]++
			},
		})
	})
}

func TestOnlyAShortQueueIsServedInOrderOfArrival(t *testing.T) {
	const slotCount = 18
	queue := slots.New[run](slotCount)
	for range slotCount {
		queue.Push(newEntry(run{owner: 3}))
		queue.Acquire(0)
	}
	for id, owner := range []record.Owner{3, 0, 5, 3, 1} {
		queue.Push(newEntry(run{owner, id}))
	}
	var ids []int
	for range 5 {
		queue.Release(3, run{owner: 3})
		next, _ := queue.Acquire(0)
		ids = append(ids, next.id)
	}
	require.Equal(t, []int{1, 4, 0, 2, 3}, ids)
}

func TestOwnersAlternateOnOneSlot(t *testing.T) {
	queue := slots.New[run](1)
	for id, owner := range []record.Owner{0, 0, 0, 3, 3, 5} {
		queue.Push(newEntry(run{owner, id}))
	}
	var order []record.Owner
	for next, acquired := queue.Acquire(0); acquired; next, acquired = queue.Acquire(0) {
		order = append(order, next.owner)
		queue.Release(next.owner, next)
	}
	require.Equal(t, []record.Owner{0, 3, 5, 0, 3, 0}, order)
}
