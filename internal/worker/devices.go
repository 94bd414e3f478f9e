package worker

import (
	"cmp"
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/internal/jobtrace"
	"github.com/kaldmark-port/tallyport/internal/relay"
	"github.com/kaldmark-port/tallyport/internal/relayprotocol"
	"github.com/kaldmark-port/tallyport/internal/signature"
	"github.com/kaldmark-port/tallyport/internal/upload"
	"github.com/kaldmark-port/tallyport/record"
)

// This file takes the requests of the owner's devices.

// deviceChannel is the upload.ChannelHandler of one client.
type deviceChannel struct {
	worker  *worker
	channel *upload.Channel
	// authorizedKeys have signed for this relay. Only the channel's goroutine uses them.
	authorizedKeys map[record.PublicKey]bool
}

func (w *worker) acceptChannel(channel *upload.Channel) upload.ChannelHandler {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	d, siblings := &deviceChannel{worker: w, channel: channel, authorizedKeys: map[record.PublicKey]bool{}}, w.relay.Directory.ListSiblings()
	if w.channels == nil {
		w.channels = map[*deviceChannel]struct{}{}
	}
	w.channels[d] = struct{}{}
	ownIndex := slices.IndexFunc(siblings, func(sibling record.Endpoint) bool { return sibling.TLSKey == w.publicKey })
	w.sendNotice(d.channel, relayprotocol.Notice{Kind: relayprotocol.NoticeGreeting, Siblings: relayprotocol.SelectRelays(siblings, uint32(max(ownIndex, 0)))})
	return d
}

// announceEpoch tells the connected devices of an amendment.
func (w *worker) announceEpoch() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for d := range w.channels {
		w.sendNotice(d.channel, relayprotocol.Notice{Kind: relayprotocol.NoticeEpoch})
	}
}

func (w *worker) sendNotice(channel *upload.Channel, notice relayprotocol.Notice) {
	notice.Epoch = w.config.Manifest.GetLatest().Epoch
	channel.SendNotice(codec.Append(nil, &notice))
}

// HandleMessage implements upload.ChannelHandler. The task exists when it returns, since the input follows at once.
func (d *deviceChannel) HandleMessage(body []byte) error {
	var message relayprotocol.DeviceMessage
	if err := codec.Decode(body, &message); err != nil {
		return err
	}
	w := d.worker
	submission := relay.Submission{SignedRequest: message.Request, Subscriber: relay.Subscriber{Link: d.channel, Tag: message.Tag}, IsAhead: message.IsAhead}
	submission.IsAcked = message.Kind == relayprotocol.DeviceResubmit
	hasRequest := message.Kind == relayprotocol.DeviceSubmit || submission.IsAcked
	if message.Kind == relayprotocol.DeviceSubmit && len(d.authorizedKeys) > 0 {
		w.waitForBacklog()
	}
	isAuthorized := hasRequest && d.authorizeSubmission(&submission, message.Authorization)
	if hasRequest && !isAuthorized {
		d.channel.DelayAfterFailure()
	}
	w.mutex.Lock() // A worker that hangs answers no ping.
	defer w.mutex.Unlock()
	switch {
	case message.Kind == relayprotocol.DevicePing:
		w.sendNotice(d.channel, relayprotocol.Notice{Kind: relayprotocol.NoticePong, IsBacklogMoving: w.relay.IsBacklogMoving(w.getRelayTime())})
	case message.Kind == relayprotocol.DeviceCancel:
		w.relay.Cancel(w.getRelayTime(), submission.Subscriber)
	case message.Kind == relayprotocol.DeviceProceed:
		w.relay.Proceed(w.getRelayTime(), submission.Subscriber)
	case w.isUnavailableLocked(&submission, isAuthorized):
		w.sendNotice(d.channel, relayprotocol.Notice{Kind: relayprotocol.NoticeUnavailable, Tag: message.Tag})
	case !isAuthorized:
		sendDenial(d.channel, message.Tag, deviceprotocol.AnswerUnauthorized)
	default:
		w.submitLocked(d.channel, submission)
	}
	w.performRelayEffectsLocked()
	return nil
}

// waitForBacklog stops a channel while the relay's backlog is full, so that TCP slows its devices. The channels take turns,
// and each goes on reporting that it is alive.
func (w *worker) waitForBacklog() {
	const maxWait = 2 * time.Second
	if w.isBacklogFull.Load() {
		select {
		case <-w.backlogTurns:
		case <-time.After(maxWait):
		}
	}
}

// reviewBacklogLocked gives the next channel its turn. That one's request causes the next call.
func (w *worker) reviewBacklogLocked() {
	isFull := w.relay.IsBacklogFull()
	if w.isBacklogFull.Store(isFull); !isFull {
		select {
		case w.backlogTurns <- struct{}{}:
		default:
		}
	}
}

// isUnavailableLocked reports whether the device must take submission to another relay. A stale directory neither grants nor denies it.
func (w *worker) isUnavailableLocked(submission *relay.Submission, isAuthorized bool) bool {
	if isAuthorized && w.relay.HasJob(submission.RequestDigest) {
		return w.relay.Directory.GetSelf() == nil
	}
	return !w.relay.IsAvailable(w.getRelayTime()) || isAuthorized && (w.draining || w.isCutOffLocked())
}

// isCutOffLocked reports whether no seat is connected although all have been dialed, as in a partition.
// Its devices must then use a sibling, or the seats.
func (w *worker) isCutOffLocked() bool {
	const dialTime = 250 * time.Millisecond
	w.firstRequestAt = cmp.Or(w.firstRequestAt, w.getRelayTime())
	return w.getRelayTime()-w.firstRequestAt >= dialTime && !slices.ContainsFunc(w.carriers[:], func(link carrierLink) bool { return link.wake != nil })
}

// sendDenial makes the device turn to the seats.
func sendDenial(channel *upload.Channel, tag uint32, kind deviceprotocol.AnswerKind) {
	channel.Send(codec.Append(nil, &deviceprotocol.AnswerBatch{{Kind: kind, Tag: tag}}))
}

// authorizeSubmission sets the key and the digest, and reports whether the device's enrolled key has signed for this relay. A failure
// does not close the channel, which other devices may share.
func (d *deviceChannel) authorizeSubmission(submission *relay.Submission, authorization *record.Signature) bool {
	w, id, device := d.worker, d.worker.config.Manifest.ID(), submission.Request.JobID.Device
	w.mutex.Lock()
	key := w.relay.Directory.FindDeviceKey(device)
	w.mutex.Unlock()
	if key == (record.PublicKey{}) {
		return false
	}
	if !d.authorizedKeys[key] {
		if authorization == nil || !signature.VerifyDevice(key, id.AppendLayout(nil, &upload.Authorization{WorkerKey: w.publicKey}), *authorization) {
			return false
		}
		d.authorizedKeys[key] = true
		d.channel.Authenticate(device.Owner)
		w.connectRivalSeats()
	}
	submission.DeviceKey, submission.RequestDigest = key, id.Hash(&submission.Request)
	return signature.VerifyDevice(key, id.AppendLayout(nil, &record.Submission{RequestDigest: submission.RequestDigest, EntrySeat: device.Owner}), submission.Signature)
}

func (w *worker) submitLocked(channel *upload.Channel, submission relay.Submission) {
	now, digest := w.getRelayTime(), submission.RequestDigest
	if !w.isRunnable(&submission.Request) || !w.relay.Directory.HasEnoughOffers(&submission.Request) {
		sendDenial(channel, submission.Subscriber.Tag, deviceprotocol.AnswerUnknown)
		return
	}
	isNew := !w.relay.HasJob(digest)
	if w.relay.SetOwnLoad(now, w.replica.CountRuns()); !w.relay.Submit(now, submission) {
		return
	}
	t := w.openOfferedTaskLocked(&submission.Request, digest, w.relay.Directory.GetSelf())
	t.channel, t.keptUntil = channel, 0
	if delete(w.evictable, t); isNew {
		w.recorder.Record(digest, jobtrace.Admitted)
		w.Counters.relayedJobs.Add(1)
	}
	if t.input != nil {
		w.relay.HandleInput(now, digest)
	}
}

// HandleClose implements upload.ChannelHandler.
func (d *deviceChannel) HandleClose(error) {
	w := d.worker
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if delete(w.channels, d); len(d.authorizedKeys) > 0 {
		w.relay.Disconnect(w.getRelayTime(), d.channel)
		w.performRelayEffectsLocked()
	}
}
