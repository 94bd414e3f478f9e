package relay

import (
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/relayprotocol"
	"github.com/kaldmark-port/tallyport/record"
)

// maxDeliveryOutputBytes leaves room in a frame for the largest outputs of one more job.
const maxDeliveryOutputBytes = 256 << 10

// A delivery costs a signature, its checks at three seats, and a write, so deliveries are one part in deliveriesPerAckDelay of the time to an ack apart.
const (
	deliveriesPerAckDelay = 16
	// Beyond overloadAckDelay the seats are short of cores, and one part in overloadDivisor of the excess is added.
	overloadAckDelay    = targetAckDelay / 2
	overloadDivisor     = 3
	maxDeliveryInterval = 150 * time.Millisecond
)

// GetDeliveryInterval returns how long the caller collects messages for a seat after each delivery. So a job costs less as the log slows down.
func (r *Relay) GetDeliveryInterval() time.Duration {
	delay := r.GetAckDelay()
	return min(delay/deliveriesPerAckDelay+max(delay-overloadAckDelay, 0)/overloadDivisor, maxDeliveryInterval)
}

// BuildDeliveries merges the messages for one seat, of the relay with key. The caller signs each batch.
func BuildDeliveries(key record.PublicKey, messages []SendToSeat) (deliveries []*relayprotocol.Delivery) {
	messages = splitMessages(messages)
	for len(messages) > 0 {
		count := countDeliverable(messages)
		deliveries, messages = append(deliveries, buildDelivery(key, messages[:count])), messages[count:]
	}
	return deliveries
}

// splitMessages leaves at most record.OwnerCount votes and hedges in each message. A job has more if its runs were replaced.
func splitMessages(messages []SendToSeat) []SendToSeat {
	for index := 0; index < len(messages); index++ {
		first := &messages[index]
		voteCount, hedgeCount := min(len(first.Votes), record.OwnerCount), min(len(first.Hedges), record.OwnerCount)
		if voteCount < len(first.Votes) || hedgeCount < len(first.Hedges) {
			rest := SendToSeat{Seat: first.Seat, Tag: first.Tag, Relay: first.Relay, ExpiryMs: first.ExpiryMs, Votes: first.Votes[voteCount:], Hedges: first.Hedges[hedgeCount:]}
			first.Votes, first.Hedges = first.Votes[:voteCount], first.Hedges[:hedgeCount]
			messages = slices.Insert(messages, index+1, rest)
		}
	}
	return messages
}

// countDeliverable returns how many of messages fit one delivery. They come from splitMessages.
func countDeliverable(messages []SendToSeat) (count int) {
	itemCount, outputBytes := 0, 0
	for ; count < len(messages) && itemCount <= relayprotocol.MaxDeliveryItems-record.OwnerCount && outputBytes < maxDeliveryOutputBytes; count++ {
		itemCount += max(len(messages[count].Votes), len(messages[count].Hedges), 1)
		for _, vote := range messages[count].Votes {
			outputBytes += len(vote.Output)
		}
	}
	return count
}

func buildDelivery(key record.PublicKey, messages []SendToSeat) *relayprotocol.Delivery {
	delivery := new(relayprotocol.Delivery)
	for _, message := range messages {
		switch {
		case message.ProposalQuery != nil:
			delivery.ProposalQueries = append(delivery.ProposalQueries, *message.ProposalQuery)
		case message.IsCanceled:
			delivery.CanceledTags = append(delivery.CanceledTags, message.Tag)
		case message.Watch != nil:
			delivery.Watches = append(delivery.Watches, *message.Watch)
		}
		if message.Submission != nil || message.Watch != nil { // A seat applies the cancellations last.
			delivery.CanceledTags = slices.DeleteFunc(delivery.CanceledTags, func(tag uint32) bool { return tag == message.Tag })
		}
		if message.Submission != nil || len(message.Hedges) > 0 {
			if delivery.Batch == nil {
				delivery.Batch = &payload.RelayBatch{Relay: message.Relay, Key: key, ExpiryMs: message.ExpiryMs}
			}
			delivery.Batch.ExpiryMs, delivery.Batch.Hedges = min(delivery.Batch.ExpiryMs, message.ExpiryMs), append(delivery.Batch.Hedges, message.Hedges...)
		}
		if message.Submission != nil {
			delivery.Batch.Submissions, delivery.Tags = append(delivery.Batch.Submissions, *message.Submission), append(delivery.Tags, message.Tag)
		}
		if message.Observations != nil {
			delivery.Observations = message.Observations // Of several, the older ones are stale.
		}
		delivery.Votes = append(delivery.Votes, message.Votes...)
	}
	return delivery
}
