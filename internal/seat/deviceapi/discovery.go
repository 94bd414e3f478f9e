package deviceapi

import (
	"context"
	"time"

	"github.com/kaldmark-port/tallyport/internal/relayprotocol"
	"github.com/kaldmark-port/tallyport/internal/transport"
)

// discoveryTimeout bounds a connection of relayprotocol.DiscoveryProtocol.
const discoveryTimeout = 10 * time.Second

// serveDiscovery lists an owner's relays. Like the status, that needs no authorization. The device sees an error as a closed connection.
func (s *Server) serveDiscovery(ctx context.Context, conn *transport.Conn) {
	ctx, cancel := context.WithTimeout(ctx, discoveryTimeout)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	query, err := relayprotocol.ReceiveRelayQuery(conn)
	if err != nil {
		return
	}
	if workers, isKnown := s.config.ListRelays(query.Owner); isKnown && relayprotocol.SendRelays(conn, relayprotocol.SelectRelays(workers, query.Seed)) == nil {
		_ = conn.Flush(ctx)
	}
}
