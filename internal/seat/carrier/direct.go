package carrier

import (
	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/relayprotocol"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/record"
)

// GetOwner implements endorser.Relay.
func (l *Link) GetOwner() record.Owner { return l.worker.Owner }

// SendEndorsements implements endorser.Relay.
func (l *Link) SendEndorsements(message *relayprotocol.Endorsements) {
	l.sendFrame(relayprotocol.KindEndorsements, codec.Append(make([]byte, 0, 512), message))
}

func listDelegations(state *scheduler.Scheduler, fleet *relayprotocol.Fleet) *relayprotocol.Delegations {
	delegations := new(relayprotocol.Delegations)
	for owner, workers := range fleet {
		delegations[owner] = make([]record.Signature, len(workers))
		for index, endpoint := range workers {
			if endpoint != nil {
				delegations[owner][index] = *state.FindDelegation(endpoint.Worker, endpoint.TLSKey)
			}
		}
	}
	return delegations
}
