package slots_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/kaldmark-port/tallyport/internal/priority"
	"github.com/kaldmark-port/tallyport/internal/worker/slots"
	"github.com/kaldmark-port/tallyport/record"
)

type run struct {
	owner record.Owner
	class priority.Class
	id    int
}

// fixture does what a worker does, and tracks which runs hold a slot. Owner 0 has a share of 3, and the others of 1.
type fixture struct {
	*slots.Queue[run]
	now                time.Duration
	open               []run
	lastID             int
	running, suspended map[run]bool
}

func newFixture(slotCount int) *fixture {
	return &fixture{Queue: slots.New[run](slotCount), running: map[run]bool{}, suspended: map[run]bool{}}
}

func (f *fixture) scheduleRuns() {
	f.Schedule(f.now, func(r run) {
		f.running[r] = true
		delete(f.suspended, r)
	}, func(r run) {
		f.suspended[r] = true
		delete(f.running, r)
	})
}

// pushRuns adds runs with a cost of 1 s, and returns the last.
func (f *fixture) pushRuns(count int, owner record.Owner, class priority.Class) (last run) {
	for range count {
		f.lastID++
		last = run{owner, class, f.lastID}
		f.open = append(f.open, last)
		f.Push(slots.Entry[run]{Run: last, Owner: owner, Class: class, Share: uint32(max(3-2*int(owner), 1)), Cost: time.Second, AssignedAt: f.now})
		f.scheduleRuns()
	}
	return last
}

func (f *fixture) removeRun(r run) {
	f.Remove(r)
	f.open = slices.DeleteFunc(f.open, func(other run) bool { return other == r })
	delete(f.running, r)
	delete(f.suspended, r)
	f.scheduleRuns()
}

func (f *fixture) countRunning() (counts [3]int) {
	for r := range f.running {
		counts[r.owner]++
	}
	return counts
}

func TestQueueIsWorkConservingAndOrderedByClass(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		slotCount := rapid.IntRange(1, 6).Draw(t, "slots")
		f := newFixture(slotCount)
		t.Repeat(map[string]func(*rapid.T){
			"push": func(t *rapid.T) {
				f.pushRuns(rapid.IntRange(1, 4).Draw(t, "count"), record.Owner(rapid.IntRange(0, 2).Draw(t, "owner")), priority.Class(rapid.IntRange(0, 2).Draw(t, "class")))
			},
			"remove": func(t *rapid.T) {
				if len(f.open) == 0 {
					t.Skip("no run")
				}
				f.removeRun(rapid.SampledFrom(f.open).Draw(t, "run"))
			},
			"": func(t *rapid.T) {
				require.Len(t, f.running, min(len(f.open), slotCount))
				require.LessOrEqual(t, len(f.suspended), 3*slotCount)
				for _, waiting := range f.open {
					for running := range f.running {
						require.True(t, f.running[waiting] || running.class <= waiting.class || len(f.suspended) >= (3-int(waiting.class))*slotCount, "%v waits for %v", waiting, running)
					}
				}
			},
		})
	})
}

func TestOwnersOfOneClassGetSlotsByWeight(t *testing.T) {
	f := newFixture(10)
	f.pushRuns(20, 1, priority.BestEffort)
	require.Equal(t, [3]int{0, 10, 0}, f.countRunning())
	f.pushRuns(20, 2, priority.BestEffort)
	require.Equal(t, [3]int{0, 5, 5}, f.countRunning())
	f.pushRuns(20, 0, priority.BestEffort)
	require.Equal(t, 5, f.countRunning()[0], "10 runs are suspended")
	f.removeRun(f.open[0])
	f.removeRun(f.open[19])
	require.Equal(t, [3]int{6, 2, 2}, f.countRunning())
	f.pushRuns(10, 2, priority.Guaranteed)
	require.Equal(t, [3]int{0, 0, 10}, f.countRunning())
}

func TestOldRunBecomesGuaranteed(t *testing.T) {
	for age, isPromoted := range map[time.Duration]bool{15 * time.Second: false, 16 * time.Second: true} {
		f := newFixture(1)
		first, penalized := f.pushRuns(1, 0, priority.Guaranteed), f.pushRuns(1, 1, priority.Penalized)
		f.now = age
		f.pushRuns(1, 0, priority.Guaranteed)
		f.removeRun(first)
		require.Equal(t, isPromoted, f.running[penalized])
	}
}

func TestOldRunOvertakesLowerClassesButYieldsToGuaranteedRuns(t *testing.T) {
	f := newFixture(1)
	first, penalized := f.pushRuns(1, 0, priority.Guaranteed), f.pushRuns(1, 1, priority.Penalized)
	f.now = 10 * time.Second
	f.pushRuns(1, 2, priority.BestEffort)
	f.removeRun(first)
	require.True(t, f.running[penalized])
	require.True(t, f.running[f.pushRuns(1, 0, priority.Guaranteed)])
}

func TestDemotedRunLosesItsSlot(t *testing.T) {
	f := newFixture(1)
	first, second := f.pushRuns(1, 0, priority.Guaranteed), f.pushRuns(1, 1, priority.Guaranteed)
	f.SetClass(first, priority.BestEffort)
	f.scheduleRuns()
	require.Equal(t, []run{second}, slices.Collect(maps.Keys(f.running)))
}

func (f *fixture) completeRunAfter(r run, duration time.Duration) (hasChanged bool) {
	f.now += duration
	f.Complete(r, f.now)
	f.removeRun(r)
	return f.UpdateSlowdown(f.now)
}

func TestSlowdownCountsOnlyTimeInASlot(t *testing.T) {
	f := newFixture(1)
	preempted := f.pushRuns(1, 1, priority.BestEffort)
	require.False(t, f.completeRunAfter(f.pushRuns(1, 0, priority.Guaranteed), time.Second))
	require.False(t, f.completeRunAfter(preempted, time.Second))

	slow := f.pushRuns(1, 0, priority.Guaranteed)
	f.now += 4 * time.Second
	require.True(t, f.UpdateSlowdown(f.now), "a slow run counts before it completes")
	require.False(t, f.completeRunAfter(slow, 0))
	for range 20 {
		require.False(t, f.completeRunAfter(f.pushRuns(1, 2, priority.Guaranteed), time.Millisecond), "rejected inputs are no speed")
	}
	require.InDelta(t, 400, f.GetSlowdownPercent(), 30)

	f.now += 10 * time.Second
	require.True(t, f.completeRunAfter(f.pushRuns(1, 0, priority.Guaranteed), time.Second))
	require.Zero(t, f.GetSlowdownPercent(), "one run corrects an idle worker")
}

// listServiceOrder completes the runs of a queue with one slot, and returns their IDs in that order.
func (f *fixture) listServiceOrder() (ids []int) {
	for len(f.running) > 0 {
		next := slices.Collect(maps.Keys(f.running))[0]
		ids = append(ids, next.id)
		f.completeRunAfter(next, time.Second)
	}
	return ids
}

func TestOwnersAlternateOnOneSlot(t *testing.T) {
	for _, class := range []priority.Class{priority.BestEffort, priority.Guaranteed} {
		f := newFixture(1)
		for _, owner := range []record.Owner{1, 1, 1, 3, 3, 5} {
			f.now += time.Millisecond
			f.pushRuns(1, owner, class)
		}
		require.Equal(t, []int{1, 4, 6, 2, 5, 3}, f.listServiceOrder(), "class %v", class)
	}
}

func TestDemotedKernelYieldsToItsOwnersOtherRunsForAWhile(t *testing.T) {
	f := newFixture(1)
	pushRun := func(id int, kernelName string, class priority.Class) run {
		f.Push(slots.Entry[run]{Run: run{id: id}, Class: class, Kernel: kernelName, AssignedAt: f.now})
		f.scheduleRuns()
		return run{id: id}
	}
	first, second := pushRun(1, "slow", priority.Guaranteed), pushRun(2, "slow", priority.Guaranteed)
	f.now = 100 * time.Millisecond
	other := pushRun(3, "other", priority.Borrowed)
	pushRun(4, "other", priority.Borrowed)
	f.Demote(first, f.now, 10*time.Millisecond)
	f.removeRun(first)
	require.True(t, f.running[other])
	f.now = 500 * time.Millisecond
	f.removeRun(other)
	require.True(t, f.running[second])
}

func TestLateRunOfAUsersKernelWinsATie(t *testing.T) {
	for name, test := range map[string]struct {
		isCostEstimated, isDemoted bool
		age                        time.Duration
		expectedOwner              record.Owner
	}{
		"late":            {isCostEstimated: true, age: 15500 * time.Millisecond, expectedOwner: 1},
		"not yet late":    {isCostEstimated: true, age: 15 * time.Second, expectedOwner: 2},
		"demoted":         {isCostEstimated: true, isDemoted: true, age: 20 * time.Second, expectedOwner: 2},
		"built-in kernel": {age: 20 * time.Second, expectedOwner: 2},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(1)
			first, second := run{owner: 1, id: -1}, run{owner: 1, id: -2}
			for _, r := range []run{first, second} {
				f.Push(slots.Entry[run]{Run: r, Owner: r.owner, Share: 1, Cost: time.Second, IsCostEstimated: test.isCostEstimated})
				f.scheduleRuns()
			}
			f.now = test.age
			f.pushRuns(1, 2, priority.Guaranteed)
			if test.isDemoted {
				f.Demote(first, f.now, 0)
			}
			f.removeRun(first)
			require.Equal(t, 1, f.countRunning()[test.expectedOwner])
		})
	}
}

// The runs of owner 1 are old only because their inputs came late.
func TestNewRunWaitsForOneTurnOfAnotherOwnersLateRuns(t *testing.T) {
	const lateRunCount = 8
	f := newFixture(1)
	f.now = 15500 * time.Millisecond
	for index := range lateRunCount {
		f.Push(slots.Entry[run]{Run: run{owner: 1, id: -1 - index}, Owner: 1, Share: 1, Cost: time.Second, ReadyAt: f.now, IsCostEstimated: true})
		f.scheduleRuns()
	}
	f.pushRuns(1, 2, priority.Guaranteed)
	finishedCount := 0
	for ; finishedCount < lateRunCount && f.countRunning()[2] == 0; finishedCount++ {
		f.now += time.Second
		f.removeRun(run{owner: 1, id: -1 - finishedCount})
	}
	require.Equal(t, 1, f.countRunning()[2])
	require.Equal(t, 1, finishedCount)
}

// The run of owner 2 is nearest to its deadline, although it has waited least since its input arrived.
func TestRunWithASlowUploadPrecedesLateRunsOfYoungerJobs(t *testing.T) {
	f := newFixture(1)
	pushRun := func(owner record.Owner, id int, assignedAt, readyAt time.Duration) {
		f.Push(slots.Entry[run]{Run: run{owner: owner, id: id}, Owner: owner, Share: 1, Cost: time.Second, AssignedAt: assignedAt, ReadyAt: readyAt, IsCostEstimated: true})
		f.scheduleRuns()
	}
	f.now = 18 * time.Second
	pushRun(3, 1, 17*time.Second, 17*time.Second)
	pushRun(1, 2, 2*time.Second, 2*time.Second)
	pushRun(2, 3, 0, 6*time.Second)
	f.now += time.Second
	f.removeRun(run{owner: 3, id: 1})
	require.Equal(t, 1, f.countRunning()[2])
}

func TestWaitGrowsWithNewRunsWhileAnOlderOneWaitsInALowerClass(t *testing.T) {
	f := newFixture(4)
	f.Push(slots.Entry[run]{Run: run{owner: 1, id: -1}, Owner: 1, Class: priority.BestEffort, Share: 1, Cost: time.Millisecond})
	for index := range 12 {
		f.Push(slots.Entry[run]{Run: run{owner: 1, id: index}, Owner: 1, Class: priority.Borrowed, Share: 1, Cost: time.Second})
	}
	f.scheduleRuns()
	_, wait, _ := f.EstimateWait(1, priority.Borrowed, 1, 0, 0)
	require.GreaterOrEqual(t, wait, 2*time.Second)
}
