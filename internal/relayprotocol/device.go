// Package relayprotocol encodes the messages of a relay: with devices, with the replicas of their jobs, and with
// the seats that carry the jobs into the log. docs/relays.md describes the exchange.
//
// Nothing here checks a signature or a proof.
package relayprotocol

import (
	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/record"
)

// DeviceMessageKind selects the fields of a DeviceMessage.
type DeviceMessageKind uint8

const (
	// DeviceSubmit has a request, whose input follows.
	DeviceSubmit DeviceMessageKind = iota + 1
	// DeviceResubmit has a request that is in the log. Its input may follow later.
	DeviceResubmit
	// DeviceCancel withdraws the request with Tag.
	DeviceCancel
	// DevicePing asks for a NoticePong.
	DevicePing
	// DeviceProceed says that the inputs of the requests before that with Tag have arrived at their relays.
	DeviceProceed
)

// DeviceMessage is what a device sends on its upload.DeviceChannel. The relay's messages are of type deviceprotocol.AnswerBatch.
type DeviceMessage struct {
	Kind DeviceMessageKind
	Tag  uint32
	// Request is signed for the seat of the device's owner.
	Request record.SignedRequest
	// Authorization comes with a device's requests until the relay has taken one on this channel. It covers an upload.Authorization
	// without a request digest. Every seat can replay the request's own signature.
	Authorization *record.Signature
	// IsAhead is whether an earlier request may still be at another relay. This one then waits for a DeviceProceed.
	IsAhead bool
}

// Code lists the fields.
func (m *DeviceMessage) Code(c *codec.Codec) {
	codec.Enum(c, "message kind", &m.Kind, DeviceSubmit, DeviceProceed)
	if c.Uint32(&m.Tag); m.Kind == DeviceSubmit || m.Kind == DeviceResubmit {
		m.Request.Code(c)
		c.Bool(&m.IsAhead)
		codec.Optional(c, "authorization", &m.Authorization, (*record.Signature).Code)
	}
}

// NoticeKind selects the fields of a Notice.
type NoticeKind uint8

const (
	// NoticeGreeting is a relay's first frame, and has the Siblings.
	NoticeGreeting NoticeKind = iota + 1
	// NoticePong answers a DevicePing.
	NoticePong
	// NoticeEpoch follows each amendment.
	NoticeEpoch
	// NoticeUnavailable says that the relay takes no new request, such as that with Tag.
	NoticeUnavailable
)

// Notice is what a relay says about itself.
type Notice struct {
	Kind NoticeKind
	// Epoch is the newest one that the relay knows.
	Epoch uint32
	Tag   uint32
	// IsBacklogMoving belongs to NoticePong. It says that requests wait for their turn while others get their acks.
	IsBacklogMoving bool
	// Siblings are workers of the relay's owner that are up, and include the relay if it is.
	Siblings RelayList
}

// Code lists the fields.
func (n *Notice) Code(c *codec.Codec) {
	codec.Enum(c, "notice kind", &n.Kind, NoticeGreeting, NoticeUnavailable)
	c.Uint32(&n.Epoch)
	switch n.Kind {
	case NoticeGreeting:
		n.Siblings.Code(c)
	case NoticePong:
		c.Bool(&n.IsBacklogMoving)
	case NoticeUnavailable:
		c.Uint32(&n.Tag)
	}
}
