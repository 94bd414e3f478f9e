// Package consensus orders opaque payloads with an uncertified block DAG.
package consensus

import (
	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// Core is one seat's consensus and recovery state machine. It is not safe for concurrent use.
//
// Call New; sync the WAL; Replay each WAL block in order (calling Advance now and then, to drain
// commits); Start; then, in a loop, any number of event methods and one Advance.
type Core struct{}

// New returns a core that continues after config.Position.
func New(Config) (*Core, error) { return &Core{}, nil }

// Replay adds a block from the WAL, before Start. Duplicates and pruned history are harmless.
func (c *Core) Replay(*Block) {}

// Start ends the replay.
func (c *Core) Start(Time) {}

// Receive handles a message from an authenticated peer.
func (c *Core) Receive(_ Time, _ record.Owner, _ *Message) {}

// SetConnected reports that a connection to peer was made (each time) or lost. Peers start disconnected.
func (c *Core) SetConnected(_ record.Owner, _ bool) {}

// NotifyPayload reports that TakePayload has something to return.
func (c *Core) NotifyPayload() {}

// SetJobsOpen selects the faster heartbeat.
func (c *Core) SetJobsOpen(bool) {}

// InstallPosition continues after a snapshot's position; it ignores one that is not ahead. The caller
// discards commits, also later ones, whose Index is at most that of the position.
func (c *Core) InstallPosition([]byte) error { return nil }

// Prune reports that the WAL may no longer hold the blocks at or below gcRound (Position.GCRound).
func (c *Core) Prune(uint64) {}

// Advance runs timers, proposes and commits, and returns the work that has accumulated.
func (c *Core) Advance(Time) Output { return Output{} }

// GetStatus returns the current status.
func (c *Core) GetStatus() Status { return Status{} }

// GetStats returns the counters.
func (c *Core) GetStats() Stats { return Stats{} }

// Read is a peer's request for blocks that only the WAL holds.
type Read struct{ Peer record.Owner }

// Serve builds the response. readRound returns the Encoding of every WAL block of one round (none if
// pruned). Serve does not use the core, so it may run on any goroutine.
func (r *Read) Serve(func(round uint64) ([][]byte, error)) (Envelope, error) { return Envelope{}, nil }

type answer struct{}

func (*answer) code(*codec.Codec)               {}
func (*answer) verify(*manifest.Manifest) error { return nil }
