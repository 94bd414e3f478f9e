package worker

import (
	"errors"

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
	return &deviceChannel{worker: w, channel: channel, authorizedKeys: map[record.PublicKey]bool{}}
}

// HandleMessage implements upload.ChannelHandler. The task exists when it returns, since the input follows at once.
func (d *deviceChannel) HandleMessage(body []byte) error {
	var message relayprotocol.DeviceMessage
	if err := codec.Decode(body, &message); err != nil {
		return err
	}
	w, submission := d.worker, relay.Submission{Subscriber: relay.Subscriber{Link: d.channel, Tag: message.Tag}}
	if message.Request != nil {
		submission.SignedRequest = *message.Request
		if err := d.authorizeSubmission(&submission, message.Authorization); err != nil {
			return err
		}
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	switch {
	case message.Request == nil:
		w.relay.Cancel(w.getRelayTime(), submission.Subscriber)
	case submission.DeviceKey == record.PublicKey{}:
		sendDenial(d.channel, message.Tag, deviceprotocol.AnswerUnauthorized)
	default:
		w.submitLocked(d.channel, submission)
	}
	w.performRelayEffectsLocked()
	return nil
}

// sendDenial makes the device turn to the seats.
func sendDenial(channel *upload.Channel, tag uint32, kind deviceprotocol.AnswerKind) {
	channel.Send(codec.Append(nil, &deviceprotocol.AnswerBatch{{Kind: kind, Tag: tag}}))
}

// authorizeSubmission sets the digest, and the key unless the device is unknown.
func (d *deviceChannel) authorizeSubmission(submission *relay.Submission, authorization *record.Signature) error {
	w, id, device := d.worker, d.worker.config.Manifest.ID(), submission.Request.JobID.Device
	w.mutex.Lock()
	key := w.relay.Directory.FindDeviceKey(device)
	w.mutex.Unlock()
	if key == (record.PublicKey{}) {
		return nil
	}
	if !d.authorizedKeys[key] {
		if authorization == nil || !signature.VerifyDevice(key, id.AppendLayout(nil, &upload.Authorization{WorkerKey: w.publicKey}), *authorization) {
			return errors.New("the device has not authorized this connection")
		}
		d.authorizedKeys[key] = true
		d.channel.Authenticate(device.Owner)
		w.connectRivalSeats()
	}
	submission.DeviceKey, submission.RequestDigest = key, id.Hash(&submission.Request)
	if !signature.VerifyDevice(key, id.AppendLayout(nil, &record.Submission{RequestDigest: submission.RequestDigest, EntrySeat: device.Owner}), submission.Signature) {
		return errors.New("the request's signature is invalid")
	}
	return nil
}

func (w *worker) submitLocked(channel *upload.Channel, submission relay.Submission) {
	now, digest := w.getRelayTime(), submission.RequestDigest
	if w.draining || !w.isRunnable(&submission.Request) {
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
	if len(d.authorizedKeys) > 0 {
		w.relay.Disconnect(w.getRelayTime(), d.channel)
		w.performRelayEffectsLocked()
	}
}
