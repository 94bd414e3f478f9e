package client

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/internal/relayprotocol"
	"github.com/kaldmark-port/tallyport/internal/upload"
	"github.com/kaldmark-port/tallyport/record"
)

// relayLink is one shard's channel to one relay. When that closes, so do all its subscriptions.
type relayLink struct {
	shard    *shard
	endpoint record.Endpoint
	// channel and authorized are used only by the goroutine of sendMessages.
	channel    *upload.Channel
	authorized map[*Device]bool

	// The rest is guarded by shard.mutex.
	jobs      map[uint32]*Handle // by tag
	lastTag   uint32
	queue     []relayMessage
	isSending bool
}

// relayMessage is a submission before it is signed, or without a device the cancellation of one.
type relayMessage struct {
	tag    uint32
	device *Device
	subject
	input []byte
}

// getRelayLink is called with the shard's mutex held, like addJob, queueMessage and startSending.
func (s *shard) getRelayLink(endpoint record.Endpoint) *relayLink {
	if s.relayLinks[endpoint] == nil {
		s.relayLinks[endpoint] = &relayLink{shard: s, endpoint: endpoint, authorized: map[*Device]bool{}, jobs: map[uint32]*Handle{}}
	}
	return s.relayLinks[endpoint]
}

func (l *relayLink) addJob(h *Handle) {
	l.lastTag++
	h.relayed, l.jobs[l.lastTag] = relayedJob{link: l, tag: l.lastTag}, h
	l.queueMessage(relayMessage{l.lastTag, h.device, subject{h.request, h.digest}, h.input})
}

func (l *relayLink) queueMessage(message relayMessage) {
	if l.shard.relayLinks[l.endpoint] != l {
		return
	}
	l.queue = append(l.queue, message)
	l.startSending()
}

// startSending also connects.
func (l *relayLink) startSending() {
	if !l.isSending {
		l.isSending = true
		l.shard.startGoroutine(l.sendMessages)
	}
}

// sendMessages connects if it must, and returns when the queue is empty.
func (l *relayLink) sendMessages() {
	s, c := l.shard, l.shard.client
	if l.channel == nil {
		ctx, cancel := context.WithTimeout(c.ctx, relayAckTimeout+coldRoundTrips*c.roundTrip.get())
		defer cancel()
		c.refreshEpoch()
		var err error
		if l.channel, err = c.uploader.DialChannel(ctx, &l.endpoint, l); err != nil {
			l.HandleClose(err)
			return
		}
	}
	for {
		s.mutex.Lock()
		queue := l.queue
		l.queue, l.isSending = nil, len(queue) > 0
		s.mutex.Unlock()
		if len(queue) == 0 {
			return
		}
		for index := range queue {
			l.sendMessage(&queue[index])
		}
	}
}

func (l *relayLink) sendMessage(queued *relayMessage) {
	message, id := relayprotocol.DeviceMessage{Tag: queued.tag}, l.shard.client.manifest.ID()
	if d := queued.device; d != nil {
		signature := id.Sign(d.identity.Key, &record.Submission{RequestDigest: queued.digest, EntrySeat: d.id.Owner})
		if message.Request = (&record.SignedRequest{Request: *queued.request, Signature: signature}); !l.authorized[d] {
			l.authorized[d], message.Authorization = true, new(id.Sign(d.identity.Key, &upload.Authorization{WorkerKey: l.endpoint.TLSKey}))
		}
	}
	if l.channel.Send(codec.Append(make([]byte, 0, 512), &message)); queued.device == nil {
		return
	}
	request := upload.Request{RequestDigest: queued.digest, Input: queued.input}
	if len(queued.input) > upload.MaxInlineBytes {
		request.Progress = func(receivedBytes int) {
			l.updateJob(queued.tag, func(h *Handle) {
				h.emitEvent(Event{Kind: EventUpload, UploadedBytes: receivedBytes, InputBytes: len(queued.input)})
			})
		}
	}
	transfer := l.channel.Start(request, func(err error) { l.finishTransfer(queued.tag, err) })
	if !l.updateJob(queued.tag, func(h *Handle) { h.relayed.transfer = transfer }) {
		transfer.Cancel()
	}
}

// updateJob calls update under the shard's mutex, and reports whether the job with tag still has its subscription.
func (l *relayLink) updateJob(tag uint32, update func(*Handle)) bool {
	l.shard.lock()
	defer l.shard.unlock()
	h := l.jobs[tag]
	if h != nil && !l.shard.closed {
		update(h)
	}
	return h != nil
}

func (l *relayLink) finishTransfer(tag uint32, err error) {
	l.updateJob(tag, func(h *Handle) {
		if err == nil {
			h.relayed.hasDelivered = true
			h.device.awaitRelayAck()
			return
		}
		if l.shard.stats.FailedUploads++; errors.Is(err, upload.ErrStalled) || errors.Is(err, upload.ErrUnreachable) {
			h.device.forgetHome(l.endpoint)
		}
		h.handleRelayLoss()
	})
}

// HandleMessage implements upload.ChannelHandler.
func (l *relayLink) HandleMessage(body []byte) error {
	s, c := l.shard, l.shard.client
	var answers deviceprotocol.AnswerBatch
	if err := codec.Decode(body, &answers); err != nil {
		return fmt.Errorf("%w: answer batch: %w", ErrInvalidProof, err)
	}
	subjects := make([]subject, len(answers))
	s.mutex.Lock()
	for index := range answers {
		if h := l.jobs[answers[index].Tag]; h != nil {
			subjects[index] = subject{h.request, h.digest}
		}
	}
	s.mutex.Unlock()
	if err := c.confirmEpoch(c.ctx); err != nil {
		return err
	}
	if err := c.verifyAnswers(answers, subjects); err != nil {
		return err
	}
	s.lock()
	defer s.unlock()
	for index := range answers {
		if h := l.jobs[answers[index].Tag]; h != nil && h.request == subjects[index].request {
			h.applyRelayAnswer(&answers[index])
		}
	}
	return nil
}

// HandleClose implements upload.ChannelHandler.
func (l *relayLink) HandleClose(err error) {
	s := l.shard
	s.lock()
	defer s.unlock()
	if delete(s.relayLinks, l.endpoint); s.closed {
		return
	}
	if errors.Is(err, ErrInvalidProof) && !isUnknownEpoch(err) {
		s.client.invalidProofCount.Add(1)
	}
	for _, tag := range slices.Sorted(maps.Keys(l.jobs)) {
		if h := l.jobs[tag]; h != nil {
			h.device.forgetHome(l.endpoint)
			h.handleRelayLoss()
		}
	}
}
