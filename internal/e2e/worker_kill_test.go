package e2e

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/localcluster"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// tickDuration is the unit of the CPU times in /proc.
	tickDuration = 10 * time.Millisecond
	// runStartTicks is the user CPU time that shows that a worker runs a kernel.
	runStartTicks = 3
)

func TestWorkerKilledMidRunIsReplaced(t *testing.T) {
	c := startCluster(t, localcluster.Spec{})
	device, identity := c.enrollDevice(2, "camera")
	job := newJob(0)
	job.Cost = 300 * time.Millisecond
	// Replica 0 is also the relay.
	for replicaIndex := 0; replicaIndex < 2; {
		victim, victimCPUTime, result := c.runJobAndKillReplica(device, job, replicaIndex)
		requireCorrect(t, job, result)
		votedBeforeKill := slices.ContainsFunc(result.Certificate.Outcome.Record.Votes, func(vote record.VoteReference) bool { return vote.Worker == victim.Worker })
		if votedBeforeKill {
			// This process was descheduled for the whole run, so the case is still untested.
			require.GreaterOrEqual(t, victimCPUTime, job.Cost/3, "the certificate has the vote of a worker that was killed mid-run")
			require.NoError(t, c.Restart(c.findNodeName(victim.Address)))
			continue
		}
		require.NotEmpty(t, c.fetchJob(identity, result.JobID, 2).Extensions)
		replicaIndex++
	}
}

// runJobAndKillReplica kills the worker of one replica once it computes, or once the job has ended.
// It also returns that worker's user CPU time from the submission to the kill.
func (c *testCluster) runJobAndKillReplica(device *client.Device, job client.Job, replicaIndex int) (record.Endpoint, time.Duration, *client.Result) {
	initialTicks := map[string]int{}
	for _, process := range c.ListProcesses() {
		if isRunning := syscall.Kill(process.PID, 0) == nil; isRunning {
			initialTicks[process.Name] = c.readUserTicks(process.Name)
		}
	}
	handle, err := device.Submit(c.ctx, job)
	require.NoError(c.t, err)
	ack, err := handle.WaitAck(c.ctx)
	require.NoError(c.t, err)
	victim := ack.Record.Replicas[replicaIndex]
	name := c.findNodeName(victim.Address)
	ackTicks := c.readUserTicks(name)
	waitUntil(c.ctx, c.t, func() error {
		ctx, cancel := context.WithTimeout(c.ctx, time.Millisecond)
		defer cancel()
		if _, err := handle.Collect(ctx); err != nil && c.readUserTicks(name) < ackTicks+runStartTicks {
			return errors.Join(fmt.Errorf("%s has not started its run", name), err)
		}
		return nil
	})
	// The pause keeps the CPU time from growing between its reading and the kill.
	require.NoError(c.t, c.Pause(name))
	cpuTime := time.Duration(c.readUserTicks(name)-initialTicks[name]) * tickDuration
	require.NoError(c.t, c.Kill(name))
	result, err := handle.Collect(c.ctx)
	require.NoError(c.t, err)
	return victim, cpuTime, result
}

// readUserTicks returns the utime field of a node's process.
func (c *testCluster) readUserTicks(name string) int {
	const utimeIndex = 13
	processes := c.ListProcesses()
	index := slices.IndexFunc(processes, func(process localcluster.ProcessInfo) bool { return process.Name == name })
	content, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", processes[index].PID))
	require.NoError(c.t, err)
	ticks, err := strconv.Atoi(strings.Fields(string(content))[utimeIndex])
	require.NoError(c.t, err)
	return ticks
}

func (c *testCluster) findNodeName(address string) string {
	for _, node := range c.Nodes {
		if node.Address == address {
			return node.GetName()
		}
	}
	require.FailNow(c.t, "no node has the address", address)
	return ""
}
