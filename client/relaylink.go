package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/internal/relayprotocol"
	"github.com/kaldmark-port/tallyport/internal/sender"
	"github.com/kaldmark-port/tallyport/internal/upload"
	"github.com/kaldmark-port/tallyport/record"
)

// relayLink is the connection of a sender.Link. One goroutine receives, and another runs while there is something to write.
type relayLink struct {
	pool   *relayPool
	link   *sender.Link
	cancel context.CancelFunc

	// The rest is guarded by shard.mutex. channel is nil until the dial has ended, and then constant.
	channel *upload.DeviceChannel
	// queue holds the calls that the writing goroutine has yet to make.
	queue     []func(*upload.DeviceChannel)
	isWriting bool
	// isHandling is true while the receiving goroutine verifies a frame. readCount is that of the last takeArrival.
	isHandling bool
	readCount  uint64
	// statedEpoch is nil before the greeting. Only the receiving goroutine changes it.
	statedEpoch *uint32
}

// relayMessage is a relayprotocol.DeviceMessage before it is signed.
type relayMessage struct {
	kind   relayprotocol.DeviceMessageKind
	tag    uint32
	device *Device
	subject
	needsAuthorization, isAhead bool
}

func getRelayLink(link *sender.Link) *relayLink { return link.Value.(*relayLink) }

// connectLink is called with the shard's mutex held, like the methods up to takeArrival.
func (p *relayPool) connectLink(link *sender.Link) {
	ctx, cancel := context.WithCancel(p.shard.client.ctx)
	l := &relayLink{pool: p, link: link, cancel: cancel}
	link.Value = l
	p.shard.startGoroutine(func() { l.dial(ctx) })
}

func (l *relayLink) queueWrite(write func(*upload.DeviceChannel)) {
	l.queue = append(l.queue, write)
	l.startWriting()
}

func (l *relayLink) startWriting() {
	if !l.isWriting && l.channel != nil && len(l.queue) > 0 {
		l.isWriting = true
		l.pool.shard.startGoroutine(l.writeFrames)
	}
}

func (l *relayLink) queueMessage(message relayMessage) {
	l.queueWrite(func(channel *upload.DeviceChannel) {
		if message.kind == relayprotocol.DeviceCancel {
			channel.CancelInput(message.tag)
		}
		channel.AddMessage(l.encodeMessage(&message))
	})
}

func (l *relayLink) queueInput(tag uint32, requestDigest record.Digest, input []byte, isResumed bool) {
	l.queueWrite(func(channel *upload.DeviceChannel) { channel.AddInput(tag, requestDigest, input, isResumed) })
}

// takeArrival reports whether bytes have come since the last call, or may be waiting for the receiving goroutine.
func (l *relayLink) takeArrival() bool {
	previousCount := l.readCount
	if l.channel != nil {
		l.readCount = l.channel.GetReadCount()
	}
	return l.isHandling || l.readCount != previousCount
}

func (l *relayLink) encodeMessage(queued *relayMessage) []byte {
	message, id := relayprotocol.DeviceMessage{Kind: queued.kind, Tag: queued.tag, IsAhead: queued.isAhead}, l.pool.shard.client.manifest.ID()
	if d := queued.device; d != nil {
		signature := id.Sign(d.identity.Key, &record.Submission{RequestDigest: queued.digest, EntrySeat: d.id.Owner})
		if message.Request = (record.SignedRequest{Request: *queued.request, Signature: signature}); queued.needsAuthorization {
			message.Authorization = new(id.Sign(d.identity.Key, &upload.Authorization{WorkerKey: l.link.Relay.TLSKey}))
		}
	}
	return codec.Append(make([]byte, 0, 512), &message)
}

func (l *relayLink) dial(ctx context.Context) {
	s := l.pool.shard
	channel, err := upload.DialChannel(ctx, s.client.network, &l.link.Relay)
	if err != nil {
		l.handleClose(err)
		return
	}
	context.AfterFunc(ctx, channel.Close)
	s.lock()
	defer s.unlock()
	l.channel = channel
	l.startWriting()
	s.startGoroutine(func() { l.handleClose(l.receiveFrames()) }) // The handshake grew this goroutine's stack.
}

// writeFrames returns when nothing is left to write. After an error, the receiving goroutine sees the connection close.
func (l *relayLink) writeFrames() {
	s := l.pool.shard
	for writtenTags := []uint32(nil); ; {
		s.lock()
		for _, tag := range writtenTags {
			l.pool.HandleWritten(s.getSenderTime(), l.link, tag)
		}
		l.pool.performEffects()
		queue := l.queue
		isWriting := len(queue) > 0 || l.channel.HasFrames()
		l.queue, l.isWriting = nil, isWriting
		if s.unlock(); !isWriting {
			return
		}
		for _, write := range queue {
			write(l.channel)
		}
		var err error
		if writtenTags, err = l.channel.Write(); err != nil {
			return
		}
	}
}

func (l *relayLink) receiveFrames() error {
	for {
		event, err := l.channel.Receive()
		switch {
		case err != nil:
		case event.Message != nil:
			err = l.handleAnswers(event.Message)
		case event.Notice != nil:
			err = l.handleNotice(event.Notice)
		default:
			l.applyFrame(func() { l.handleStatus(&event) })
		}
		if err != nil {
			return err
		}
	}
}

// applyFrame calls apply under the shard's mutex, unless the shard is closed.
func (l *relayLink) applyFrame(apply func()) {
	s := l.pool.shard
	s.lock()
	defer s.unlock()
	l.takeArrival()
	if l.isHandling = false; !s.closed {
		l.pool.HandleHeard(s.getSenderTime(), l.link)
		apply()
	}
}

// handleStatus ignores most failures, since the relay also answers their requests.
func (l *relayLink) handleStatus(status *upload.ChannelEvent) {
	tag, offset := status.ID, status.ReceivedBytes
	h := findHandle(l.link.FindJob(tag))
	if h == nil {
		return
	}
	if h.relayed.IsWriting() && status.IsFinal {
		l.queueWrite(func(channel *upload.DeviceChannel) { channel.CancelInput(tag) })
		l.pool.HandleWritten(l.pool.shard.getSenderTime(), l.link, tag)
	} else if h.relayed.IsWriting() {
		l.queueWrite(func(channel *upload.DeviceChannel) { channel.SetOffset(tag, offset) })
	}
	switch {
	case !status.IsFinal:
		h.recordRelayProgress(l.link, min(offset, len(h.input)-1))
	case status.Err == nil:
		h.recordRelayProgress(l.link, len(h.input))
	case h.ack == nil && (errors.Is(status.Err, upload.ErrNoRoom) || errors.Is(status.Err, upload.ErrMismatch)):
		l.pool.shard.stats.FailedUploads++
		h.handleRelayRefusal("the relay did not take the input: "+status.Err.Error(), 0)
	}
}

func (l *relayLink) handleNotice(body []byte) error {
	s, c := l.pool.shard, l.pool.shard.client
	var notice relayprotocol.Notice
	if err := codec.Decode(body, &notice); err != nil {
		return fmt.Errorf("%w: notice: %w", ErrInvalidProof, err)
	}
	l.applyFrame(func() {
		now := s.getSenderTime()
		if l.statedEpoch = &notice.Epoch; notice.Epoch > c.GetManifest().Epoch && l.link.HasJobs() {
			c.startUpdate()
		}
		switch l.pool.reportArrivals(); notice.Kind {
		case relayprotocol.NoticeGreeting:
			l.pool.SetRelays(l.link, c.filterRelays(l.pool.owner, notice.Siblings))
			l.pool.HandlePong(now, l.link)
			c.roundTrip.seed(l.pool.owner, l.pool.GetRoundTrip(now))
		case relayprotocol.NoticePong:
			if l.pool.HandlePong(now, l.link); notice.IsBacklogMoving {
				l.pool.HandleBacklog(now, l.link)
			}
		case relayprotocol.NoticeUnavailable:
			if j := l.link.FindJob(notice.Tag); j != nil {
				l.pool.HandleUnavailable(now, j)
			}
		}
	})
	return nil
}

func (l *relayLink) handleAnswers(body []byte) error {
	s, c := l.pool.shard, l.pool.shard.client
	var answers deviceprotocol.AnswerBatch
	if err := codec.Decode(body, &answers); err != nil {
		return fmt.Errorf("%w: answer batch: %w", ErrInvalidProof, err)
	}
	if l.statedEpoch == nil {
		return fmt.Errorf("%w: the relay answers before its greeting", ErrInvalidProof)
	}
	subjects := make([]subject, len(answers))
	s.mutex.Lock()
	l.isHandling = true
	for index := range answers {
		if h := findHandle(l.link.FindJob(answers[index].Tag)); h != nil {
			subjects[index] = subject{h.request, h.digest}
		}
	}
	s.mutex.Unlock()
	for index := range answers {
		if checkpoint := answers[index].GetCheckpoint(); checkpoint != nil {
			if err := c.fetchEpoch(max(checkpoint.Epoch, *l.statedEpoch)); err != nil {
				return err
			}
		}
	}
	if err := c.verifyAnswers(answers, subjects); err != nil {
		return err
	}
	l.applyFrame(func() {
		s.heardAt = s.now
		for index := range answers {
			if h := findHandle(l.link.FindJob(answers[index].Tag)); h != nil && h.request == subjects[index].request {
				h.applyRelayAnswer(&answers[index])
			}
		}
	})
	return nil
}

func (l *relayLink) handleClose(err error) {
	s := l.pool.shard
	l.cancel()
	s.lock()
	defer s.unlock()
	if errors.Is(err, ErrInvalidProof) {
		s.client.invalidProofCount.Add(1)
	}
	if l.link.HasJobs() {
		s.stats.RelayFailovers++
	}
	if l.queue = nil; !s.closed {
		l.pool.HandleClose(s.getSenderTime(), l.link, errors.Is(err, ErrInvalidProof) || errors.Is(err, errUnprovenEpoch))
	}
}
