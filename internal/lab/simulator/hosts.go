package simulator

import (
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/record"
)

// host is the machine of a seat, a worker or a client, as the sockets see it.
type host struct {
	simulation *simulation
	owner      record.Owner
	label      string
	// latency is added to each frame that the host sends or receives.
	latency time.Duration
	// byteDuration is the inverse of the uplink's bandwidth, and idleTime is when that has sent all that is queued.
	byteDuration, idleTime time.Duration
	// slowdown multiplies latency, byteDuration and the time of a kernel until slowUntil.
	slowdown, slowUntil time.Duration
	// running is nil while the host has no process. With isOff, the host does not even reset connections.
	running *program
	isOff   bool
}

// applySlowdown returns how long something of duration takes from startTime on.
func (h *host) applySlowdown(startTime, duration time.Duration) time.Duration {
	if startTime >= h.slowUntil {
		return duration
	}
	return min(duration*h.slowdown, h.slowUntil-startTime+duration)
}

// cut blocks the frames from one host to another until endTime.
type cut struct {
	endTime   time.Duration
	isBlocked func(sender, receiver *host) bool
}

func (h *host) canSendTo(receiver *host) bool {
	s := h.simulation
	return !receiver.isOff && !slices.ContainsFunc(s.cuts, func(c cut) bool { return s.now < c.endTime && c.isBlocked(h, receiver) })
}

// program is what the processes of seats, workers and clients have in common.
type program struct {
	machine *host
	// pauseTime is the end of a pause.
	startTime, pauseTime time.Duration
	sockets              []*socket
	// acceptSocket takes each new connection with its first message. finishEvent follows each event.
	acceptSocket func(accepted *socket, greeting any)
	finishEvent  func()
}

func (p *program) startProgram(machine *host, finishEvent func()) {
	p.machine, p.startTime, p.finishEvent = machine, machine.simulation.now, finishEvent
	machine.running, machine.isOff = p, false
	machine.simulation.trace("%s starts", machine.label)
}

// stopProgram ends the process. After a power loss its peers are not told.
func (p *program) stopProgram(losesPower bool) {
	p.machine.running, p.machine.isOff = nil, losesPower
	p.machine.simulation.trace("%s stops, losesPower %v", p.machine.label, losesPower)
	for _, open := range slices.Clone(p.sockets) {
		if open.handleClose = nil; losesPower {
			open.isClosed = true
		}
		open.close()
	}
}

func (p *program) isRunning() bool { return p.machine.running == p }

// getUptime is never zero, which the product's state machines take for an unset time.
func (p *program) getUptime() time.Duration { return p.machine.simulation.now - p.startTime + 1 }

// schedule runs handle once the process is not paused, unless it has ended.
func (p *program) schedule(delay time.Duration, handle func()) {
	p.machine.simulation.schedule(delay, func() { p.handleEvent(handle) })
}

func (p *program) handleEvent(handle func()) {
	switch remaining := p.pauseTime - p.machine.simulation.now; {
	case !p.isRunning():
	case remaining > 0:
		p.schedule(remaining, handle)
	default:
		handle()
		p.finishEvent()
	}
}

// armTimer calls handle at the uptime dueAt, unless that is 0 or *armedAt is earlier.
func (p *program) armTimer(armedAt *time.Duration, dueAt time.Duration, handle func(now time.Duration)) {
	if dueAt == 0 || *armedAt != 0 && *armedAt <= dueAt {
		return
	}
	*armedAt = dueAt
	p.schedule(max(dueAt-p.getUptime(), time.Microsecond), func() {
		if *armedAt == dueAt {
			*armedAt = 0
			handle(p.getUptime())
		}
	})
}
