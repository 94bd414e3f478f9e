package worker

import (
	"time"

	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/internal/earlyproof"
	"github.com/kaldmark-port/tallyport/internal/relay"
	"github.com/kaldmark-port/tallyport/internal/relayprotocol"
	"github.com/kaldmark-port/tallyport/record"
)

// This file is the relay's end of package earlyproof.

// addProbe tells seat whether the relay is distant, and now and then asks a carrier for an echo.
func (w *worker) addProbe(seat record.Owner, delivery *relayprotocol.Delivery) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	link, now := &w.carriers[seat], w.getRelayTime()
	if delivery.IsDistant = w.distance.IsDistant(); delivery.Batch != nil && link.probeTime == 0 && w.distance.StartProbe(now) {
		delivery.IsProbe, link.probeTime = true, now
	}
}

func (w *worker) handleEchoLocked(seat record.Owner, now time.Duration) {
	link := &w.carriers[seat]
	roundTrip := now - link.probeTime
	if w.relay.IsBacklogMoving(now) {
		roundTrip = 0 // Early proofs would lengthen the backlog.
	}
	if link.probeTime != 0 && w.distance.AddRoundTrip(roundTrip, w.relay.GetAckDelay()) {
		for other := range w.carriers {
			w.carriers[other].queueLocked(relay.SendToSeat{}) // An empty delivery carries the change.
		}
	}
	link.probeTime = 0
}

// handleEarlyProofs gives the relay the answers, of any seat, that message completes.
func (w *worker) handleEarlyProofs(seat record.Owner, message *earlyproof.Message) {
	w.assemblerMutex.Lock()
	defer w.assemblerMutex.Unlock()
	for carrier, completed := range w.assembler.AddMessage(seat, message) {
		if completed != nil {
			w.applyEarlyAnswers(record.Owner(carrier), completed)
		}
	}
}

func (w *worker) applyEarlyAnswers(carrier record.Owner, completed *earlyproof.Message) {
	var answers deviceprotocol.AnswerBatch
	w.mutex.Lock()
	for index, answer := range completed.Answers {
		if tag, isOpen := w.relay.FindTag(completed.RequestDigests[index]); isOpen {
			answer.Tag = tag
			answers = append(answers, answer)
		}
	}
	w.mutex.Unlock()
	answers, err := w.checkAnswers(carrier, answers)
	if err != nil {
		w.Logger.Debug("a seat sent an invalid early proof", "seat", carrier, "error", err)
		return
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	defer w.performRelayEffectsLocked()
	for index := range answers {
		w.relay.HandleEarlyAnswer(w.getRelayTime(), carrier, &answers[index])
	}
}

func (w *worker) resetEarlyProofs(seat record.Owner) {
	w.assemblerMutex.Lock()
	defer w.assemblerMutex.Unlock()
	w.assembler.ResetSeat(seat)
}
