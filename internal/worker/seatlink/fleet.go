package seatlink

import (
	"context"
	"fmt"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// FleetProtocol is the ALPN name of a connection on which a worker sends one frame with an owner, and its seat
	// answers with one that lists the enrolled workers of that owner.
	FleetProtocol   = "tallyport-fleet/1"
	fleetKind       = 1
	maxFleetWorkers = 1 << 16
)

type fleet []record.Endpoint

// Code lists the fields.
func (f *fleet) Code(c *codec.Codec) {
	codec.List(c, "workers", (*[]record.Endpoint)(f), maxFleetWorkers, (*record.Endpoint).Code)
}

// FetchFleet returns the workers of owner.
func FetchFleet(conn *transport.Conn, owner record.Owner) ([]record.Endpoint, error) {
	if err := conn.Send(fleetKind, codec.Append(nil, &owner)); err != nil {
		return nil, err
	}
	var endpoints fleet
	err := receiveFleetFrame(conn, maxUpdateBytes, &endpoints)
	return endpoints, err
}

// ServeFleet answers one FetchFleet with the result of listWorkers.
func ServeFleet(ctx context.Context, conn *transport.Conn, listWorkers func(record.Owner) []record.Endpoint) error {
	var owner record.Owner
	if err := receiveFleetFrame(conn, 1, &owner); err != nil {
		return err
	}
	return conn.SendBlocking(ctx, fleetKind, codec.Append(nil, new(fleet(listWorkers(owner)))))
}

func receiveFleetFrame(conn *transport.Conn, maxBodyBytes int, value codec.Value) error {
	kind, body, err := conn.Receive(maxBodyBytes)
	if err != nil {
		return err
	}
	if kind != fleetKind {
		return fmt.Errorf("frame has kind %d, expected %d", kind, fleetKind)
	}
	return codec.Decode(body, value)
}
