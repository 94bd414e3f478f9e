// Package revocation lets an owner revoke keys through the other owners' seats (journal/revocation.md).
//
// On each connection the owner sends one payload.SignedRevocation. The seat proposes it if it would take effect, and
// answers with the current state of its targets.
//
// Invariants:
//   - The owner signs only a revision that an honest seat has reached, so no liar gets a signature for a later key.
//   - Only the owner, and the seats that see its revocations in blocks, learn anything about its names.
//   - An owner spends at most maxProposalsPerSecond revocations of a seat's budget, and a replay spends none.
package revocation

import (
	"time"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/record"
)

// Protocol is the ALPN name.
const Protocol = "tallyport-revocation/1"

const (
	frameKind      = 1
	maxFrameBytes  = 1024 + payload.MaxRevocationTargets*(record.MaxNameBytes+8)
	maxReasonBytes = 255
	// exchangeTimeout bounds one connection.
	exchangeTimeout = 5 * time.Second
)

// keyState is what a seat's log says about one principal.
type keyState struct {
	isKnown, isRevoked bool
	revision           uint32
}

// answer has either a reason for a refusal, or one state for each target.
type answer struct {
	reason string
	states []keyState
}

// Code lists the fields.
func (a *answer) Code(c *codec.Codec) {
	c.Text("reason", &a.reason, maxReasonBytes)
	codec.List(c, "states", &a.states, payload.MaxRevocationTargets, func(state *keyState, c *codec.Codec) {
		c.Bool(&state.isKnown)
		c.Bool(&state.isRevoked)
		c.Uint32(&state.revision)
	})
}

func receiveValue(conn *transport.Conn, value codec.Value) error {
	_, body, err := conn.Receive(maxFrameBytes)
	if err != nil {
		return err
	}
	return codec.Decode(body, value)
}
