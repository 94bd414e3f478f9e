package worker

import (
	"math/rand/v2"
	"sync"
	"time"

	"github.com/kaldmark-port/tallyport/certificate"
	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/internal/jobtrace"
	"github.com/kaldmark-port/tallyport/internal/relay"
	"github.com/kaldmark-port/tallyport/internal/relayprotocol"
	"github.com/kaldmark-port/tallyport/internal/upload"
	"github.com/kaldmark-port/tallyport/placement"
)

// This file performs the effects of the worker's relay.Relay and relay.Replica, and keeps its timer.

func (w *worker) createRelay() {
	policy, _ := placement.New(placement.NameLoadAware, placement.Options{Seed: rand.Uint64()}) // These options are valid.
	if w.WrapPolicy != nil {
		policy = w.WrapPolicy(policy)
	}
	w.relay = relay.New(w.config.Owner, w.publicKey, policy, w.computeCost)
	w.replica = relay.NewReplica(w.relay, w.slots, w.config.Slots)
	w.verifier, w.ownSeatFound, w.rivalSeatsNeeded = certificate.NewVerifier(w.config.Manifest), make(chan struct{}), make(chan struct{})
	w.backlogTurns = make(chan struct{}, 1)
	w.connectOwnSeat, w.connectRivalSeats = sync.OnceFunc(func() { close(w.ownSeatFound) }), sync.OnceFunc(func() { close(w.rivalSeatsNeeded) })
}

// getRelayTime is never zero, which the relay takes for an unset time.
func (w *worker) getRelayTime() time.Duration { return w.getUptime() + 1 }

// performRelayEffectsLocked follows each call of w.relay or w.replica that may have effects. It may end any task that the own seat has not listed.
func (w *worker) performRelayEffectsLocked() {
	var answers map[*upload.Channel]deviceprotocol.AnswerBatch
	for effect := w.relay.TakeEffect(); effect != nil; effect = w.relay.TakeEffect() {
		switch effect := effect.(type) {
		case relay.AnswerDevice:
			if answers == nil {
				answers = map[*upload.Channel]deviceprotocol.AnswerBatch{}
			}
			channel := effect.Link.(*upload.Channel)
			if answers[channel] = append(answers[channel], effect.Answer); effect.Answer.Kind == deviceprotocol.AnswerOutcome {
				w.recorder.Record(effect.Answer.Certificate.Outcome.Record.RequestDigest, jobtrace.Delivered)
			}
		case relay.ReportUnavailable:
			w.sendNotice(effect.Link.(*upload.Channel), relayprotocol.Notice{Kind: relayprotocol.NoticeUnavailable, Tag: effect.Tag})
		case relay.SendToPeer:
			if effect.Message.Kind == relayprotocol.PeerOffer {
				w.recorder.RecordValue(effect.Message.RequestDigest, jobtrace.TaskSent, int(effect.Peer.Worker.Owner))
			}
			if t := w.tasks[effect.Message.RequestDigest]; t != nil && effect.Message.Kind == relayprotocol.PeerRelease {
				w.stopFeedLocked(t, effect.Peer.TLSKey)
			}
			w.sendToPeerLocked(&effect.Peer, &effect.Message)
		case relay.SendToSeat:
			if effect.Submission != nil {
				_, digest := w.relay.FindRequest(effect.Tag)
				w.recorder.RecordValue(digest, jobtrace.SentToCarrier, int(effect.Seat))
			}
			for index := range effect.Votes {
				w.recorder.RecordValue(effect.Votes[index].RequestDigest, jobtrace.VoteSubmitted, int(effect.Votes[index].Worker.Owner))
			}
			if watch := effect.Watch; watch != nil {
				watch.DeviceKey = w.relay.Directory.FindDeviceKey(watch.Request.JobID.Device) // A job ends when its key is replaced.
			}
			w.carriers[effect.Seat].queueLocked(effect)
		case relay.TraceBinding:
			w.recorder.RecordValue(effect.RequestDigest, jobtrace.Bound, effect.RunCount)
		case relay.Feed:
			w.startFeedLocked(w.tasks[effect.RequestDigest], effect)
		case relay.AcceptRun:
			w.acceptRunLocked(&effect)
		case relay.DropRun:
			w.dropRunLocked(w.tasks[effect.RequestDigest])
		case relay.ReportVote:
			if t := w.tasks[effect.RequestDigest]; t != nil {
				w.reportOutputLocked(t)
			}
		case relay.EndTask:
			w.endRelayedTaskLocked(w.tasks[effect.RequestDigest], effect.MayBeLogged)
		}
	}
	for channel, batch := range answers {
		for chunk := range deviceprotocol.ChunkAnswers(batch, upload.MaxMessageBytes) {
			channel.Send(codec.Append(nil, (*deviceprotocol.AnswerBatch)(&chunk)))
		}
	}
	w.reviewBacklogLocked()
	w.armRelayTimerLocked()
}

// armRelayTimerLocked never postpones the timer, which saves a reset for most events.
func (w *worker) armRelayTimerLocked() {
	dueAt := w.relay.GetNextDeadline()
	if dueAt == 0 || w.relayTimerAt != 0 && w.relayTimerAt <= dueAt {
		return
	}
	if w.relayTimerAt = dueAt; w.relayTimer != nil {
		w.relayTimer.Reset(dueAt - w.getRelayTime())
		return
	}
	w.relayTimer = time.AfterFunc(dueAt-w.getRelayTime(), func() {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.relayTimerAt = 0
		w.relay.HandleDeadlines(w.getRelayTime())
		w.performRelayEffectsLocked()
	})
}

// endRelayedTaskLocked keeps the input of a job that may be logged, for replicas that pull it, but only while no other job needs the memory.
func (w *worker) endRelayedTaskLocked(t *task, mayBeLogged bool) {
	if t == nil || w.relay.HasJob(t.RequestDigest) {
		return
	}
	if mayBeLogged {
		t.keptUntil = w.getRelayTime() + relay.IdleOfferTimeout
	}
	if t.state != runQueued {
		w.markEvictableLocked(t)
	}
	w.reviewUnlistedTaskLocked(t)
}
