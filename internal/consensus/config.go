package consensus

import (
	"crypto/ed25519"
	"time"

	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// DefaultMinRoundDuration applies if Config.MinRoundDuration is zero.
const DefaultMinRoundDuration = time.Millisecond

// JobBurstRounds is a seat's Config.BurstRounds. It covers a job's two passes through the log (journal/round-pacing.md).
const JobBurstRounds = 16

// Config holds the parameters of a Core.
type Config struct {
	Manifest   *manifest.Manifest
	Owner      record.Owner
	SigningKey ed25519.PrivateKey
	// Position is the Commit.Position to continue after, or nil to start at genesis.
	Position []byte
	// Recovering must be set if the WAL was missing or corrupt, or carries the recovering mark. The
	// caller has already synced that mark.
	Recovering bool
	// IsFirstStart asserts that no earlier process had SigningKey in this epoch. The core then signs
	// without asking its peers.
	IsFirstStart bool
	// Nonce must differ at each start, so that no answer to an earlier process counts.
	Nonce uint64
	// TakePayload returns the payload of the next own block, of at most maxBytes, or nil. If
	// backlogged is set it must leave out new requests. Advance calls it, so it must neither block
	// nor call the core. The result is copied before the next call. It is delivered at least once if
	// the seat keeps running, and exactly once unless InstallPosition skips its delivery.
	TakePayload func(maxBytes int, backlogged bool) []byte
	// MinRoundDuration is the least time between own blocks. Each round has a fixed CPU cost, and a
	// commit takes two to five rounds.
	MinRoundDuration time.Duration
	// BurstRounds is how many rounds may be shorter than MinRoundDuration, by time that earlier rounds took
	// beyond it. A sparse load then commits as fast as the hardware allows, at the same bound on CPU.
	BurstRounds int
	// Limits is DefaultLimits if it is zero.
	Limits Limits
	// WrapSigner, if not nil, wraps the signer of own blocks. It is for tests and the lab. The result may change a header's
	// clocks and parents. It must keep the header valid, and neither block nor call the core.
	WrapSigner func(Signer) Signer
}

// Signer makes an own block.
type Signer func(header record.BlockHeader, payload []byte) *Block

func (c *Config) newSigner() Signer {
	sign := func(header record.BlockHeader, payload []byte) *Block {
		return NewBlock(c.Manifest, c.SigningKey, header, payload)
	}
	if c.WrapSigner == nil {
		return sign
	}
	return c.WrapSigner(sign)
}
