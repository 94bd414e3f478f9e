package scenario

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/kaldmark-port/tallyport/internal/lab/faults"
	"github.com/kaldmark-port/tallyport/internal/lab/workload"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	shortDuration, longDuration = 20 * time.Second, 30 * time.Second
	lossOffset                  = shortDuration / 2
	portRate                    = 12_000
	shortWarmUp                 = "--warm-up=3s"
	// The small fleet is 54% busy at smallFleetRate.
	smallFleetRate, smallFleetDeviceCount = 1600, 4000
)

var (
	// portShares give the busiest owner its 40%.
	portShares = [record.OwnerCount]float64{4, 1, 1, 1, 1, 1, 1}
	smallFleet = listRunFlags(35, 64, shortWarmUp)
	// largeFleet has the slots of the whole port in few processes.
	largeFleet = listRunFlags(21, 730, shortWarmUp)
)

func listRunFlags(workerCount, slotCount int, further ...string) []string {
	shares := strings.ReplaceAll(strings.Trim(fmt.Sprint(portShares), "[]"), " ", ",")
	return slices.Concat([]string{"--workers", fmt.Sprint(workerCount), "--slots", fmt.Sprint(slotCount), "--shares", shares, "--compact"}, further)
}

// caseSeed determines the traces and the Byzantine owners of the hard cases.
type caseSeed uint64

// ListHardCases returns all hard cases.
func ListHardCases(seed uint64) []HardCase {
	s := caseSeed(seed)
	return slices.Concat(s.listSlowSeatCases(), s.listDistanceCases(), s.listDeviceCases(), s.listLoadCases(), s.listRelayCases())
}

// generateTrace takes a deviceCount of 0 for the profile's.
func (s caseSeed) generateTrace(profile string, rate float64, duration time.Duration, deviceCount int) func(io.Writer) error {
	return func(output io.Writer) error {
		_, err := workload.WriteTrace(output, workload.Spec{Profile: profile, RatePerSecond: rate, Duration: duration, Seed: uint64(s), DeviceCount: deviceCount})
		return err
	}
}

func (s caseSeed) generateAttack() []faults.Fault {
	return workload.GenerateFaults(uint64(s), workload.DefaultBehaviors)
}

// listStutters lets each of seats run for a fifth of the time, in slices of 10 ms, as on an overcommitted host.
func listStutters(seats ...record.Owner) (list []faults.Fault) {
	const period, pause, stagger = 50 * time.Millisecond, 40 * time.Millisecond, 7 * time.Millisecond
	for _, seat := range seats {
		for start := time.Duration(seat) * stagger; start < shortDuration; start += period {
			list = append(list, newFault(faults.Pause, faults.NewSeatTarget(seat), start, pause))
		}
	}
	return list
}

// repeatForOwners returns a copy of template for the target of kind of every owner.
func repeatForOwners(template faults.Fault, kind faults.TargetKind) (list []faults.Fault) {
	for owner := range record.Owner(record.OwnerCount) {
		template.Target = faults.Target{Kind: kind, Owner: owner}
		list = append(list, template)
	}
	return list
}

func (s caseSeed) listSlowSeatCases() []HardCase {
	// The slow seats belong to honest owners other than the busiest.
	slowSeats := faults.ListRecoveredSeats(s.generateAttack(), 0, 0)[1:3]
	return []HardCase{{
		Name: "slow-seats", writeTrace: s.generateTrace("peak", portRate, shortDuration, 0),
		reference: replay{flags: largeFleet}, trial: replay{flags: largeFleet, faults: listStutters(slowSeats...)},
		computeFigures: func(r *Results) []Figure {
			return []Figure{
				compareWithReference(measureWorstOwner(r.Trial, 0), r.Reference, "p99 without faults", 2, 50), checkReference(r.Reference),
				countHonestRefusals(r.Trial), measureWorkerUse(r.Trial, 70, slowSeats...),
			}
		},
	}, {
		Name: "slow-seat-attacked", writeTrace: s.generateTrace("peak", portRate, shortDuration, 0),
		trial: replay{flags: largeFleet, faults: append(s.generateAttack(), listStutters(slowSeats[0])...)},
		computeFigures: func(r *Results) []Figure {
			return []Figure{measureWorstOwner(r.Trial, 400), countHonestRefusals(r.Trial)}
		},
	}, {
		Name: "seat-outage", writeTrace: s.generateTrace("peak", smallFleetRate, longDuration, smallFleetDeviceCount),
		trial: replay{flags: smallFleet, faults: []faults.Fault{newFault(faults.Isolate, faults.NewSeatTarget(victimOwner), 5*time.Second, 6*time.Second)}},
		computeFigures: func(r *Results) []Figure {
			return []Figure{measureWorstSecond(r.Trial, 250), measureWorkerUse(r.Trial, 85, victimOwner)}
		},
	}}
}

func (s caseSeed) listDistanceCases() []HardCase {
	delays := repeatForOwners(faults.Fault{Action: faults.Delay, DelayMs: 10}, faults.TargetSeat)
	attack := workload.GenerateFaults(uint64(s), []faults.Behavior{faults.WithholdBlocks, faults.DelayBlocks})
	for index := range attack {
		attack[index].AtMs = 4000 // The timers have then adapted to the distance.
	}
	return []HardCase{{
		Name: "distance", writeTrace: s.generateTrace("peak", smallFleetRate, shortDuration, smallFleetDeviceCount),
		trial: replay{flags: smallFleet, faults: delays},
		computeFigures: func(r *Results) []Figure {
			return []Figure{{Label: "honest p50", Unit: unitMs, Value: getMs(r.Trial.HonestAddedMs.P50), Target: 55}, measureHonestP99(r.Trial, 85)}
		},
	}, {
		Name: "distance-attacked", writeTrace: s.generateTrace("peak", smallFleetRate, longDuration, smallFleetDeviceCount),
		trial:          replay{flags: smallFleet, faults: slices.Concat(delays, attack)},
		computeFigures: func(r *Results) []Figure { return []Figure{measureHonestP99(r.Trial, 160)} },
	}}
}

func (s caseSeed) listDeviceCases() []HardCase {
	distantFleet := []string{"--workers", "14", "--device-rtt-ms", "100"}
	return []HardCase{{
		Name: "busy-device", writeTrace: s.writeBusiestDevice,
		reference: replay{isFloor: true, flags: distantFleet}, trial: replay{flags: slices.Concat(distantFleet, []string{shortWarmUp})},
		computeFigures: func(r *Results) []Figure {
			return []Figure{compareWithReference(measureHonestP99(r.Trial, 0), r.Reference, "floor", 1, 50)}
		},
	}, {
		Name: "cold-start", writeTrace: s.writeColdDevices,
		trial:          replay{flags: listRunFlags(35, 64, "--clients", "per-device", "--warm-up=0s")},
		computeFigures: func(r *Results) []Figure { return []Figure{measureHonestP99(r.Trial, 200)} },
	}}
}

func (s caseSeed) listRelayCases() []HardCase {
	// The medium fleet has the port's load on each worker. A shared client would have one relay, which a fault might miss.
	const workerCount, rate, deviceCount = 49, 2450, 2000
	mediumFleet, mediumTrace := listRunFlags(workerCount, 64, shortWarmUp, "--clients", "per-device"), s.generateTrace("peak", rate, shortDuration, deviceCount)
	// A pause resets no connection, like a power loss.
	powerCut := []faults.Fault{newLoss(faults.Pause, faults.NewSeatTarget(victimOwner))}
	for index := 0; index < workerCount; index += 10 {
		powerCut = append(powerCut, newLoss(faults.Pause, faults.Target{Kind: faults.TargetWorker, Owner: record.Owner(index % record.OwnerCount), WorkerIndex: index / record.OwnerCount}))
	}
	return []HardCase{
		newRelayCase("relay-death", faults.Kill, s.generateTrace("peak", portRate, shortDuration, 1000), slices.Concat(largeFleet, []string{"--clients", "per-device"})),
		newRelayCase("relay-kill", faults.Kill, mediumTrace, mediumFleet), newRelayCase("relay-pause", faults.Pause, mediumTrace, mediumFleet),
		{
			Name: "power-cut", writeTrace: mediumTrace, trial: replay{flags: mediumFleet, faults: powerCut},
			computeFigures: func(r *Results) []Figure {
				return []Figure{measureWorstSecond(r.Trial, 1000), countHonestRefusals(r.Trial), countUncertifiedJobs(r.Trial), countRelayFailovers(r.Trial, 10)}
			},
		},
	}
}

// newLoss lasts from lossOffset to the end of the trace.
func newLoss(action faults.Action, target faults.Target) faults.Fault {
	return newFault(action, target, lossOffset, shortDuration-lossOffset)
}

// newRelayCase applies action to one relay of victimOwner.
func newRelayCase(name string, action faults.Action, writeTrace func(io.Writer) error, flags []string) HardCase {
	const targetMs = 250
	return HardCase{
		Name: name, writeTrace: writeTrace,
		reference: replay{flags: flags}, trial: replay{flags: flags, faults: []faults.Fault{newLoss(action, faults.Target{Kind: faults.TargetWorker, Owner: victimOwner})}},
		computeFigures: func(r *Results) []Figure {
			whole, beyondLostRun := measureInterruptedJobs(r, lossOffset)
			later := Figure{Label: "worst p99 of a later second", Unit: unitMs, Value: findWorstSecond(r.Trial, lossOffset+time.Second)}
			return []Figure{
				compareWithReference(whole, r.Reference, "p99 without faults", 1, targetMs), compareWithReference(beyondLostRun, r.Reference, "p99 without faults", 1, targetMs),
				compareWithReference(later, r.Reference, "p99 without faults", 1, targetMs), checkReference(r.Reference), countHonestRefusals(r.Trial),
				countUncertifiedJobs(r.Trial), countRelayFailovers(r.Trial, 10),
			}
		},
	}
}

// writeBusiestDevice writes the jobs of a trace's device 0, which sends at the profile's limit.
func (s caseSeed) writeBusiestDevice(output io.Writer) error {
	var content bytes.Buffer
	if err := s.generateTrace("port", 700, shortDuration, 0)(&content); err != nil {
		return err
	}
	trace, err := workload.ParseTrace(&content, workload.ComputeTimed)
	if err != nil {
		return err
	}
	writer := workload.NewTraceWriter(output)
	for _, row := range trace.Rows {
		if trace.Devices[row.Device].Index == 0 {
			_ = writer.WriteRow(row.Offset, 0, int(row.GetCostMs()), int(row.InputBytes)) // Flush returns the error.
		}
	}
	return writer.Flush()
}

// writeColdDevices writes one small job for each of many devices, within a second.
func (s caseSeed) writeColdDevices(output io.Writer) error {
	const deviceCount, costMs, inputBytes = 2000, 50, 1000
	writer, random := workload.NewTraceWriter(output), rand.New(rand.NewPCG(uint64(s), 0))
	for index := range deviceCount {
		owner := 0
		if random.Float64() >= workload.DefaultBusiestShare {
			owner = 1 + random.IntN(record.OwnerCount-1)
		}
		_ = writer.WriteRow(time.Duration(index)*time.Second/deviceCount, index*record.OwnerCount+owner, costMs, inputBytes) // Flush returns the error.
	}
	return writer.Flush()
}

func (s caseSeed) listLoadCases() []HardCase {
	// The inputs fill about 90% of the five honest owners' links.
	limitedLinks := append(s.generateAttack(), repeatForOwners(faults.Fault{Action: faults.LimitLink, MbitPerSecond: 430}, faults.TargetWorkers)...)
	return []HardCase{{
		Name: "busy-links", writeTrace: s.generateTrace("port", 262, shortDuration, 0),
		reference: replay{isFloor: true, flags: []string{"--workers", "21"}, faults: limitedLinks}, trial: replay{flags: listRunFlags(21, 32, shortWarmUp), faults: limitedLinks},
		computeFigures: func(r *Results) []Figure {
			return []Figure{compareWithReference(measureHonestP99(r.Trial, 0), r.Reference, "floor", 1.25, 0), countHonestRefusals(r.Trial)}
		},
	}, {
		Name: "overload-shares", writeTrace: s.generateTrace("peak", 2*smallFleetRate, longDuration, smallFleetDeviceCount),
		trial: replay{flags: listRunFlags(35, 40, shortWarmUp)},
		computeFigures: func(r *Results) []Figure {
			return []Figure{measureWorstShare(r, 15*time.Second, 25*time.Second, 85), {Label: "failed jobs", Value: float64(r.Trial.Failed)}}
		},
	}, {
		Name: "seat-cpu", writeTrace: s.generateTrace("peak", 8000, shortDuration, 1000),
		trial:          replay{flags: listRunFlags(21, 730, shortWarmUp, "--clients", "per-device")},
		computeFigures: func(r *Results) []Figure { return []Figure{measureSeatCPU(r.Trial, 100)} },
	}}
}
