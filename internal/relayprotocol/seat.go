package relayprotocol

import (
	"fmt"
	"time"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/priority"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/placement"
	"github.com/kaldmark-port/tallyport/record"
)

// SeatProtocol is the ALPN name of a worker's connection to a seat of any owner. The worker proves its enrolled key.
// It has the rules version in which the messages, or the entries of the log in them, last changed. Across later ones, workers upgrade in their own time.
const SeatProtocol = "tallyport-carrier/52"

// Both sides of such a connection use these.
const (
	KeepaliveInterval = 2 * time.Second
	SilenceTimeout    = 5 * KeepaliveInterval
)

// MaxDeliveryItems limits each list of a Delivery.
const MaxDeliveryItems = payload.MaxBatchSubmissions

// MaxFollowedJobs limits the subscriptions of one connection, and so the open jobs of a relay.
const MaxFollowedJobs = 1 << 14

// MaxDeviceKeys limits one DeviceKeys.
const MaxDeviceKeys = 1 << 12

const (
	maxDeliveryBytes   = 1 << 20
	maxWorkersPerOwner = 1 << 16
)

// The kinds of frame. A worker sends its owner, and then deliveries.
const (
	kindOwner uint8 = iota + 1
	kindDelivery
	KindAnswers
	KindClock
	KindDirectory
	KindView
	KindDeviceKeys
	KindApprovals
	KindObservations
	KindPlacementSettings
	KindProposals
)

// Delivery is what a relay gives a seat.
type Delivery struct {
	// Batch may be nil. Tags has one element for each of its submissions, under which the seat answers.
	Batch   *payload.RelayBatch
	Tags    []uint32
	Watches []Watch
	Votes   []payload.Vote
	// CanceledTags end subscriptions.
	CanceledTags []uint32
	// Observations and ProposalQueries go only to the own seat.
	Observations    Observations
	ProposalQueries []ProposalQuery
	// FollowsDirectory, unless nil, starts or stops a rival seat's DirectoryUpdate and DeviceKeys. The own seat always sends them.
	FollowsDirectory *bool
}

// Watch asks for the proofs of a request that this seat need not propose.
type Watch struct {
	Tag     uint32
	Request *record.Request
	// DeviceKey has signed the request for the relay.
	DeviceKey record.PublicKey
	// AckHeight is 0 if the relay lacks the ack.
	AckHeight uint64
}

// Code lists the fields.
func (d *Delivery) Code(c *codec.Codec) {
	codeTag := func(tag *uint32, c *codec.Codec) { c.Uint32(tag) }
	codec.Optional(c, "batch", &d.Batch, (*payload.RelayBatch).Code)
	if codec.List(c, "tags", &d.Tags, MaxDeliveryItems, codeTag); len(d.Tags) != len(d.GetSubmissions()) {
		c.Failf("delivery has %d tags for %d submissions", len(d.Tags), len(d.GetSubmissions()))
	}
	codec.List(c, "watches", &d.Watches, MaxDeliveryItems, func(watch *Watch, c *codec.Codec) {
		c.Uint32(&watch.Tag)
		codec.Pointer(c, "request", &watch.Request, (*record.Request).Code)
		watch.DeviceKey.Code(c)
		c.SafeInteger("ack height", &watch.AckHeight)
	})
	if payload.CodeVotes(c, &d.Votes); len(d.Votes) > MaxDeliveryItems {
		c.Failf("delivery has %d votes, the limit is %d", len(d.Votes), MaxDeliveryItems)
	}
	codec.List(c, "canceled tags", &d.CanceledTags, MaxDeliveryItems, codeTag)
	d.Observations.Code(c)
	codec.List(c, "proposal queries", &d.ProposalQueries, MaxDeliveryItems, (*ProposalQuery).Code)
	codec.Optional(c, "follows directory", &d.FollowsDirectory, func(follows *bool, c *codec.Codec) { c.Bool(follows) })
}

// GetSubmissions returns those of the batch, if any.
func (d *Delivery) GetSubmissions() []payload.Submission {
	if d.Batch == nil {
		return nil
	}
	return d.Batch.Submissions
}

// SendDelivery queues delivery without blocking.
func SendDelivery(conn *transport.Conn, delivery *Delivery) error {
	return conn.Send(kindDelivery, codec.Append(nil, delivery))
}

// ReceiveDelivery returns the relay's next message.
func ReceiveDelivery(conn *transport.Conn) (*Delivery, error) {
	delivery := new(Delivery)
	return delivery, receiveValue(conn, kindDelivery, maxDeliveryBytes, delivery)
}

// SendOwner starts the connection of a worker of owner.
func SendOwner(conn *transport.Conn, owner record.Owner) error {
	return conn.Send(kindOwner, codec.Append(nil, &owner))
}

// ReceiveOwner returns the argument of SendOwner.
func ReceiveOwner(conn *transport.Conn) (owner record.Owner, err error) {
	err = receiveValue(conn, kindOwner, 1, &owner)
	return owner, err
}

func receiveValue(conn *transport.Conn, expectedKind uint8, maxBodyBytes int, value codec.Value) error {
	kind, body, err := conn.Receive(maxBodyBytes)
	if err != nil {
		return err
	} else if kind != expectedKind {
		return fmt.Errorf("frame has kind %d, expected %d", kind, expectedKind)
	}
	return codec.Decode(body, value)
}

// ReceiveFromSeat returns a *deviceprotocol.AnswerBatch, *Clock, *DirectoryUpdate or *DeviceKeys. A seat's own workers also
// get *View, *Approvals, *Observations, *PlacementSettings and *Proposals.
func ReceiveFromSeat(conn *transport.Conn) (codec.Value, error) {
	kind, body, err := conn.Receive(deviceprotocol.MaxResponseBytes)
	if err != nil {
		return nil, err
	}
	return DecodeFromSeat(kind, body)
}

// DecodeFromSeat is ReceiveFromSeat for one frame.
func DecodeFromSeat(kind uint8, body []byte) (message codec.Value, _ error) {
	switch kind {
	case KindAnswers:
		message = new(deviceprotocol.AnswerBatch)
	case KindClock:
		message = new(Clock)
	case KindDirectory:
		message = new(DirectoryUpdate)
	case KindView:
		message = new(View)
	case KindPlacementSettings:
		message = new(PlacementSettings)
	case KindProposals:
		message = new(Proposals)
	case KindDeviceKeys:
		message = new(DeviceKeys)
	case KindApprovals:
		message = new(Approvals)
	case KindObservations:
		message = new(Observations)
	default:
		return nil, fmt.Errorf("unknown frame kind %d", kind)
	}
	return message, codec.Decode(body, message)
}

// Clock is the log time of the seat's last commit. It is not a Unix time.
type Clock struct{ TimeMs uint64 }

// Code lists the fields.
func (k *Clock) Code(c *codec.Codec) { c.SafeInteger("time", &k.TimeMs) }

// Fleet lists the workers by owner and index. One that cannot vote is nil.
type Fleet [record.OwnerCount][]*record.Endpoint

// Priority is what a worker's slots give the next job of a device owner.
type Priority struct {
	Class priority.Class
	Share uint32
}

// View is the log's recent estimate of the fleet's load. It has no measurements of links.
type View struct {
	placement.View
	// Priorities is indexed by device owner.
	Priorities [record.OwnerCount]Priority
	// DelaysMs is what the log expects each worker owner to add to the jobs of Seat.
	DelaysMs [record.OwnerCount]int64
}

// Code lists the fields. Of each worker's AvoidedBy it has only the element of Seat.
func (v *View) Code(c *codec.Codec) {
	if v.Seat.Code(c); c.Err() != nil {
		return
	}
	for index := range v.Owners {
		owner := &v.Owners[index]
		v.Priorities[index].Class.Code(c)
		for _, value := range []*uint32{&v.Priorities[index].Share, &owner.Slots, &owner.RunCount, &owner.SlowdownPercent} {
			c.Uint32(value)
		}
		c.Bool(&v.Owners[v.Seat].Suspects[index])
		c.Int64(&v.DelaysMs[index])
		codec.List(c, "workers", &owner.Workers, maxWorkersPerOwner, func(worker *placement.WorkerView, c *codec.Codec) {
			c.Uint32(&worker.Slots)
			c.Uint32(&worker.RunCount)
			c.Bool(&worker.AvoidedBy[v.Seat])
		})
	}
}
