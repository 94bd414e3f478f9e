package simulator

import (
	"time"

	"github.com/kaldmark-port/tallyport/internal/consensus"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	maxNodes = record.OwnerCount + record.MaxFaultyOwners
	// startWallTimeMs is the Unix time at which a simulation starts.
	startWallTimeMs = 1_800_000_000_000
)

// node is a machine that holds an owner's seat key.
type node struct {
	host
	index int
	disk  *disk
	// process is nil while the node is down.
	process *process
	// adversary is nil for an honest owner.
	adversary        *adversary
	wallTimeOffsetMs int64
	// gcRound is that of the last commit.
	gcRound uint64
	// joinEpoch is the first epoch that the node ran for its present owner.
	joinEpoch uint32
	// crashesAfterSigning makes the node lose power between its next signature and that block's sync.
	crashesAfterSigning bool
}

func (s *simulation) addNode(owner record.Owner) *node {
	added := &node{host: host{simulation: s, owner: owner}, index: len(s.nodes), disk: new(disk), wallTimeOffsetMs: s.random.Int64N(1000)}
	s.nodes = append(s.nodes, added)
	return added
}

func (n *node) isHonest() bool { return n.adversary == nil }

// process is one run of a seat. It does the engine's work: it carries out the core's outputs in order.
type process struct {
	*node
	program
	// consortium has the manifest and keys of the process's epoch.
	consortium *testconsortium.Consortium
	// precedesNextEpoch is that of package seat.
	precedesNextEpoch bool

	core        *consensus.Core
	application application
	// readTimes holds the end of the pause of each peer's stream.
	readTimes [record.OwnerCount]time.Duration
	// unreadMessages and queuedReads are indexed by peer.
	unreadMessages [record.OwnerCount][]*consensus.Message
	queuedReads    [record.OwnerCount][]consensus.Read
	// connectionOrders holds, by node index, the order of the newest connection event that the core got.
	connectionOrders [maxNodes]uint64
	// appendCounts counts the blocks that this process appended to the WAL.
	appendCounts map[signingSlot]int
	stalls       stallMeter
	// timerTime is when the earliest timer fires, or 0.
	timerTime time.Duration
	// outputs wait for a sync, which is in progress whenever there are any.
	outputs []consensus.Output
}

func (n *node) start() { n.startProcess(false) }

func (n *node) startProcess(isFirstStart bool) {
	s := n.simulation
	n.prepareWAL()
	p := &process{node: n, appendCounts: map[signingSlot]int{}}
	p.startProgram(&n.host, p.advance)
	n.process, p.consortium, p.precedesNextEpoch = p, s.getEpoch(n.disk.walEpoch), isFirstStart
	p.application = s.newApplication(p)
	var err error
	p.core, err = consensus.New(consensus.Config{
		Manifest: p.consortium.Manifest, Owner: n.owner, SigningKey: p.consortium.SigningKeys[n.owner], IsFirstStart: isFirstStart,
		Position: p.application.getPosition(), Recovering: n.disk.isRecovering(), Nonce: s.random.Uint64(),
		TakePayload: p.application.takePayload, MinRoundDuration: s.minRoundDuration, BurstRounds: s.burstRounds, Limits: s.limits,
	})
	requireNoError(err)
	blocks := n.disk.listReplayedBlocks()
	for index, block := range blocks {
		if index > 0 && blocks[index-1].Reference.Round != block.Reference.Round {
			p.advance()
		}
		p.core.Replay(block)
	}
	p.core.Start(p.readClocks())
	s.network.connectNode(n)
	p.advance()
}

// stop ends the process, and leaves the disk as it is.
func (n *node) stop(losesPower bool) {
	n.process.stopProgram(losesPower)
	if n.isHonest() {
		n.simulation.counters.addStats(n.process.core.GetStats())
	}
	n.process = nil
}

// crashProcess ends the process, and drops any suffix of the unsynced writes.
func (n *node) crashProcess() {
	s, old := n.simulation, n.disk
	losesPower := s.drawChance(0.3)
	n.stop(losesPower)
	writeCount, ledgerHeight := old.syncedCount, max(old.snapshot.checkpoint.Checkpoint.Height, old.syncedHeight)
	if s.drawChance(0.5) {
		writeCount += s.random.IntN(len(old.writes) - writeCount + 1)
		ledgerHeight += s.random.Uint64N(old.ledgerHeight - ledgerHeight + 1)
	}
	s.counters["LostWrites"] += uint64(len(old.writes) - writeCount)
	n.disk = old.copyPrefix(writeCount, ledgerHeight)
	if !losesPower {
		s.network.disconnectNode(n)
	}
}

// requireNoError panics on an error that only a bug can cause. Run reports the panic as a violation.
func requireNoError(err error) {
	if err != nil {
		panic(err)
	}
}

func (p *process) readClocks() consensus.Time {
	now := p.simulation.now
	return consensus.Time{Monotonic: now - p.startTime, WallTimeMs: uint64(max(startWallTimeMs+now.Milliseconds()+p.wallTimeOffsetMs, 0))}
}

func (p *process) receive(source record.Owner, message *consensus.Message) {
	if !p.isHonest() {
		p.adversary.observeMessage(p, message)
		if faulty := p.simulation.coalition; faulty != nil {
			faulty.serveRequest(p.owner, source, message)
		}
	}
	if p.unreadMessages[source] = append(p.unreadMessages[source], message); len(p.unreadMessages[source]) == 1 {
		p.readMessage(source)
	}
}

// readMessage passes the first unread message of source to the core, unless that stream is paused, and
// schedules the next read.
func (p *process) readMessage(source record.Owner) {
	unread, remaining := &p.unreadMessages[source], p.readTimes[source]-p.simulation.now
	if remaining <= 0 {
		p.core.Receive(p.readClocks(), source, (*unread)[0])
		*unread = (*unread)[1:]
	} else if p.isHonest() {
		p.simulation.counters["StreamPauses"]++
	}
	if len(*unread) > 0 {
		p.schedule(remaining, func() { p.readMessage(source) })
	}
}

func (p *process) advance() {
	s := p.simulation
	output := p.core.Advance(p.readClocks())
	if p.isHonest() {
		s.checker.checkBounds(p, output.Append)
	}
	for peer, until := range output.PauseUntil {
		p.readTimes[peer] = max(p.readTimes[peer], p.startTime+until)
	}
	if deadline := max(p.startTime+output.Deadline, s.now+1); p.timerTime == 0 || deadline < p.timerTime {
		p.timerTime = deadline
		s.schedule(deadline-s.now, func() {
			if p.timerTime == deadline {
				p.handleEvent(func() { p.timerTime = 0 })
			}
		})
	}
	p.writeOutput(&output)
	if len(p.outputs) == 0 && !output.Sync {
		p.releaseOutput(&output)
		return
	}
	if p.outputs = append(p.outputs, output); len(p.outputs) == 1 {
		p.startSync()
	}
}

func (p *process) writeOutput(output *consensus.Output) {
	if output.SetRecovering {
		p.disk.appendWrite(walWrite{recovering: true})
		p.simulation.counters["RecoveringMarks"]++
		output.Sync = true
	}
	for _, block := range output.Append {
		p.disk.appendWrite(walWrite{block: block})
		if p.crashesAfterSigning && block.Reference.Author == p.owner {
			p.crashesAfterSigning = false
			p.schedule(0, func() { p.simulation.schedule(0, p.crashBeforeSync) })
		}
	}
	if output.ClearRecovering {
		p.disk.appendWrite(walWrite{recovering: false})
		output.Sync = true
	}
}

func (p *process) crashBeforeSync() {
	if p.process == p {
		p.simulation.counters["CrashesBeforeSync"]++
		p.crashProcess()
		p.simulation.scheduleRestart(p.node)
	}
}

// startSync covers the outputs that are queued now.
func (p *process) startSync() {
	outputCount, writeCount := len(p.outputs), len(p.disk.writes)
	p.schedule(p.simulation.drawSyncDuration(), func() {
		p.disk.syncedCount = writeCount
		for ; len(p.outputs) > 0 && (outputCount > 0 || !p.outputs[0].Sync); outputCount-- {
			p.releaseOutput(&p.outputs[0])
			p.outputs = p.outputs[1:]
		}
		if len(p.outputs) > 0 {
			p.startSync()
		}
	})
}

func (p *process) releaseOutput(output *consensus.Output) {
	for _, envelope := range output.Messages {
		p.sendEnvelope(envelope)
	}
	for _, commit := range output.Commits {
		if p.isHonest() {
			p.simulation.checker.observeCommit(p.owner, p.consortium.Manifest.Epoch, commit)
			p.checkDecisions(commit)
		}
		p.gcRound = commit.Leader.Round - min(commit.Leader.Round, uint64(p.simulation.consortium.Manifest.GCDepthRounds))
		p.application.applyCommit(commit)
	}
	for _, read := range output.Reads {
		p.queueRead(read)
	}
	for _, headers := range output.Equivocations {
		p.application.reportEquivocation(headers)
	}
	if output.NeedSnapshot {
		p.application.fetchSnapshot()
	}
}

func (p *process) sendEnvelope(envelope consensus.Envelope) {
	if p.isHonest() {
		p.simulation.network.sendEnvelope(p.node, envelope, 0)
	} else {
		p.adversary.sendEnvelope(p, envelope)
	}
}

// checkDecisions lets the seats take turns, since their DAGs hardly differ.
func (p *process) checkDecisions(commit *consensus.Commit) {
	if commit.Index%record.OwnerCount == uint64(p.owner) {
		if err := p.core.CheckDecisions(commit.Leader.Round); err != nil {
			p.simulation.checker.addViolation(ConcernAgreement, "seat %d: %v", p.owner, err)
		}
	}
}
