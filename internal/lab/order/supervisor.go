package order

import (
	"bufio"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kaldmark-port/tallyport/internal/engine"
	"github.com/kaldmark-port/tallyport/internal/lab/cpulimit"
	"github.com/kaldmark-port/tallyport/internal/lab/faults"
	"github.com/kaldmark-port/tallyport/internal/lab/hostclock"
)

// stopTimeout is how long a seat gets to exit after its input ends.
const stopTimeout = 5 * time.Second

// supervisor runs one seat's process, and applies its kill, pause and limit_cpu faults. One goroutine uses it.
type supervisor struct {
	config   seatConfig
	tracker  *tracker
	schedule *faults.Schedule
	// fail ends the run because the process exited by itself.
	fail    func(error)
	process *seatProcess // Nil while killed.
	paused  bool
}

type seatProcess struct {
	command *exec.Cmd
	input   io.WriteCloser
	encoder *gob.Encoder
	// stopping is closed before the process is asked to end, and exited after it has.
	stopping, exited chan struct{}
}

// resetDisk gives the seat an empty disk, or the stale one that it had before its first start.
func (s *supervisor) resetDisk(disk faults.Disk) error {
	if disk != faults.DiskEmpty && disk != faults.DiskStale {
		return nil
	}
	if err := os.RemoveAll(s.config.formatSeatPath(s.config.Owner, "")); err != nil || disk == faults.DiskEmpty {
		return err
	}
	return engine.Init(vfs.Default, s.config.formatSeatPath(s.config.Owner, walName), s.config.buildConsortium().Manifest, s.config.Owner)
}

func (s *supervisor) startProcess() error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	logFile, err := os.OpenFile(s.config.formatOutputPath("log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer logFile.Close()
	command := exec.Command(executable, "order", "seat")
	// If the driver dies, a running seat sees its input end, and the kernel sends SIGHUP to a paused
	// one, whose process group is then orphaned.
	command.Stderr, command.SysProcAttr = logFile, &syscall.SysProcAttr{Setpgid: true}
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	if err := errors.Join(inputErr, outputErr); err != nil {
		return err
	}
	if err := command.Start(); err != nil {
		return err
	}
	s.process = &seatProcess{command, input, gob.NewEncoder(input), make(chan struct{}), make(chan struct{})}
	s.paused = false
	go s.readEvents(s.process, output)
	go s.limitCPU(command.Process.Pid)
	return s.process.encoder.Encode(s.config)
}

// limitCPU returns when the process with pid has exited.
func (s *supervisor) limitCPU(pid int) {
	if err := cpulimit.Enforce(context.Background(), pid, s.schedule, func() { s.tracker.countFault(faults.LimitCPU) }); err != nil {
		s.fail(err)
	}
}

func (s *supervisor) readEvents(process *seatProcess, output io.Reader) {
	defer close(process.exited)
	decoder := gob.NewDecoder(bufio.NewReader(output))
	for {
		var event seatEvent
		if decoder.Decode(&event) != nil {
			break
		}
		s.tracker.recordEvent(s.config.Owner, event)
	}
	err := process.command.Wait()
	select {
	case <-process.stopping:
	default:
		s.fail(errors.Join(fmt.Errorf("seat %d exited; see %s", s.config.Owner, s.config.formatOutputPath("log")), err))
	}
}

// stopProcess ends the process, with SIGKILL after timeout.
func (s *supervisor) stopProcess(timeout time.Duration) {
	process := s.process
	if s.process = nil; process == nil {
		return
	}
	close(process.stopping)
	if timeout > 0 {
		_ = process.command.Process.Signal(syscall.SIGCONT) // Like Kill below, it fails only after the exit.
		_ = process.input.Close()
	}
	select {
	case <-process.exited:
	case <-time.After(timeout):
		_ = process.command.Process.Kill()
		<-process.exited
	}
}

// followSchedule announces the host time of offset 0, and then applies the faults until ctx ends.
func (s *supervisor) followSchedule(ctx context.Context, start time.Duration) error {
	s.schedule.SetStart(hostclock.ConvertToTime(start))
	err := s.process.encoder.Encode(start)
	for _, offset := range s.schedule.ListTransitions() {
		if err != nil || !sleepUntil(ctx, hostclock.ConvertToTime(start+offset)) {
			break
		}
		err = s.applyTransition(start, offset)
	}
	return err
}

// applyTransition brings the process into the state that its faults demand at offset.
func (s *supervisor) applyTransition(start, offset time.Duration) error {
	active := make(map[faults.Action]bool)
	for _, fault := range s.config.Options.Faults {
		first, end := fault.GetInterval(s.config.Options.Duration)
		if !fault.Target.Includes(faults.NewSeatTarget(s.config.Owner)) || offset < first {
			continue
		}
		active[fault.Action] = active[fault.Action] || offset < end
		if fault.Action == faults.Kill && offset == first {
			s.stopProcess(0)
			s.tracker.countFault(faults.Kill)
			if err := s.resetDisk(fault.Disk); err != nil {
				return err
			}
		}
	}
	if active[faults.Kill] {
		return nil
	}
	if s.process == nil {
		if err := s.startProcess(); err != nil {
			return err
		}
		if err := s.process.encoder.Encode(start); err != nil {
			return err
		}
	}
	return s.setPaused(active[faults.Pause])
}

func (s *supervisor) setPaused(paused bool) error {
	if paused == s.paused {
		return nil
	}
	if s.paused = paused; !paused {
		return s.process.command.Process.Signal(syscall.SIGCONT)
	}
	s.tracker.countFault(faults.Pause)
	return s.process.command.Process.Signal(syscall.SIGSTOP)
}
