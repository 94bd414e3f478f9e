package worker

import (
	"errors"
	"math/rand/v2"

	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/relay"
	"github.com/kaldmark-port/tallyport/internal/relayprotocol"
	"github.com/kaldmark-port/tallyport/record"
)

var directPolicies = map[string]relay.DirectPolicy{config.DirectAdaptive: relay.DirectIfFaster, config.DirectAlways: relay.DirectAlways}

func (w *worker) enableDirectJobs() {
	w.relay.SetDirectPolicy(directPolicies[w.config.DirectCertificates], w.config.Manifest)
	w.replica.SetNoncePrefix(rand.Uint64())
}

// handleEndorsements verifies only what a job still needs, and trusts the own seat.
func (w *worker) handleEndorsements(seat record.Owner, message *relayprotocol.Endorsements) error {
	w.mutex.Lock()
	isAwaited := w.relay.AwaitsEndorsements(message)
	w.mutex.Unlock()
	if !isAwaited {
		return nil
	}
	header := &message.Batch.Header
	if header.Owner != seat || seat != w.config.Owner && !w.config.Manifest.FindEpoch(header.Epoch).VerifySeatSignature(seat, header, message.Batch.Signature) {
		return errors.New("the endorsements' signature is invalid")
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.relay.HandleEndorsements(w.getRelayTime(), message)
	w.performRelayEffectsLocked()
	return nil
}
