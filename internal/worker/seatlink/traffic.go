package seatlink

import (
	"time"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// HeartbeatInterval is the longest time between two Traffic messages of a worker that has tasks.
	HeartbeatInterval = 40 * time.Millisecond
	// MaxTrafficEvents limits each list of a Traffic.
	MaxTrafficEvents = 1024
)

// Traffic is a worker's account of its network link. It stays at the seat, and never enters the log.
type Traffic struct {
	// ReceivedBytes and SentBytes count input bytes, and DeviceOffers the uploads that devices began, since the last Traffic.
	ReceivedBytes, SentBytes uint64
	DeviceOffers             uint32
	// IncomingBytes is the summed size of the inputs that are arriving now.
	IncomingBytes uint64
	// Arrivals lists the request digests of the streamed inputs that this relay has verified.
	Arrivals   []record.Digest
	Deliveries []Delivery
}

func (*Traffic) getKind() uint8 { return kindTraffic }

// Code lists the fields.
func (t *Traffic) Code(c *codec.Codec) {
	c.Uint64(&t.ReceivedBytes)
	c.Uint64(&t.SentBytes)
	c.Uint32(&t.DeviceOffers)
	c.Uint64(&t.IncomingBytes)
	codec.List(c, "arrivals", &t.Arrivals, MaxTrafficEvents, (*record.Digest).Code)
	codec.List(c, "deliveries", &t.Deliveries, MaxTrafficEvents, (*Delivery).Code)
}

// DeliveryResult says what a Delivery shows about its replica's link.
type DeliveryResult uint8

const (
	// DeliveryIndirect shows nothing, since a forwarder could have caused any delay.
	DeliveryIndirect DeliveryResult = iota
	// DeliveryDirect has the lag of a transfer from the relay itself.
	DeliveryDirect
	// DeliveryFailed means that the relay could not reach the replica.
	DeliveryFailed
)

// Delivery says that a streamed input is no longer on its way from its relay to one replica.
type Delivery struct {
	RequestDigest record.Digest
	Replica       record.WorkerID
	Result        DeliveryResult
	// LagMicroseconds starts when the relay had the whole input, so a slow device adds nothing to it.
	LagMicroseconds uint32
}

// Code lists the fields.
func (d *Delivery) Code(c *codec.Codec) {
	d.RequestDigest.Code(c)
	d.Replica.Code(c)
	codec.Enum(c, "delivery result", &d.Result, DeliveryIndirect, DeliveryFailed)
	c.Uint32(&d.LagMicroseconds)
}

// GetLag returns LagMicroseconds.
func (d *Delivery) GetLag() time.Duration { return time.Duration(d.LagMicroseconds) * time.Microsecond }

// LinkState is a seat's verdict on the network link of one of its workers.
type LinkState uint8

const (
	// LinkHealthy is the default.
	LinkHealthy LinkState = iota
	// LinkSlow is several times slower than those of the owner's other workers.
	LinkSlow
	// LinkUnreachable gets no upload from the devices that are sent to it.
	LinkUnreachable
	// LinkDown is that of a worker that is silent, or not connected to its seat.
	LinkDown
)

// String returns "healthy", "slow", "unreachable" or "down".
func (s LinkState) String() string { return [...]string{"healthy", "slow", "unreachable", "down"}[s] }
