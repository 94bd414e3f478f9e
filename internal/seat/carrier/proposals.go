package carrier

import (
	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/relayprotocol"
	"github.com/kaldmark-port/tallyport/placement"
)

// answerProposalQueries asks the seat's policy for an own relay.
func (c *Carrier) answerProposalQueries(l *Link, queries []relayprotocol.ProposalQuery) {
	jobs := make([]placement.Job, len(queries))
	for index, query := range queries {
		jobs[index] = placement.Job{
			DeviceOwner: l.worker.Owner, Kernel: query.Kernel, CostMs: query.CostMs, InputBytes: query.InputBytes,
			Uplink: placement.Uplink{HasHome: true, HomeIndex: l.worker.Index},
		}
	}
	c.config.RequestProposals(jobs, func(proposals []placement.Proposal) {
		answers := make(relayprotocol.Proposals, len(queries))
		for index, query := range queries {
			answers[index] = relayprotocol.Proposal{Tag: query.Tag, Proposal: proposals[index]}
		}
		l.sendFrame(relayprotocol.KindProposals, codec.Append(nil, &answers))
	})
}
