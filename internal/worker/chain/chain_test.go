package chain_test

import (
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
	for range 2 {
		planner.RecordResult(2, 3, false)
	}
	require.Equal(t, 1, planner.SelectForwarder(0, owners, now))
	for range 2 {
		planner.RecordResult(3, 2, false)
	}
	require.Equal(t, -1, planner.SelectForwarder(0, owners, now))
	require.Equal(t, 0, planner.SelectForwarder(0, []record.Owner{4, 3}, now), "one accuser does not exclude an owner from other chains")
	require.Equal(t, 0, planner.SelectForwarder(0, owners, now.Add(time.Minute)))
}

func TestFailuresOfAllOwnersKeepTheChain(t *testing.T) {
	var planner chain.Planner
	planner.SelectForwarder(0, []record.Owner{1, 2}, now)
	for index := range record.Owner(60) {
		planner.RecordResult(1+index%6, 1+(index+1)%6, false)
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
