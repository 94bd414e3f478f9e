package labcli_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/knownbug"
	"github.com/kaldmark-port/tallyport/internal/lab/history"
	"github.com/kaldmark-port/tallyport/internal/lab/workload"
	"github.com/kaldmark-port/tallyport/record"
)

// scenarioRate is 60% of 14 workers of 8 slots, at three runs of 250 ms for each job.
const scenarioRate = 90

func TestAcksContinueWithTwoFaultySeats(t *testing.T) {
	for action, fields := range map[string][]string{"kill": nil, "pause": nil, "isolate": nil, "delay": {`"delay_ms":900`}} {
		t.Run(action, func(t *testing.T) {
			acquireClusterSlot(t)
			report, _ := runScenario(t, generateTrace(t, scenarioRate, 4), []string{
				formatFault(300, 3700, action, "seat:0", fields...), formatFault(800, 3200, action, "seat:4", fields...),
			})
			require.Positive(t, report.FaultCounts[action])
			require.Positive(t, sumTimeline(report, 2).Acked)
		})
	}
}

func TestJobsAreRefusedWithoutQuorum(t *testing.T) {
	const majority, oneWay = `"peers":[3,4,5,6]`, `"one_way":true`
	for name, faults := range map[string][]string{
		"three seats away": {formatFault(500, 3500, "kill", "seat:0"), formatFault(500, 3500, "pause", "seat:1"), formatFault(500, 3500, "isolate", "seat:2")},
		"one-way partition": {
			formatFault(500, 3500, "partition", "seat:0", majority, oneWay), formatFault(500, 3500, "partition", "seat:1", majority, oneWay),
			formatFault(500, 3500, "partition", "seat:2", majority, oneWay),
		},
	} {
		t.Run(name, func(t *testing.T) {
			acquireClusterSlot(t)
			tracePath := generateTrace(t, scenarioRate/3, 5)
			report, directory := runScenario(t, tracePath, faults)
			requireNoAcksWithoutQuorum(t, tracePath, directory)
			require.Positive(t, sumTimeline(report, 1).Refused)
		})
	}
}

// requireNoAcksWithoutQuorum requires that no job offered from 1 s on is acked before the faults end at 4 s. An earlier
// job may have become final before the faults, and its ack then arrives whenever the device reaches a running seat.
func requireNoAcksWithoutQuorum(t *testing.T, tracePath, directory string) {
	trace, err := workload.LoadTrace(tracePath, workload.ComputeTimed)
	require.NoError(t, err)
	records, err := history.ReadRecords(trace, directory)
	require.NoError(t, err)
	require.Len(t, records.Loads[0].Jobs, len(trace.Rows))
	for _, job := range records.Loads[0].Jobs {
		if trace.Rows[job.Row].Offset >= time.Second {
			require.GreaterOrEqual(t, job.AckTime, 4*time.Second, "row %d", job.Row)
		}
	}
}

func TestAcksContinueUnderPartialPartition(t *testing.T) {
	acquireClusterSlot(t)
	report, _ := runScenario(t, generateTrace(t, scenarioRate, 4), []string{
		formatFault(300, 3700, "partition", "seat:0", `"peers":[1,2,3]`), formatFault(300, 3700, "partition", "seat:6", `"peers":[3,4]`, `"one_way":true`),
	})
	require.Positive(t, report.FaultCounts["partition"])
	require.Positive(t, sumTimeline(report, 2).Acked)
}

// SIGKILL keeps unsynced writes. The crash tests of the WAL and the ledger, and the simulator, drop them.
func TestAllProcessesKilledAtOnce(t *testing.T) {
	acquireClusterSlot(t)
	report, _ := runScenario(t, generateTrace(t, scenarioRate, 3), []string{formatFault(1500, 300, "kill", "all")})
	require.EqualValues(t, 7+14, report.FaultCounts["kill"])
}

func TestEachSeatWipedInTurn(t *testing.T) {
	acquireClusterSlot(t)
	var faults []string
	for seat := range record.OwnerCount {
		faults = append(faults, formatFault(500+2000*seat, 100, "kill", fmt.Sprint("seat:", seat), `"disk":"empty"`))
	}
	report, _ := runScenario(t, generateTrace(t, scenarioRate/3, 13), faults)
	require.EqualValues(t, record.OwnerCount, report.FaultCounts["kill.empty"])
	require.Equal(t, report.Probes["resubmit_after_run"], report.Probes["read_after_run"])
	require.Zero(t, report.Probes["read_after_run"]%record.OwnerCount)
}

func TestStaleSeatWithOverlappingWorkerFaults(t *testing.T) {
	acquireClusterSlot(t)
	report, _ := runScenario(t, generateTrace(t, scenarioRate, 4), []string{
		formatFault(1000, 1000, "pause", "seat:3"), formatFault(1500, 1000, "kill", "seat:3", `"disk":"stale"`),
		formatFault(500, 1000, "kill", "workers:1"), formatFault(1000, 1000, "kill", "worker:1:0"),
		formatFault(0, 4000, "slow", "worker:2:1", `"factor":3`), formatFault(2000, 1000, "isolate", "worker:5:0"),
	})
	require.Subset(t, report.FaultCounts, map[string]uint64{"pause": 1, "kill": 3, "kill.stale": 1})
	require.Positive(t, report.FaultCounts["slow"])
	require.Positive(t, report.FaultCounts["isolate"])
}

func TestCPULimitHoldsAcrossAPauseAndARestart(t *testing.T) {
	acquireClusterSlot(t)
	const cores, seconds = 0.01, 2
	report, _ := runScenario(t, generateTrace(t, scenarioRate/3, seconds), []string{
		formatFault(0, 1000*seconds, "limit_cpu", "seat:3", fmt.Sprint(`"cores":`, cores)),
		formatFault(300, 200, "pause", "seat:3"), formatFault(1000, 0, "kill", "seat:3"),
	})
	require.GreaterOrEqual(t, report.FaultCounts["limit_cpu"], uint64(2), "one stop of each process")
}

func formatRotation(atMs, seat int) string {
	return fmt.Sprintf(`{"at_ms":%d,"action":"rotate_keys","target":"seat:%d"}`, atMs, seat)
}

// The two rotations compete for epoch 1. Seat 2 then loses the proofs of its new keys, and seat 5 equivocates under its own.
func TestKeyRotationsWithWipedSeatAndEquivocation(t *testing.T) {
	acquireClusterSlot(t)
	report, _ := runScenario(t, generateTrace(t, scenarioRate/3, 10), []string{
		formatRotation(200, 2), formatRotation(200, 5), formatFault(6000, 100, "kill", "seat:2", `"disk":"empty"`),
		formatFault(6000, 4000, "byzantine", "owner:5", `"behavior":"equivocate"`),
	})
	require.EqualValues(t, 2, report.FaultCounts["rotate_keys"])
	require.NotEmpty(t, report.Evidence)
}

// writeBurstTrace offers burstCount jobs of 1 s in the first second, from burstOwners, among short
// jobs of all owners that go on for 4 s.
func writeBurstTrace(t *testing.T, burstCount int, burstOwners []int) string {
	var trace strings.Builder
	trace.WriteString(traceHeader)
	for offsetMs := range 4000 {
		if owner := offsetMs / 50 % record.OwnerCount; offsetMs%50 == 0 {
			fmt.Fprintf(&trace, "%d,%d,%d,plate-read,50,2000\n", offsetMs, owner, owner)
		}
		if owner := burstOwners[offsetMs%len(burstOwners)]; offsetMs < burstCount {
			fmt.Fprintf(&trace, "%d,%d,%d,cold-chain,1000,2000\n", offsetMs, owner, 100*(1+offsetMs%5)+owner)
		}
	}
	return writeFile(t, trace.String())
}

func TestOverloadIsRefusedAndNothingFails(t *testing.T) {
	acquireClusterSlot(t)
	report, _ := runScenario(t, writeBurstTrace(t, 350, []int{0, 1, 2, 3, 4, 5, 6}), nil)
	require.Positive(t, report.Refusals)
}

// countRefusalsBesideFlood runs one owner's burst, and returns the number of other owners' refusals.
func countRefusalsBesideFlood(t *testing.T, faults []string) int {
	const floodOwner = 3
	report, _ := runScenario(t, writeBurstTrace(t, 300, []int{floodOwner}), faults)
	require.Positive(t, report.Refusals)
	return report.Refusals - report.ByOwner[floodOwner].Refusals
}

func TestOneOwnersFloodRefusesOnlyItsJobs(t *testing.T) {
	acquireClusterSlot(t)
	require.Zero(t, countRefusalsBesideFlood(t, nil))
}

// The pause stands for a host that gives the cluster no CPU time. The SDK's refusals after 1.2 s are then correct.
func TestFloodCheckToleratesAStarvedHost(t *testing.T) {
	acquireClusterSlot(t)
	var violation error
	if refusalCount := countRefusalsBesideFlood(t, []string{formatFault(1500, 2000, "pause", "all")}); refusalCount > 0 {
		violation = fmt.Errorf("the check attributes %d refusals of a 2 s pause to the flood", refusalCount)
	}
	knownbug.ExpectFailure(t, "T8", violation)
}
