package chain_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/worker/chain"
	"github.com/kaldmark-port/tallyport/record"
)

var now = time.Unix(1000, 0)

func TestFailuresSwapTheRolesAndThenEndTheChain(t *testing.T) {
	var planner chain.Planner
	owners := []record.Owner{2, 3}
	require.Equal(t, 0, planner.SelectForwarder(0, owners, now))
	require.Equal(t, 1, planner.SelectForwarder(2, owners, now), "the relay's owner does not forward")
	planner.RecordFailure(2, 3)
	require.Equal(t, 1, planner.SelectForwarder(0, owners, now))
	planner.RecordFailure(3, 2)
	require.Equal(t, -1, planner.SelectForwarder(0, owners, now))
	require.Equal(t, 0, planner.SelectForwarder(0, []record.Owner{4, 3}, now), "one accuser does not exclude an owner from other chains")
	require.Equal(t, 0, planner.SelectForwarder(0, owners, now.Add(time.Minute)))
}

func TestFailuresOfAllOwnersKeepTheChain(t *testing.T) {
	var planner chain.Planner
	planner.SelectForwarder(0, []record.Owner{1, 2}, now)
	for index := range record.Owner(60) {
		planner.RecordFailure(1+index%6, 1+(index+1)%6)
	}
	require.Equal(t, 0, planner.SelectForwarder(0, []record.Owner{1, 2}, now), "a second copy would add to the overload")
}

func TestTwoOwnersCannotLengthenTheTimeout(t *testing.T) {
	const inputBytes = 800_000
	var planner chain.Planner
	initial := planner.ComputeTimeout(inputBytes)
	recordLags := func(owners ...record.Owner) {
		for _, owner := range slices.Repeat(owners, 100) {
			planner.RecordLag(owner, inputBytes, 200*time.Millisecond)
		}
	}
	recordLags(1, 2)
	require.Equal(t, initial, planner.ComputeTimeout(inputBytes))
	recordLags(3, 4)
	require.Greater(t, planner.ComputeTimeout(inputBytes), 400*time.Millisecond)
}

// runChains plans 15 s of the jobs of a relay of owner 0. Of their timeout, 3% of the honest chains take more than all, and
// those that owners 2 and 5 forward take at least attackFraction. It returns the shares of the jobs in which
// an honest receiver had such a forwarder, and in which the relay fed both replicas.
func runChains(attackFraction float64) (exposedShare, unchainedShare float64) {
	const jobCount, inputBytes = 2100, 800_000
	var planner chain.Planner
	random := rand.New(rand.NewPCG(1, 1))
	isAttacker := func(owner record.Owner) bool { return owner == 2 || owner == 5 }
	for jobIndex := range jobCount {
		order := random.Perm(record.OwnerCount - 1)
		owners := []record.Owner{record.Owner(1 + order[0]), record.Owner(1 + order[1])}
		index := planner.SelectForwarder(0, owners, now.Add(time.Duration(jobIndex)*15*time.Second/jobCount))
		if index < 0 {
			unchainedShare += 1.0 / jobCount
			continue
		}
		forwarder, receiver, fraction := owners[index], owners[1-index], 0.35*math.Exp(0.56*random.NormFloat64())
		if isAttacker(forwarder) {
			if fraction = max(fraction, attackFraction); !isAttacker(receiver) {
				exposedShare += 1.0 / jobCount
			}
		}
		if fraction > 1 {
			planner.RecordFailure(forwarder, receiver)
		} else {
			planner.RecordReceipt(forwarder, receiver, inputBytes, time.Duration(fraction*float64(planner.ComputeTimeout(inputBytes))))
		}
	}
	return exposedShare, unchainedShare
}

func TestForwarderThatStaysJustBelowTheTimeoutIsAvoided(t *testing.T) {
	for _, attackFraction := range []float64{0.95, 2} {
		exposedShare, unchainedShare := runChains(attackFraction)
		require.Less(t, exposedShare, 0.01, "attackFraction %v", attackFraction)
		require.Less(t, unchainedShare, 0.15, "attackFraction %v", attackFraction)
	}
}

func TestUsualLagsKeepTheChain(t *testing.T) {
	_, unchainedShare := runChains(0)
	require.Less(t, unchainedShare, 0.03)
}
