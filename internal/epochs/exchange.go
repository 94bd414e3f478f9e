// Package epochs moves epoch proofs between processes, and stores them.
//
// A proof verifies against the founding manifest, and is compared with those of the other seats. No connection here has a
// pinned key: all the keys that a process knows may be retired. Both sides of a connection send a Hello,
// and then the side with the later epoch sends the proofs that the other lacks.
package epochs

import (
	"context"
	"time"

	"github.com/kaldmark-port/tallyport/certificate"
	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// Protocol is the ALPN name. It is the same under all rules versions.
const Protocol = "tallyport-epochs/1"

const (
	kindHello uint8 = iota + 1
	kindProof
)

const (
	maxHelloBytes = 64
	// frameTimeout bounds the transfer of each frame.
	frameTimeout = 10 * time.Second
)

// Hello is what a process says about itself, without proof. Only a seat sets the rules versions.
type Hello struct {
	// Epoch is the newest one whose proof the process has.
	Epoch        uint32
	RulesVersion uint16
	// StagedRulesVersion is that of the binary which the seat's owner has staged, or 0.
	StagedRulesVersion uint16
}

// Code lists the fields.
func (h *Hello) Code(c *codec.Codec) {
	c.Uint32(&h.Epoch)
	c.Uint16(&h.RulesVersion)
	c.Uint16(&h.StagedRulesVersion)
}

// ExchangeProofs runs either side of the protocol, and returns the peer's Hello. It sets own.Epoch. It adds
// every valid proof to m, which should be a fork.
func ExchangeProofs(ctx context.Context, conn *transport.Conn, m *manifest.Manifest, own Hello) (peer Hello, err error) {
	own.Epoch = m.GetLatest().Epoch
	if err := conn.Send(kindHello, codec.Append(nil, &own)); err != nil {
		return peer, err
	}
	body, err := receiveFrame(conn, maxHelloBytes)
	if err == nil {
		err = codec.Decode(body, &peer)
	}
	for epoch := peer.Epoch; epoch < own.Epoch && err == nil; epoch++ {
		if err = conn.Send(kindProof, codec.Append(nil, m.FindEpoch(epoch+1).GetProof())); err == nil && epoch+1 < own.Epoch {
			err = flushFrames(ctx, conn)
		}
	}
	for epoch := own.Epoch; epoch < peer.Epoch && err == nil; epoch++ {
		if body, err = receiveFrame(conn, record.MaxEpochProofBytes); err == nil {
			err = certificate.NewVerifier(m).AddEpochProof(epoch+1, body)
		}
	}
	if err == nil {
		_ = flushFrames(ctx, conn) // The peer may have closed the connection already.
	}
	return peer, err
}

func receiveFrame(conn *transport.Conn, maxBodyBytes int) ([]byte, error) {
	_ = conn.SetReadDeadline(time.Now().Add(frameTimeout)) // A closed conn fails the read.
	_, body, err := conn.Receive(maxBodyBytes)
	return body, err
}

func flushFrames(ctx context.Context, conn *transport.Conn) error {
	ctx, cancel := context.WithTimeout(ctx, frameTimeout)
	defer cancel()
	return conn.Flush(ctx)
}
