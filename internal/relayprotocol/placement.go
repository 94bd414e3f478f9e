package relayprotocol

import (
	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/placement"
	"github.com/kaldmark-port/tallyport/record"
)

// PlacementSettings passes a seat's settings on to its own relays.
type PlacementSettings struct {
	ExtraReplicas uint8
	// TimeBudgetUs limits one call of the seat's policy. It is 0 if that is the relays' own policy, so that they need not ask.
	TimeBudgetUs uint32
}

// Code lists the fields.
func (s *PlacementSettings) Code(c *codec.Codec) {
	codec.Enum(c, "extra replicas", &s.ExtraReplicas, 0, placement.MaxExtraReplicas)
	c.Uint32(&s.TimeBudgetUs)
}

// ProposalQuery asks the own seat's policy about one job.
type ProposalQuery struct {
	Tag    uint32
	Kernel string
	// CostMs includes the input's.
	CostMs, InputBytes uint32
}

// Code lists the fields.
func (q *ProposalQuery) Code(c *codec.Codec) {
	c.Uint32(&q.Tag)
	record.CodeName(c, "kernel", &q.Kernel)
	c.Uint32(&q.CostMs)
	c.Uint32(&q.InputBytes)
}

// Proposal answers the ProposalQuery with Tag.
type Proposal struct {
	Tag uint32
	placement.Proposal
}

// Proposals answers the queries of one Delivery.
type Proposals []Proposal

// Code lists the fields.
func (p *Proposals) Code(c *codec.Codec) {
	codec.List(c, "proposals", (*[]Proposal)(p), MaxDeliveryItems, func(proposal *Proposal, c *codec.Codec) {
		c.Uint32(&proposal.Tag)
		proposal.Code(c)
	})
}
