package order

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"time"

	"github.com/kaldmark-port/tallyport/internal/lab/faults"
	"github.com/kaldmark-port/tallyport/internal/lab/hostclock"
	"github.com/kaldmark-port/tallyport/internal/localcluster"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	readyTimeout      = time.Minute
	readyPollInterval = 10 * time.Millisecond
)

// driver is the state of one measurement.
type driver struct {
	config      seatConfig
	tracker     *tracker
	sender      *sender
	supervisors []*supervisor
}

// Run performs a measurement and writes report.json. It returns both a report and an error if the
// seats disagreed. The running executable must offer NewCommand.
func Run(ctx context.Context, options Options) (*Report, error) {
	if err := options.validate(); err != nil {
		return nil, err
	}
	reportPath := filepath.Join(options.OutputDirectory, "report.json")
	if err := os.MkdirAll(options.OutputDirectory, 0o755); err != nil {
		return nil, err
	}
	if err := os.Remove(reportPath); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	dataDirectory, err := os.MkdirTemp(options.OutputDirectory, "data-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dataDirectory)
	ports, err := localcluster.ReservePorts(record.OwnerCount)
	if err != nil {
		return nil, err
	}
	defer ports.Release()

	load := generateWorkload(&options)
	d := &driver{config: seatConfig{Options: options, Addresses: ports.Addresses, DataDirectory: dataDirectory}, tracker: newTracker(len(load.offsets))}
	d.sender = &sender{workload: load, tracker: d.tracker}
	runtime.GC() // The next collection then lies far beyond the measurement.
	start, err := d.runCluster(ctx)
	if err != nil {
		return nil, err
	}
	report := d.buildReport(start)
	if err := report.writeFile(reportPath); err != nil {
		return nil, err
	}
	if len(report.Violations) > 0 {
		return report, fmt.Errorf("the seats disagree: %s", report.Violations[0])
	}
	return report, nil
}

// runCluster starts the seats, sends the workload and stops them. It returns the host time of offset 0.
func (d *driver) runCluster(ctx context.Context) (start time.Duration, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	var group sync.WaitGroup
	defer func() {
		cancel(nil)
		group.Wait()
		for _, seat := range d.supervisors {
			group.Go(func() { seat.stopProcess(stopTimeout) })
		}
		group.Wait()
	}()
	consortium := d.config.buildConsortium()
	for owner := range record.Owner(record.OwnerCount) {
		if err := d.startSeat(owner, cancel); err != nil {
			return 0, fmt.Errorf("starting seat %d: %w", owner, err)
		}
		group.Go(func() { d.sender.maintainConnection(ctx, consortium.Manifest, owner) })
	}
	if err := d.waitUntilReady(ctx); err != nil {
		return 0, err
	}
	start = hostclock.Now() + warmUpDuration
	for _, seat := range d.supervisors {
		group.Go(func() {
			if err := seat.followSchedule(ctx, start); err != nil {
				cancel(fmt.Errorf("applying the faults of seat %d: %w", seat.config.Owner, err))
			}
		})
	}
	err = d.sender.sendWorkload(ctx, start, start+d.config.Options.Duration+drainTimeout)
	return start, errors.Join(err, context.Cause(ctx))
}

func (d *driver) startSeat(owner record.Owner, fail func(error)) error {
	options := &d.config.Options
	seat := &supervisor{config: d.config, tracker: d.tracker, fail: fail, schedule: faults.NewSchedule(options.Faults, faults.NewSeatTarget(owner), options.Duration)}
	seat.config.Owner = owner
	d.supervisors = append(d.supervisors, seat)
	if err := seat.resetDisk(faults.DiskStale); err != nil {
		return err
	}
	return seat.startProcess()
}

func (d *driver) waitUntilReady(ctx context.Context) error {
	for deadline := time.Now().Add(readyTimeout); !d.tracker.hasAllSeats(); {
		if !sleepUntil(ctx, time.Now().Add(readyPollInterval)) {
			return context.Cause(ctx)
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("not every seat committed a block within %v; see the logs in %s", readyTimeout, d.config.Options.OutputDirectory)
		}
	}
	return nil
}
