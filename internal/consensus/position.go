package consensus

import (
	"fmt"
	"math"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/record"
)

// A position has the second version, which ends with the demotions, once a seat has been demoted.
const (
	positionVersion          = 1
	demotionsPositionVersion = 2
)

// Position is all that the order of later commits depends on, besides the DAG above GCRound. The
// zero value is genesis.
type Position struct {
	// Index, ClockMs and Leader are those of the last commit.
	Index   uint64
	ClockMs uint64
	Leader  record.BlockReference
	// GCRound is the highest round whose blocks are never delivered again. A core that starts from
	// this position needs no WAL block at or below it.
	GCRound uint64
	// delivered holds the authors delivered in each round from GCRound+1 to Leader.Round.
	delivered []seatSet
	demotions demotions
}

// DecodePosition decodes a Commit.Position. Empty input is genesis.
func DecodePosition(encoding []byte) (Position, error) {
	var position Position
	if len(encoding) == 0 {
		return position, nil
	}
	if err := codec.Decode(encoding, codec.Func(position.code)); err != nil {
		return Position{}, fmt.Errorf("decoding consensus position: %w", err)
	}
	if position.GCRound+uint64(len(position.delivered)) != position.Leader.Round {
		return Position{}, fmt.Errorf("consensus position has %d delivered rounds between GC round %d and leader round %d",
			len(position.delivered), position.GCRound, position.Leader.Round)
	}
	return position, nil
}

// EncodeEpochStart returns the position from which the DAG of the next epoch starts, after the commit last.
// The commit index and the log clock continue, and the rounds start again at 1.
func EncodeEpochStart(last *Commit) []byte {
	return (&Position{Index: last.Index, ClockMs: last.ClockMs}).encode()
}

func (p *Position) encode() []byte { return codec.Append(nil, codec.Func(p.code)) }

func (p *Position) code(c *codec.Codec) {
	version := uint8(positionVersion)
	if p.demotions != (demotions{}) {
		version = demotionsPositionVersion
	}
	codec.Enum(c, "position version", &version, positionVersion, demotionsPositionVersion)
	c.SafeInteger("commit index", &p.Index)
	c.SafeInteger("log clock", &p.ClockMs)
	p.Leader.Code(c)
	c.SafeInteger("GC round", &p.GCRound)
	codec.List(c, "delivered rounds", &p.delivered, math.MaxInt32, (*seatSet).code)
	if version == demotionsPositionVersion {
		p.demotions.code(c)
	}
}

// isDeliverable reports whether a block with reference's round and author can still be delivered.
func (p *Position) isDeliverable(reference record.BlockReference) bool {
	return reference.Round > p.Leader.Round ||
		reference.Round > p.GCRound && !p.delivered[reference.Round-p.GCRound-1].contains(reference.Author)
}

// isDelivered reports whether reference is above GCRound, and a block with its round and author was delivered.
func (p *Position) isDelivered(reference record.BlockReference) bool {
	return reference.Round > p.GCRound && !p.isDeliverable(reference)
}

// setLeader starts the commit of leader.
func (p *Position) setLeader(leader record.BlockReference) {
	p.Index++
	p.delivered = append(p.delivered, make([]seatSet, leader.Round-p.Leader.Round)...)
	p.Leader = leader
}

func (p *Position) markDelivered(reference record.BlockReference) {
	p.delivered[reference.Round-p.GCRound-1].add(reference.Author)
}

// advanceGCRound ends a commit.
func (p *Position) advanceGCRound(depthRounds uint64) {
	if p.Leader.Round > p.GCRound+depthRounds {
		p.delivered = p.delivered[p.Leader.Round-depthRounds-p.GCRound:]
		p.GCRound = p.Leader.Round - depthRounds
	}
}
