package simulator

import (
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/record"
)

const (
	// maxDeadWorkers leaves workers of three honest owners.
	maxDeadWorkers = 2
	// longFaultProbability gives about one run in five a fault that outlasts connections or a deadline.
	longFaultProbability = 0.02
)

// pathFaults are those of clients, workers and their connections. All but deaths end by themselves.
var pathFaults = []fault{
	{"WorkerCrashes", (*faultInjector).crashWorker},
	{"WorkerDeaths", (*faultInjector).killWorker},
	{"ClientCrashes", (*faultInjector).crashClient},
	{"ClientDeaths", (*faultInjector).killClient},
	{"HostPauses", (*faultInjector).pauseHost},
	{"SlowHosts", (*faultInjector).slowHost},
	{"HostIsolations", (*faultInjector).isolateHost},
	{"LinkCuts", (*faultInjector).cutLinks},
	{"SiteCuts", (*faultInjector).cutSite},
	{"BrokenConnections", (*faultInjector).breakConnections},
	{"SeatOutages", (*faultInjector).stopSeats},
}

// drawPathFaultDuration reaches beyond the timeouts of relays, senders and replicas.
func (s *simulation) drawPathFaultDuration() time.Duration {
	if s.drawChance(longFaultProbability) {
		duration := s.drawDuration(10*time.Second, 45*time.Second)
		s.checker.longFaultEndTime = max(s.checker.longFaultEndTime, s.now+duration)
		s.counters["LongFaults"]++
		return duration
	}
	return s.drawDuration(0, drawElement(s, 50*time.Millisecond, 500*time.Millisecond, 500*time.Millisecond, 3*time.Second, 7*time.Second))
}

// drawBusyWorker prefers a worker with many tasks. It returns nil for one that is down.
func (f *faultInjector) drawBusyWorker() *workerHost {
	first, second := drawElement(f.simulation, f.workload.workers...), drawElement(f.simulation, f.workload.workers...)
	if len(second.process.tasks) > len(first.process.tasks) {
		first = second
	}
	if first.running == nil {
		return nil
	}
	return first
}

func (f *faultInjector) drawHost() *host {
	target := drawElement(f.simulation, &drawElement(f.simulation, f.nodes...).host, &drawElement(f.simulation, f.workload.clients...).host)
	if worker := f.drawBusyWorker(); worker != nil && f.drawChance(0.5) {
		target = &worker.host
	}
	f.trace("fault: the target is %s", target.label)
	return target
}

func (f *faultInjector) crashWorker() bool {
	target := f.drawBusyWorker()
	if target != nil {
		target.running.stopProgram(f.drawChance(0.5))
		f.scheduleRecovery(target.start)
	}
	return target != nil
}

func (f *faultInjector) scheduleRecovery(restart func()) {
	duration := f.drawPathFaultDuration()
	f.recoveryTime = max(f.recoveryTime, f.now+duration)
	f.schedule(duration, restart)
}

func (f *faultInjector) killWorker() bool {
	target := f.drawBusyWorker()
	if target == nil || f.deadWorkerCount == maxDeadWorkers {
		return false
	}
	f.deadWorkerCount++
	target.running.stopProgram(f.drawChance(0.5))
	return true
}

func (f *faultInjector) stopClient() *clientHost {
	target := drawElement(f.simulation, f.workload.clients...)
	if target.running == nil {
		return nil
	}
	target.running.stopProgram(f.drawChance(0.5))
	return target
}

func (f *faultInjector) crashClient() bool {
	target := f.stopClient()
	if target != nil {
		f.scheduleRecovery(target.start)
	}
	return target != nil
}

func (f *faultInjector) killClient() bool {
	if f.drawChance(0.3) {
		if target := f.stopClient(); target != nil {
			target.isGone = true
			return true
		}
	}
	return false
}

func (f *faultInjector) drawEndTime() time.Duration {
	endTime := f.now + f.drawPathFaultDuration()
	f.recoveryTime = max(f.recoveryTime, endTime)
	f.trace("fault: the end is at %v", endTime)
	return endTime
}

func (f *faultInjector) pauseHost() bool {
	target := f.drawHost().running
	if target != nil {
		target.pauseTime = max(target.pauseTime, f.drawEndTime())
	}
	return target != nil
}

func (f *faultInjector) slowHost() bool {
	target := f.drawHost()
	target.slowdown, target.slowUntil = drawElement[time.Duration](f.simulation, 2, 5, 20), f.drawEndTime()
	return true
}

func (f *faultInjector) addCut(isBlocked func(sender, receiver *host) bool) bool {
	f.cuts = append(slices.DeleteFunc(f.cuts, func(old cut) bool { return old.endTime <= f.now }), cut{f.drawEndTime(), isBlocked})
	return true
}

// isolateHost blocks what one host sends, and perhaps what it receives. A seat stays connected to the other seats.
func (f *faultInjector) isolateHost() bool {
	target, blocksInbound := f.drawHost(), f.drawChance(0.7)
	return f.addCut(func(sender, receiver *host) bool { return sender == target || blocksInbound && receiver == target })
}

// cutLinks separates one host from the hosts of about half of the owners.
func (f *faultInjector) cutLinks() bool {
	target, ownerBits := f.drawHost(), f.random.Uint32()
	return f.addCut(func(sender, receiver *host) bool {
		return sender == target && ownerBits>>receiver.owner&1 != 0 || receiver == target && ownerBits>>sender.owner&1 != 0
	})
}

// cutSite separates the workers and clients of one owner from all other owners' hosts.
func (f *faultInjector) cutSite() bool {
	owner := f.drawHost().owner
	return f.addCut(func(sender, receiver *host) bool { return (sender.owner == owner) != (receiver.owner == owner) })
}

func (f *faultInjector) breakConnections() bool {
	target := f.drawHost().running
	if target == nil {
		return false
	}
	for _, open := range target.sockets {
		if f.drawChance(0.5) {
			target.schedule(0, open.close)
		}
	}
	return true
}

// stopSeats crashes up to three honest seats, for longer than crashNode does.
func (f *faultInjector) stopSeats() bool {
	for range drawElement(f.simulation, 1, 1, 3) {
		if target := f.drawRunningNode(); target != nil {
			target.crashProcess()
			f.scheduleRecovery(func() {
				if target.process == nil {
					target.start()
				}
			})
		}
	}
	return true
}

// countReachableSeats returns the number of honest seats that run, are not recovering, exchange frames with client, and are connected to each other.
// It is 0 while client does not run.
func (s *simulation) countReachableSeats(client *host) int {
	isAwake := func(h *host) bool { return h.running != nil && h.running.pauseTime <= s.now }
	if !isAwake(client) || s.network.blocked != [maxNodes][maxNodes]bool{} {
		return 0
	}
	return countMatches(s.nodes[:record.OwnerCount], func(member *node) bool {
		return member.isHonest() && !member.disk.isRecovering() && isAwake(&member.host) && client.canSendTo(&member.host) && member.canSendTo(client)
	})
}
