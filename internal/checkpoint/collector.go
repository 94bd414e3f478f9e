// Package checkpoint turns the checkpoints that a seat computes into final ones, with the signatures
// of record.Quorum seats. It is a state machine without goroutines, clock or I/O.
//
// Invariants:
//   - Entries become final in order of height, and only with a checkpoint that this seat computed.
//   - A seat signs a checkpoint only if it computed it, or if a hash chain links it to a final one of its epoch.
//   - A liar may show its signature to one device alone, so a seat asks until it has a quorum for
//     every height, whatever it has heard of later heights. It skips a height only below a final snapshot.
//   - A seat signs a snapshot's checkpoint only once all earlier ones are final and durable in its ledger. So before
//     any seat can skip a height, three honest seats have stored it. A snapshot below one that an honest seat has
//     signed is already final, and needs no such wait.
//   - An epoch's last checkpoint is a snapshot's. So when it is final, no key of the epoch is needed again.
package checkpoint

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"time"

	"github.com/kaldmark-port/tallyport/certificate"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// MaxPendingHeights bounds how far above the final height the caller may Add. Signatures for
	// higher checkpoints are dropped, and requested later.
	MaxPendingHeights = 8192

	// requestInterval is the time that a checkpoint waits for signatures before each request.
	requestInterval = 100 * time.Millisecond
	// skipTimeout is how long a checkpoint waits for signatures before the seat skips to a final snapshot that it
	// has not computed. Peers that still have the signatures supply MaxPendingHeights of them sooner.
	skipTimeout = 5 * time.Second
	// penaltyDuration is how long a peer is ignored after it sent an invalid proof.
	penaltyDuration = time.Second
)

// ErrDiverged is the cause of each Output.Err.
var ErrDiverged = errors.New("differs from the quorum's")

// Send is a message for one peer.
type Send struct {
	Peer    record.Owner
	Message *Message
}

// LedgerRead asks the caller to send Peer a Message whose Signed list holds the final checkpoints
// that its ledger has from Height upward, or else the result of AnswerAbsentHeight. The caller may drop it.
type LedgerRead struct {
	Peer   record.Owner
	Height uint64
}

// Output is the work that the collector leaves to its caller.
type Output struct {
	Broadcasts  []*Message
	Sends       []Send
	LedgerReads []LedgerRead
	// Final holds entries with their signatures, in order of height.
	Final    []*record.LedgerEntry
	Evidence []*record.Evidence
	// SyncHeight, unless zero, asks the caller to make every final entry durable, and then to pass it to SetSyncedHeight.
	SyncHeight uint64
	// Err reports that a quorum signed another checkpoint than this seat computed. The seat must stop.
	Err error
}

// Collector gathers the signatures of one seat's checkpoints. Each now is a monotonic time.
type Collector struct {
	manifest *manifest.Manifest
	verifier *certificate.Verifier
	self     record.Owner
	key      ed25519.PrivateKey

	signing        bool
	finalHeight    uint64
	computedHeight uint64
	// appliedHeight is that of the seat's state. It is below finalHeight during a replay.
	appliedHeight uint64
	// tallies has the heights in (finalHeight, finalHeight+MaxPendingHeights] that have any content.
	tallies map[uint64]*tally
	// recentCheckpoints holds the computed checkpoints above the newest final snapshot, in ascending order.
	recentCheckpoints []record.Checkpoint
	// base is the checkpoint of the newest snapshot that the seat has skipped to. It may be nil.
	base *record.SignedCheckpoint
	// syncedHeight is the highest argument of SetSyncedHeight, and requestedSyncHeight the last Output.SyncHeight.
	syncedHeight, requestedSyncHeight uint64
	// unsignedHeights lists, in ascending order, the pending heights that wait for their tally's minSyncedHeight.
	unsignedHeights []uint64
	// provenSnapshot is the newest final snapshot checkpoint that came before the seat had computed it, or nil.
	provenSnapshot *record.SignedCheckpoint
	// hasEpochEnded is set by AddLastCheckpoint. Peers may then supply no further signature.
	hasEpochEnded bool
	// signedHeight is the value of SetSignedHeight.
	signedHeight uint64
	// prunedHeights holds each peer's last Message.PrunedHeight.
	prunedHeights [record.OwnerCount]uint64

	nextRequestAt time.Duration
	ignoredUntil  [record.OwnerCount]time.Duration
	nextAnswerAt  [record.OwnerCount]time.Duration
	readLimiters  [record.OwnerCount]readLimiter

	output Output
}

// NewCollector returns the collector of seat self, whose ledger ends at finalHeight. It signs
// nothing before EnableSigning.
func NewCollector(m *manifest.Manifest, self record.Owner, key ed25519.PrivateKey, finalHeight uint64) *Collector {
	return &Collector{
		manifest: m, verifier: certificate.NewVerifier(m), self: self, key: key,
		finalHeight: finalHeight, computedHeight: finalHeight, tallies: map[uint64]*tally{},
	}
}

// TakeOutput returns the work produced since the last call.
func (c *Collector) TakeOutput() Output {
	output := c.output
	c.output = Output{}
	return output
}

// GetFinalHeight returns the height of the last final checkpoint.
func (c *Collector) GetFinalHeight() uint64 { return c.finalHeight }

// GetOldestPendingTime returns when the lowest checkpoint that is not final was added.
func (c *Collector) GetOldestPendingTime() (addedAt time.Duration, pending bool) {
	if c.computedHeight == c.finalHeight {
		return 0, false
	}
	return c.tallies[c.finalHeight+1].addedAt, true
}

// EnableSigning ends the seat's start phase, and signs the checkpoints that are pending.
func (c *Collector) EnableSigning() {
	if c.signing {
		return
	}
	c.signing = true
	for height := c.finalHeight + 1; height <= c.computedHeight; height++ {
		c.signPending(c.tallies[height])
	}
	c.finalizeEntries()
}

// SetSignedHeight says that the seat may have signed other checkpoints up to height, under earlier rules.
// It then signs none of these heights on request. The caller must SkipTo at least height.
func (c *Collector) SetSignedHeight(height uint64) { c.signedHeight = height }

// SkipTo continues after a verified snapshot's checkpoint, and drops the entries up to it.
func (c *Collector) SkipTo(base record.SignedCheckpoint) {
	if c.base == nil || base.Checkpoint.Height > c.base.Checkpoint.Height {
		c.base = &base
	}
	c.appliedHeight, c.recentCheckpoints = base.Checkpoint.Height, nil
	c.skipThrough(base.Checkpoint.Height)
}

func (c *Collector) skipThrough(height uint64) {
	if height <= c.finalHeight {
		return
	}
	for stale := range c.tallies {
		if stale <= height {
			delete(c.tallies, stale)
		}
	}
	c.finalHeight, c.computedHeight = height, max(height, c.computedHeight)
	c.finalizeEntries()
}

// Add takes the next computed entry, whose deciding blocks must be durable. It ignores an entry that
// is already final, as after a restart. The collector sets the entry's signatures.
func (c *Collector) Add(now time.Duration, entry *record.LedgerEntry) {
	height := entry.Checkpoint.Height
	c.recentCheckpoints = append(c.recentCheckpoints, entry.Checkpoint)
	if c.appliedHeight = height; height <= c.computedHeight {
		return
	}
	if height != c.computedHeight+1 {
		panic(fmt.Sprintf("checkpoint: added height %d after height %d", height, c.computedHeight))
	}
	c.computedHeight = height
	current := c.getTally(height)
	current.entry, current.addedAt = entry, now
	if hasSnapshot(&entry.Checkpoint) || entry.EndsEpoch() {
		current.minSyncedHeight = height - 1
		if c.provenSnapshot != nil {
			c.addSignatures(c.provenSnapshot)
		}
	}
	if c.signing {
		c.signPending(current)
	}
	c.finalizeEntries()
}

func hasSnapshot(checkpoint *record.Checkpoint) bool {
	return checkpoint.StateDigest != record.Digest{}
}

func (c *Collector) getTally(height uint64) *tally {
	if c.tallies[height] == nil {
		c.tallies[height] = new(tally)
	}
	return c.tallies[height]
}

func (c *Collector) signCheckpoint(checkpoint record.Checkpoint) record.SignedCheckpoint {
	signature := c.manifest.ID().Sign(c.key, &checkpoint)
	return record.SignedCheckpoint{Checkpoint: checkpoint, Signatures: []record.SeatSignature{{Seat: c.self, Signature: signature}}}
}

// SetSyncedHeight reports that the final entries up to height are durable. A caller that reports each
// snapshot's height unasked saves an idle log a second sync.
func (c *Collector) SetSyncedHeight(height uint64) {
	c.syncedHeight = max(c.syncedHeight, height)
	unsignedHeights := c.unsignedHeights
	c.unsignedHeights = nil
	for _, unsignedHeight := range unsignedHeights {
		c.signPending(c.tallies[unsignedHeight])
	}
	c.finalizeEntries()
}

// AddLastCheckpoint takes the checkpoint of a verified proof of the next epoch, however far ahead it is.
func (c *Collector) AddLastCheckpoint(signed *record.SignedCheckpoint) {
	c.provenSnapshot, c.hasEpochEnded = signed, true
	c.addSignatures(signed)
	c.finalizeEntries()
}

// AddStoredCheckpoints takes signatures from before a restart, ahead of any Add. It ignores invalid ones.
func (c *Collector) AddStoredCheckpoints(stored []record.SignedCheckpoint) {
	for index := range stored {
		c.addSignatures(&stored[index])
	}
}

func (c *Collector) signPending(current *tally) {
	if current.minSyncedHeight > c.syncedHeight {
		c.unsignedHeights = append(c.unsignedHeights, current.entry.Checkpoint.Height)
		return
	}
	c.broadcastSignature(current)
}

func (c *Collector) broadcastSignature(current *tally) {
	signed := c.signCheckpoint(current.entry.Checkpoint)
	current.signed[c.self] = &signed
	c.output.Broadcasts = append(c.output.Broadcasts, &Message{Signed: []record.SignedCheckpoint{signed}})
}

// requestSync asks for the sync that the lowest unsigned height waits for, unless a request is open.
func (c *Collector) requestSync() {
	for len(c.unsignedHeights) > 0 && c.unsignedHeights[0] <= c.finalHeight {
		c.unsignedHeights = c.unsignedHeights[1:]
	}
	if len(c.unsignedHeights) > 0 && c.tallies[c.unsignedHeights[0]].minSyncedHeight <= c.finalHeight && c.requestedSyncHeight <= c.syncedHeight {
		c.requestedSyncHeight, c.output.SyncHeight = c.finalHeight, c.finalHeight
	}
}

// finalizeEntries emits the entries that have a quorum, up to the first that has none.
func (c *Collector) finalizeEntries() {
	defer c.requestSync()
	for c.finalHeight < c.computedHeight {
		current := c.tallies[c.finalHeight+1]
		signed, found := current.findQuorum()
		if !found {
			return
		}
		if computed := &current.entry.Checkpoint; signed.Checkpoint != *computed {
			c.output.Err = fmt.Errorf("checkpoint at height %d %w: this seat computed %+v, but %d seats signed %+v",
				computed.Height, ErrDiverged, *computed, record.Quorum, signed.Checkpoint)
			return
		}
		current.entry.Signatures = signed.Signatures
		c.output.Final = append(c.output.Final, current.entry)
		c.finalHeight++
		delete(c.tallies, c.finalHeight)
		if hasSnapshot(&signed.Checkpoint) {
			c.recentCheckpoints = c.listRecentCheckpoints(c.finalHeight + 1)
		}
	}
}

// Receive handles a message from an authenticated peer.
func (c *Collector) Receive(now time.Duration, peer record.Owner, message *Message) {
	if now < c.ignoredUntil[peer] {
		return
	}
	valid, previousFinalHeight := true, c.finalHeight
	for index := 0; valid && index < len(message.Signed); index++ {
		valid = c.addSignatures(&message.Signed[index]) && c.addProvenSnapshot(&message.Signed[index])
	}
	c.finalizeEntries()
	c.continueRequest(peer, message, previousFinalHeight)
	if message.PrunedHeight != 0 {
		c.addPrunedHeight(peer, message.PrunedHeight)
	}
	if height := message.RequestHeight; valid && height != 0 && height <= c.finalHeight && c.readLimiters[peer].admitRead(now, height, c.finalHeight) {
		c.output.LedgerReads = append(c.output.LedgerReads, LedgerRead{peer, height})
	}
	if valid && message.RequestHeight != 0 && now >= c.nextAnswerAt[peer] {
		c.nextAnswerAt[peer] = now + requestInterval/2
		valid = c.answerRequest(peer, message)
	}
	if !valid {
		c.ignoredUntil[peer] = now + penaltyDuration
	}
}

// addSignatures stores the signatures that are of use, and reports false for an invalid one.
func (c *Collector) addSignatures(signed *record.SignedCheckpoint) bool {
	checkpoint := &signed.Checkpoint
	if checkpoint.Epoch != c.manifest.Epoch || checkpoint.Height <= c.finalHeight || checkpoint.Height > c.finalHeight+MaxPendingHeights {
		return true
	}
	current := c.getTally(checkpoint.Height)
	for index, seatSignature := range signed.Signatures {
		seat := seatSignature.Seat
		if !current.needsSignature(checkpoint, seat) {
			continue
		}
		if !c.manifest.VerifySeatSignature(seat, checkpoint, seatSignature.Signature) {
			return false
		}
		single := &record.SignedCheckpoint{Checkpoint: *checkpoint, Signatures: signed.Signatures[index : index+1]}
		if evidence := current.addSignature(single); evidence != nil {
			c.output.Evidence = append(c.output.Evidence, evidence)
		}
	}
	return true
}
