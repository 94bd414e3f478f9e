package scheduler_test

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/record"
)

// declareStatus reports the slots and the slowdown of the first worker of each of owners.
func (c *cluster) declareStatus(slots int, slowdownPercent uint16, owners ...record.Owner) {
	for _, owner := range owners {
		status := newStatus(record.WorkerID{Owner: owner}, payload.WorkerUp, slots)
		status.SlowdownPercent = slowdownPercent
		c.apply(owner, payload.Payload{WorkerStatuses: []payload.WorkerStatus{status}})
	}
}

// declarationAttack has a job of owner 0 on owners 0, 1 and 2. Owners 1 and 2 never vote, and declare false statuses.
type declarationAttack struct {
	costMs uint32
	// honestSlowdownPercent is the true and declared slowdown of the other owners.
	honestSlowdownPercent uint16
	// isInputLate has the input arrive after the first declaration. isFirstRunLost has owner 0 not vote either.
	isInputLate, isFirstRunLost bool
	// getStatus returns what the faulty owners declare in each second.
	getStatus func(second uint64) (slots int, slowdownPercent uint16)
}

// measureDurationMs returns the log time until the job is certified.
func (a declarationAttack) measureDurationMs(t *testing.T, observers ...observer) uint64 {
	c := newCluster(t, 7, 16, observers...)
	submitJob := func(deviceOwner record.Owner, costMs uint32) record.Digest {
		request := c.newRequest(deviceOwner)
		request.CostMs = costMs
		return c.submit(c.signRequest(0, request, listFirstWorkers(0, 1, 2)...)).NewTasks[0].RequestDigest
	}
	digest, assignedMs := submitJob(0, a.costMs), c.clockMs
	for range 6 {
		submitJob(1, 2000) // These runs form the queues that the faulty owners declare.
	}
	c.declareStatus(16, a.honestSlowdownPercent, 0, 3, 4, 5, 6)
	startsMs := map[record.Owner]uint64{}
	for second := uint64(0); ; c.applyBlocks(20) {
		if c.clockMs >= assignedMs+1000*second {
			slots, slowdownPercent := a.getStatus(second)
			c.declareStatus(slots, slowdownPercent, 1, 2)
			if second++; second == 1 && a.isInputLate {
				c.apply(0, payload.Payload{InputReports: []payload.InputReport{{RequestDigest: digest}}})
			}
		}
		state, isOpen := c.scheduler.FindJob(digest)
		if !isOpen {
			require.EqualValues(t, 1, c.scheduler.GetStats().Outcomes[record.StatusCertified], "certified jobs")
			return c.clockMs - assignedMs
		}
		a.castDueVotes(c, &state, startsMs)
	}
}

func (a declarationAttack) castDueVotes(c *cluster, state *scheduler.JobState, startsMs map[record.Owner]uint64) {
	for _, id := range listWorkers(state.Replicas) {
		if startsMs[id.Owner] == 0 {
			startsMs[id.Owner] = c.clockMs
		}
		canVote := id.Owner > 2 || id.Owner == 0 && !a.isFirstRunLost
		if canVote && !state.Voted[id.Owner] && c.clockMs >= startsMs[id.Owner]+uint64(a.costMs)*uint64(a.honestSlowdownPercent)/100 {
			c.vote(id.Owner, state.RequestDigest, correctOutput)
		}
	}
}

func declareQueueThenSlots(second uint64) (int, uint16) {
	if second < 3 {
		return 1, math.MaxUint16
	}
	return 16, math.MaxUint16
}

func TestDeclaredQueueDoesNotPostponeTheHedge(t *testing.T) {
	t.Parallel()
	for _, isInputLate := range []bool{false, true} {
		attack := declarationAttack{costMs: 500, honestSlowdownPercent: 100, isInputLate: isInputLate, getStatus: declareQueueThenSlots}
		require.Less(t, attack.measureDurationMs(t), uint64(3000))
	}
}

func TestDeclaredQueueDoesNotPostponeTheExtensionToAllOwners(t *testing.T) {
	t.Parallel()
	// On cores that may be shared, the job waits longer for its honest replica.
	for slowdownPercent, limitMs := range map[uint16]uint64{100: 16_000, 180: 23_000, 300: 23_000} {
		for _, isInputLate := range []bool{false, true} {
			attack := declarationAttack{
				costMs: 500, honestSlowdownPercent: slowdownPercent, isInputLate: isInputLate, isFirstRunLost: true, getStatus: declareQueueThenSlots,
			}
			require.Less(t, attack.measureDurationMs(t), limitMs, "slowdown of %d%%", slowdownPercent)
		}
	}
}

func TestRandomDeclarationsFailNoJob(t *testing.T) {
	t.Parallel()
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 1))
		attack := declarationAttack{
			costMs: 2000 >> random.IntN(5), honestSlowdownPercent: uint16(100 + random.IntN(300)), isInputLate: random.IntN(2) == 0,
			getStatus: func(uint64) (int, uint16) { return 1 << random.IntN(5), math.MaxUint16 >> random.IntN(10) },
		}
		runMs := uint64(attack.costMs) * uint64(attack.honestSlowdownPercent) / 100
		require.Less(t, attack.measureDurationMs(t), 3*runMs+7000, "seed %d", seed)
	}
}

func TestWorkersOfASilentSeatAreNotUp(t *testing.T) {
	c := newCluster(t, 14, 4)
	for _, isSilent := range []bool{true, false} {
		c.silent[3] = isSilent
		c.advanceClock(200)
		status := c.scheduler.GetStatus().Owners[3]
		require.Equal(t, map[bool][]int{true: {2, 0, 0}, false: {2, 2, 8}}[isSilent], []int{status.WorkerCount, status.UpWorkerCount, status.Slots})
	}
}

func runDeclarations(t *testing.T, observe observer) {
	declarationAttack{costMs: 500, honestSlowdownPercent: 100, isInputLate: true, getStatus: declareQueueThenSlots}.measureDurationMs(t, observe)
}
