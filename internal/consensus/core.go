package consensus

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/internal/recovery"
	"github.com/kaldmark-port/tallyport/record"
)

// maxSleep is the furthest that Output.Deadline lies ahead.
const maxSleep = time.Second

// Core is one seat's consensus and recovery state machine. It is not safe for concurrent use.
//
// Call New; sync the WAL; Replay each WAL block in order, with an Advance now and then to drain the
// commits; Start; and then, in a loop, any number of event methods and one Advance.
type Core struct {
	config    Config
	now       Time
	isStarted bool
	output    Output
	stats     Stats

	dag          *dag
	isDAGChanged bool
	rule         commitRule
	position     Position
	// undeliveredBytes sums each author's payloads that are in the DAG and can still be delivered.
	undeliveredBytes [record.OwnerCount]int
	// residentBytes sums each author's payloads that are in the DAG and in memory.
	residentBytes    [record.OwnerCount]int
	retainedPayloads []retainedPayload
	accounts         accounts
	isDiskLow        bool
	// baseSettleTime is settleDuration after the seat's own snapshot last raised the base round.
	baseSettleTime time.Duration
	// usableRoundTime is when the usable round became usableRound.
	usableRound     uint64
	usableRoundTime time.Duration
	// firstStoredRound is the lowest round from which the WAL holds all that entered the DAG.
	firstStoredRound uint64

	peers [record.OwnerCount]peer
	// connected never holds the own seat.
	connected seatSet
	// silentPeers have sent no proposal since the newest own block.
	silentPeers seatSet
	reputation  reputation
	pending     *pendingSet
	fetchQueue  fetchQueue
	// retryTimes holds the time of the last retry that is queued for each holder's missing blocks.
	retryTimes  [record.OwnerCount]time.Duration
	holderQuery holderQuery
	catchUp     catchUp

	recovery  *recovery.Tracker
	queryTime time.Duration

	pacer             pacer
	pause             pause
	hasPayload        bool
	hasOpenJobs       bool
	unpacedUntilRound uint64
	// reproposals holds the payloads of own blocks that were collected undelivered.
	reproposals [][]byte
	// ownBucket keeps own blocks well inside the rate that peers allow.
	ownBucket byteBucket
	clock     blockClock

	newestBlock        *Block
	retransmitTime     time.Duration
	retransmitInterval time.Duration
}

// New returns a core that continues after config.Position.
func New(config Config) (*Core, error) {
	switch {
	case config.Manifest == nil || config.TakePayload == nil:
		return nil, errors.New("consensus: Manifest and TakePayload are required")
	case config.Owner >= record.OwnerCount || len(config.SigningKey) != ed25519.PrivateKeySize ||
		record.GetPublicKey(config.SigningKey) != config.Manifest.Owners[config.Owner].SeatSigningKey:
		return nil, fmt.Errorf("consensus: SigningKey is not the manifest's seat signing key of owner %d", config.Owner)
	case config.MinRoundDuration < 0 || config.MinRoundDuration > idleHeartbeat:
		return nil, fmt.Errorf("consensus: MinRoundDuration is %v, outside the range 0 to %v", config.MinRoundDuration, idleHeartbeat)
	}
	config.Limits = cmp.Or(config.Limits, DefaultLimits)
	if err := config.Limits.validate(); err != nil {
		return nil, err
	}
	position, err := DecodePosition(config.Position)
	if err != nil {
		return nil, err
	}
	config.MinRoundDuration = cmp.Or(config.MinRoundDuration, DefaultMinRoundDuration)
	c := &Core{
		config:    config,
		dag:       newDAG(config.Owner, position.GCRound),
		pending:   newPendingSet(position.GCRound),
		recovery:  recovery.NewTracker(config.Recovering),
		ownBucket: byteBucket{bytesPerSecond: config.Limits.AuthorBytesPerSecond - config.Limits.AuthorBytesPerSecond/8, capacity: 50 * time.Millisecond},
	}
	c.rule = commitRule{dag: c.dag, leaderCount: int(config.Manifest.LeadersPerRound), demotions: &c.position.demotions}
	for seat := range c.peers {
		c.peers[seat] = newPeer(&config.Limits)
	}
	c.updateTimeouts()
	c.setPosition(position)
	// Own blocks up to the GC round may have been pruned, and the seat never signs those rounds.
	c.recovery.AddDiskRound(position.GCRound)
	if config.IsFirstStart {
		c.recovery.SetFirstStart()
	}
	return c, nil
}

// Replay adds a block from the WAL, before Start. Duplicates and pruned history are harmless.
func (c *Core) Replay(block *Block) {
	if reference := block.Reference; reference.Author == c.config.Owner {
		c.recovery.AddDiskRound(reference.Round)
		if c.newestBlock == nil || reference.Round > c.newestBlock.Reference.Round {
			c.newestBlock = block
		}
	}
	c.observeHeader(&block.SignedBlockHeader)
	if entry := c.pending.byReference[block.Reference]; c.dag.isResolved(block.Reference) || entry != nil && entry.block != nil {
		return
	}
	if unresolvedParents := c.listUnresolvedParents(block); len(unresolvedParents) > 0 {
		// No peer is known to hold the parents, so they are fetched once a peer's block needs them.
		c.pending.keepPayload(c.pending.suspend(block, unresolvedParents), block, sponsor(c.config.Owner))
	} else {
		c.acceptBlock(block, newSeatSet(block.Reference.Author))
	}
}

// Start ends the replay.
func (c *Core) Start(now Time) {
	c.now = now
	c.commitLeaders()
	c.isStarted, c.usableRoundTime = true, now.Monotonic
	c.clock.offsetMs = int64(c.position.ClockMs) - now.Monotonic.Milliseconds()
}

// Receive handles a message from an authenticated peer, after Start.
func (c *Core) Receive(now Time, source record.Owner, message *Message) {
	if !c.isStarted || source >= record.OwnerCount || source == c.config.Owner {
		return
	}
	c.now = now
	switch message.Kind {
	case KindProposal:
		c.receiveProposal(source, message)
	case KindFetchResponse:
		c.receiveFetchResponse(source, message)
	case KindEquivocation:
		c.peers[source].overheadBucket.charge(now.Monotonic, 2*messageCostBytes)
		c.reportEquivocation(message.twins)
	case KindRangeResponse:
		c.receiveRange(source, message)
	case KindRecoveryAnswer:
		c.receiveAnswer(source, message)
	default:
		c.receiveRequest(source, message)
	}
}

func (c *Core) receiveProposal(source record.Owner, message *Message) {
	sender := &c.peers[source]
	if len(message.Blocks) != 1 || message.Blocks[0].Reference.Author != source || message.relayAuthors.count() > record.MaxFaultyOwners {
		sender.overheadBucket.charge(c.now.Monotonic, MaxBlockBytes)
		return
	}
	block := message.Blocks[0]
	sender.round = max(sender.round, block.Reference.Round)
	sender.relayAuthors, sender.firstStoredRound, sender.baseRound = message.relayAuthors, message.firstStoredRound, message.baseRound
	sender.roundTrip.setOffset(c.getTimestampUs(), message.timestamps[source])
	// One proposal counts for each own block, so that neither a backlog nor a flood of them has more weight.
	if c.silentPeers.contains(source) {
		c.silentPeers.remove(source)
		c.measureRoundTrip(source, message.timestamps[c.config.Owner])
		c.reputation.addProposal(source)
	}
	c.receiveBlock(arrival{block: block, source: source})
}

func (c *Core) receiveRequest(source record.Owner, request *Message) {
	overhead := &c.peers[source].overheadBucket
	if overhead.isInDebt(c.now.Monotonic) {
		return
	}
	overhead.charge(c.now.Monotonic, messageCostBytes)
	switch request.Kind {
	case KindFetchRequest:
		c.serveFetch(source, request)
	case KindRangeRequest:
		c.serveRange(source, request.firstRound)
	case KindRecoveryQuery:
		c.answerQuery(source, request.nonce)
	}
}

// SetConnected reports that a connection to seat was made (each time) or lost. Peers start disconnected.
func (c *Core) SetConnected(seat record.Owner, connected bool) {
	if seat >= record.OwnerCount || seat == c.config.Owner {
		return
	}
	c.peers[seat].roundTrip.offsetUs = 0 // The peer may have restarted its clock.
	if !connected {
		c.connected.remove(seat)
		c.catchUp.requests[seat] = rangeRequest{}
		return
	}
	c.connected.add(seat)
	c.queryTime = 0
	c.sendProposal(newSeatSet(seat))
}

// NotifyPayload reports that TakePayload has something to return.
func (c *Core) NotifyPayload() { c.hasPayload = true }

// SetJobsOpen selects the faster heartbeat.
func (c *Core) SetJobsOpen(open bool) { c.hasOpenJobs = open }

// SetMinRoundDuration replaces Config.MinRoundDuration, within its range.
func (c *Core) SetMinRoundDuration(duration time.Duration) {
	c.config.MinRoundDuration = min(max(duration, 0), idleHeartbeat)
}

// InstallPosition continues after a stored snapshot's position. One that is not ahead only raises the base
// round. The caller discards commits, also later ones, whose Index is at most that of the position.
func (c *Core) InstallPosition(encoding []byte) error {
	position, err := DecodePosition(encoding)
	if err != nil {
		return err
	}
	if position.Index <= c.position.Index {
		c.SetBaseRound(position.GCRound)
		return nil
	}
	c.stats.InstalledPositions++
	c.setPosition(position)
	c.catchUp = catchUp{peer: c.catchUp.peer, spentTimes: c.catchUp.spentTimes, requests: c.catchUp.requests, snapshotTime: c.now.Monotonic + snapshotInterval}
	return nil
}

func (c *Core) setPosition(position Position) {
	c.position = position
	c.rule.decidedRound = max(position.Leader.Round, firstLeaderRound-1)
	c.rule.clearDecisions(c.dag.getHighestRound())
	c.dag.visitRounds(0, c.dag.getHighestRound(), func(held *vertex) {
		if held.reference.Round <= position.GCRound {
			c.collectVertex(held)
		} else if position.isDelivered(held.reference) {
			c.retireVertex(held)
			c.accounts.release(held)
		}
	})
	if leader := c.dag.findVertex(position.Leader); leader != nil {
		c.markShared(leader)
	}
	c.firstStoredRound = max(c.firstStoredRound, position.GCRound+1)
	c.raiseBaseRound(position.GCRound)
	c.isDAGChanged = true
}

// SetBaseRound reports that the application has durably stored a final snapshot whose position has
// gcRound, and serves it to peers. The core keeps every header above the newest such round.
func (c *Core) SetBaseRound(gcRound uint64) {
	if gcRound = min(gcRound, c.position.GCRound); gcRound > c.dag.baseRound {
		c.baseSettleTime = c.now.Monotonic + settleDuration
		c.raiseBaseRound(gcRound)
	}
}

func (c *Core) raiseBaseRound(baseRound uint64) {
	c.dag.visitRounds(0, baseRound, c.accounts.release)
	c.dag.raiseBaseRound(baseRound)
	c.acceptResolved(c.pending.raiseBaseRound(baseRound))
	c.removeObsoleteTimers()
	c.pause.raiseBaseRound(baseRound)
}

// Prune reports that the WAL may no longer hold the blocks at or below gcRound. It implies SetBaseRound.
func (c *Core) Prune(gcRound uint64) {
	c.SetBaseRound(gcRound)
	c.firstStoredRound = max(c.firstStoredRound, gcRound+1)
}

// Advance runs timers, proposes and commits, and returns the work that has accumulated. Before Start
// it only commits.
func (c *Core) Advance(now Time) Output {
	c.now = now
	c.output.Deadline = now.Monotonic + maxSleep
	c.commitLeaders()
	if c.isStarted {
		c.advanceRecovery()
		c.proposeBlocks()
		c.retransmitProposal()
		if usableRound := c.dag.getUsableRound(); usableRound != c.usableRound {
			c.usableRound, c.usableRoundTime = usableRound, now.Monotonic
		}
		c.fetchMissingBlocks()
		c.fetchRanges()
	}
	c.releasePayloads()
	for seat := range c.connected.all() {
		state := &c.peers[seat]
		if readyTime := max(state.authorBucket.getReadyTime(), state.overheadBucket.getReadyTime()); readyTime > now.Monotonic {
			c.output.PauseUntil[seat] = readyTime
		}
	}
	output := c.output
	c.output = Output{}
	return output
}

func (c *Core) wakeAt(deadline time.Duration) { c.output.Deadline = min(c.output.Deadline, deadline) }

// GetStatus returns the current status.
func (c *Core) GetStatus() Status {
	status := Status{
		Resumed:       c.recovery.IsResumed(),
		CaughtUp:      c.recovery.IsResumed() && !c.isBehind(),
		Recovering:    c.recovery.IsMarked(),
		QuorumRound:   c.dag.quorumRound,
		FenceRound:    c.recovery.GetFenceRound(),
		CommitIndex:   c.position.Index,
		ClockMs:       c.position.ClockMs,
		LeaderTimeout: max(c.pacer.leaderTimeout, c.pacer.stallTimeout),
		BaseRound:     c.dag.baseRound,
		PendingBlocks: len(c.pending.byReference),
	}
	for _, byteCount := range slices.Concat(c.residentBytes[:], c.pending.suspendedBytes[:]) {
		status.PayloadBytes += byteCount
	}
	if c.newestBlock != nil {
		status.Round = c.newestBlock.Reference.Round
	}
	awaited := c.getAwaitedPeers()
	for seat := range allSeats.all() {
		status.Peers[seat] = PeerStatus{Connected: c.connected.contains(seat), Awaited: awaited.contains(seat), Round: c.peers[seat].round, Restricted: c.isRestricted(seat)}
	}
	status.Peers[c.config.Owner] = PeerStatus{Connected: true, Round: status.Round}
	return status
}

// GetStats returns the counters.
func (c *Core) GetStats() Stats { return c.stats }
