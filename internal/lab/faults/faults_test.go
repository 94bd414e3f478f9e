package faults

import (
	"encoding/json"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const example = `[
	{"at_ms": 100, "duration_ms": 200, "action": "isolate", "target": "owner:2"},
	{"at_ms": 250.5, "action": "isolate", "target": "seat:2"},
	{"at_ms": 0, "action": "slow", "factor": 3, "target": "workers:2"},
	{"at_ms": 0, "action": "slow", "factor": 2, "target": "all"},
	{"at_ms": 0, "action": "kill", "disk": "stale", "target": "worker:2:11"},
	{"at_ms": 0, "action": "byzantine", "behavior": "censor", "probability": 0, "victim_owner": 0, "target": "owner:6"}
]`

func TestScheduleFollowsOverlappingFaults(t *testing.T) {
	list, err := Parse([]byte(example))
	require.NoError(t, err)
	synctest.Test(t, func(t *testing.T) {
		seat, worker := NewSchedule(list, NewSeatTarget(2), time.Second), NewSchedule(list, Target{TargetWorker, 2, 11}, time.Second)
		require.InDelta(t, 1, worker.GetSlowFactor(), 0)
		seat.SetStart(time.Now())
		worker.SetStart(time.Now())
		require.InDelta(t, 2, seat.GetSlowFactor(), 0)
		require.InDelta(t, 6, worker.GetSlowFactor(), 0)
		require.False(t, seat.Contains(Kill))
		require.True(t, worker.Contains(Kill))
		for _, expectedMs := range []time.Duration{0, 200, 100, 700} {
			require.Equal(t, expectedMs*time.Millisecond, seat.GetRemainingTime(Isolate))
			time.Sleep(100 * time.Millisecond)
		}
		require.Zero(t, worker.GetRemainingTime(Isolate))
		require.Len(t, seat.ListTransitions(), 5)
	})
}

func TestParseNamesTheMistake(t *testing.T) {
	for entry, expected := range map[string]string{
		`"action": "kil", "target": "all"`:                     `action is "kil"`,
		`"action": "kill"`:                                     "target is missing",
		`"action": "kill", "target": "seat:7"`:                 `target is "seat:7"`,
		`"action": "kill", "target": "worker:1"`:               `target is "worker:1"`,
		`"action": "kill", "target": "all", "duration": 1`:     `unknown field "duration"`,
		`"action": "kill", "target": "all", "at_ms": -1`:       "at_ms is -1",
		`"action": "pause", "target": "all", "disk": "empty"`:  "only with action kill",
		`"action": "delay", "target": "all"`:                   "delay_ms is 0",
		`"action": "slow", "target": "all", "factor": 0.5`:     "factor is 0.5",
		`"action": "limit_link", "target": "all"`:              "mbit_s is 0",
		`"action": "pause", "target": "all", "mbit_s": 100`:    "mbit_s is 100",
		`"action": "limit_cpu", "target": "all"`:               "cores is 0",
		`"action": "pause", "target": "all", "cores": 1`:       "cores is 1",
		`"action": "byzantine", "target": "all"`:               `behavior is ""`,
		`"action": "kill", "target": "all", "victim_owner": 1`: "need action byzantine",
	} {
		_, err := Parse([]byte("[{" + entry + "}]"))
		require.ErrorContains(t, err, "fault 1: ")
		require.ErrorContains(t, err, expected)
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(example))
	f.Fuzz(func(t *testing.T, content []byte) {
		list, err := Parse(content)
		if err != nil {
			return
		}
		encoded, err := json.Marshal(list)
		require.NoError(t, err)
		again, err := Parse(encoded)
		require.NoError(t, err)
		require.Equal(t, list, again)
	})
}
