package relayprotocol

import (
	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/record"
)

// MaxEndorsements limits one Endorsements.
const MaxEndorsements = 1024

// EndorsementQuery asks a seat to endorse Triple, once it has applied its AckHeight. It gets no answer if the seat does not.
type EndorsementQuery struct {
	Tag    uint32
	Triple *record.Triple
	// IsOptional lets a seat without spare CPU time ignore the query.
	IsOptional bool
}

// Code lists the fields.
func (q *EndorsementQuery) Code(c *codec.Codec) {
	c.Uint32(&q.Tag)
	codec.Pointer(c, "triple", &q.Triple, (*record.Triple).Code)
	c.Bool(&q.IsOptional)
}

// Endorsements answers those queries of one relay that are in Batch.
type Endorsements struct {
	Batch  record.SignedVoteBatchHeader
	Leaves []EndorsedLeaf
}

// EndorsedLeaf locates the triple of the query with Tag.
type EndorsedLeaf struct {
	Tag, Index uint32
	Path       record.Path
}

// Code lists the fields.
func (e *Endorsements) Code(c *codec.Codec) {
	e.Batch.Code(c)
	codec.List(c, "leaves", &e.Leaves, MaxEndorsements, func(leaf *EndorsedLeaf, c *codec.Codec) {
		c.Uint32(&leaf.Tag)
		c.Uint32(&leaf.Index)
		leaf.Path.Code(c)
	})
}

// Delegations has the signature of the delegation to each worker of the Fleet.
type Delegations [record.OwnerCount][]record.Signature

// Code lists the fields.
func (d *Delegations) Code(c *codec.Codec) {
	for owner := range d {
		codec.List(c, "delegations", &d[owner], maxWorkersPerOwner, (*record.Signature).Code)
	}
}

// HasOnlyEndorsementQueries reports whether the delivery needs no carrier.
func (d *Delivery) HasOnlyEndorsementQueries() bool {
	return d.Batch == nil && len(d.Watches)+len(d.Votes)+len(d.CanceledTags)+len(d.Observations)+len(d.ProposalQueries) == 0
}
