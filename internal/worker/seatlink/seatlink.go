// Package seatlink defines the messages between a worker and its owner's seat.
//
// The worker dials, both sides prove their TLS keys, and the worker sends its Status. The seat answers
// with a Refusal, or with an Update that holds a snapshot of the worker's tasks. After that the seat
// sends Updates and Peers, and the worker Reports, Heartbeats, TaskRequests and changes of its Status.
//
// Nothing is acknowledged. Each connection starts from a snapshot, and the worker answers a snapshot
// by reporting again whatever the log still lacks.
package seatlink

import (
	"fmt"
	"time"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/priority"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/record"
)

// Version is the rules version in which the messages last changed. Across later ones, workers upgrade in their own time.
// Status.KernelRevision keeps a seat from signing the outputs of other kernels.
const Version = 52

// Protocol is the link's ALPN name.
var Protocol = FormatProtocol(Version)

// FormatProtocol returns the ALPN name that workers with version dial.
func FormatProtocol(version int) string { return fmt.Sprint("tallyport-worker/", version) }

const (
	// KeepaliveInterval is the same on both sides. A live side is silent for at most two intervals.
	KeepaliveInterval = 250 * time.Millisecond
	// SilenceTimeout closes a link.
	SilenceTimeout = time.Second
	// HeartbeatInterval is the longest time between two Heartbeats of a worker that has tasks.
	HeartbeatInterval = 40 * time.Millisecond
	// MaxArrivals limits Heartbeat.Arrivals.
	MaxArrivals = 1024
	// RetentionTimeout is the longest time after a job's end in which its relay can pull the input from the replicas.
	RetentionTimeout = time.Minute
	// MaxRepeatedEnds bounds the ended tasks that a seat holds for relays that may have missed them.
	MaxRepeatedEnds = 4096
)

const (
	maxUpdateBytes  = 256 << 20
	maxUpdateTasks  = 1 << 22
	maxReplicas     = 1<<16 - 1
	maxRefusalBytes = 512
	maxReportBytes  = 128 << 10 // It holds the largest output, or a full Heartbeat.
)

const (
	kindStatus uint8 = iota + 1
	kindReport
	kindHeartbeat
	kindTaskRequest
	kindUpdate
	kindPeers
	kindRefusal
)

// Message is a *Status, *Report, *Heartbeat or *TaskRequest from the worker, or an *Update, *Peers or *Refusal from the seat.
type Message interface {
	codec.Value
	getKind() uint8
}

// Status is what a worker announces about itself.
type Status struct {
	Address  string
	Slots    uint16
	Draining bool
	// KernelRevision is the worker's kernel.Revision.
	KernelRevision uint16
	// SlowdownPercent is payload.WorkerStatus.SlowdownPercent.
	SlowdownPercent uint16
	Kernels         payload.KernelOffers
	// ProcessID is random, and tells two processes with one key apart.
	ProcessID uint64
}

func (*Status) getKind() uint8 { return kindStatus }

// Code lists the fields.
func (s *Status) Code(c *codec.Codec) {
	c.Text("address", &s.Address, record.MaxAddressBytes)
	c.Uint16(&s.Slots)
	c.Bool(&s.Draining)
	c.Uint16(&s.KernelRevision)
	c.Uint16(&s.SlowdownPercent)
	s.Kernels.Code(c)
	c.Uint64(&s.ProcessID)
}

// ReportKind says which entry of the log a Report becomes.
type ReportKind uint8

// The kinds of report.
const (
	ReportOutput ReportKind = iota + 1
	ReportDecline
	ReportInput
)

// Report is a worker's statement on one task.
type Report struct {
	Kind          ReportKind
	RequestDigest record.Digest
	// Output and Signature, that of a payload.Vote, are present with ReportOutput.
	Output    []byte
	Signature record.Signature
	// KernelFault is present with ReportDecline. See payload.Decline.
	KernelFault record.Status
	// InputState is present with ReportInput.
	InputState payload.InputState
}

func (*Report) getKind() uint8 { return kindReport }

// Code lists the fields.
func (r *Report) Code(c *codec.Codec) {
	codec.Enum(c, "report kind", &r.Kind, ReportOutput, ReportInput)
	r.RequestDigest.Code(c)
	switch r.Kind {
	case ReportOutput:
		c.Bytes("output", &r.Output, record.MaxDeclaredOutputBytes)
		r.Signature.Code(c)
	case ReportDecline:
		payload.CodeKernelFault(c, &r.KernelFault)
	case ReportInput:
		r.InputState.Code(c)
	}
}

// Heartbeat shows that a worker with tasks is alive.
type Heartbeat struct {
	// Arrivals lists the request digests of the streamed inputs that this relay has verified since the last Heartbeat.
	Arrivals []record.Digest
}

func (*Heartbeat) getKind() uint8 { return kindHeartbeat }

// Code lists the fields.
func (h *Heartbeat) Code(c *codec.Codec) {
	codec.List(c, "arrivals", &h.Arrivals, MaxArrivals, (*record.Digest).Code)
}

// Task is a worker's part in a job. It replaces an earlier Task with the same RequestDigest.
type Task struct {
	Request       *record.Request
	RequestDigest record.Digest
	// DeviceKey verifies an upload.Authorization. It is nil for an inline input or a revoked device.
	DeviceKey *record.PublicKey
	// Relay is nil if the device uploads to the replicas.
	Relay    *record.Endpoint
	Replicas []record.Endpoint
	// Runs is false if the worker only relays or serves the input.
	Runs bool
	// Assigned is true if the log has just asked for the run, which voids an earlier decline.
	Assigned bool
	// Class and Share, the weight of the device's owner, decide which runs get the slots.
	Class priority.Class
	Share uint32
	// AgeMs is the log time since the job's assignment.
	AgeMs uint16
}

// Code lists the fields.
func (t *Task) Code(c *codec.Codec) {
	codec.Pointer(c, "request", &t.Request, (*record.Request).Code)
	t.RequestDigest.Code(c)
	codec.Optional(c, "device key", &t.DeviceKey, (*record.PublicKey).Code)
	codec.Optional(c, "relay", &t.Relay, (*record.Endpoint).Code)
	codec.List(c, "replicas", &t.Replicas, maxReplicas, (*record.Endpoint).Code)
	c.Bool(&t.Runs)
	c.Bool(&t.Assigned)
	t.Class.Code(c)
	c.Uint32(&t.Share)
	c.Uint16(&t.AgeMs)
}

// Update changes a worker's tasks.
type Update struct {
	// Snapshot is true if Tasks lists every open task, so that all others have ended.
	Snapshot bool
	// LoggedState is the log's view of the worker. Unless it is up, no new task follows.
	LoggedState payload.WorkerState
	// Epoch is the newest one that the seat can prove.
	Epoch uint32
	// Confirmations apply before Tasks.
	Confirmations []Confirmation
	Tasks         []Task
	// Ended lists the request digests of jobs that have an outcome. It applies after Tasks, which may name
	// another relay for such a job.
	Ended []record.Digest
}

func (*Update) getKind() uint8 { return kindUpdate }

// Code lists the fields.
func (u *Update) Code(c *codec.Codec) {
	c.Bool(&u.Snapshot)
	c.Uint32(&u.Epoch)
	codec.Enum(c, "logged state", &u.LoggedState, payload.WorkerDown, payload.WorkerDraining)
	codec.List(c, "confirmations", &u.Confirmations, maxUpdateTasks, (*Confirmation).Code)
	codec.List(c, "tasks", &u.Tasks, maxUpdateTasks, (*Task).Code)
	codec.List(c, "ended tasks", &u.Ended, maxUpdateTasks, (*record.Digest).Code)
}

// Peers lists workers of PeerOwnerCount other owners, at most MaxPeersPerOwner of each.
const (
	PeerOwnerCount   = record.OwnerCount / 2
	MaxPeersPerOwner = 40
)

// Peers names the workers to connect to before a job needs them. It replaces an earlier Peers.
type Peers struct{ Endpoints []record.Endpoint }

func (*Peers) getKind() uint8 { return kindPeers }

// Code lists the fields.
func (p *Peers) Code(c *codec.Codec) {
	codec.List(c, "peers", &p.Endpoints, PeerOwnerCount*MaxPeersPerOwner, (*record.Endpoint).Code)
}

// Refusal tells a worker why the seat closes the connection.
type Refusal struct{ Reason string }

func (*Refusal) getKind() uint8 { return kindRefusal }

// Code lists the fields.
func (r *Refusal) Code(c *codec.Codec) { c.Text("reason", &r.Reason, maxRefusalBytes) }

// Send queues message without blocking. If it cannot, it closes conn, since the link tolerates no gap.
// sizeHintBytes is the expected size of the encoding.
func Send(conn *transport.Conn, message Message, sizeHintBytes int) {
	if conn.Send(message.getKind(), codec.Append(make([]byte, 0, sizeHintBytes), message)) != nil {
		_ = conn.Close()
	}
}

// ReceiveFromWorker returns the worker's next message.
func ReceiveFromWorker(conn *transport.Conn) (Message, error) {
	return receiveMessage(conn, maxReportBytes, kindStatus, kindTaskRequest)
}

// ReceiveFromSeat returns the seat's next message.
func ReceiveFromSeat(conn *transport.Conn) (Message, error) {
	return receiveMessage(conn, maxUpdateBytes, kindUpdate, kindRefusal)
}

func receiveMessage(conn *transport.Conn, maxBodyBytes int, firstKind, lastKind uint8) (Message, error) {
	kind, body, err := conn.Receive(maxBodyBytes)
	if err != nil {
		return nil, err
	}
	if kind < firstKind || kind > lastKind {
		return nil, fmt.Errorf("frame has kind %d, expected %d to %d", kind, firstKind, lastKind)
	}
	return decodeMessage(kind, body)
}

func decodeMessage(kind uint8, body []byte) (Message, error) {
	var message Message
	switch kind {
	case kindStatus:
		message = new(Status)
	case kindReport:
		message = new(Report)
	case kindHeartbeat:
		message = new(Heartbeat)
	case kindTaskRequest:
		message = new(TaskRequest)
	case kindUpdate:
		message = new(Update)
	case kindPeers:
		message = new(Peers)
	case kindRefusal:
		message = new(Refusal)
	default:
		return nil, fmt.Errorf("unknown frame kind %d", kind)
	}
	if err := codec.Decode(body, message); err != nil {
		return nil, fmt.Errorf("frame of kind %d: %w", kind, err)
	}
	return message, nil
}
