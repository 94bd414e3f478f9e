package gatewayload

import (
	"bytes"
	"context"
	cryptorand "crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// inputOffsetCount is the number of distinct inputs of one size, which are windows of one random buffer.
	inputOffsetCount = 16 << 20
	// maxPause precedes a job whose latency counts, so that it starts at any phase of a round of consensus.
	maxPause = 10 * time.Millisecond
)

// startReport is the first job of every device.
type startReport struct {
	Devices        int     `json:"devices"`
	SDKSeconds     float64 `json:"sdk_first_jobs_s"`
	GatewaySeconds float64 `json:"gateway_first_jobs_s"`
	PeakMiB        int     `json:"gateway_peak_mib"`
}

// sizeReport compares the two paths for one size of input. Each pair has the median and the 99th percentile.
type sizeReport struct {
	InputBytes       int        `json:"input_bytes"`
	SDKLatencyMs     [2]float64 `json:"sdk_ms"`
	GatewayLatencyMs [2]float64 `json:"gateway_ms"`
	SDKRates         []int      `json:"sdk_per_s"`
	GatewayRates     []int      `json:"gateway_per_s"`
	GatewayCPUUs     int        `json:"gateway_cpu_us"`
	PeakMiB          int        `json:"gateway_peak_mib"`
}

func (e *experiment) measureAll(ctx context.Context, runDirectly runJob, output io.Writer) (err error) {
	e.random = make([]byte, slices.Max(e.InputBytes)+inputOffsetCount)
	_, _ = cryptorand.Read(e.random) // It never fails.
	runInGateway, closeConnections := e.newGatewayPath()
	defer closeConnections()
	start, encoder := startReport{Devices: e.DeviceCount}, json.NewEncoder(output)
	for _, path := range []struct {
		run     runJob
		seconds *float64
	}{{runDirectly, &start.SDKSeconds}, {runInGateway, &start.GatewaySeconds}} {
		startTime := time.Now()
		if _, err := e.runConcurrently(ctx, path.run, slices.Min(e.InputBytes), func(jobIndex int) bool { return jobIndex < e.DeviceCount }); err != nil {
			return err
		}
		*path.seconds = roundValue(time.Since(startTime).Seconds())
	}
	if _, start.PeakMiB, err = e.readGatewayUsage(); err == nil {
		err = encoder.Encode(start)
	}
	for _, inputBytes := range e.InputBytes {
		report := sizeReport{InputBytes: inputBytes}
		if err == nil {
			err = e.compareRates(ctx, runDirectly, runInGateway, &report)
		}
		if err == nil {
			err = e.compareLatencies(ctx, runDirectly, runInGateway, &report)
		}
		if err == nil {
			err = encoder.Encode(report)
		}
	}
	return err
}

func roundValue(value float64) float64 { return math.Round(100*value) / 100 }

func (e *experiment) pickInput(inputBytes int) []byte {
	return e.random[rand.IntN(inputOffsetCount):][:inputBytes]
}

// runConcurrently runs the devices' jobs in turn while continues is true, and returns their count.
func (e *experiment) runConcurrently(ctx context.Context, run runJob, inputBytes int, continues func(jobIndex int) bool) (int, error) {
	var nextIndex, jobCount atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	for range max(1, min(e.Concurrency, e.MaxOpenBytes/inputBytes)) {
		group.Go(func() error {
			for index := int(nextIndex.Add(1) - 1); continues(index); index = int(nextIndex.Add(1) - 1) {
				if err := run(ctx, index%e.DeviceCount, e.pickInput(inputBytes)); err != nil {
					return err
				}
				jobCount.Add(1)
			}
			return nil
		})
	}
	err := group.Wait()
	return int(jobCount.Load()), err
}

func (e *experiment) compareRates(ctx context.Context, runDirectly, runInGateway runJob, report *sizeReport) error {
	cpuBefore, _, err := e.readGatewayUsage()
	if err != nil {
		return err
	}
	var jobCounts [2]int
	for range e.RoundCount {
		for index, rates := range []*[]int{&report.SDKRates, &report.GatewayRates} {
			startTime := time.Now()
			jobCount, err := e.runConcurrently(ctx, []runJob{runDirectly, runInGateway}[index], report.InputBytes, func(int) bool { return time.Since(startTime) < e.Duration })
			if err != nil {
				return err
			}
			*rates, jobCounts[index] = append(*rates, int(float64(jobCount)/time.Since(startTime).Seconds())), jobCounts[index]+jobCount
		}
	}
	cpuAfter, peakMiB, err := e.readGatewayUsage()
	report.GatewayCPUUs, report.PeakMiB = int((cpuAfter-cpuBefore).Microseconds())/max(jobCounts[1], 1), peakMiB
	return err
}

func (e *experiment) compareLatencies(ctx context.Context, runDirectly, runInGateway runJob, report *sizeReport) error {
	var latenciesMs [2][]float64
	for range e.LatencyJobCount {
		for index, run := range []runJob{runDirectly, runInGateway} {
			time.Sleep(rand.N(maxPause))
			startTime := time.Now()
			if err := run(ctx, 0, e.pickInput(report.InputBytes)); err != nil {
				return err
			}
			latenciesMs[index] = append(latenciesMs[index], roundValue(time.Since(startTime).Seconds()*1000))
		}
	}
	for index, destination := range []*[2]float64{&report.SDKLatencyMs, &report.GatewayLatencyMs} {
		slices.Sort(latenciesMs[index])
		*destination = [2]float64{latenciesMs[index][e.LatencyJobCount/2], latenciesMs[index][e.LatencyJobCount*99/100]}
	}
	return nil
}

var peakMemoryPattern = regexp.MustCompile(`VmHWM:\s*(\d+) kB`)

// readGatewayUsage returns the process's CPU time and its peak resident memory.
func (e *experiment) readGatewayUsage() (cpuTime time.Duration, peakMiB int, _ error) {
	const userTicksIndex, tick = 11, 10 * time.Millisecond // After the command's name, in proc_pid_stat(5).
	stat, statError := os.ReadFile(fmt.Sprintf("/proc/%d/stat", e.gateway.Process.Pid))
	status, statusError := os.ReadFile(fmt.Sprintf("/proc/%d/status", e.gateway.Process.Pid))
	fields, match := strings.Fields(string(stat[bytes.LastIndexByte(stat, ')')+1:])), peakMemoryPattern.FindSubmatch(status)
	if len(fields) < userTicksIndex+2 || match == nil {
		return 0, 0, errors.Join(errors.New("cannot measure the gateway's process, which needs Linux"), statError, statusError)
	}
	userTicks, userError := strconv.Atoi(fields[userTicksIndex])
	systemTicks, systemError := strconv.Atoi(fields[userTicksIndex+1])
	peakKiB, peakError := strconv.Atoi(string(match[1]))
	return time.Duration(userTicks+systemTicks) * tick, peakKiB >> 10, errors.Join(userError, systemError, peakError)
}
