package devices

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os/exec"
	"time"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/lab/counters"
	"github.com/kaldmark-port/tallyport/internal/lab/latency"
	"github.com/kaldmark-port/tallyport/internal/lab/uplink"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// warmUpJobCount jobs connect the workers to each other before the first mode.
	warmUpJobCount = 30
	jobTimeout     = 35 * time.Second
	// exitRejected is the exit code of submit for a certified rejection.
	exitRejected = 5
)

// JobCost is the latency, and the mean cost, of one job in a mode.
type JobCost struct {
	Mode        string              `json:"mode"`
	TotalMs     latency.Percentiles `json:"total_ms"`
	DeviceCPUMs float64             `json:"device_cpu_ms"`
	NodeCPUMs   Usage               `json:"node_cpu_ms"`
	// SentBytes and ReceivedBytes are TCP payload. They are not measured for the CLI.
	SentBytes     int64 `json:"sent_bytes,omitzero"`
	ReceivedBytes int64 `json:"received_bytes,omitzero"`
}

// mode is one way for a device to run a job.
type mode struct {
	name   string
	runJob func(ctx context.Context, identity client.Identity) error
}

func (e *experiment) measureModes(ctx context.Context) (costs []JobCost, err error) {
	link := uplink.New(transport.TCP{}, e.UplinkMbitPerSecond)
	options := client.Options{Dialer: link, ConnectionsPerSeat: 1}
	shared := client.New(e.cluster.Manifest, options)
	defer shared.Close()
	var childCPUTime time.Duration
	modes := []mode{
		{"warm", func(ctx context.Context, identity client.Identity) error { return e.runJob(ctx, shared, identity) }},
		{"cold", func(ctx context.Context, identity client.Identity) error {
			sdk := client.New(e.cluster.Manifest, options)
			defer sdk.Close()
			return e.runJob(ctx, sdk, identity)
		}},
		{"http", func(ctx context.Context, identity client.Identity) error { return e.runHTTPJob(ctx, link, identity) }},
	}
	if e.UplinkMbitPerSecond == 0 {
		modes = append(modes, mode{"cli", func(ctx context.Context, _ client.Identity) error { return e.runCommand(ctx, &childCPUTime) }})
	}
	if _, err := e.measureMode(ctx, modes[0], warmUpJobCount, link, &childCPUTime); err != nil {
		return nil, err
	}
	for _, current := range modes {
		cost, err := e.measureMode(ctx, current, e.JobCount, link, &childCPUTime)
		if err != nil {
			return nil, fmt.Errorf("mode %s: %w", current.name, err)
		}
		costs = append(costs, cost)
	}
	return costs, nil
}

func (e *experiment) measureMode(ctx context.Context, current mode, jobCount int, link *uplink.Link, childCPUTime *time.Duration) (JobCost, error) {
	cost := JobCost{Mode: current.name}
	identities, err := e.enrollDevices(ctx, 0, jobCount)
	if err != nil {
		return cost, err
	}
	durations := make([]time.Duration, 0, jobCount)
	sentBefore, receivedBefore := link.GetByteCounts()
	cpuBefore := counters.GetProcessCPUTime() + *childCPUTime
	cost.NodeCPUMs, err = e.measureGrowth(readCPUMs, float64(jobCount), func() (err error) {
		for index := 0; index < jobCount && err == nil; index++ {
			jobContext, cancel := context.WithTimeout(ctx, jobTimeout)
			start := time.Now()
			err = current.runJob(jobContext, identities[index])
			durations = append(durations, time.Since(start))
			cancel()
		}
		return err
	})
	cost.DeviceCPUMs = roundValue(convertToMs(counters.GetProcessCPUTime()+*childCPUTime-cpuBefore) / float64(jobCount))
	sent, received := link.GetByteCounts()
	cost.SentBytes, cost.ReceivedBytes = (sent-sentBefore)/int64(jobCount), (received-receivedBefore)/int64(jobCount)
	cost.TotalMs = latency.ComputePercentiles(durations, jobCount)
	return cost, err
}

// runCommand runs tallyport submit with the cluster's own device, and adds its CPU time to cpuTime.
func (e *experiment) runCommand(ctx context.Context, cpuTime *time.Duration) error {
	command := exec.CommandContext(ctx, e.Executable, "submit", "--manifest", e.cluster.GetManifestPath(),
		"--device", e.cluster.GetCredentialDirectory(record.RoleDevice), "--kernel", kernelName, "-")
	command.Stdin = bytes.NewReader(e.input)
	output, err := command.CombinedOutput()
	if exit, exited := errors.AsType[*exec.ExitError](err); !exited || exit.ExitCode() != exitRejected {
		return errors.Join(fmt.Errorf("submit did not exit with code %d: %.500s", exitRejected, output), err)
	}
	*cpuTime += command.ProcessState.UserTime() + command.ProcessState.SystemTime()
	return nil
}
