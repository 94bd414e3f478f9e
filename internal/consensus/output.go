package consensus

import (
	"time"

	"github.com/kaldmark-port/tallyport/record"
)

// Time is one reading of the caller's clocks.
type Time struct {
	// Monotonic is the time since any fixed instant at or before New. It never decreases.
	Monotonic time.Duration
	// WallTimeMs is the Unix time. It is copied into blocks and decides nothing.
	WallTimeMs uint64
}

// Output is the work that one call of Advance asks for. The caller owns it, and must carry out its
// fields in the order of their declaration, and outputs in the order of their creation. It may
// call Advance again meanwhile, and may cover several outputs with one sync.
type Output struct {
	// SetRecovering asks to store and sync the recovering mark.
	SetRecovering bool
	// Append lists the blocks that entered the DAG, parents first, to be appended to the WAL. It
	// holds neither replayed blocks nor duplicates.
	Append []*Block
	// Prefetch lists the new blocks, replayed ones too, whose payloads a commit may deliver from memory.
	Prefetch []*Block
	// Sync asks to sync everything appended so far, by earlier outputs too.
	Sync bool
	// ClearRecovering asks to remove the recovering mark.
	ClearRecovering bool
	// Messages are to be sent. One may be dropped if the peer is disconnected or its queue is full.
	Messages []Envelope
	// Commits are to be applied, in order, each after its LoadPayloads.
	Commits []*Commit
	// Reads are responses with blocks that only the WAL holds. They may be served on another
	// goroutine, and dropped if its queue is full.
	Reads []Read
	// Equivocations holds pairs of different headers with one author and round, at a bounded rate.
	Equivocations [][2]*record.SignedBlockHeader
	// NeedSnapshot reports that peers have pruned blocks that this seat needs. The caller fetches a
	// snapshot, unless it is already doing so, and calls InstallPosition. It repeats while the need lasts.
	NeedSnapshot bool

	// PauseUntil holds, for each peer that is above its byte rate, the monotonic time before which
	// the caller should read no further message from it. It takes effect at once.
	PauseUntil [record.OwnerCount]time.Duration
	// Deadline is the monotonic time at which Advance must be called again, if no event comes first.
	// It takes effect at once, and may already have passed.
	Deadline time.Duration
}

// Envelope is an encoded message for one peer. Several envelopes may share one immutable Body.
type Envelope struct {
	To   record.Owner
	Kind uint8
	Body []byte
}

// Commit is one step of the log: all that the committed leaders of one round deliver.
type Commit struct {
	// Index counts commits from 1, without gaps except at InstallPosition.
	Index uint64
	// Leader is the first committed leader block of the round.
	Leader record.BlockReference
	// Blocks holds at most one block per author and round, ever, in the order of delivery.
	Blocks []*Block
	// ClockMs is the log clock. It never decreases.
	ClockMs    uint64
	WallTimeMs uint64
	// Position is the encoded Position after this commit, if ClockMs crossed a multiple of the
	// manifest's SnapshotIntervalMs, and otherwise nil.
	Position []byte
}

// Status describes a core, for readiness checks and operators.
type Status struct {
	// Resumed reports that the seat signs blocks.
	Resumed bool
	// CaughtUp reports that the seat has resumed and is not known to be far behind its peers.
	CaughtUp bool
	// Recovering reports that the recovering mark is set.
	Recovering bool
	// Round is the round of the seat's newest block.
	Round uint64
	// QuorumRound is the highest round in which the DAG has blocks of record.Quorum authors.
	QuorumRound uint64
	// FenceRound is the recovery fence, or 0 if there is none.
	FenceRound  uint64
	CommitIndex uint64
	ClockMs     uint64
	// LeaderTimeout is the current limit on the wait for a leader.
	LeaderTimeout time.Duration
	// BaseRound is the round above which the DAG holds the whole history of each of its blocks.
	BaseRound uint64
	// PendingBlocks counts the missing and suspended blocks.
	PendingBlocks int
	// PayloadBytes sums the payloads that the core holds in memory.
	PayloadBytes int
	Peers        [record.OwnerCount]PeerStatus
}

// PeerStatus describes one peer. The seat's own entry is connected and has its own round.
type PeerStatus struct {
	Connected bool
	// Awaited reports that the seat has not resumed and lacks this peer's answer as a resumed seat.
	Awaited bool
	// Round is the round of the newest block that the peer signed and sent. A faulty peer can inflate it.
	Round uint64
	// Restricted reports that this seat has cut the peer's byte rate.
	Restricted bool
}

// Stats holds counters since New.
type Stats struct {
	ProposedBlocks     uint64
	AcceptedBlocks     uint64
	DroppedBlocks      uint64
	CollectedBlocks    uint64 // fell below the GC round undelivered
	ReproposedPayloads uint64
	Twins              uint64
	DirectCommits      uint64
	UnanimousCommits   uint64 // direct commits by seven supporters, before five confirmers
	DirectSkips        uint64
	IndirectCommits    uint64
	IndirectSkips      uint64
	Demotions          uint64
	LeaderTimeouts     uint64
	StalledRounds      uint64 // rounds in which the stall timeout grew
	FetchRequests      uint64
	RangeRequests      uint64
	RelayedBlocks      uint64
	SharedBlocks       uint64 // overdue blocks sent to all peers before linking them
	InstalledPositions uint64
	FenceResumes       uint64
	DiskResumes        uint64

	// The remaining fields count how often each limit or exception took effect.
	BlocksAboveCeiling     uint64
	SponsoredTwins         uint64
	ProvenTwins            uint64
	StallTwins             uint64
	DroppedTwins           uint64
	PayloadsOverAccount    uint64 // dropped, since their sponsor's account was full
	AccountOverrides       uint64 // payloads kept all the same, since the seat may need them
	PayloadsOverSuspension uint64 // dropped until their parents are resolved
	EvictedPayloads        uint64 // left memory before their delivery
	BlocksOverCommitLimit  uint64
	FloodRestrictions      uint64
	FullBacklogs           uint64 // own blocks that were empty because of Limits.BacklogBytes
	OmittedBlocks          uint64 // requested again, since they did not fit a response
	HolderQueries          uint64
	RangeTimeouts          uint64
}
