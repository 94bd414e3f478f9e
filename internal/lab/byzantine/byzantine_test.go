package byzantine

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/lab/faults"
	"github.com/kaldmark-port/tallyport/record"
)

// newStartedBehavior returns owner's forge_output, one second into a trace of an hour.
func newStartedBehavior(t *testing.T, owner record.Owner, faultsJSON string) *behavior {
	list, err := faults.Parse([]byte(faultsJSON))
	require.NoError(t, err)
	config := &Config{Faults: list, Process: faults.NewSeatTarget(owner)}
	config.Schedule = faults.NewSchedule(list, config.Process, time.Hour)
	config.Schedule.SetStart(time.Now().Add(-time.Second))
	return config.newBehavior(faults.ForgeOutput)
}

func TestFindFaultFollowsTargetVictimAndTime(t *testing.T) {
	run := event{affectedOwners: []record.Owner{0}, worker: &record.WorkerID{Owner: 2, Index: 1}}
	for fields, expected := range map[string]bool{
		`"target": "owner:2"`:                     true,
		`"target": "workers:2"`:                   true,
		`"target": "worker:2:1"`:                  true,
		`"target": "worker:2:0"`:                  false,
		`"target": "owner:3"`:                     false,
		`"target": "owner:2", "victim_owner": 0`:  true,
		`"target": "owner:2", "victim_owner": 1`:  false,
		`"target": "owner:2", "probability": 0`:   false,
		`"target": "owner:2", "duration_ms": 500`: false,
		`"target": "owner:2", "at_ms": 3000000`:   false,
	} {
		forge := newStartedBehavior(t, 2, `[{"action": "byzantine", "behavior": "forge_output", `+fields+`}]`)
		require.Equal(t, expected, forge.findFault(run) != nil, fields)
	}
}

func TestColludersDrawTheSameEventsAtTheGivenRate(t *testing.T) {
	const faultsJSON = `[
		{"action": "byzantine", "behavior": "forge_output", "probability": 0.01, "target": "owner:2"},
		{"action": "byzantine", "behavior": "forge_output", "probability": 0.01, "target": "owner:5"}]`
	first, second := newStartedBehavior(t, 2, faultsJSON), newStartedBehavior(t, 5, faultsJSON)
	drawnCount := 0
	for key := range uint64(100_000) {
		drawn := first.findFault(event{key: key}) != nil
		require.Equal(t, drawn, second.findFault(event{key: key}) != nil)
		if drawn {
			drawnCount++
		}
	}
	require.InDelta(t, 1000, drawnCount, 100)
}

func TestRemoveParentKeepsAQuorum(t *testing.T) {
	header := record.BlockHeader{Round: 9}
	for author := range record.Owner(record.Quorum + 1) {
		header.Parents = append(header.Parents, record.BlockReference{Round: 8, Author: author})
	}
	require.False(t, removeParent(&header, 6), "author 6 is not linked")
	require.True(t, removeParent(&header, 0))
	require.False(t, removeParent(&header, 1))
	require.Len(t, header.Parents, record.Quorum)
}
