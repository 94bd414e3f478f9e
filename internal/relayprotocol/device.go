// Package relayprotocol encodes the messages of a relay: with devices, with the replicas of their jobs, and with
// the seats that carry the jobs into the log. docs/relays.md describes the exchange.
//
// Nothing here checks a signature or a proof.
package relayprotocol

import (
	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/record"
)

// DeviceMessage is what a device sends on its upload.Channel. The relay sends deviceprotocol.AnswerBatch.
type DeviceMessage struct {
	Tag uint32
	// Request is signed for the seat of the device's owner, and its input follows. Nil cancels the request with Tag.
	Request *record.SignedRequest
	// Authorization comes with a device's first request on a channel. It covers an upload.Authorization without a
	// request digest. Every seat can replay the request's own signature.
	Authorization *record.Signature
}

// Code lists the fields.
func (m *DeviceMessage) Code(c *codec.Codec) {
	c.Uint32(&m.Tag)
	codec.Optional(c, "request", &m.Request, (*record.SignedRequest).Code)
	codec.Optional(c, "authorization", &m.Authorization, (*record.Signature).Code)
}
