package transport

import (
	"crypto/tls"
	"errors"
	"net"
)

// ErrUnknownProtocol reports a server without a handler for the dialed ALPN name.
var ErrUnknownProtocol = errors.New("server does not offer protocol")

// alertNoApplicationProtocol is defined by RFC 7301.
const alertNoApplicationProtocol = tls.AlertError(120)

// isProtocolAlert compares texts, since crypto/tls does not export the type of a received alert.
func isProtocolAlert(err error) bool {
	opError, ok := errors.AsType[*net.OpError](err)
	return ok && opError.Err.Error() == alertNoApplicationProtocol.Error()
}
