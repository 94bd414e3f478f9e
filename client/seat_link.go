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
	"github.com/kaldmark-port/tallyport/internal/jobtrace"
	"github.com/kaldmark-port/tallyport/internal/precisetimer"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// redialDelay separates the connection attempts of one link.
	redialDelay = 50 * time.Millisecond
	// A stream is replaced if it has been silent for streamSilenceTimeout after a query, and a job is late. A seat answers a collection
	// only once the job has ended, so nothing else reveals a dead connection, as after a change of the device's address.
	streamSilenceTimeout = 8 * time.Second
	// streamIdleTimeout closes a stream without subscriptions. It is below the seat's own timeout. A client that has used a relay
	// waits only for the first of the idleCheckCount checks.
	idleCheckCount    = 8
	streamIdleTimeout = 4 * time.Minute
	// maxQueuedQueries breaks a stream whose seat has stopped reading.
	maxQueuedQueries = 1 << 18
)

var (
	errIdle       = errors.New("stream is idle")
	errNotReading = errors.New("seat does not read its stream")
	errSilent     = errors.New("seat is silent")
)

// outgoingQuery is a query before it is signed. Nothing that it points to changes.
type outgoingQuery struct {
	kind   deviceprotocol.QueryKind
	tag    uint32
	device *Device
	subject
	ackHeight uint64
}

// link is one shard's stream to one seat. It connects when it has a query. When the stream ends, so
// do all its subscriptions, and their jobs decide where to go next.
type link struct {
	shard *shard
	seat  record.Owner

	// The rest is guarded by shard.mutex.
	jobs    map[uint32]*Handle // by tag
	lastTag uint32
	queue   []outgoingQuery
	// abort and wake are set while a goroutine runs the stream, and stream once that has connected.
	abort    context.CancelCauseFunc
	wake     chan struct{}
	stream   *transport.Conn
	redialAt time.Duration
	// silentSince is the time of the first query since the stream had readCount, or 0.
	silentSince time.Duration
	readCount   uint64
}

// watch is a job's subscription at one seat.
type watch struct {
	// tag is 0 if there is no subscription.
	tag    uint32
	sentAt time.Duration
}

// subscribe submits an unacked job to seat, or asks seat for the outcome of an acked one. Like the methods up to
// dropSilentStreams, it is called with the shard's mutex held.
func (h *Handle) subscribe(seat record.Owner) {
	h.cancelWatch(seat)
	s, l := h.device.shard, &h.device.shard.links[seat]
	if l.lastTag = max(l.lastTag+1, 1); l.jobs == nil {
		l.jobs = map[uint32]*Handle{}
	}
	h.watches[seat], l.jobs[l.lastTag] = watch{l.lastTag, s.now}, h
	query := outgoingQuery{kind: deviceprotocol.QuerySubmit, tag: l.lastTag, device: h.device, subject: subject{h.request, h.digest}}
	if h.ack != nil {
		query.kind, query.ackHeight = deviceprotocol.QueryCollect, h.ack.Checkpoint.Checkpoint.Height
		s.stats.Collections++
	} else {
		h.recordStep(jobtrace.RequestSent)
	}
	if !l.isSilent() {
		l.silentSince = s.now
	}
	l.queueQuery(query)
}

func (h *Handle) listWatchedSeats() (watched seatSet) {
	for seat := range record.Owner(record.OwnerCount) {
		if h.watches[seat].tag != 0 {
			watched = watched.withSeat(seat)
		}
	}
	return watched
}

// forgetWatch drops a subscription that the seat has ended.
func (h *Handle) forgetWatch(seat record.Owner) {
	delete(h.device.shard.links[seat].jobs, h.watches[seat].tag)
	h.watches[seat] = watch{}
}

func (h *Handle) cancelWatch(seat record.Owner) {
	if tag := h.watches[seat].tag; tag != 0 {
		h.forgetWatch(seat)
		h.device.shard.links[seat].queueQuery(outgoingQuery{kind: deviceprotocol.QueryCancel, tag: tag})
	}
}

func (s *shard) cancelWatches(h *Handle) {
	h.finishRelayedJob()
	for seat := range record.Owner(record.OwnerCount) {
		h.cancelWatch(seat)
	}
}

func (l *link) queueQuery(query outgoingQuery) {
	if l.abort == nil {
		var ctx context.Context
		ctx, l.abort = context.WithCancelCause(l.shard.client.ctx)
		l.wake = make(chan struct{}, 1)
		delay := l.redialAt - l.shard.now
		l.shard.startGoroutine(func() { l.handleDisconnect(l.runStream(ctx, delay)) })
	}
	if l.queue = append(l.queue, query); len(l.queue) > maxQueuedQueries {
		l.abort(errNotReading)
	}
	select {
	case l.wake <- struct{}{}:
	default:
	}
}

// isSilent reports whether a query has been followed by no byte from the seat.
func (l *link) isSilent() bool {
	if l.stream != nil && l.stream.GetReadCount() != l.readCount {
		l.readCount, l.silentSince = l.stream.GetReadCount(), 0
	}
	return l.silentSince != 0
}

func (s *shard) dropSilentStreams() {
	for seat := range s.links {
		if l := &s.links[seat]; l.stream != nil && l.isSilent() && s.now-l.silentSince >= streamSilenceTimeout+coldRoundTrips*s.client.roundTrip.get() {
			l.abort(errSilent)
		}
	}
}

// runStream connects after delay, and returns why the stream ended.
func (l *link) runStream(ctx context.Context, delay time.Duration) error {
	c := l.shard.client
	// During a download of amendments no ack could be verified, and its deadline would run.
	if !precisetimer.SleepUnlessCanceled(ctx, delay) || !c.waitForEpochDownload(ctx) {
		return ctx.Err()
	}
	c.refreshEpoch()
	stream, err := c.dialSeat(ctx, l.seat, deviceprotocol.FrameProtocol)
	if err != nil {
		return err
	}
	stream.DisableTCPKeepalive()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	context.AfterFunc(ctx, func() { _ = stream.Close() })
	l.shard.mutex.Lock()
	l.stream, l.readCount = stream, stream.GetReadCount()
	l.shard.mutex.Unlock()

	var receiver sync.WaitGroup
	receiver.Go(func() { cancel(l.receiveAnswers(ctx, stream)) })
	cancel(l.sendQueries(ctx, stream))
	receiver.Wait()
	return context.Cause(ctx)
}

func (l *link) sendQueries(ctx context.Context, stream *transport.Conn) error {
	var pending []outgoingQuery
	var buffer []byte
	for idleCount := 0; ; {
		l.shard.mutex.Lock()
		pending, l.queue = l.queue, pending[:0]
		// A query that was replaced or answered elsewhere while it waited is not worth a signature.
		pending = slices.DeleteFunc(pending, func(query outgoingQuery) bool {
			return query.kind != deviceprotocol.QueryCancel && l.jobs[query.tag] == nil
		})
		for index := range pending {
			if pending[index].kind == deviceprotocol.QuerySubmit {
				l.jobs[pending[index].tag].recordSubmission()
			}
		}
		isIdle := len(l.jobs) == 0 && (idleCount >= idleCheckCount || idleCount > 0 && l.shard.stats.RelayedAcks > 0)
		if l.shard.mutex.Unlock(); isIdle {
			return errIdle
		}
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
			idleCount = 0
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(streamIdleTimeout / idleCheckCount):
			idleCount++
		}
	}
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

func (l *link) receiveAnswers(ctx context.Context, stream *transport.Conn) error {
	seatKey, _ := stream.GetPeerKey()
	var subjects []subject
	for {
		kind, message, err := stream.Receive(deviceprotocol.MaxResponseBytes)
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
	l.jobs, l.queue, l.abort, l.stream, l.silentSince, l.redialAt = nil, nil, nil, nil, 0, s.now+redialDelay
	for _, h := range jobs {
		h.watches[l.seat] = watch{}
	}
	if s.closed {
		return
	}
	if errors.Is(err, ErrInvalidProof) {
		s.client.invalidProofCount.Add(1)
	}
	if !errors.Is(err, errIdle) && !errors.Is(err, errSilent) {
		s.avoidSeat(l.seat, err)
	}
	// Devices that fail over to this same seat must not be moved again by their later jobs.
	affected := map[*Device]struct{}{}
	for _, h := range jobs {
		if h.ack != nil && errors.Is(err, errSilent) {
			h.subscribe(l.seat)
		} else if h.ack != nil {
			h.askedSeats = h.askedSeats.withSeat(l.seat)
			h.collectElsewhere()
		} else if h.device.isSendingTo(l.seat) {
			affected[h.device] = struct{}{}
		}
	}
	for device := range affected {
		device.failOver(fmt.Sprintf("seat %s: %s", s.client.GetManifest().Owners[l.seat].Name, sanitizeText(err.Error())))
	}
}
