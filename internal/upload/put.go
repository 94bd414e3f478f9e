package upload

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"os"
	"strconv"
	"sync"
	"time"

	"github.com/kaldmark-port/tallyport/internal/transport"
)

// authorizationHeader carries Offer.Authorization in hexadecimal.
const authorizationHeader = "Tallyport-Upload-Authorization"

// http2WindowBytes holds a photo, so that its upload waits for no window update.
const http2WindowBytes = 6 << 20

var errBrokenBody = errors.New("request body is incomplete")

// putResponder passes the Handler's decisions on one offer to the goroutine of its HTTP request.
type putResponder struct {
	accepted chan struct{} // Closed by Accept, which retains the target for that goroutine.
	finished chan struct{} // Closed by the first Finish, after err is set.
	err      error

	mutex sync.Mutex
	// reading is nil unless the request's goroutine is reading the body. It is guarded by mutex, like isFinished.
	reading    *http.ResponseController
	isFinished bool
}

func (p *putResponder) acceptOffer(offer *Offer, target *Buffer) bool {
	target.Retain()
	offer.target = target
	close(p.accepted)
	return true
}

func (p *putResponder) finishOffer(_ *Offer, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isFinished {
		return
	}
	p.err, p.isFinished = err, true
	close(p.finished)
	if p.reading != nil {
		_ = p.reading.SetReadDeadline(time.Now()) // Otherwise a sender that stalls would keep the target in memory.
	}
}

// setReading reports whether the offer is open.
func (p *putResponder) setReading(controller *http.ResponseController) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.reading = controller
	return !p.isFinished
}

// putBody is a request body whose reads fail after senderTimeout without a byte, or once the offer is finished.
type putBody struct {
	body       io.Reader
	controller *http.ResponseController
	responder  *putResponder
	// deadline is zero unless the input is inline, and so is read before its offer. No read starts after it.
	deadline time.Time
}

func (b *putBody) Read(buffer []byte) (int, error) {
	if !b.deadline.IsZero() && time.Now().After(b.deadline) {
		_ = b.controller.SetReadDeadline(b.deadline) // Otherwise net/http would wait for the rest before it responds.
		return 0, os.ErrDeadlineExceeded
	}
	_ = b.controller.SetReadDeadline(time.Now().Add(senderTimeout)) // Both HTTP versions support it.
	defer b.responder.setReading(nil)
	if !b.responder.setReading(b.controller) {
		return 0, context.Canceled
	}
	return b.body.Read(buffer)
}

// servePut serves PUT /v1/inputs/{digest}, for devices without the SDK.
func (n *Node) servePut(response http.ResponseWriter, request *http.Request) {
	responder := &putResponder{accepted: make(chan struct{}), finished: make(chan struct{})}
	lease := transport.GetLease(request.Context())
	offer := &Offer{ConnectionKey: lease, Lease: lease, responder: responder}
	if status, err := parsePut(request, offer); err != nil {
		http.Error(response, err.Error(), status)
		return
	}
	body := &putBody{body: request.Body, controller: http.NewResponseController(response), responder: responder}
	if offer.InputBytes <= MaxInlineBytes {
		body.deadline = time.Now().Add(unclaimedBodyTimeout)
	}
	readFull := func(chunk []byte) error {
		byteCount, err := io.ReadFull(body, chunk)
		n.pool.receivedBytes.Add(uint64(byteCount))
		if err != nil {
			return fmt.Errorf("%w: %w", errBrokenBody, err)
		}
		return nil
	}
	writePutResult(response, n.receivePut(offer, responder, readFull))
}

// parsePut fills offer from the request's path and headers, or returns an error and its HTTP status.
func parsePut(request *http.Request, offer *Offer) (int, error) {
	if err := offer.RequestDigest.UnmarshalText([]byte(request.PathValue("digest"))); err != nil {
		return http.StatusBadRequest, fmt.Errorf("request digest in the path: %w", err)
	}
	if text := request.Header.Get(authorizationHeader); text != "" {
		if err := offer.Authorization.UnmarshalText([]byte(text)); err != nil {
			return http.StatusBadRequest, fmt.Errorf("header %s: %w", authorizationHeader, err)
		}
	}
	if text := request.URL.Query().Get("forward"); text != "" {
		forward, err := strconv.ParseBool(text)
		if err != nil {
			return http.StatusBadRequest, fmt.Errorf("parameter forward: expected true or false, got %.20q", text)
		}
		offer.NoForward = !forward
	}
	if request.ContentLength < 0 {
		return http.StatusLengthRequired, errors.New("header Content-Length is required")
	}
	if request.ContentLength > math.MaxInt32 {
		return http.StatusUnprocessableEntity, ErrMismatch
	}
	offer.InputBytes = int(request.ContentLength)
	return 0, nil
}

func (n *Node) receivePut(offer *Offer, responder *putResponder, readFull func([]byte) error) error {
	if offer.InputBytes <= MaxInlineBytes {
		input, err := transport.ReadIncrementally(offer.InputBytes, readFull)
		if err != nil {
			return err
		}
		buffer := newInlineBuffer(offer.InputBytes)
		copy(buffer.data, input)
		offer.setInline(buffer)
	}
	n.pool.handler.HandleOffer(offer)
	bufferedBytes := 0
	if !offer.Lease.IsAnonymous() { // An anonymous connection pays for each received byte anyway.
		bufferedBytes = min(offer.InputBytes, http2WindowBytes)
	}
	offer.Lease.AddHeldBytes(bufferedBytes)
	select {
	case <-responder.finished:
	case <-responder.accepted:
	}
	offer.Lease.AddHeldBytes(-bufferedBytes)
	if offer.target == nil {
		return responder.err
	}
	defer offer.target.Release()
	for !offer.target.IsComplete() {
		if err := offer.receiveChunk(receiveChunkBytes, readFull); err != nil {
			select {
			case <-responder.finished:
				return responder.err
			default:
				n.pool.handler.HandleInput(offer, err)
				return err
			}
		}
	}
	n.pool.handler.HandleInput(offer, nil)
	<-responder.finished
	return responder.err
}

func writePutResult(response http.ResponseWriter, err error) {
	status := http.StatusBadRequest
	switch {
	case err == nil:
		response.WriteHeader(http.StatusNoContent)
		return
	case errors.Is(err, ErrUnknownJob):
		status = http.StatusNotFound
	case errors.Is(err, ErrSuperseded):
		status = http.StatusConflict
	case errors.Is(err, ErrMismatch):
		status = http.StatusUnprocessableEntity
	case errors.Is(err, ErrNoRoom):
		status = http.StatusServiceUnavailable
		response.Header().Set("Retry-After", "1")
	}
	http.Error(response, err.Error(), status)
}
