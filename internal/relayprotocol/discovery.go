package relayprotocol

import (
	"slices"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/record"
)

// DiscoveryProtocol is the ALPN name of a connection on which a device sends a seat one RelayQuery, and gets one RelayList.
// A seat that is not ready closes it without an answer.
const DiscoveryProtocol = "tallyport-discovery/1"

// MaxListedRelays limits a RelayList.
const MaxListedRelays = 32

const (
	kindDiscovery     uint8 = 1
	maxDiscoveryBytes       = MaxListedRelays * (record.MaxAddressBytes + 64)
)

// RelayQuery asks for the workers of Owner that are up.
type RelayQuery struct {
	Owner record.Owner
	// Seed selects the relays of a larger fleet, so that devices spread over all of it, and seats give one device the same list.
	Seed uint32
}

// Code lists the fields.
func (q *RelayQuery) Code(c *codec.Codec) {
	q.Owner.Code(c)
	c.Uint32(&q.Seed)
}

// RelayList holds workers of one owner.
type RelayList []record.Endpoint

// Code lists the fields.
func (l *RelayList) Code(c *codec.Codec) {
	codec.List(c, "relays", (*[]record.Endpoint)(l), MaxListedRelays, (*record.Endpoint).Code)
}

// SelectRelays returns up to MaxListedRelays consecutive elements of workers, from the index that seed selects.
func SelectRelays(workers []record.Endpoint, seed uint32) RelayList {
	start := seed % uint32(max(len(workers), 1))
	return slices.Concat(workers[start:], workers[:start])[:min(len(workers), MaxListedRelays)]
}

// FetchRelays is the device's side of a DiscoveryProtocol connection.
func FetchRelays(conn *transport.Conn, query RelayQuery) (relays RelayList, err error) {
	if err = conn.Send(kindDiscovery, codec.Append(nil, &query)); err == nil {
		err = receiveValue(conn, kindDiscovery, maxDiscoveryBytes, &relays)
	}
	return relays, err
}

// ReceiveRelayQuery and SendRelays are the seat's side.
func ReceiveRelayQuery(conn *transport.Conn) (query RelayQuery, err error) {
	err = receiveValue(conn, kindDiscovery, maxDiscoveryBytes, &query)
	return query, err
}

// SendRelays queues relays without blocking.
func SendRelays(conn *transport.Conn, relays RelayList) error {
	return conn.Send(kindDiscovery, codec.Append(nil, &relays))
}
