package engine

import (
	"context"
	"crypto/ed25519"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kaldmark-port/tallyport/internal/consensus"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// Application supplies the payloads of an Engine and consumes its log.
type Application interface {
	// TakePayload returns the payload of the next own block, or nil. It runs under the engine's
	// lock, so it must not block, and of the engine's methods it may call only NotifyPayload and
	// SetJobsOpen. backlogged means that ordering or ApplyCommit is behind: leave out new requests.
	TakePayload(maxBytes int, backlogged bool) []byte
	// PrefetchPayload runs exactly once for each block that is delivered (own, replayed and empty
	// ones too), and returns before that block's ApplyCommit. It may set block.Attachment. Calls
	// for different blocks run concurrently, and also for blocks that are never delivered.
	PrefetchPayload(block *consensus.Block)
	// ApplyCommit runs on one goroutine, in order, after the blocks that decide commit are synced.
	// After a restart the commits that follow Config.Position come again. An error stops the engine.
	ApplyCommit(commit *consensus.Commit) error
	// ReportEquivocation runs on the goroutine of ApplyCommit.
	ReportEquivocation(first, second *record.SignedBlockHeader)
	// FetchSnapshot runs on the goroutine of ApplyCommit, when peers have pruned blocks that this
	// seat needs. It installs a state that is not older than the last applied commit, and returns
	// its position. After an error the state must be unchanged; the engine logs it and tries again.
	FetchSnapshot(ctx context.Context) (position []byte, err error)
}

// Config holds the parameters of an Engine.
type Config struct {
	Manifest   *manifest.Manifest
	Owner      record.Owner
	SigningKey ed25519.PrivateKey
	// FS and Directory locate the WAL, which needs a directory of its own.
	FS        vfs.FS
	Directory string
	// Peers must not run yet, since New registers handlers with it.
	Peers transport.Peers
	// Position is the Commit.Position of the application's state, or nil for genesis.
	Position    []byte
	Application Application
	// MarkRecovering distrusts the WAL even if it is whole, as after a restore from a backup.
	MarkRecovering bool
	// IsFirstStart is consensus.Config.IsFirstStart.
	IsFirstStart bool
	// MinRoundDuration is consensus.Config.MinRoundDuration. Zero selects the default.
	MinRoundDuration time.Duration
	// BurstRounds is consensus.Config.BurstRounds.
	BurstRounds int
	// WrapSigner is consensus.Config.WrapSigner.
	WrapSigner func(consensus.Signer) consensus.Signer
	Logger     *slog.Logger
}
