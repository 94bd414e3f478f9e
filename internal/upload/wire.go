// Package upload moves job inputs from devices to workers, and between workers.
//
// An input of at most MaxInlineBytes travels in one frame. A larger one is offered, and streamed at once
// if the receiver has the job, or else once it accepts. The two kinds use separate connections,
// so a small input never waits behind a large one. Between workers a connection serves both directions.
// docs/input-transfers.md specifies the frames.
//
// Invariants:
//   - No exported method blocks on the network, except Client.Upload, Close and the serving methods.
//   - A callback or Handler method never runs inside the call that started a transfer, and never
//     under a lock of this package. Callers may therefore hold their own lock across any such call.
//   - Transfers share no receive state, so one sender cannot corrupt or delay another's transfer.
package upload

import (
	"errors"
	"fmt"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/record"
)

// ALPN names of the kinds of connection. All have the same frames.
const (
	inlineProtocol  = "tallyport-upload/1"
	bulkProtocol    = "tallyport-upload-bulk/1"
	channelProtocol = "tallyport-relay/1"
)

const (
	// MaxInlineBytes is the largest input that is sent without an offer.
	MaxInlineBytes = 32 << 10
	// maxFrameBytes limits a frame's body, and so how long one transfer occupies a connection.
	maxFrameBytes = 256 << 10
)

// The ways in which a transfer fails. Test for them with errors.Is.
var (
	// ErrUnreachable reports a failed dial or a broken connection.
	ErrUnreachable = errors.New("worker is unreachable")
	// ErrStalled reports a worker that was silent for the stall timeout, or that does not read.
	ErrStalled = errors.New("worker does not respond")
	// ErrNotConnected is the ErrStalled of a transfer whose dial has not ended, so that it sent nothing.
	ErrNotConnected = fmt.Errorf("%w: no connection", ErrStalled)
	// ErrUnknownJob reports a worker without a task for the job: the task has not arrived, or has ended.
	ErrUnknownJob = errors.New("worker has no task for the job")
	// ErrNoRoom reports a full input store.
	ErrNoRoom = errors.New("worker has no memory for the input")
	// ErrMismatch reports bytes that are not the request's input.
	ErrMismatch = errors.New("size or SHA-256 of the input differs from the request's")
	// ErrNoInput answers a pull from a worker that does not hold the input.
	ErrNoInput = errors.New("worker does not hold the input")
	// ErrSuperseded reports a transfer that a later one of the same job replaced.
	ErrSuperseded = errors.New("a later transfer of the same input replaced this one")
	// ErrClosed reports a Client or Node that was closed.
	ErrClosed = errors.New("upload client is closed")
)

// Frame kinds.
const (
	kindInline uint8 = iota + 1 // inputHeader, then the input.
	kindOffer                   // offerMessage.
	kindSelect                  // transferID of the kindData frames that follow.
	kindData                    // The next bytes of the selected transfer.
	kindCancel                  // transferID.
	kindPull                    // pullMessage.
	kindStatus                  // statusMessage.
	kindStream                  // streamMessage.
	kindCredit                  // Workers of 392890d send it. It is ignored.
	_
	kindMessage // Opaque to this package.
	kindNotice  // Opaque too. Only a DeviceChannel gets it.
)

// transferID numbers one side's transfers on a connection. Zero asks for no status.
type transferID uint32

func (id *transferID) Code(c *codec.Codec) { c.Uint32((*uint32)(id)) }

// inputHeaderBytes is the encoded size of an inputHeader.
const inputHeaderBytes = 37

type inputHeader struct {
	id            transferID
	requestDigest record.Digest
	noForward     bool
}

func (h *inputHeader) Code(c *codec.Codec) {
	h.id.Code(c)
	h.requestDigest.Code(c)
	c.Bool(&h.noForward)
}

func encodeInline(header inputHeader, input []byte) []byte {
	return append(codec.Append(make([]byte, 0, inputHeaderBytes+len(input)), &header), input...)
}

type offerMessage struct {
	inputHeader
	inputBytes    uint32
	authorization record.Signature
}

func (m *offerMessage) Code(c *codec.Codec) {
	m.inputHeader.Code(c)
	c.Uint32(&m.inputBytes)
	m.authorization.Code(c)
}

// StartMode says when the data of a streamed transfer starts, and at which byte.
type StartMode uint8

const (
	// StartOnAccept waits for the receiver.
	StartOnAccept StartMode = iota
	// StartAtOnce is for a receiver that has the job's task. Only a worker or a DeviceChannel may use it.
	StartAtOnce
	// StartAtOffset waits for the receiver, and skips the bytes that it has from another sender.
	StartAtOffset
)

// streamMessage extends offerMessage.
type streamMessage struct {
	offerMessage
	mode      StartMode
	forwardTo []record.WorkerID
}

func (m *streamMessage) Code(c *codec.Codec) {
	m.offerMessage.Code(c)
	codec.Enum(c, "start mode", &m.mode, StartOnAccept, StartAtOffset)
	codec.List(c, "forwarding targets", &m.forwardTo, record.OwnerCount, (*record.WorkerID).Code)
}

type pullMessage struct {
	id            transferID
	requestDigest record.Digest
}

func (m *pullMessage) Code(c *codec.Codec) {
	m.id.Code(c)
	m.requestDigest.Code(c)
}

type statusCode uint8

const (
	// statusReceiving accepts an offer, and then reports its progress. Every other code is final.
	statusReceiving statusCode = iota
	statusDone
	statusUnknownJob
	statusNoRoom
	statusMismatch
	statusNoInput
	statusSuperseded
)

var statusErrors = [...]error{
	statusUnknownJob: ErrUnknownJob,
	statusNoRoom:     ErrNoRoom,
	statusMismatch:   ErrMismatch,
	statusNoInput:    ErrNoInput,
	statusSuperseded: ErrSuperseded,
}

// getStatusCode returns the final code for err, which is nil or one of statusErrors.
func getStatusCode(err error) statusCode {
	for code := statusDone; code <= statusSuperseded; code++ {
		if errors.Is(err, statusErrors[code]) {
			return code
		}
	}
	return statusUnknownJob
}

type statusMessage struct {
	id            transferID
	code          statusCode
	receivedBytes uint32
}

func (m *statusMessage) Code(c *codec.Codec) {
	m.id.Code(c)
	codec.Enum(c, "status code", &m.code, statusReceiving, statusSuperseded)
	c.Uint32(&m.receivedBytes)
}

// encodeMessage returns message in a new buffer, which the send queue may retain.
func encodeMessage(message codec.Value) []byte {
	return codec.Append(make([]byte, 0, 16), message)
}
