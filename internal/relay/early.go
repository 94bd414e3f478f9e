package relay

import (
	"time"

	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/record"
)

// FindTag returns the tag of the open job with requestDigest.
func (r *Relay) FindTag(requestDigest record.Digest) (tag uint32, isOpen bool) {
	if j := r.byDigest[requestDigest]; j != nil {
		return j.getTag(), true
	}
	return 0, false
}

// HandleEarlyAnswer is HandleAnswer for a proof of package earlyproof. Since seat sends that again, it ignores an
// outcome that has overtaken its ack, and what would let a carrier win a probe against a seat that sends no early proofs.
func (r *Relay) HandleEarlyAnswer(now time.Duration, seat record.Owner, answer *deviceprotocol.Answer) {
	if j := r.byTag[answer.Tag]; j != nil && !j.probe.isOpen && (j.ack == nil) == (answer.Kind == deviceprotocol.AnswerAck) {
		r.stats.EarlyProofs++
		r.HandleAnswer(now, seat, answer)
	}
}
