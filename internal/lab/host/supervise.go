package host

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kaldmark-port/tallyport/internal/lab/counters"
	"github.com/kaldmark-port/tallyport/internal/lab/cpulimit"
	"github.com/kaldmark-port/tallyport/internal/lab/faults"
	"github.com/kaldmark-port/tallyport/internal/lab/node"
	"github.com/kaldmark-port/tallyport/internal/localcluster"
	"github.com/kaldmark-port/tallyport/internal/seat/operator"
)

const (
	crashPollInterval = 250 * time.Millisecond
	// pauseSettleTime lets the system calls of a paused process return.
	pauseSettleTime = 50 * time.Millisecond
	// maxRecoveringSeats is the most seats with lost disks from which the log continues.
	maxRecoveringSeats = 2
	// maxWipeDelay bounds the wait for a recovery, so that one that hangs still breaks a promise.
	maxWipeDelay         = 20 * time.Second
	recoveryPollInterval = 50 * time.Millisecond
)

// supervisedNode is a node with the state that the supervisor gave it.
type supervisedNode struct {
	localcluster.Node
	killed, paused, crashed bool
	// isRecovering is set when the seat loses its disk, and cleared when its status shows the recovery.
	isRecovering bool
	// limitedPID is the latest process to which limit_cpu was applied.
	limitedPID int
}

func (h *Host) getStalePath(seat *supervisedNode, faultIndex int) string {
	return fmt.Sprintf("%s.stale-%d", h.cluster.GetDataDirectory(seat.Owner), faultIndex)
}

// CopyStaleDisks makes the copy that each kill with a stale disk will restore. It pauses the seat
// meanwhile, so it belongs before the start of the trace.
func (h *Host) CopyStaleDisks() error {
	for faultIndex, fault := range h.Faults {
		for _, seat := range h.nodes {
			if fault.Disk != faults.DiskStale || seat.Role != localcluster.RoleSeat || !fault.Target.Includes(node.GetTarget(seat.Node)) {
				continue
			}
			path := h.getStalePath(seat, faultIndex)
			if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
				continue
			}
			if err := h.cluster.Pause(seat.GetName()); err != nil {
				return err
			}
			time.Sleep(pauseSettleTime)
			if err := errors.Join(CopyDirectory(path, h.cluster.GetDataDirectory(seat.Owner)), h.cluster.Resume(seat.GetName())); err != nil {
				return err
			}
		}
	}
	return nil
}

// Supervise applies the kill, pause, limit_cpu and rotate_keys faults and records crashes, until ctx ends. On a machine that
// rejoins a run, it applies the faults that are active, and repeats none that began earlier.
func (h *Host) Supervise(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, current := range h.nodes {
		if current.Role == localcluster.RoleSeat {
			group.Go(func() error {
				h.rotateKeys(ctx, current.Owner)
				return nil
			})
		}
	}
	h.limitNewProcesses(ctx, group)
	group.Go(func() error { return h.followSchedule(ctx, group) })
	return group.Wait()
}

// limitNewProcesses applies limit_cpu, on goroutines of group, to each process that has started since the last call.
func (h *Host) limitNewProcesses(ctx context.Context, group *errgroup.Group) {
	if !slices.ContainsFunc(h.Faults, func(fault faults.Fault) bool { return fault.Action == faults.LimitCPU }) {
		return
	}
	for index, process := range h.cluster.ListProcesses() {
		if current := h.nodes[index]; current.limitedPID != process.PID {
			current.limitedPID = process.PID
			schedule := faults.NewSchedule(h.Faults, node.GetTarget(current.Node), h.TraceDuration)
			schedule.SetStart(h.StartTime)
			group.Go(func() error {
				return cpulimit.Enforce(ctx, process.PID, schedule, func() { h.countFault(string(faults.LimitCPU), 1) })
			})
		}
	}
}

func (h *Host) followSchedule(ctx context.Context, group *errgroup.Group) error {
	transitions := faults.ListTransitions(h.Faults, h.TraceDuration)
	if now := time.Since(h.StartTime); h.rejoined {
		index, _ := slices.BinarySearch(transitions, now)
		transitions = slices.Insert(transitions[index:], 0, now)
	}
	for {
		if len(transitions) == 0 {
			h.pendingOffset.Store(math.MaxInt64)
		} else {
			h.pendingOffset.Store(int64(transitions[0]))
		}
		wakeTime := time.Now().Add(crashPollInterval)
		isTransition := len(transitions) > 0 && h.StartTime.Add(transitions[0]).Before(wakeTime)
		if isTransition {
			wakeTime = h.StartTime.Add(transitions[0])
		}
		running := node.SleepUntil(ctx, wakeTime)
		if err := h.recordCrashes(); err != nil || !running {
			return err
		}
		if isTransition {
			h.delayWipe(ctx, transitions[0])
			if err := h.applyTransition(transitions[0]); err != nil {
				return err
			}
			h.limitNewProcesses(ctx, group)
			transitions = transitions[1:]
		}
	}
}

// WaitForDueFaults returns once Supervise has applied the transitions that are due now, or ctx has ended.
func (h *Host) WaitForDueFaults(ctx context.Context) {
	for offset := time.Since(h.StartTime); time.Duration(h.pendingOffset.Load()) <= offset && ctx.Err() == nil; {
		time.Sleep(recoveryPollInterval)
	}
}

// delayWipe waits before a kill with an empty disk at offset, while maxRecoveringSeats of this machine's seats are
// still recovering. On a slow machine a schedule that wipes seats in turn would otherwise exceed the fault model.
func (h *Host) delayWipe(ctx context.Context, offset time.Duration) {
	isWipe := func(fault faults.Fault) bool {
		return fault.Disk == faults.DiskEmpty && faults.ConvertMs(fault.AtMs) == offset
	}
	if !slices.ContainsFunc(h.Faults, isWipe) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, maxWipeDelay)
	defer cancel()
	if h.isRecoveryLimitReached(ctx) {
		h.countFault("kill.delayed", 1)
	}
	for ctx.Err() == nil && h.isRecoveryLimitReached(ctx) {
		time.Sleep(recoveryPollInterval)
	}
}

// isRecoveryLimitReached ignores the seats that cannot recover before a later transition.
func (h *Host) isRecoveryLimitReached(ctx context.Context) bool {
	recoveringCount := 0
	for _, seat := range h.nodes {
		if !seat.isRecovering || seat.killed || seat.paused || seat.crashed {
			continue
		}
		if client, err := h.cluster.NewOperatorClient(seat.Owner); err == nil {
			status, err := client.GetStatus(ctx)
			seat.isRecovering = err != nil || !slices.Contains([]operator.Phase{operator.PhaseCatchingUp, operator.PhaseStalled, operator.PhaseReady}, status.Phase)
		}
		if seat.isRecovering {
			recoveringCount++
		}
	}
	return recoveringCount >= maxRecoveringSeats
}

func (h *Host) recordCrashes() error {
	for _, current := range h.nodes {
		if exit := h.cluster.GetExitState(current.GetName()); exit != nil && !current.killed && !current.crashed {
			current.crashed = true
			text := fmt.Sprintf("before offset %v, %v", time.Since(h.StartTime).Round(time.Millisecond), h.cluster.RequireRunning(current.GetName()))
			if err := h.state.AppendLine(crashesFileName, text); err != nil {
				return err
			}
		}
	}
	return nil
}

// hasFault reports whether a fault with action on current is active at offset, and whether one begins there.
func (h *Host) hasFault(current *supervisedNode, action faults.Action, offset time.Duration) (active, begins bool) {
	for index := range h.Faults {
		if fault := &h.Faults[index]; fault.Action == action && fault.Target.Includes(node.GetTarget(current.Node)) {
			active, begins = active || fault.IsActive(offset, h.TraceDuration), begins || faults.ConvertMs(fault.AtMs) == offset
		}
	}
	return active, begins
}

// applyTransition brings every node into the state that its faults demand at offset. A kill of zero
// duration restarts its target at once.
func (h *Host) applyTransition(offset time.Duration) error {
	var toKill, toRestart, toPause, toResume []string
	for _, current := range h.nodes {
		name := current.GetName()
		killed, killBegins := h.hasFault(current, faults.Kill, offset)
		if (killed || killBegins) && !current.killed {
			toKill, current.killed, current.paused = append(toKill, name), true, false
		}
		if current.killed && !killed {
			toRestart, current.killed, current.crashed = append(toRestart, name), false, false
		}
		paused, _ := h.hasFault(current, faults.Pause, offset)
		if paused = paused && !killed; paused == current.paused || current.crashed {
			continue
		}
		if current.paused = paused; paused {
			toPause = append(toPause, name)
		} else {
			toResume = append(toResume, name)
		}
	}
	h.countFault(string(faults.Kill), len(toKill))
	h.countFault(string(faults.Pause), len(toPause))
	err := errors.Join(h.cluster.Kill(toKill...), h.replaceDisks(offset))
	if len(toRestart) > 0 {
		err = errors.Join(err, h.cluster.Restart(toRestart...))
	}
	// A signal fails only for a process that has just crashed, which recordCrashes reports.
	_, _ = h.cluster.Pause(toPause...), h.cluster.Resume(toResume...)
	return err
}

func (h *Host) countFault(name string, count int) {
	if count > 0 {
		h.counters.Get(counters.FaultPrefix + name).Add(uint64(count))
	}
}

// replaceDisks gives a seat the disk of each kill that begins at offset. It only renames directories,
// so that it delays no other fault.
func (h *Host) replaceDisks(offset time.Duration) error {
	for faultIndex, fault := range h.Faults {
		for _, seat := range h.nodes {
			replaces := fault.Disk == faults.DiskEmpty || fault.Disk == faults.DiskStale
			if !replaces || faults.ConvertMs(fault.AtMs) != offset || seat.Role != localcluster.RoleSeat || !fault.Target.Includes(node.GetTarget(seat.Node)) {
				continue
			}
			directory := h.cluster.GetDataDirectory(seat.Owner)
			err := os.Rename(directory, fmt.Sprintf("%s.lost-%d", directory, faultIndex))
			if err == nil && fault.Disk == faults.DiskStale {
				err = os.Rename(h.getStalePath(seat, faultIndex), directory)
			} else if err == nil {
				err, seat.isRecovering = os.Mkdir(directory, 0o700), true
			}
			if err != nil {
				return err
			}
			h.countFault(fmt.Sprintf("%s.%s", faults.Kill, fault.Disk), 1)
		}
	}
	return nil
}
