package executor

import (
	"bytes"
	"fmt"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/consensus"
	"github.com/kaldmark-port/tallyport/manifest"
)

// A snapshot body has the rules from version 2, the amendments from version 3, and parts from version 4.
const (
	rulesBodyVersion      = 2
	amendmentsBodyVersion = 3
	partsBodyVersion      = 4
)

// lastRulesWithoutStaging is the last rules version whose snapshots lack amendmentState.stagedVersions.
const lastRulesWithoutStaging = 12

// Rules is the part of the replicated state that says which rules are in force, and since when.
type Rules struct {
	Version uint16
	// BaseHeight and BaseRound are the height and the leader round of the last checkpoint under earlier
	// rules. They are 0 if there is none.
	BaseHeight, BaseRound uint64
}

// bodyHeader lies between a snapshot's position and its scheduler state.
type bodyHeader struct {
	version    uint8
	rules      Rules
	amendments amendmentState
}

// Code lists the fields that follow the version.
func (h *bodyHeader) Code(c *codec.Codec) {
	c.Uint16(&h.rules.Version)
	c.Uint64(&h.rules.BaseHeight)
	c.Uint64(&h.rules.BaseRound)
	if h.version >= amendmentsBodyVersion {
		h.amendments.Code(c)
	}
	if h.version >= amendmentsBodyVersion && h.rules.Version > lastRulesWithoutStaging {
		for index := range h.amendments.stagedVersions {
			c.Uint16(&h.amendments.stagedVersions[index])
		}
	}
}

// ParseSnapshot returns the parts of a snapshot body of any version, with the rules under which it was taken.
func ParseSnapshot(snapshot []byte) (position []byte, rules Rules, schedulerState []byte, err error) {
	position, header, schedulerState, err := parseBody(snapshot)
	return position, header.rules, schedulerState, err
}

func parseBody(snapshot []byte) (position []byte, header bodyHeader, schedulerState []byte, err error) {
	position, rest, err := SplitSnapshot(snapshot)
	if err != nil || bytes.HasPrefix(rest, []byte{1}) {
		return position, bodyHeader{rules: Rules{Version: 1}}, rest, err
	}
	rest, err = codec.DecodePrefix(rest, codec.Func(func(c *codec.Codec) {
		codec.Enum(c, "snapshot body version", &header.version, rulesBodyVersion, partsBodyVersion)
	}))
	if err == nil && header.version == partsBodyVersion {
		rest, err = joinParts(rest)
	}
	if err == nil {
		schedulerState, err = codec.DecodePrefix(rest, &header)
	}
	return position, header, schedulerState, err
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
