package simulator

import (
	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/internal/earlyproof"
	"github.com/kaldmark-port/tallyport/internal/relay"
	"github.com/kaldmark-port/tallyport/internal/relayprotocol"
	"github.com/kaldmark-port/tallyport/record"
)

// This file is a worker's end of package earlyproof.

func (w *worker) addProbe(seat record.Owner, delivery *relayprotocol.Delivery) {
	connection, now := &w.carriers[seat], w.getUptime()
	if delivery.IsDistant = w.distance.IsDistant(); delivery.Batch != nil && connection.probeTime == 0 && w.distance.StartProbe(now) {
		delivery.IsProbe, connection.probeTime = true, now
	}
}

func (w *worker) handleEcho(seat record.Owner) {
	connection := &w.carriers[seat]
	if connection.probeTime != 0 && w.distance.AddRoundTrip(w.getUptime()-connection.probeTime, w.relay.GetAckDelay()) {
		for other := range record.Owner(record.OwnerCount) {
			w.queueDelivery(relay.SendToSeat{Seat: other})
		}
	}
	connection.probeTime = 0
}

func (w *worker) handleEarlyProofs(seat record.Owner, message *earlyproof.Message) {
	s := w.simulation
	for index, completed := range w.assembler.AddMessage(seat, message) {
		var answers []deviceprotocol.Answer
		for index := 0; completed != nil && index < len(completed.Answers); index++ {
			if tag, isOpen := w.relay.FindTag(completed.RequestDigests[index]); isOpen {
				answers = append(answers, completed.Answers[index])
				answers[len(answers)-1].Tag = tag
			}
		}
		carrier := record.Owner(index)
		answers, areValid := s.restoreAnswers(answers, w.relay.FindRequest, carrier != w.owner)
		if !areValid {
			s.checker.observeInvalidProof(carrier, w.owner)
		}
		for index := range answers {
			s.counters["EarlyProofs"]++
			w.relay.HandleEarlyAnswer(w.getUptime(), carrier, &answers[index])
		}
	}
}
