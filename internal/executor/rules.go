package executor

import (
	"bytes"
	"fmt"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/consensus"
	"github.com/kaldmark-port/tallyport/manifest"
)

const (
	bodyVersion = 2
	// rulesBytes includes bodyVersion.
	rulesBytes = 1 + 2 + 8 + 8
)

// Rules is the part of the replicated state that says which rules are in force, and since when.
type Rules struct {
	Version uint16
	// BaseHeight and BaseRound are the height and the leader round of the last checkpoint under earlier
	// rules. They are 0 if there is none.
	BaseHeight, BaseRound uint64
}

func (r *Rules) code(c *codec.Codec) {
	version := uint8(bodyVersion)
	codec.Enum(c, "snapshot body version", &version, bodyVersion, bodyVersion)
	c.Uint16(&r.Version)
	c.Uint64(&r.BaseHeight)
	c.Uint64(&r.BaseRound)
}

// ParseSnapshot returns the parts of a snapshot body of any version, with the rules under which it was taken.
func ParseSnapshot(snapshot []byte) (position []byte, rules Rules, schedulerState []byte, err error) {
	position, rest, err := SplitSnapshot(snapshot)
	if err != nil || bytes.HasPrefix(rest, []byte{1}) {
		return position, Rules{Version: 1}, rest, err
	}
	end := min(rulesBytes, len(rest))
	err = codec.Decode(rest[:end], codec.Func(rules.code))
	return position, rules, rest[end:], err
}

// convert returns the rules with which this program continues from a snapshot at height and position.
func (r Rules) convert(height uint64, position []byte) (Rules, error) {
	switch {
	case r.Version == manifest.RulesVersion:
		return r, nil
	case r.Version > manifest.RulesVersion:
		return r, fmt.Errorf("snapshot at height %d has rules version %d, but this program implements version %d", height, r.Version, manifest.RulesVersion)
	}
	decoded, err := consensus.DecodePosition(position)
	return Rules{Version: manifest.RulesVersion, BaseHeight: height, BaseRound: decoded.Leader.Round}, err
}
