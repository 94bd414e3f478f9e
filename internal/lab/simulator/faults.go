package simulator

import (
	"time"

	"github.com/kaldmark-port/tallyport/record"
)

// maxDiskFaults is how many seats may be recovering at once, since a fence needs five resumed peers.
const maxDiskFaults = 2

// faultInjector draws the faults of one run.
type faultInjector struct {
	*simulation
	// backups holds an old copy of some honest nodes' disks, by node index.
	backups [maxNodes]*disk
	// diskFaultRounds holds, for a node whose disk was replaced, the highest round that it had signed, plus 1.
	diskFaultRounds [maxNodes]uint64
	isStale         [maxNodes]bool
	// recoveryTime is when the last of the pathFaults ends.
	recoveryTime    time.Duration
	deadWorkerCount int
}

// fault changes the simulation, and reports whether it took effect.
type fault struct {
	name   string
	inject func(*faultInjector) bool
}

var allFaults = []fault{
	{"Partitions", (*faultInjector).splitNetwork},
	{"OneWayPartitions", (*faultInjector).blockDirections},
	{"Isolations", (*faultInjector).isolateNode},
	{"LossyNetworks", (*faultInjector).degradeNetwork},
	{"SlowNodes", (*faultInjector).slowNode},
	{"Pauses", (*faultInjector).pauseNode},
	{"Crashes", (*faultInjector).crashNode},
	{"ArmedCrashes", (*faultInjector).armCrash},
	{"PowerLosses", (*faultInjector).crashAllNodes},
	{"EmptyDisks", (*faultInjector).wipeDisk},
	{"StaleDisks", (*faultInjector).restoreBackup},
	{"WallClockSteps", (*faultInjector).stepWallClock},
	{"BehaviorChanges", (*faultInjector).changeBehaviors},
	{"Restrictions", (*faultInjector).restrictAuthor},
}

// injectFault draws one of faults, if there are any.
func (f *faultInjector) injectFault(faults []fault) {
	if len(faults) > 0 {
		if next := drawElement(f.simulation, faults...); next.inject(f) {
			f.counters[next.name]++
			f.trace("fault: %s", next.name)
		}
	}
	f.takeBackup()
}

func (f *faultInjector) drawRunningNode() *node {
	if candidate := drawElement(f.simulation, f.listHonestNodes()...); candidate.process != nil {
		return candidate
	}
	return nil
}

func (s *simulation) drawFaultDuration() time.Duration {
	return s.drawDuration(0, drawElement(s, 20*time.Millisecond, 300*time.Millisecond, 1200*time.Millisecond))
}

func (f *faultInjector) setPartition(isBlocked func(sender, receiver *node) bool) bool {
	f.network.setPartition(f.drawChance(0.3), isBlocked)
	blocked := f.network.blocked
	f.schedule(f.drawFaultDuration(), func() {
		if f.network.blocked == blocked {
			f.endPartition()
		}
	})
	return true
}

func (f *faultInjector) endPartition() {
	f.network.setPartition(false, func(_, _ *node) bool { return false })
}

// splitNetwork makes two sides, and puts a twin on the side opposite its original.
func (f *faultInjector) splitNetwork() bool {
	var sides [maxNodes]bool
	for _, member := range f.nodes {
		if sides[member.index] = f.drawChance(0.5); member.index >= record.OwnerCount {
			sides[member.index] = !sides[member.owner]
		}
	}
	return f.setPartition(func(sender, receiver *node) bool { return sides[sender.index] != sides[receiver.index] })
}

func (f *faultInjector) blockDirections() bool {
	probability := drawElement(f.simulation, 0.1, 0.25, 0.5)
	return f.setPartition(func(_, _ *node) bool { return f.drawChance(probability) })
}

// isolateNode blocks what one node sends, and perhaps what it receives.
func (f *faultInjector) isolateNode() bool {
	isolated, blocksInbound := drawElement(f.simulation, f.nodes...), f.drawChance(0.5)
	return f.setPartition(func(sender, receiver *node) bool { return sender == isolated || blocksInbound && receiver == isolated })
}

// startOutage disconnects an honest node until the next partition, or the end of the fault phase.
func (f *faultInjector) startOutage() {
	isolated := drawElement(f.simulation, f.listHonestNodes()...)
	f.network.setPartition(f.drawChance(0.5), func(sender, receiver *node) bool { return sender == isolated || receiver == isolated })
	f.counters["Outages"]++
}

func (f *faultInjector) degradeNetwork() bool {
	network := &f.network
	network.lossProbability = drawElement(f.simulation, 0, 0.01, 0.1, 0.3)
	network.duplicateProbability = drawElement(f.simulation, 0, 0.05)
	network.jitter = drawElement(f.simulation, time.Millisecond, 5*time.Millisecond, 25*time.Millisecond)
	network.reorders = true
	return true
}

func (f *faultInjector) slowNode() bool {
	f.network.extraDelays[drawElement(f.simulation, f.nodes...).index] = f.drawDuration(0, 60*time.Millisecond)
	return true
}

func (f *faultInjector) pauseNode() bool {
	target := f.drawRunningNode()
	if target != nil {
		target.process.pauseTime = max(target.process.pauseTime, f.now+f.drawFaultDuration())
	}
	return target != nil
}

func (s *simulation) scheduleRestart(target *node) {
	s.schedule(s.drawFaultDuration(), func() {
		if target.process == nil {
			target.start()
		}
	})
}

func (f *faultInjector) crashNode() bool {
	target := f.drawRunningNode()
	if target != nil {
		target.crashProcess()
		f.scheduleRestart(target)
	}
	return target != nil
}

func (f *faultInjector) armCrash() bool {
	drawElement(f.simulation, f.listHonestNodes()...).crashesAfterSigning = true
	return true
}

func (f *faultInjector) crashAllNodes() bool {
	if f.drawChance(0.5) {
		return false
	}
	for _, target := range f.listHonestNodes() {
		if target.process != nil {
			target.crashProcess()
			f.scheduleRestart(target)
		}
	}
	return true
}

// isRecovering reports whether member may need a fence: it has the mark, or has not synced a block of
// its own since genesis or since its disk was replaced.
func (f *faultInjector) isRecovering(member *node) bool {
	stored := member.disk
	synced := disk{writes: stored.writes[:stored.syncedCount]}
	return synced.isRecovering() || stored.isRecovering() || f.hasAmendments && stored.isUnconfirmed ||
		qualifyByEpoch(stored.walEpoch, stored.getSyncedRound(member.owner)) < max(f.diskFaultRounds[member.index], 1)
}

// countRecoveringNodes returns the number of nodes that need a fence, and whether one has a stale disk.
func (f *faultInjector) countRecoveringNodes() (count int, hasStale bool) {
	for _, member := range f.nodes {
		if f.isRecovering(member) {
			count++
			hasStale = hasStale || f.isStale[member.index]
		}
	}
	return count, hasStale
}

func (f *faultInjector) replaceDisk(target *node, replacement *disk, isStale bool) {
	f.diskFaultRounds[target.index], f.isStale[target.index] = qualifyByEpoch(target.disk.walEpoch, target.disk.getSyncedRound(target.owner))+1, isStale
	target.crashProcess()
	target.disk, f.backups[target.index] = replacement, nil
	f.scheduleRestart(target)
}

func (f *faultInjector) wipeDisk() bool {
	target := f.drawRunningNode()
	if count, hasStale := f.countRecoveringNodes(); target == nil || count >= maxDiskFaults || hasStale {
		return false
	}
	f.replaceDisk(target, newWipedDisk(), false)
	return true
}

// takeBackup copies the synced part of one node's disk.
func (f *faultInjector) takeBackup() {
	if target := f.drawRunningNode(); target != nil && f.backups[target.index] == nil {
		f.backups[target.index] = target.disk.copyPrefix(target.disk.syncedCount, target.disk.ledgerHeight)
	}
}

// restoreBackup rolls a disk back, if any four peers include an honest one that can see it. A
// rollback that none can see counts as one of the two faults, and twins cover that case.
func (f *faultInjector) restoreBackup() bool {
	target := f.drawRunningNode()
	if count, _ := f.countRecoveringNodes(); target == nil || count > 0 || f.backups[target.index] == nil {
		return false
	}
	backup, witnessCount := f.backups[target.index], 0
	backupRound := backup.getSyncedRound(target.owner)
	if backup.snapshot.body != nil {
		backupRound = max(backupRound, decodeSnapshotPosition(backup.snapshot.body).GCRound)
	}
	if backup.walEpoch != target.disk.walEpoch {
		backupRound = 0
	}
	for _, peer := range f.listHonestNodes() {
		if peer != target && peer.disk.walEpoch == target.disk.walEpoch && peer.disk.getSyncedRound(target.owner) > backupRound {
			witnessCount++
		}
	}
	if witnessCount <= record.MaxFaultyOwners {
		return false
	}
	f.replaceDisk(target, backup, true)
	return true
}

func (f *faultInjector) stepWallClock() bool {
	const yearMs = 365 * 24 * 3_600_000
	stepMs := drawElement[int64](f.simulation, -100*yearMs, -3_600_000, 3_600_000, 10*yearMs)
	for _, member := range f.nodes {
		if f.drawChance(0.7) {
			member.wallTimeOffsetMs += stepMs
		}
	}
	return true
}

func (f *faultInjector) changeBehaviors() (changed bool) {
	for _, member := range f.nodes {
		if faulty := member.adversary; faulty != nil {
			*faulty = adversary{behavior: drawElement(f.simulation, f.behaviors...), hidesRounds: f.drawChance(0.5)}
			for seat := range faulty.victims {
				faulty.victims[seat] = f.drawChance(0.5)
			}
			changed = true
		}
	}
	return changed
}

// restrictAuthor makes most honest seats restrict one owner: a faulty one for the rest of the run, an
// honest one briefly.
func (f *faultInjector) restrictAuthor() bool {
	author, duration := drawElement(f.simulation, f.nodes...), time.Hour
	if author.isHonest() {
		duration = f.drawFaultDuration()
	}
	for _, member := range f.listHonestNodes() {
		if member.process != nil && f.drawChance(0.8) {
			member.process.core.RestrictAuthor(author.owner, duration)
		}
	}
	return true
}

// endFaults ends the faults of honest nodes and of the network. Faulty owners keep their behavior, unless a
// seat is recovering: it needs five other seats to answer and to move the log past its fence.
func (f *faultInjector) endFaults() {
	network := &f.network
	network.lossProbability, network.duplicateProbability, network.jitter = 0, 0, time.Millisecond
	network.extraDelays = [maxNodes]time.Duration{}
	f.endPartition()
	for _, member := range f.nodes {
		member.crashesAfterSigning = false
		if member.process == nil {
			member.start()
		}
		if !member.isHonest() && f.hasDiskFault() {
			*member.adversary = adversary{behavior: BehaviorCorrect}
		}
	}
	switch {
	case f.coalition == nil:
	case f.hasDiskFault():
		f.coalition.restoreCores()
	case f.coalition.hasOutage || f.drawChance(0.5):
		f.coalition.endAttacks()
	}
}

// hasDiskFault reports whether an honest node has not yet synced a block since its disk was replaced.
func (f *faultInjector) hasDiskFault() bool {
	for _, member := range f.listHonestNodes() {
		if f.isRecovering(member) && f.diskFaultRounds[member.index] > 0 {
			return true
		}
	}
	return false
}
