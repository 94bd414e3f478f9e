package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/internal/precisetimer"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// redialDelay separates the connection attempts of one link.
	redialDelay = 50 * time.Millisecond
	// chunkSize is the number of items that one goroutine signs or verifies, about 0.5 ms of work.
	chunkSize = 32
	// idleTickLimit is the number of checks in streamIdleTimeout.
	idleTickLimit = 8
	// maxQueuedQueries breaks a stream whose seat has stopped reading.
	maxQueuedQueries = 1 << 18
)

var (
	errIdle       = errors.New("stream is idle")
	errNotReading = errors.New("seat does not read its stream")
	errSilent     = errors.New("seat is silent")
	errReplaced   = errors.New("stream is replaced")
)

// outgoingQuery is a query before it is signed. Nothing that it points to changes.
type outgoingQuery struct {
	kind      deviceprotocol.QueryKind
	tag       uint32
	device    *Device
	request   *record.Request
	digest    record.Digest
	ackHeight uint64
}

// link is one shard's stream to one seat. It connects when it has a query. When the stream ends, so
// do all its subscriptions, and their jobs decide where to go next.
type link struct {
	shard *shard
	seat  record.Owner
	wake  chan struct{}

	// The rest is guarded by shard.mutex.
	jobs    map[uint32]*Handle // by tag
	lastTag uint32
	queue   []outgoingQuery
	// abort is set while a goroutine runs the stream, and ends that stream.
	abort context.CancelCauseFunc
	// connectedAt is 0 while there is no connection.
	connectedAt time.Duration
	redialAt    time.Duration
	// awaitingSince is when the first submission since the seat's last message was queued, or 0.
	awaitingSince time.Duration
	// quietSince is when the stream began to wait for the seat's next frame, or 0 if it does not wait for one.
	quietSince time.Duration
	// isUnresponsive is set when the seat has sent nothing from a submission until another seat's ack of it,
	// and cleared by its next message or handshake.
	isUnresponsive bool
	// provenHeight is the highest checkpoint that the seat has delivered, and provenAt when it first did.
	provenHeight uint64
	provenAt     time.Duration
}

// excuseLag reports whether the seat may be only a moment behind another that has just delivered a proof
// at height. A seat that withholds the proof has passed that height, or has stopped. A stall of the log
// looks like such a stop to all open jobs at once, so only the first of them gets false.
func (l *link) excuseLag(height uint64) bool {
	const maxLagHeights = 8
	s := l.shard
	return l.provenHeight <= height && height <= l.provenHeight+maxLagHeights &&
		(s.now-l.provenAt < timeoutMargin || !s.client.health.recordSilence(l.seat, s.now))
}

// queueQuery is called with the shard's mutex held.
func (l *link) queueQuery(query outgoingQuery) {
	if l.shard.closed {
		return
	}
	l.queue = append(l.queue, query)
	if l.abort == nil {
		var ctx context.Context
		ctx, l.abort = context.WithCancelCause(l.shard.client.ctx)
		delay := l.redialAt - l.shard.now
		l.shard.startGoroutine(func() { l.handleDisconnect(l.runStream(ctx, delay)) })
	}
	if len(l.queue) > maxQueuedQueries {
		l.abort(errNotReading)
	}
	select {
	case l.wake <- struct{}{}:
	default:
	}
}

// runStream connects after delay, and returns why the stream ended.
func (l *link) runStream(ctx context.Context, delay time.Duration) error {
	c := l.shard.client
	if !precisetimer.SleepUnlessCanceled(ctx, delay) {
		return ctx.Err()
	}
	c.refreshEpoch()
	stream, err := c.dialSeat(ctx, l.seat, deviceprotocol.FrameProtocol)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	context.AfterFunc(ctx, func() { _ = stream.Close() })
	l.shard.mutex.Lock()
	l.connectedAt, l.isUnresponsive = max(c.getTime(), 1), false
	l.shard.mutex.Unlock()

	var receiver sync.WaitGroup
	receiver.Go(func() { cancel(l.receiveAnswers(ctx, stream)) })
	cancel(l.sendQueries(ctx, stream))
	receiver.Wait()
	return context.Cause(ctx)
}

func (l *link) sendQueries(ctx context.Context, stream *transport.Conn) error {
	idleTicker := time.NewTicker(streamIdleTimeout / idleTickLimit)
	defer idleTicker.Stop()
	var pending []outgoingQuery
	var buffer []byte
	for idleTickCount := 0; ; {
		l.shard.mutex.Lock()
		pending, l.queue = l.queue, pending[:0]
		// A query that was replaced or answered elsewhere while it waited is not worth a signature.
		pending = slices.DeleteFunc(pending, func(query outgoingQuery) bool {
			return query.kind != deviceprotocol.QueryCancel && l.jobs[query.tag] == nil
		})
		if len(l.jobs) > 0 || len(pending) > 0 {
			idleTickCount = 0
		}
		l.shard.mutex.Unlock()
		for chunk := range deviceprotocol.ChunkQueries(pending, func(query *outgoingQuery) *record.Request { return query.request }) {
			batch := make(deviceprotocol.QueryBatch, len(chunk))
			runInChunks(len(chunk), func(index int) { batch[index] = l.signQuery(&chunk[index]) })
			buffer = codec.Append(buffer[:0], &batch)
			if err := stream.SendBlocking(ctx, deviceprotocol.FrameBatch, buffer); err != nil {
				return err
			}
		}
		clear(pending)
		select {
		case <-l.wake:
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-idleTicker.C:
			if idleTickCount++; idleTickCount == idleTickLimit || idleTickCount > 1 && l.shard.hasRelayLinks() {
				return errIdle
			}
		}
	}
}

// runInChunks calls process for each index below count. It spreads a large batch, such as that of a
// failover, over several cores.
func runInChunks(count int, process func(index int)) {
	processChunk := func(start int) {
		for index := start; index < min(start+chunkSize, count); index++ {
			process(index)
		}
	}
	var group sync.WaitGroup
	for start := chunkSize; start < count; start += chunkSize {
		group.Go(func() { processChunk(start) })
	}
	processChunk(0)
	group.Wait()
}

func (l *link) signQuery(outgoing *outgoingQuery) deviceprotocol.Query {
	query := deviceprotocol.Query{Kind: outgoing.kind, Tag: outgoing.tag}
	switch m := l.shard.client.manifest; outgoing.kind {
	case deviceprotocol.QuerySubmit:
		query.Request = outgoing.request
		query.Signature = m.ID().Sign(outgoing.device.identity.Key, &record.Submission{RequestDigest: outgoing.digest, EntrySeat: l.seat})
	case deviceprotocol.QueryCollect:
		query.JobID, query.AckHeight, query.Principal = outgoing.request.JobID, outgoing.ackHeight, outgoing.device.identity.Principal
		query.Signature = outgoing.device.identity.signReadAuthorization(m, l.seat)
	}
	return query
}

// subject is the request that an answer's tag stood for when the answer arrived.
type subject struct {
	request *record.Request
	digest  record.Digest
}

func (l *link) receiveAnswers(ctx context.Context, stream *transport.Conn) error {
	seatKey, _ := stream.GetPeerKey()
	var subjects []subject
	for {
		kind, message, err := l.receiveFrame(stream)
		if err != nil {
			return err
		} else if kind != deviceprotocol.FrameBatch {
			return fmt.Errorf("unknown frame kind %d", kind)
		}
		var answers deviceprotocol.AnswerBatch
		if err := codec.Decode(message, &answers); err != nil {
			return fmt.Errorf("%w: answer batch: %w", ErrInvalidProof, err)
		}
		subjects = l.findSubjects(subjects[:0], answers)
		if slices.ContainsFunc(answers, func(answer deviceprotocol.Answer) bool { return answer.GetCheckpoint() != nil }) {
			if err := l.shard.client.confirmEpoch(ctx); err != nil {
				return err
			}
		}
		if err := l.verifyAnswers(ctx, answers, subjects); err != nil {
			return err
		}
		if err := l.applyAnswers(answers, subjects, seatKey); err != nil {
			return err
		}
	}
}

// receiveFrame maintains quietSince, which excludes the time that a frame takes on a slow link.
func (l *link) receiveFrame(stream *transport.Conn) (kind uint8, body []byte, err error) {
	l.setQuietSince(max(l.shard.client.getTime(), 1))
	kind, bodyBytes, err := stream.ReceiveHeader(deviceprotocol.MaxResponseBytes)
	if l.setQuietSince(0); err != nil {
		return 0, nil, err
	}
	body = make([]byte, bodyBytes)
	return kind, body, stream.ReceiveBody(body)
}

func (l *link) setQuietSince(since time.Duration) {
	l.shard.mutex.Lock()
	defer l.shard.mutex.Unlock()
	l.quietSince = since
}

// replaceQuietStream reconnects if the seat has sent nothing for timeout. A seat answers a collection only once the job has
// ended, so nothing else reveals a dead connection, as after a change of the device's address. checkSilence covers submissions.
// It is called with the shard's mutex held.
func (l *link) replaceQuietStream(timeout time.Duration) {
	if l.quietSince != 0 && l.awaitingSince == 0 && l.shard.now-l.quietSince >= timeout {
		l.abort(errReplaced)
	}
}

func (l *link) verifyAnswers(ctx context.Context, answers []deviceprotocol.Answer, subjects []subject) error {
	known := l.shard.client.GetManifest()
	err := l.shard.client.verifyAnswers(answers, subjects)
	if !isUnknownEpoch(err) {
		return err
	}
	exchangeError := l.shard.client.exchangeEpochs(ctx, l.seat, known)
	if l.shard.client.GetManifest() != known {
		return l.verifyAnswers(ctx, answers, subjects)
	}
	return cmp.Or(exchangeError, err) // A failed exchange does not show that the answer is invalid.
}

func (l *link) findSubjects(subjects []subject, answers []deviceprotocol.Answer) []subject {
	l.shard.mutex.Lock()
	defer l.shard.mutex.Unlock()
	l.awaitingSince, l.isUnresponsive = 0, false
	for index := range answers {
		var current subject
		if h := l.jobs[answers[index].Tag]; h != nil {
			current = subject{h.request, h.digest}
		}
		subjects = append(subjects, current)
	}
	return subjects
}

// applyAnswers takes answers that verifyAnswer accepted for their subjects.
func (l *link) applyAnswers(answers []deviceprotocol.Answer, subjects []subject, seatKey record.PublicKey) error {
	l.shard.lock()
	defer l.shard.unlock()
	l.shard.heardAt = l.shard.now
	for index := range answers {
		answer := &answers[index]
		h := l.jobs[answer.Tag]
		if h == nil || h.request != subjects[index].request {
			continue
		}
		if err := l.screenOldProof(h, answer, seatKey); err != nil {
			return err
		}
		if h.ack == nil && (answer.Kind == deviceprotocol.AnswerExtension || answer.Kind == deviceprotocol.AnswerOutcome) {
			return fmt.Errorf("%w: the seat withheld an ack", ErrInvalidProof)
		}
		if height := answer.GetHeight(); height > l.provenHeight {
			l.provenHeight, l.provenAt = height, l.shard.now
		}
		h.applyAnswer(l.seat, answer)
	}
	return nil
}

// handleDisconnect drops the subscriptions of the stream that ended with err.
func (l *link) handleDisconnect(err error) {
	s := l.shard
	s.lock()
	defer s.unlock()
	l.abort(err)
	jobs := l.jobs
	l.jobs, l.queue, l.abort, l.connectedAt, l.awaitingSince, l.redialAt = map[uint32]*Handle{}, nil, nil, 0, 0, s.now+redialDelay
	for _, h := range jobs {
		h.watches[l.seat] = watch{}
	}
	if s.closed {
		return
	}
	if errors.Is(err, ErrInvalidProof) {
		s.client.invalidProofCount.Add(1)
	}
	isReplaced := errors.Is(err, errReplaced)
	if !errors.Is(err, errIdle) && !isReplaced && s.client.health.avoidSeat(l.seat, err, s.now) {
		s.failOverFromSeat(l.seat)
	}
	// Devices that fail over to this same seat must not be moved again by their later jobs.
	affected := map[*Device]struct{}{}
	for _, h := range jobs {
		if h.ack != nil && isReplaced {
			s.subscribeJob(h, l.seat)
		} else if h.ack != nil {
			h.leaveSeat(l.seat)
		} else if h.device.isSendingTo(l.seat) {
			affected[h.device] = struct{}{}
		}
	}
	for device := range affected {
		device.failOver(fmt.Sprintf("seat %s: %s", s.client.GetManifest().Owners[l.seat].Name, sanitizeText(err.Error())))
	}
}
